//! `retry_storm`: compares each storm with the answers that all gateways have given to its request. All times are on
//! the coordinator's clock.

use std::collections::{BTreeSet, HashMap};

use wildgate_types::Peer;

use super::faults::describe_fault;
use super::{Judgement, ListOptions};
use crate::observer::readers::READER_RETENTION_MS;
use crate::storm::AnswerCounter;
use crate::{AnsweredRequest, ClockOffset, ExpectedAnswers, FaultId, Finding, Observation};

const MAX_STORM_COUNT: usize = 10_000;
const MAX_ANSWER_COUNT: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq)]
enum StormCause {
    WaitingTasks,
    RetryLoop,
    Unknown,
}

struct SuspectStorm {
    id: (Peer, u64),
    finding: Finding,
    fault_id: Option<FaultId>,
    keys: Vec<String>,
    expected: ExpectedAnswers,
    /// Whether answers to its request may be lost.
    has_gap: bool,
    /// Set once no further answer can count.
    final_cause: Option<StormCause>,
}

/// By content hash.
type Answers = HashMap<u64, Vec<AnsweredRequest>>;

impl SuspectStorm {
    fn expects_answers_after(&self, unix_ms: u64) -> bool {
        self.expected.retry_ranges_unix_ms.iter().any(|range| unix_ms < range.end)
    }

    fn find_cause(&self, answers: &Answers) -> StormCause {
        if let Some(cause) = self.final_cause {
            return cause;
        }
        let answers = answers.get(&self.expected.content_hash).into_iter().flatten();
        let mut answers = answers.filter(|answer| Some(answer.arrival_unix_ms) > self.finding.time_unix_ms);
        // Without an answer on the storm's connection, the app may have replaced it by any other.
        let is_in_use = |id: &u64| answers.clone().any(|answer| answer.connection_id == Some(*id));
        let connection_id = self.expected.connection_id.filter(is_in_use);
        let expected = ExpectedAnswers { connection_id, ..self.expected.clone() };
        let mut counter = AnswerCounter::default();
        if answers.any(|answer| counter.count_answer(&expected, answer)) {
            StormCause::WaitingTasks
        } else if self.has_gap || counter.answer_count >= expected.task_count {
            StormCause::Unknown
        } else {
            StormCause::RetryLoop
        }
    }
}

#[derive(Default)]
pub(super) struct SuspectStorms {
    storms: Vec<SuspectStorm>,
    answers: Answers,
    answer_count: usize,
}

fn convert_times(mut expected: ExpectedAnswers, offset: ClockOffset) -> ExpectedAnswers {
    let times = expected.retry_ranges_unix_ms.iter_mut().flat_map(|range| [&mut range.start, &mut range.end]);
    for unix_ms in times.chain([&mut expected.deadline_unix_ms]) {
        *unix_ms = offset.convert_to_local(*unix_ms);
    }
    expected
}

impl SuspectStorms {
    /// `offset` is that of `gateway`. Returns false if there is no memory for `observation`.
    pub fn add_observation(&mut self, gateway: Peer, observation: Observation, offset: ClockOffset) -> bool {
        match observation {
            Observation::RetryStorm { .. } if self.storms.len() == MAX_STORM_COUNT => return false,
            Observation::RetryStorm { id, finding, fault_id, keys, expected } => {
                let time_unix_ms = finding.time_unix_ms.map(|unix_ms| offset.convert_to_local(unix_ms));
                self.storms.push(SuspectStorm {
                    id: (gateway, id),
                    finding: Finding { time_unix_ms, ..*finding },
                    fault_id,
                    keys,
                    expected: convert_times(*expected, offset),
                    has_gap: false,
                    final_cause: None,
                });
            }
            Observation::RetryStormExtended { id, expected } => {
                if let Some(storm) = self.storms.iter_mut().rfind(|storm| storm.id == (gateway, id)) {
                    storm.expected = convert_times(*expected, offset);
                }
            }
            Observation::RetryStormWithdrawn { id } => self.storms.retain(|storm| storm.id != (gateway, id)),
            Observation::RequestAnswered { content_hash, .. } if self.answer_count == MAX_ANSWER_COUNT => {
                for storm in &mut self.storms {
                    storm.has_gap |= storm.expected.content_hash == content_hash;
                }
            }
            Observation::RequestAnswered { content_hash, answer } => {
                let [arrival_unix_ms, unix_ms] =
                    [answer.arrival_unix_ms, answer.unix_ms].map(|unix_ms| offset.convert_to_local(unix_ms));
                let answer = AnsweredRequest { arrival_unix_ms, unix_ms, ..answer };
                self.answers.entry(content_hash).or_default().push(answer);
                self.answer_count += 1;
            }
            _ => {}
        }
        true
    }

    fn list_expected_answers(&self) -> impl Iterator<Item = &ExpectedAnswers> {
        self.storms.iter().filter(|storm| storm.final_cause.is_none()).map(|storm| &storm.expected)
    }

    /// `Inquiry::storms` for the gateway with `offset`.
    pub fn list_deadlines(&self, offset: ClockOffset) -> Vec<(u64, u64)> {
        self.list_expected_answers()
            .map(|expected| (expected.content_hash, offset.convert_to_remote(expected.deadline_unix_ms)))
            .collect()
    }

    /// A gateway has lost observations that it made after `unix_ms`.
    pub fn record_gap(&mut self, unix_ms: u64) {
        for storm in &mut self.storms {
            storm.has_gap |= storm.expects_answers_after(unix_ms);
        }
    }

    /// Every gateway has reported its answers up to `unix_ms`. Forgets the storms and answers that can give no finding.
    pub fn advance_time(&mut self, unix_ms: u64) {
        let is_closed = |deadline_unix_ms| deadline_unix_ms + READER_RETENTION_MS < unix_ms;
        self.storms.retain_mut(|storm| {
            if is_closed(storm.expected.deadline_unix_ms) {
                storm.final_cause = Some(storm.find_cause(&self.answers));
            }
            storm.final_cause != Some(StormCause::WaitingTasks)
        });
        let hashes = BTreeSet::from_iter(self.list_expected_answers().map(|expected| expected.content_hash));
        self.answers.retain(|hash, _| hashes.contains(hash));
        self.answer_count = self.answers.values().map(Vec::len).sum();
    }

    /// Each with the keys of its request. A gateway has been silent since `silent_unix_ms`.
    pub fn judge_storms(
        &self,
        options: &ListOptions,
        silent_unix_ms: Option<u64>,
    ) -> impl Iterator<Item = (&[String], Judgement)> {
        self.storms.iter().map(move |storm| {
            let may_lack_answers = silent_unix_ms.is_some_and(|unix_ms| storm.expects_answers_after(unix_ms));
            let judgement = match storm.find_cause(&self.answers) {
                StormCause::WaitingTasks => Judgement::Correct,
                StormCause::Unknown => Judgement::Undecidable,
                StormCause::RetryLoop if may_lack_answers => Judgement::Undecidable,
                StormCause::RetryLoop => {
                    let fault = storm.fault_id.and_then(|id| describe_fault(options.faults, id));
                    Judgement::Defect(Box::new(Finding { fault, ..storm.finding.clone() }))
                }
            };
            (&storm.keys[..], judgement)
        })
    }
}
