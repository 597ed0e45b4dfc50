//! Lets `refuse_write` tell a loop that ignores `Retry-After` from tasks that share an idempotency key and wait.
//!
//! `Retry-After` doubles each time that one passes without a pause. A period then has more attempts of a loop, however
//! slow, but no more of the tasks.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use wildgate_directives::FaultId;

use crate::identity::ShortHash;

/// A backoff that doubles from 10 ms and ignores `Retry-After` stays below it in one second.
const MAX_REPEAT_COUNT: u32 = 8;
/// Attempts at shorter intervals may be one loop. It leaves a margin for a timer of 1 s.
const MAX_LOOP_INTERVAL: Duration = Duration::from_millis(950);
/// An attempt on another connection within this time of a period's start is a concurrent duplicate, and no repeat.
const CONCURRENCY_PERIOD: Duration = Duration::from_millis(100);
/// Beyond this, the sequences start over.
const MAX_SEQUENCE_COUNT: usize = 50_000;

#[derive(Clone, Copy)]
pub(super) struct RefusedAttempt {
    pub fault_id: FaultId,
    pub retry_after_s: u32,
    pub connection: u64,
    pub time: Instant,
}

/// The refused attempts with one idempotency key.
struct AttemptSequence {
    /// The attempt that has started the current `Retry-After`.
    period: RefusedAttempt,
    last_time: Instant,
    repeat_count: u32,
    /// The end of the first period with a doubled `Retry-After`.
    doubled_end: Option<Instant>,
}

#[derive(Default)]
pub(super) struct RetryLoops(HashMap<ShortHash, AttemptSequence>);

impl RefusedAttempt {
    fn get_period_end(&self) -> Instant {
        self.time + Duration::from_secs(self.retry_after_s.into())
    }
}

impl AttemptSequence {
    fn new(period: RefusedAttempt) -> Self {
        Self { period, last_time: period.time, repeat_count: 0, doubled_end: None }
    }

    fn is_continued(&self, now: Instant) -> bool {
        now < self.last_time + MAX_LOOP_INTERVAL
    }

    fn add_attempt(&mut self, attempt: RefusedAttempt) {
        let (period, now) = (self.period, attempt.time);
        let has_ended = now >= period.get_period_end();
        if attempt.fault_id != period.fault_id || (has_ended && !self.is_continued(now)) {
            *self = Self::new(attempt);
        } else if !self.is_continued(now) {
            *self = Self { last_time: now, ..Self::new(period) };
        } else if has_ended
            || attempt.connection == period.connection
            || now >= period.time + CONCURRENCY_PERIOD
        {
            (self.last_time, self.repeat_count) = (now, self.repeat_count.saturating_add(1));
            if has_ended {
                self.period =
                    RefusedAttempt { retry_after_s: period.retry_after_s.saturating_mul(2), ..attempt };
                self.doubled_end.get_or_insert(self.period.get_period_end());
            }
        }
    }
}

impl RetryLoops {
    /// Returns the attempt's `Retry-After`.
    pub fn add_attempt(&mut self, key_hash: ShortHash, attempt: RefusedAttempt) -> u32 {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, sequence| attempt.time < sequence.period.get_period_end() + MAX_LOOP_INTERVAL);
            if self.0.len() >= MAX_SEQUENCE_COUNT {
                self.0.clear();
            }
        }
        let entry = self.0.entry(key_hash).and_modify(|sequence| sequence.add_attempt(attempt));
        entry.or_insert_with(|| AttemptSequence::new(attempt)).period.retry_after_s
    }

    /// Whether an attempt at `now` continues a sequence that is still too short to show a loop.
    pub fn is_in_loop(&self, key_hash: ShortHash, now: Instant) -> bool {
        self.0.get(&key_hash).is_some_and(|sequence| {
            sequence.is_continued(now)
                && sequence.repeat_count < MAX_REPEAT_COUNT
                && sequence.doubled_end.is_none_or(|end| now + CONCURRENCY_PERIOD < end)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The `Retry-After` of each attempt that is refused, if only the first is within the fault's window.
    fn list_refusals(interval_ms: u64) -> Vec<u32> {
        let (mut loops, start_time, key_hash) = (RetryLoops::default(), Instant::now(), ShortHash([0; 16]));
        let refuse_attempt = |index| {
            let time = start_time + Duration::from_millis(index * interval_ms);
            let attempt = RefusedAttempt { fault_id: 1, retry_after_s: 1, connection: 0, time };
            (index == 0 || loops.is_in_loop(key_hash, time)).then(|| loops.add_attempt(key_hash, attempt))
        };
        (0..).map_while(refuse_attempt).collect()
    }

    #[test]
    fn only_a_loop_is_refused_again_and_for_a_bounded_time() {
        assert_eq!(list_refusals(1_000), [1]);
        assert_eq!(list_refusals(1), [1; 9]);
        assert_eq!(list_refusals(150), [1, 1, 1, 1, 1, 1, 1, 2, 2]);
        assert_eq!(list_refusals(600), [1, 1, 2, 2, 2, 2]);
        for interval_ms in 1..1_000 {
            let duration = Duration::from_millis(interval_ms * list_refusals(interval_ms).len() as u64);
            assert!(duration < wildgate_directives::MAX_LOOP_DURATION, "interval_ms={interval_ms}");
        }
    }
}
