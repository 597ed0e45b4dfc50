//! Tells a loop that repeats one refused request from separate tasks that send it and wait.

use super::refusals::Refusal;
use crate::storm::AnswerCounter;
use crate::{AnsweredRequest, ExpectedAnswers, Observation};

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

/// A refusal, and the attempts within its `Retry-After`. Each task that waits makes at most one of them.
pub(super) struct RetryPeriod {
    first: Refusal,
    content_hash: u64,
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
    pub expected: ExpectedAnswers,
}

struct ReportedStorm {
    id: u64,
    expected: ExpectedAnswers,
    counter: AnswerCounter,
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

impl RetryPeriod {
    /// It has ended before `refusal`.
    pub fn new(refusal: Refusal, content_hash: u64, is_keyed: bool) -> Self {
        let first = Refusal { retry_after_s: 0, ..refusal };
        Self { first, content_hash, is_keyed, repeat_count: 0, sequence: None, storm: None }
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
        self.storm.take_if(|storm| refusal.unix_ms >= storm.expected.deadline_unix_ms);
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

    /// The tasks' first `Retry-After` ends at `retry_unix_ms`.
    fn create_storm(&self, id: u64, task_count: u32, retry_unix_ms: u64) -> ReportedStorm {
        let deadline_unix_ms = self.get_end_unix_ms() + ANSWER_PERIOD_MS;
        let retry_range = retry_unix_ms.saturating_sub(CONCURRENCY_PERIOD_MS)..deadline_unix_ms;
        let expected = ExpectedAnswers {
            content_hash: self.content_hash,
            connection_id: (!self.is_keyed).then_some(self.first.connection_id),
            task_count,
            retry_ranges_unix_ms: vec![retry_range],
            deadline_unix_ms,
        };
        ReportedStorm { id, expected, counter: AnswerCounter::default() }
    }

    /// Call after `count_attempt`. Returns a storm when the repeats of one period first reach their limit.
    pub fn detect_storm(&mut self, request_hash: u64, refusal: Refusal) -> Option<Storm> {
        let (first, repeat_count, end_unix_ms) = (self.first, self.repeat_count, self.get_end_unix_ms());
        let id = request_hash ^ first.unix_ms;
        let storm_count = if self.is_keyed { KEY_REPEAT_COUNT } else { CONNECTION_REPEAT_COUNT };
        let is_new = self.storm.is_none() && repeat_count == storm_count;
        if is_new {
            self.storm = Some(self.create_storm(id, 0, end_unix_ms));
        }
        let expected = &mut self.storm.as_mut()?.expected;
        expected.task_count = expected.task_count.max(repeat_count + 1);
        expected.deadline_unix_ms = end_unix_ms + ANSWER_PERIOD_MS;
        let (last_unix_ms, wait_ms) = (refusal.unix_ms, u64::from(refusal.retry_after_s) * 1_000);
        let retry_end_unix_ms = match self.is_keyed {
            true => expected.deadline_unix_ms,
            // Later equal requests may be polls, or further writes.
            false => last_unix_ms + wait_ms + wait_ms.max(MIN_RETRY_MARGIN_MS),
        };
        match expected.retry_ranges_unix_ms.last_mut().filter(|range| last_unix_ms <= range.end) {
            Some(range) => range.end = retry_end_unix_ms,
            None => expected.retry_ranges_unix_ms.push(last_unix_ms..retry_end_unix_ms),
        }
        is_new.then(|| Storm { id, first, repeat_count, last_unix_ms, expected: expected.clone() })
    }

    pub fn has_storm(&self) -> bool {
        self.storm.is_some()
    }

    pub fn describe_extension(&self) -> Option<Observation> {
        let ReportedStorm { id, expected, .. } = self.storm.as_ref()?;
        Some(Observation::RetryStormExtended { id: *id, expected: Box::new(expected.clone()) })
    }

    /// An attempt is admitted. Returns a storm if it follows a complete sequence without a pause.
    pub fn end_sequence(&mut self, request_hash: u64, unix_ms: u64) -> Option<Storm> {
        let is_storm = self.find_sequence(unix_ms).is_some_and(|sequence| sequence.is_complete(unix_ms));
        let AttemptSequence { first, last_unix_ms, repeat_count, max_attempt_count, .. } =
            self.sequence.take().filter(|_| is_storm)?;
        let id = request_hash ^ first.unix_ms;
        // Each loop has made at least two attempts in one period, and gets one answer.
        let storm = self.create_storm(id, max_attempt_count / 2 + 1, last_unix_ms);
        let expected = self.storm.insert(storm).expected.clone();
        Some(Storm { id, first, repeat_count, last_unix_ms, expected })
    }

    /// Withdraws the storm once this process has answered each of its tasks.
    pub fn count_answer(&mut self, answer: AnsweredRequest) -> Option<Observation> {
        let storm = self.storm.take_if(|storm| storm.counter.count_answer(&storm.expected, &answer))?;
        Some(Observation::RetryStormWithdrawn { id: storm.id })
    }
}
