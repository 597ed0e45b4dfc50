//! Selects the answers that may withdraw a `retry_storm`, which another gateway or an earlier process may have reported.

use std::collections::{BTreeMap, VecDeque};

use crate::{AnsweredRequest, Observation};

/// It covers the answers between two inquiries.
const MAX_UNREPORTED_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(super) struct AnswerTable {
    /// By content hash, the latest deadline of a storm of that request.
    deadlines_unix_ms: BTreeMap<u64, u64>,
    /// The latest other answers, each with its content hash. The next inquiry may name their storm.
    unreported: VecDeque<(u64, AnsweredRequest)>,
}

impl AnswerTable {
    pub fn add_storm(&mut self, content_hash: u64, deadline_unix_ms: u64) {
        let known_unix_ms = self.deadlines_unix_ms.entry(content_hash).or_default();
        *known_unix_ms = deadline_unix_ms.max(*known_unix_ms);
    }

    /// Returns the observation of `answer` if its request has a storm.
    pub fn add_answer(&mut self, content_hash: u64, answer: AnsweredRequest) -> Option<Observation> {
        if self.deadlines_unix_ms.get(&content_hash) > Some(&answer.arrival_unix_ms) {
            return Some(Observation::RequestAnswered { content_hash, answer });
        }
        self.unreported.drain(..usize::from(self.unreported.len() == MAX_UNREPORTED_COUNT));
        self.unreported.push_back((content_hash, answer));
        None
    }

    /// `storms` is `Inquiry::storms`. Returns the observations of their unreported answers.
    pub fn update_storms(&mut self, storms: &[(u64, u64)], unix_ms: u64) -> Vec<Observation> {
        let has_new_storm =
            storms.iter().any(|(hash, deadline_ms)| self.deadlines_unix_ms.get(hash) < Some(deadline_ms));
        self.deadlines_unix_ms.retain(|_, deadline_ms| unix_ms < *deadline_ms);
        storms.iter().for_each(|&(hash, deadline_ms)| self.add_storm(hash, deadline_ms));
        if !has_new_storm {
            return Vec::new();
        }
        let answers = std::mem::take(&mut self.unreported);
        answers.into_iter().filter_map(|(hash, answer)| self.add_answer(hash, answer)).collect()
    }
}
