//! Limits the kernel's queue of unaccepted connections by waiting time.
//!
//! In a long queue that never empties, each client has timed out before its connection is accepted, and the server
//! works only for clients that have left. A short one makes the kernel drop the excess, whose clients try again.
//! That delays them by a second, and can reset their connections, so it is only for a load that refusals cannot keep up with.

use std::time::{Duration, Instant};

/// The kernel lowers it to `net.core.somaxconn`.
pub const LISTEN_BACKLOG: i32 = 8_192;
const MIN_BACKLOG: i32 = 32;
/// The queue is shortened after this time without a prompt accept. Until then, refusing writes may still drain it.
const WINDOW: Duration = Duration::from_secs(1);
/// Above the wait that an overloaded thread keeps by refusing writes.
pub(crate) const MAX_PROMPT_WAIT: Duration = Duration::from_millis(200);
/// A shortened queue doubles in this time.
const DOUBLING_DURATION: Duration = Duration::from_millis(250);
const TARGET_WAIT: Duration = Duration::from_millis(50);

pub(crate) struct BacklogLimiter {
    backlog: i32,
    window_start: Instant,
    accepted_count: u32,
    has_prompt_accept: bool,
}

impl BacklogLimiter {
    pub fn new(now: Instant) -> Self {
        Self { backlog: LISTEN_BACKLOG, window_start: now, accepted_count: 0, has_prompt_accept: true }
    }

    /// The queue is empty, or a connection has waited for at most `MAX_PROMPT_WAIT`.
    pub fn record_prompt_accept(&mut self) {
        self.has_prompt_accept = true;
    }

    pub fn has_prompt_accept(&self) -> bool {
        self.has_prompt_accept
    }

    /// Returns the argument for `listen`, if it has changed.
    pub fn record_accept(&mut self, now: Instant) -> Option<i32> {
        self.accepted_count += 1;
        let elapsed = now - self.window_start;
        if elapsed < WINDOW {
            return None;
        }
        let backlog = if self.has_prompt_accept {
            f64::from(self.backlog) * elapsed.div_duration_f64(DOUBLING_DURATION).exp2()
        } else {
            f64::from(self.accepted_count) * TARGET_WAIT.div_duration_f64(elapsed)
        };
        let backlog = (backlog as i32).clamp(MIN_BACKLOG, LISTEN_BACKLOG);
        let previous = std::mem::replace(self, Self { backlog, has_prompt_accept: false, ..Self::new(now) });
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
        for (is_prompt, accepted_count, window_count, expected) in [
            (true, 1_000, 1, None),
            (false, 4_000, 1, Some(200)),
            (false, 10, 1, Some(MIN_BACKLOG)),
            (true, 1_000, 1, Some(16 * MIN_BACKLOG)),
            (true, 1, 10_000, Some(LISTEN_BACKLOG)),
        ] {
            if is_prompt {
                limiter.record_prompt_accept();
            }
            assert!((1..accepted_count).all(|_| limiter.record_accept(now).is_none()));
            now += WINDOW * window_count;
            assert_eq!(limiter.record_accept(now), expected);
        }
    }
}
