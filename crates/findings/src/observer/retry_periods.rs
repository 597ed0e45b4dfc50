//! Tells a loop that repeats one refused request from separate tasks that send it and wait.

use std::ops::Range;

use super::refusals::Refusal;
use crate::Observation;

/// Of one idempotency key. A backoff that doubles from 10 ms and ignores `Retry-After` stays below it in one second.
const KEY_REPEAT_COUNT: u32 = 8;
/// Of equal requests on one connection. It is higher, because the tasks of an app share their connections.
const CONNECTION_REPEAT_COUNT: u32 = 50;
/// Attempts with one idempotency key at shorter intervals may be one loop. It leaves a margin for a timer of 1 s.
const MAX_LOOP_INTERVAL_MS: u64 = 950;
/// The time after a `Retry-After` in which the tasks that have waited for it get their answers.
const ANSWER_PERIOD_MS: u64 = 30_000;
/// A task retries within this time after its `Retry-After`, or within twice its `Retry-After`.
const MIN_RETRY_MARGIN_MS: u64 = 2_000;
/// A request on another connection within this time of the refusal is a concurrent duplicate, and no repeat.
const CONCURRENCY_PERIOD_MS: u64 = 100;

/// A request that has succeeded.
#[derive(Clone, Copy)]
pub struct AnsweredRequest {
    pub connection_id: Option<u64>,
    pub arrival_unix_ms: u64,
    pub unix_ms: u64,
}

/// A refusal, and the attempts within its `Retry-After`. Each task that waits makes at most one of them.
pub(super) struct RetryPeriod {
    first: Refusal,
    is_keyed: bool,
    repeat_count: u32,
    sequence: Option<AttemptSequence>,
    storm: Option<ReportedStorm>,
}

/// The attempts with one idempotency key that a fault has refused, at intervals under `MAX_LOOP_INTERVAL_MS`.
struct AttemptSequence {
    first: Refusal,
    last_unix_ms: u64,
    repeat_count: u32,
    /// The most attempts in one period.
    max_attempt_count: u32,
    /// The end of the first period with a doubled `Retry-After`.
    doubled_end_unix_ms: Option<u64>,
}

/// The repeats that a `retry_storm` describes.
pub(super) struct Storm {
    pub id: u64,
    pub first: Refusal,
    pub repeat_count: u32,
    pub last_unix_ms: u64,
}

struct ReportedStorm {
    id: u64,
    /// The number of answers that shows the attempts to be those of waiting tasks.
    task_count: u32,
    answer_count: u32,
    /// The part of `answer_count` with the storm's idempotency key, or on its connection.
    own_answer_count: u32,
    /// The retries of such tasks arrive in this range.
    retry_unix_ms: Range<u64>,
}

impl AttemptSequence {
    fn is_continued(&self, unix_ms: u64) -> bool {
        unix_ms < self.last_unix_ms + MAX_LOOP_INTERVAL_MS
    }

    /// Whether the answers can tell a loop from tasks that keep starting, so that no further refusal is needed.
    fn is_complete(&self, unix_ms: u64) -> bool {
        self.repeat_count >= KEY_REPEAT_COUNT
            || self.doubled_end_unix_ms.is_some_and(|end_ms| unix_ms + CONCURRENCY_PERIOD_MS >= end_ms)
    }
}

impl ReportedStorm {
    fn new(id: u64, task_count: u32, start_unix_ms: u64) -> Self {
        let retry_unix_ms = start_unix_ms.saturating_sub(CONCURRENCY_PERIOD_MS)..u64::MAX;
        Self { id, task_count, answer_count: 0, own_answer_count: 0, retry_unix_ms }
    }
}

impl RetryPeriod {
    /// It has ended before `refusal`.
    pub fn new(refusal: Refusal, is_keyed: bool) -> Self {
        let first = Refusal { retry_after_s: 0, ..refusal };
        Self { first, is_keyed, repeat_count: 0, sequence: None, storm: None }
    }

    fn get_end_unix_ms(&self) -> u64 {
        self.first.unix_ms + u64::from(self.first.retry_after_s) * 1_000
    }

    fn find_sequence(&self, unix_ms: u64) -> Option<&AttemptSequence> {
        self.sequence.as_ref().filter(|sequence| self.storm.is_none() && sequence.is_continued(unix_ms))
    }

    pub fn has_repeated_attempt(&self) -> bool {
        self.sequence.as_ref().is_some_and(|sequence| sequence.repeat_count > 0)
    }

    pub fn is_in_loop(&self, unix_ms: u64) -> bool {
        self.find_sequence(unix_ms).is_some_and(|sequence| !sequence.is_complete(unix_ms))
    }

    /// Returns the attempt's `Retry-After`. That of a fault doubles with each period of a sequence: a period then has
    /// more attempts of a loop, however slow, but no more of the tasks that wait.
    pub fn count_attempt(&mut self, refusal: Refusal) -> u32 {
        let may_extend = self.is_keyed && refusal.fault_id.is_some() && refusal.retry_after_s > 0;
        let has_ended = refusal.unix_ms >= self.get_end_unix_ms();
        let has_same_fault = may_extend && refusal.fault_id == self.first.fault_id;
        let is_doubled = has_same_fault && has_ended && self.find_sequence(refusal.unix_ms).is_some();
        let min_retry_after_s = match (is_doubled, has_same_fault && !has_ended) {
            (true, _) => self.first.retry_after_s.saturating_mul(2),
            (_, true) => self.first.retry_after_s,
            _ => 0,
        };
        let retry_after_s = refusal.retry_after_s.max(min_retry_after_s);
        if has_ended {
            (self.first, self.repeat_count) = (Refusal { retry_after_s, ..refusal }, 0);
        } else if refusal.connection_id != self.first.connection_id
            && refusal.unix_ms < self.first.unix_ms + CONCURRENCY_PERIOD_MS
        {
            return retry_after_s;
        } else {
            self.repeat_count += 1;
        }
        self.extend_sequence(refusal, may_extend, is_doubled);
        retry_after_s
    }

    fn extend_sequence(&mut self, refusal: Refusal, is_counted: bool, is_doubled: bool) {
        let doubled_end_unix_ms = is_doubled.then(|| self.get_end_unix_ms());
        self.sequence = match self.sequence.take().filter(|sequence| sequence.is_continued(refusal.unix_ms)) {
            Some(sequence) => Some(AttemptSequence {
                first: sequence.first,
                last_unix_ms: refusal.unix_ms,
                repeat_count: sequence.repeat_count + u32::from(is_counted),
                max_attempt_count: sequence.max_attempt_count.max(self.repeat_count + 1),
                doubled_end_unix_ms: sequence.doubled_end_unix_ms.or(doubled_end_unix_ms),
            }),
            None => is_counted.then_some(AttemptSequence {
                first: refusal,
                last_unix_ms: refusal.unix_ms,
                repeat_count: 0,
                max_attempt_count: 1,
                doubled_end_unix_ms,
            }),
        };
    }

    /// Call after `count_attempt`. Returns a storm when the repeats of one period first reach their limit.
    pub fn detect_storm(&mut self, request_hash: u64, refusal: Refusal) -> Option<Storm> {
        let (id, repeat_count) = (request_hash ^ self.first.unix_ms, self.repeat_count);
        let storm_count = if self.is_keyed { KEY_REPEAT_COUNT } else { CONNECTION_REPEAT_COUNT };
        let is_new = self.storm.is_none() && repeat_count == storm_count;
        if is_new {
            self.storm = Some(ReportedStorm::new(id, 0, self.get_end_unix_ms()));
        }
        let storm = self.storm.as_mut()?;
        storm.task_count = storm.task_count.max(repeat_count + 1);
        if !self.is_keyed {
            // Later equal requests may be polls, or further writes.
            let wait_ms = u64::from(refusal.retry_after_s) * 1_000;
            storm.retry_unix_ms.end = refusal.unix_ms + wait_ms + wait_ms.max(MIN_RETRY_MARGIN_MS);
        }
        is_new.then_some(Storm { id, first: self.first, repeat_count, last_unix_ms: refusal.unix_ms })
    }

    /// An attempt is admitted. Returns a storm if it follows a complete sequence without a pause.
    pub fn end_sequence(&mut self, request_hash: u64, unix_ms: u64) -> Option<Storm> {
        let is_storm = self.find_sequence(unix_ms).is_some_and(|sequence| sequence.is_complete(unix_ms));
        let AttemptSequence { first, last_unix_ms, repeat_count, max_attempt_count, .. } =
            self.sequence.take().filter(|_| is_storm)?;
        let id = request_hash ^ first.unix_ms;
        // Each loop has made at least two attempts in one period, and gets one answer.
        self.storm = Some(ReportedStorm::new(id, max_attempt_count / 2 + 1, last_unix_ms));
        Some(Storm { id, first, repeat_count, last_unix_ms })
    }

    /// Withdraws the storm once each of its tasks has got an answer. A loop ends with its first one.
    pub fn count_answer(&mut self, answer: AnsweredRequest) -> Option<Observation> {
        let end_unix_ms = self.get_end_unix_ms() + ANSWER_PERIOD_MS;
        let unix_ms = answer.arrival_unix_ms;
        let storm = (self.storm.as_mut())
            .filter(|storm| storm.retry_unix_ms.contains(&unix_ms) && unix_ms < end_unix_ms)?;
        storm.answer_count += 1;
        if self.is_keyed || answer.connection_id == Some(self.first.connection_id) {
            storm.own_answer_count += 1;
            // The other tasks may have waited for the connection meanwhile.
            let duration_ms = answer.unix_ms.saturating_sub(answer.arrival_unix_ms);
            storm.retry_unix_ms.end = storm.retry_unix_ms.end.saturating_add(duration_ms);
        }
        let id = storm.id;
        if storm.answer_count >= storm.task_count && storm.own_answer_count > 1 {
            self.storm = None;
            return Some(Observation::RetryStormWithdrawn { id });
        }
        (storm.answer_count == storm.task_count).then_some(Observation::RetryStormUndecidable { id })
    }
}
