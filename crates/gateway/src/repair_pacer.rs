//! Bounds the CPU time of shard repairs while records are being written.
//!
//! A validator's repair grows with the log, and costs it about as much as it costs the gateway that serves it. So
//! this one limit keeps the repairs of all validators at a constant share of the machine. See `journal/long-runs.md`.

use std::time::{Duration, Instant};

use wildgate_types::TokenBucket;

/// The serving thread waits this many times as long as it works.
const WAIT_FACTOR: u32 = 5;
/// The waiting time that a quiet period saves up, so that the repair after a restart is not delayed.
const MAX_CREDIT: Duration = Duration::from_millis(500);
/// For all queued requests together, so that no validator times out and turns to its peers.
const MAX_QUEUE_WAIT: Duration = Duration::from_millis(500);
/// Without a new record for this long, repairs run at full speed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct RepairPacer {
    start_time: Instant,
    bucket: TokenBucket,
    record_count: u64,
    last_growth_time: Instant,
}

impl RepairPacer {
    pub fn new(now: Instant) -> Self {
        let mut bucket = TokenBucket::FULL;
        bucket.charge_cost(Duration::ZERO, MAX_CREDIT);
        Self { start_time: now, bucket, record_count: 0, last_growth_time: now }
    }

    /// The earliest time for the next response.
    pub fn get_ready_time(&self) -> Instant {
        self.start_time + self.bucket.get_ready_time(MAX_CREDIT)
    }

    /// `record_count` is the log's, and `queued_count` is that of the requests that wait.
    pub fn record_response(&mut self, now: Instant, cost: Duration, record_count: u64, queued_count: usize) {
        if std::mem::replace(&mut self.record_count, record_count) != record_count {
            self.last_growth_time = now;
        }
        if now - self.last_growth_time < IDLE_TIMEOUT {
            let wait = (cost * WAIT_FACTOR).min(MAX_QUEUE_WAIT / (queued_count as u32 + 1));
            self.bucket.charge_cost(now - self.start_time, cost + wait);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The responses of 1 ms each in 60 s.
    fn count_responses(has_writes: bool, queued_count: usize) -> u64 {
        let (start_time, cost) = (Instant::now(), Duration::from_millis(1));
        let (mut pacer, mut now, mut response_count) = (RepairPacer::new(start_time), start_time, 0);
        while now < start_time + Duration::from_secs(60) {
            now = now.max(pacer.get_ready_time()) + cost;
            response_count += 1;
            pacer.record_response(now, cost, response_count * u64::from(has_writes), queued_count);
        }
        response_count
    }

    #[test]
    fn repairs_take_a_sixth_of_the_time_unless_the_log_is_idle_or_the_queue_is_long() {
        assert_eq!(count_responses(true, 20), 10_001);
        assert!(count_responses(false, 20) > 59_000);
        assert_eq!(count_responses(true, 499), 30_001);
    }
}
