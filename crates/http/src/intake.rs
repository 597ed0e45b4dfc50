//! Detects that requests arrive faster than a serving thread handles them, from their wait in the kernel's sockets.
//!
//! A burst, or the backlog of a pause, is no overload: its waits are short, or they fall. See `journal/load-shedding.md`.

use std::cell::RefCell;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use wildgate_transport::read_receive_idle_time;

/// Each sample costs a system call.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(2);
/// An overload starts when waits of at least this have not fallen within `TREND_INTERVAL`.
const MIN_OVERLOAD_WAIT: Duration = Duration::from_millis(300);
const TREND_INTERVAL: Duration = Duration::from_millis(250);
/// Long waits that are further apart belong to different backlogs.
const MAX_SAMPLE_GAP: Duration = Duration::from_millis(200);
/// During an overload, each longer wait makes the thread refuse writes for `REFUSAL_DURATION`. That covers the requests
/// of open connections too, which would otherwise keep the new connections waiting.
const TARGET_WAIT: Duration = Duration::from_millis(100);
const REFUSAL_DURATION: Duration = Duration::from_millis(5);
/// An overload ends after this time without such a wait.
const RECOVERY_DURATION: Duration = Duration::from_millis(500);

thread_local! {
    static MONITOR: RefCell<IntakeMonitor> = RefCell::default();
}

/// A series of waits of at least `MIN_OVERLOAD_WAIT`.
struct WaitTrend {
    start_time: Instant,
    start_wait: Duration,
    last_time: Instant,
}

#[derive(Default)]
struct IntakeMonitor {
    sample_time: Option<Instant>,
    trend: Option<WaitTrend>,
    /// During an overload: the time of the last wait above `TARGET_WAIT`.
    excess_time: Option<Instant>,
}

impl IntakeMonitor {
    fn record_wait(&mut self, now: Instant, wait: Duration) {
        self.sample_time = Some(now);
        self.excess_time.take_if(|time| now - *time > RECOVERY_DURATION);
        let has_grown = wait >= MIN_OVERLOAD_WAIT && self.update_trend(now, wait);
        if has_grown || (self.excess_time.is_some() && wait > TARGET_WAIT) {
            self.excess_time = Some(now);
        }
    }

    /// Returns whether the trend has lasted for `TREND_INTERVAL` without falling.
    fn update_trend(&mut self, now: Instant, wait: Duration) -> bool {
        let new_trend = || WaitTrend { start_time: now, start_wait: wait, last_time: now };
        self.trend.take_if(|trend| now - trend.last_time > MAX_SAMPLE_GAP);
        let trend = self.trend.get_or_insert_with(new_trend);
        trend.last_time = now;
        now - trend.start_time >= TREND_INTERVAL && wait >= std::mem::replace(trend, new_trend()).start_wait
    }

    fn is_overloaded(&self, now: Instant) -> bool {
        self.excess_time.is_some_and(|time| now - time < REFUSAL_DURATION)
    }
}

/// The wait of the input in `socket`, if a sample is due. Call it before the read, which can let further bytes arrive.
pub(crate) fn sample_socket_wait(socket: impl AsFd) -> Option<Duration> {
    MONITOR
        .with_borrow(|monitor| monitor.sample_time.is_none_or(|time| time.elapsed() >= SAMPLE_INTERVAL))
        .then(|| read_receive_idle_time(&socket.as_fd()))?
}

/// Call it with a result of `sample_socket_wait`, if the read has then returned the start of a request.
pub(crate) fn record_socket_wait(wait: Duration) {
    MONITOR.with_borrow_mut(|monitor| monitor.record_wait(Instant::now(), wait));
}

/// Whether the calling thread must refuse work now, in order to answer its other requests promptly.
pub fn is_thread_overloaded() -> bool {
    MONITOR.with_borrow(|monitor| monitor.is_overloaded(Instant::now()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `get_wait_ms` maps a time in milliseconds to a sample. Returns the times of the refusals.
    fn list_refusal_times(get_wait_ms: impl Fn(u64) -> Option<u64>) -> Vec<u64> {
        let (mut monitor, start_time) = (IntakeMonitor::default(), Instant::now());
        let is_refused = |&time_ms: &u64| {
            let now = start_time + Duration::from_millis(time_ms);
            get_wait_ms(time_ms).is_some_and(|wait_ms| {
                monitor.record_wait(now, Duration::from_millis(wait_ms));
                monitor.is_overloaded(now)
            })
        };
        (0..5_000).step_by(10).filter(is_refused).collect()
    }

    #[test]
    fn burst_pause_and_repeated_stalls_are_no_overload() {
        let burst = |time_ms| (time_ms < 500).then_some(time_ms);
        let draining_backlog = |time_ms| Some(3_000_u64.saturating_sub(time_ms));
        let stalls = |time_ms| (time_ms % 1_000 < 100).then_some(900 + time_ms / 100);
        assert_eq!(list_refusal_times(burst), [0_u64; 0]);
        assert_eq!(list_refusal_times(draining_backlog), [0_u64; 0]);
        assert_eq!(list_refusal_times(stalls), [0_u64; 0]);
    }

    #[test]
    fn growing_waits_start_an_overload_in_which_shorter_ones_are_refused_until_it_ends() {
        let times = list_refusal_times(|time_ms| match time_ms {
            ..=560 => Some(time_ms),
            900 | 1_300 | 2_000 => Some(150),
            _ => Some(50),
        });
        assert_eq!(times, [550, 560, 900, 1_300]);
    }

    #[test]
    fn prompt_requests_of_open_connections_do_not_hide_the_wait_of_new_ones() {
        let times = list_refusal_times(|time_ms| Some(if time_ms % 100 == 0 { time_ms } else { 0 }));
        assert_eq!(times.first(), Some(&600));
    }
}
