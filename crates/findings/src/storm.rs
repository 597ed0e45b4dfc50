//! The answers which show that the attempts of a `retry_storm` came from separate tasks. A loop ends with its first one.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A request that has succeeded.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AnsweredRequest {
    /// It differs between gateways, and between the processes of one.
    pub connection_id: Option<u64>,
    pub arrival_unix_ms: u64,
    pub unix_ms: u64,
}

/// The answers that waiting tasks would get, from any gateway.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ExpectedAnswers {
    /// Of the request's idempotency key, body or target.
    pub content_hash: u64,
    /// Of the refused attempts; `None` if an idempotency key identifies them.
    pub connection_id: Option<u64>,
    pub task_count: u32,
    /// The tasks' retries arrive in these ranges, which are in order.
    pub retry_ranges_unix_ms: Vec<Range<u64>>,
    /// No request from this time on belongs to the storm.
    pub deadline_unix_ms: u64,
}

#[derive(Default)]
pub(crate) struct AnswerCounter {
    pub answer_count: u32,
    /// The part of `answer_count` with the storm's idempotency key, or on its connection.
    own_answer_count: u32,
    /// The total duration of those answers, in which the other tasks may have waited for the connection.
    own_duration_ms: u64,
}

impl AnswerCounter {
    /// Returns whether each task has got an answer.
    pub fn count_answer(&mut self, expected: &ExpectedAnswers, answer: &AnsweredRequest) -> bool {
        let unix_ms = answer.arrival_unix_ms;
        let has_arrival =
            |range: &Range<u64>| (range.start..range.end + self.own_duration_ms).contains(&unix_ms);
        if unix_ms < expected.deadline_unix_ms && expected.retry_ranges_unix_ms.iter().any(has_arrival) {
            self.answer_count += 1;
            if expected.connection_id.is_none() || answer.connection_id == expected.connection_id {
                self.own_answer_count += 1;
                self.own_duration_ms += answer.unix_ms.saturating_sub(unix_ms);
            }
        }
        self.answer_count >= expected.task_count && self.own_answer_count > 1
    }
}
