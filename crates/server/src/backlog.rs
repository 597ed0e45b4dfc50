//! Limits the kernel's queue of unaccepted connections by waiting time.
//!
//! In a long queue that never empties, each client has timed out before its connection is accepted, and the server
//! works only for clients that have left. A short one makes the kernel drop the excess, whose clients try again.

use std::time::{Duration, Instant};

/// The kernel lowers it to `net.core.somaxconn`.
pub const LISTEN_BACKLOG: i32 = 8_192;
const MIN_BACKLOG: i32 = 32;
/// A burst that is accepted within this time keeps the whole queue, since a dropped connection waits for a second.
const WINDOW: Duration = Duration::from_millis(500);
const TARGET_WAIT: Duration = Duration::from_millis(50);

pub(crate) struct BacklogLimiter {
    backlog: i32,
    window_start: Instant,
    accepted_count: u32,
    has_been_empty: bool,
}

impl BacklogLimiter {
    pub fn new(now: Instant) -> Self {
        Self { backlog: LISTEN_BACKLOG, window_start: now, accepted_count: 0, has_been_empty: true }
    }

    pub fn record_empty_queue(&mut self) {
        self.has_been_empty = true;
    }

    /// Returns the argument for `listen`, if it has changed.
    pub fn record_accept(&mut self, now: Instant) -> Option<i32> {
        self.accepted_count += 1;
        let elapsed = now - self.window_start;
        if elapsed < WINDOW {
            return None;
        }
        let backlog = if self.has_been_empty {
            f64::from(self.backlog) * elapsed.div_duration_f64(WINDOW).exp2()
        } else {
            f64::from(self.accepted_count) * TARGET_WAIT.div_duration_f64(elapsed)
        };
        let backlog = (backlog as i32).clamp(MIN_BACKLOG, LISTEN_BACKLOG);
        let previous = std::mem::replace(self, Self { backlog, has_been_empty: false, ..Self::new(now) });
        (backlog != previous.backlog).then_some(backlog)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shortens_a_queue_that_stays_full_and_restores_it_afterwards() {
        let mut now = Instant::now();
        let mut limiter = BacklogLimiter::new(now);
        for (is_emptied, accepted_count, window_count, expected) in [
            (true, 1_000, 1, None),
            (false, 2_000, 1, Some(200)),
            (false, 10, 1, Some(MIN_BACKLOG)),
            (true, 1_000, 1, Some(2 * MIN_BACKLOG)),
            (true, 1, 10_000, Some(LISTEN_BACKLOG)),
        ] {
            if is_emptied {
                limiter.record_empty_queue();
            }
            assert!((1..accepted_count).all(|_| limiter.record_accept(now).is_none()));
            now += WINDOW * window_count;
            assert_eq!(limiter.record_accept(now), expected);
        }
    }
}
