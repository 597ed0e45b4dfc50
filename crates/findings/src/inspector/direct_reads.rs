//! `unverified_read`: the app believed a validator or an operator without comparing it with enough others.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use wildgate_types::{Peer, Round};

use super::{Judgement, ListOptions};
use crate::draw::hash_value;
use crate::{Finding, FindingName, FindingSettings, RecentMap};

/// The time that an app has to ask further nodes, or for a proof.
const COMPARISON_TIME_MS: u64 = 1_200;
/// One more operator than can lie.
const OPERATOR_THRESHOLD: usize = 2;
const MAX_READ_CLASS_COUNT: usize = 1 << 17;

/// A path and query.
pub(crate) struct ReadTarget<'a> {
    /// `records`, `heights`, `draws`, `proofs` or `rounds`.
    resource: &'static str,
    path: &'a str,
    query: &'a str,
}

impl<'a> ReadTarget<'a> {
    pub fn parse_target(target: &'a str) -> Self {
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let is_named = |name: &&str| path.strip_prefix("/v1/").is_some_and(|rest| rest.starts_with(name));
        let resource =
            ["records", "heights", "draws", "proofs"].into_iter().find(is_named).unwrap_or("rounds");
        Self { resource, path, query }
    }

    fn find_parameter(&self, name: &str) -> Option<String> {
        let mut parameters = form_urlencoded::parse(self.query.as_bytes());
        parameters.find(|(other, _)| other == name).map(|(_, value)| value.into_owned())
    }

    /// Equal for the targets that ask for the same content.
    fn hash_content(&self) -> u64 {
        let is_content =
            |(name, value): &(Cow<str>, Cow<str>)| name != "wait" && (name != "from" || value != "0");
        let parameters =
            BTreeSet::from_iter(form_urlencoded::parse(self.query.as_bytes()).filter(is_content));
        hash_value((self.path, parameters))
    }

    /// Sets the `key` and the `kind` of `finding`.
    pub fn add_filter(&self, finding: Finding) -> Finding {
        Finding { key: self.find_parameter("key"), kind: self.find_parameter("kind"), ..finding }
    }

    /// The first position that a read of records or draws asks for.
    fn parse_position(&self) -> Option<u64> {
        match (self.resource, self.path.strip_prefix("/v1/draws/")) {
            (_, Some(position)) => position.parse().ok(),
            ("records" | "draws", None) => {
                self.find_parameter("from").map_or(Some(0), |from| from.parse().ok())
            }
            _ => None,
        }
    }
}

/// The key in a read's filter, the node that answered it, and its resource. One checked read covers its whole class.
type ReadClass = (Option<String>, Peer, &'static str);

#[derive(Default)]
pub(super) struct DirectReads {
    /// By `is_operator` and the hash of a round or of a target's content, the nodes that have answered with it.
    answering_nodes: RecentMap<(bool, u64), Vec<Peer>, { 1 << 15 }>,
    /// The time of the last read of each node's latest round.
    latest_reads: BTreeMap<Peer, u64>,
    /// The first read of each class; `None` once the app has checked one, by a comparison or by a proof.
    first_reads: BTreeMap<ReadClass, Option<DirectRead>>,
}

struct DirectRead {
    unix_ms: u64,
    node: Peer,
    target: String,
}

fn is_operator(node: Peer) -> bool {
    matches!(node, Peer::Operator(_))
}

impl DirectReads {
    /// Returns false if there is no memory for it.
    pub fn add_read(
        &mut self,
        (node, target, round, unix_ms): (Peer, &str, Option<Round>, u64),
        fault_limit: usize,
        settings: &FindingSettings,
    ) -> bool {
        let parsed = ReadTarget::parse_target(target);
        let key = parsed.find_parameter("key");
        let create_class = |node| (key.clone(), node, parsed.resource);
        // A new round can fall between the reads of one comparison.
        let is_latest = parsed.path.ends_with("/latest");
        self.latest_reads.extend(is_latest.then_some((node, unix_ms)));
        let previous = self.latest_reads.iter().filter(|(other, other_ms)| {
            is_latest
                && is_operator(**other) == is_operator(node)
                && other_ms.abs_diff(unix_ms) < COMPARISON_TIME_MS
        });
        let content_hash = round.map_or_else(|| parsed.hash_content(), hash_value);
        let nodes = self.answering_nodes.get_or_default((is_operator(node), content_hash));
        let earlier_count = nodes.len();
        for node in previous.map(|(other, _)| *other).chain([node]) {
            if !nodes.contains(&node) {
                nodes.push(node);
            }
        }
        let has_space = self.first_reads.len() < MAX_READ_CLASS_COUNT;
        let is_stored = has_space || self.first_reads.contains_key(&create_class(node));
        let threshold = if is_operator(node) { OPERATOR_THRESHOLD } else { fault_limit + 1 };
        if nodes.len() >= threshold || parsed.resource == "proofs" {
            // Beyond the threshold, the other nodes are checked already.
            let checked_nodes = if earlier_count < threshold { &nodes[..] } else { &[node][..] };
            for class in checked_nodes.iter().copied().map(create_class) {
                if has_space || self.first_reads.contains_key(&class) {
                    self.first_reads.insert(class, None);
                }
            }
        } else if is_stored
            && !parsed.find_parameter("kind").is_some_and(|kind| settings.is_ignored_kind(&kind))
        {
            let create_read = || Some(DirectRead { unix_ms, node, target: target.to_owned() });
            self.first_reads.entry(create_class(node)).or_insert_with(create_read);
        }
        is_stored
    }

    /// One for each role and each key in a read's filter.
    pub fn judge_reads(
        &self,
        options: &ListOptions,
        unix_ms: u64,
    ) -> impl Iterator<Item = (&[String], Judgement)> {
        let mut trusted = BTreeMap::<_, Vec<&DirectRead>>::new();
        for ((key, node, resource), read) in &self.first_reads {
            let has_proof = || {
                matches!(*resource, "records" | "draws")
                    && self.first_reads.contains_key(&(None, *node, "proofs"))
            };
            if let Some(read) = read.as_ref().filter(|_| !has_proof()) {
                trusted.entry((is_operator(*node), key)).or_default().push(read);
            }
        }
        let is_final = options.is_final;
        trusted.into_iter().map(move |((_, key), mut reads)| {
            reads.sort_by_key(|read| read.unix_ms);
            let judgement = match is_final || unix_ms >= reads[0].unix_ms + COMPARISON_TIME_MS {
                true => Judgement::Defect(Box::new(create_finding(&reads))),
                false => Judgement::Undecided,
            };
            (key.as_slice(), judgement)
        })
    }
}

/// No fault provokes it: the app would trust the node on a healthy network too.
fn create_finding(reads: &[&DirectRead]) -> Finding {
    let DirectRead { unix_ms, node, target } = reads[0];
    let others = match BTreeSet::from_iter(reads.iter().map(|read| read.node)).len() - 1 {
        0 => String::new(),
        count => format!("; it trusted {count} more in the same way"),
    };
    let event = format!("The app read {target} from {node}, which may lie{others}");
    let target = ReadTarget::parse_target(target);
    let finding = Finding::new(FindingName::UnverifiedRead, target.parse_position(), event);
    target.add_filter(Finding { time_unix_ms: Some(*unix_ms), ..finding })
}
