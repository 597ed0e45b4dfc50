//! Lets the frequent writes of an HTTP thread share their wake-ups, as a network card's interrupt moderation does.
//!
//! A wake-up for one request preempts a validator, and both then run with cold caches. So a thread that receives several
//! writes per period polls its sockets at most once per period. `Thread::unpark` ends that delay, so that a receipt or the
//! result of a read does not wait for it. See `journal/wakeup-coalescing.md`.

use std::cell::RefCell;
use std::time::{Duration, Instant};

/// A write waits for the next batch anyway, and this share of the block interval lengthens that wait little.
const PERIODS_PER_BLOCK_INTERVAL: u32 = 10;
/// Longer periods save little more, and other requests wait too.
const MAX_PERIOD: Duration = Duration::from_millis(5);
/// The rate of writes is measured over this many periods.
const WINDOW_PERIOD_COUNT: u32 = 32;
/// At a lower rate, few writes would share a wake-up.
const MIN_WRITES_PER_PERIOD: u32 = 2;

thread_local! {
    static COALESCER: RefCell<Option<WakeupCoalescer>> = const { RefCell::new(None) };
}

struct WakeupCoalescer {
    period: Duration,
    poll_time: Instant,
    window_start_time: Instant,
    window_write_count: u32,
    /// Whether the previous window had enough writes.
    is_active: bool,
}

impl WakeupCoalescer {
    fn new(block_interval: Duration, now: Instant) -> Self {
        let period = MAX_PERIOD.min(block_interval / PERIODS_PER_BLOCK_INTERVAL);
        Self { period, poll_time: now, window_start_time: now, window_write_count: 0, is_active: false }
    }

    fn record_poll(&mut self, now: Instant) {
        self.poll_time = now;
        let duration = now - self.window_start_time;
        if duration >= self.period * WINDOW_PERIOD_COUNT {
            self.is_active = self.period * (self.window_write_count / MIN_WRITES_PER_PERIOD) >= duration;
            (self.window_start_time, self.window_write_count) = (now, 0);
        }
    }

    /// The time that the thread has worked since its last poll counts, so a saturated thread is never delayed.
    fn compute_delay(&self, now: Instant) -> Duration {
        if self.is_active { self.period.saturating_sub(now - self.poll_time) } else { Duration::ZERO }
    }
}

/// Enables the other functions for the calling thread.
pub(crate) fn enable_coalescing(block_interval: Duration) {
    COALESCER.set(Some(WakeupCoalescer::new(block_interval, Instant::now())));
}

fn access_coalescer<Output>(access: impl FnOnce(&mut WakeupCoalescer) -> Output) -> Option<Output> {
    COALESCER.with_borrow_mut(|coalescer| coalescer.as_mut().map(access))
}

pub(crate) fn count_write() {
    access_coalescer(|coalescer| coalescer.window_write_count += 1);
}

/// Call it when the thread has no work, before it polls its sockets.
pub(crate) fn delay_poll() {
    let delay = access_coalescer(|coalescer| coalescer.compute_delay(Instant::now())).unwrap_or_default();
    if !delay.is_zero() {
        std::thread::park_timeout(delay);
    }
}

/// Call it after that poll.
pub(crate) fn record_poll() {
    access_coalescer(|coalescer| coalescer.record_poll(Instant::now()));
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Polls once per `poll_interval` for a second, and returns the delay after `work_time`.
    fn simulate_polls(
        coalescer: &mut WakeupCoalescer,
        poll_interval: Duration,
        write_count: u32,
        work_time: Duration,
    ) -> Duration {
        let end_time = coalescer.poll_time + Duration::from_secs(1);
        while coalescer.poll_time < end_time {
            coalescer.window_write_count += write_count;
            coalescer.record_poll(coalescer.poll_time + poll_interval);
        }
        coalescer.compute_delay(coalescer.poll_time + work_time)
    }

    #[test]
    fn only_frequent_writes_on_an_unsaturated_thread_delay_a_poll() {
        let mut coalescer = WakeupCoalescer::new(Duration::from_secs(1), Instant::now());
        for (poll_interval_ms, write_count, work_time_ms, expected_ms) in [
            (1, 0, 0, 0),
            (3, 1, 0, 0),
            (1, 1, 0, 5),
            (5, 5, 2, 3),
            (20, 400, 20, 0),
            (5, 2, 0, 5),
            (5, 1, 0, 0),
        ] {
            let (poll_interval, work_time) = (poll_interval_ms * MILLISECOND, work_time_ms * MILLISECOND);
            let delay = simulate_polls(&mut coalescer, poll_interval, write_count, work_time);
            assert_eq!(delay, expected_ms * MILLISECOND, "{write_count} writes per {poll_interval:?}");
        }
    }

    #[test]
    fn period_follows_a_short_block_interval() {
        let mut coalescer = WakeupCoalescer::new(20 * MILLISECOND, Instant::now());
        assert_eq!(simulate_polls(&mut coalescer, MILLISECOND, 2, Duration::ZERO), 2 * MILLISECOND);
    }
}
