//! `unverified_read`: the app took data from one validator or operator, without a proof or a comparison with enough
//! others. It is suspected for a beacon round, whose signature the app may check itself.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use wildgate_trace::{GapCause, Node, SmolStr};

use super::context::Context;
use super::exchange::{Exchange, Route};
use super::hash_value;
use super::report::{Description, MISSING_ENTRIES, Report};
use super::{MILLISECOND_US, RETRY_PERIOD_US};
use crate::FindingName;

/// The time that an app has to ask further nodes, or for a proof.
const COMPARISON_TIME_US: u64 = 1_200 * MILLISECOND_US;
/// One more operator than can lie.
const OPERATOR_THRESHOLD: usize = 2;

/// The key in a read's filter, the node that answered it, and its resource. One checked read covers its whole class.
type ReadClass = (Option<SmolStr>, Node, Route);

struct Answer {
    time_us: u64,
    positions: Option<Range<u64>>,
}

#[derive(Default)]
pub(super) struct DirectReads {
    /// By `is_operator` and the hash of a round or of a target's content: the last answer's time, and that of each node.
    answers: HashMap<(bool, u64), (u64, BTreeMap<Node, Answer>)>,
    /// The classes for which enough nodes have answered, but with other positions and at other times.
    possibly_compared: BTreeSet<ReadClass>,
    /// A proof from any node can check the records of any other.
    has_any_proof: bool,
    /// The time of the last read of each node's latest round.
    latest_reads: BTreeMap<Node, u64>,
    /// The first read of each class with its time; `None` once the app has checked one, by a comparison or by a proof.
    first_reads: BTreeMap<ReadClass, Option<(u64, Arc<Exchange>)>>,
}

fn is_operator(node: Node) -> bool {
    matches!(node, Node::Operator(_))
}

impl DirectReads {
    pub fn add_read(&mut self, exchange: &Arc<Exchange>, context: &Context) {
        let (node, target, end) = (exchange.node, &exchange.target, exchange.end.get());
        self.has_any_proof |= target.route == Route::Proof;
        let resource = match target.route {
            _ if matches!(node, Node::Gateway(_)) => return,
            Route::Other => return,
            Route::Stream => Route::Records,
            Route::Draw(_) => Route::Draws,
            route => route,
        };
        let time_us = end.map_or(exchange.time_us, |end| end.time_us);
        // A new round can fall between the reads of one comparison.
        let is_latest = exchange.request.target.ends_with("/latest");
        self.latest_reads.extend(is_latest.then_some((node, time_us)));
        let concurrent = self.latest_reads.iter().filter(|(other, other_us)| {
            is_latest
                && is_operator(**other) == is_operator(node)
                && other_us.abs_diff(time_us) < COMPARISON_TIME_US
        });
        let content_hash =
            end.and_then(|end| end.response.round).map_or_else(|| exchange.hash_read_content(), hash_value);
        let (answer_us, answers) = self.answers.entry((is_operator(node), content_hash)).or_default();
        *answer_us = time_us;
        let positions = end.and_then(|end| end.response.positions.clone());
        let create_answer = |node| (node, Answer { time_us, positions: positions.clone() });
        answers.extend(concurrent.map(|(other, _)| *other).chain([node]).map(create_answer));
        let is_comparable = |answer: &Answer| {
            answer.positions == positions || answer.time_us.abs_diff(time_us) < COMPARISON_TIME_US
        };
        let nodes =
            Vec::from_iter(answers.iter().filter(|(_, answer)| is_comparable(answer)).map(|(node, _)| *node));
        let threshold =
            if is_operator(node) { OPERATOR_THRESHOLD } else { usize::from(context.fault_limit) + 1 };
        if nodes.len() < threshold && answers.len() >= threshold {
            self.possibly_compared
                .extend(answers.keys().map(|node| (target.get_key().clone(), *node, resource)));
        }
        if nodes.len() >= threshold || resource == Route::Proof {
            self.first_reads
                .extend(nodes.iter().map(|node| ((target.get_key().clone(), *node, resource), None)));
        } else if !target.kind.as_ref().is_some_and(|kind| context.settings.is_ignored_kind(kind)) {
            self.first_reads
                .entry((target.get_key().clone(), node, resource))
                .or_insert_with(|| Some((time_us, exchange.clone())));
        }
    }

    pub fn expire_reads(&mut self, now_us: u64) {
        self.answers.retain(|_, (time_us, _)| now_us < time_us.saturating_add(RETRY_PERIOD_US));
    }

    /// One for each role and each key in a read's filter. No fault provokes it.
    pub fn report_findings(&self, report: &mut Report) {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (class @ (key, node, resource), read) in &self.first_reads {
            let has_proof = matches!(resource, Route::Records | Route::Draws)
                && self.first_reads.contains_key(&(None, *node, Route::Proof));
            if let Some((time_us, read)) = read.as_ref().filter(|_| !has_proof) {
                let may_be_compared = self.possibly_compared.contains(class);
                groups.entry((is_operator(*node), key.as_deref())).or_default().push((
                    time_us,
                    read,
                    may_be_compared,
                ));
            }
        }
        let name = FindingName::UnverifiedRead;
        for ((_, key), reads) in groups {
            let first = reads.iter().min_by_key(|(time_us, read, may_be_compared)| {
                (read.target.route == Route::Round, *may_be_compared, *time_us)
            });
            let Some(&(time_us, read, may_be_compared)) = first else { continue };
            if !report.is_final && report.now_us < time_us.saturating_add(COMPARISON_TIME_US) {
                report.add_undecided(name, key);
                continue;
            }
            let has_gap = report
                .context
                .gaps
                .iter()
                .any(|gap| gap.cause == GapCause::LostEntries && gap.times_us.end > *time_us);
            let round_fact = (read.target.route == Route::Round)
                .then_some("whether the app verifies the round's signature itself");
            let comparison_fact =
                may_be_compared.then_some("whether the app compares answers that it got at different times");
            let is_provable =
                matches!(read.target.route, Route::Records | Route::Stream | Route::Draws | Route::Draw(_));
            let proof_fact = (is_provable && self.has_any_proof).then_some(
                "whether the app checks the answer against the proof that it read from another node",
            );
            let open_fact =
                round_fact.or(comparison_fact).or(proof_fact).or(has_gap.then_some(MISSING_ENTRIES));
            report.add_finding((name, open_fact), key, |context| {
                let others = match BTreeSet::from_iter(reads.iter().map(|(_, read, _)| read.node)).len() - 1 {
                    0 => String::new(),
                    count => format!("; it trusted {count} more in the same way"),
                };
                let position = match read.target.route {
                    Route::Draw(position) => Some(position),
                    Route::Records | Route::Stream | Route::Draws if !read.target.is_descending => {
                        Some(read.target.from)
                    }
                    _ => None,
                };
                Description {
                    name,
                    event: format_args!(
                        "The app read {} from {}, which may lie{others}",
                        read.request.target, read.node
                    ),
                    positions: Vec::from_iter(position),
                    fault: None,
                    subject: (read, None),
                    records: Vec::new(),
                    other_requests: Vec::new(),
                }
                .create_finding(context)
            });
        }
    }
}
