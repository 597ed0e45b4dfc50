//! A token bucket in units of time (the generic cell rate algorithm), on the caller's clock.

use std::time::Duration;

/// The default is full.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    /// The time at which the bucket is full again.
    refill_time: Duration,
}

impl TokenBucket {
    pub const FULL: Self = Self { refill_time: Duration::ZERO };

    /// The earliest time of the next action, if actions may run ahead of their cost by `burst`.
    pub fn get_ready_time(&self, burst: Duration) -> Duration {
        self.refill_time.saturating_sub(burst)
    }

    /// The time from `now` to `get_ready_time`.
    pub fn compute_wait(&self, now: Duration, burst: Duration) -> Duration {
        self.get_ready_time(burst).saturating_sub(now)
    }

    pub fn refund_cost(&mut self, cost: Duration) {
        self.refill_time = self.refill_time.saturating_sub(cost);
    }

    pub fn charge_cost(&mut self, now: Duration, cost: Duration) {
        self.refill_time = self.refill_time.max(now) + cost;
    }

    /// Charges `cost` and returns `true`, unless the action is not ready.
    pub fn reserve_cost(&mut self, now: Duration, cost: Duration, burst: Duration) -> bool {
        let is_ready = self.get_ready_time(burst) <= now;
        if is_ready {
            self.charge_cost(now, cost);
        }
        is_ready
    }
}
