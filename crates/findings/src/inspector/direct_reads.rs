//! `unverified_read`: the app believed a validator or an operator without comparing it with enough others.

use std::collections::{BTreeMap, BTreeSet};

use wildgate_types::Peer;

use super::{Judgement, ListOptions};
use crate::{Finding, FindingName, FindingSettings};

/// The time that an app has to ask further nodes, or for a proof.
const COMPARISON_TIME_MS: u64 = 1_200;
/// One more operator than can lie.
const OPERATOR_THRESHOLD: usize = 2;

/// A path and query.
pub(crate) struct ReadTarget<'a> {
    /// `records`, `heights`, `draws`, `proofs` or `rounds`.
    pub resource: &'static str,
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

/// By target, the nodes that have answered it, each with the time.
#[derive(Default)]
pub(super) struct DirectReads(BTreeMap<String, BTreeMap<Peer, u64>>);

struct DirectRead<'a> {
    unix_ms: u64,
    node: Peer,
    target: &'a str,
}

fn is_operator(node: Peer) -> bool {
    matches!(node, Peer::Operator(_))
}

impl DirectReads {
    pub fn add_read(&mut self, node: Peer, target: String, unix_ms: u64) {
        self.0.entry(target).or_default().insert(node, unix_ms);
    }

    /// The nodes of which the app has checked a resource, with a key or none, by a comparison or by a proof.
    fn list_checked(&self, fault_limit: usize) -> BTreeSet<(Peer, &'static str, Option<String>)> {
        let mut checked = BTreeSet::new();
        for (target, nodes) in &self.0 {
            let target = ReadTarget::parse_target(target);
            let threshold =
                if nodes.keys().copied().any(is_operator) { OPERATOR_THRESHOLD } else { fault_limit + 1 };
            if nodes.len() >= threshold || target.resource == "proofs" {
                checked
                    .extend(nodes.keys().map(|node| (*node, target.resource, target.find_parameter("key"))));
            }
        }
        checked
    }

    /// One for each role and each key in a read's filter.
    pub fn judge_reads(
        &self,
        fault_limit: usize,
        settings: &FindingSettings,
        options: &ListOptions,
        unix_ms: u64,
    ) -> impl Iterator<Item = (Option<String>, Judgement)> {
        let (checked, mut trusted) = (self.list_checked(fault_limit), BTreeMap::<_, Vec<DirectRead>>::new());
        for (target, nodes) in &self.0 {
            let parsed = ReadTarget::parse_target(target);
            let key = parsed.find_parameter("key");
            let is_ignored =
                parsed.find_parameter("kind").is_some_and(|kind| settings.is_ignored_kind(&kind));
            for (&node, &unix_ms) in nodes {
                let has_proof = matches!(parsed.resource, "records" | "draws")
                    && checked.contains(&(node, "proofs", None));
                if !is_ignored && !has_proof && !checked.contains(&(node, parsed.resource, key.clone())) {
                    trusted.entry((is_operator(node), key.clone())).or_default().push(DirectRead {
                        unix_ms,
                        node,
                        target,
                    });
                }
            }
        }
        let is_final = options.is_final;
        trusted.into_iter().map(move |((_, key), mut reads)| {
            reads.sort_by_key(|read| read.unix_ms);
            let is_decided = is_final || unix_ms >= reads[0].unix_ms + COMPARISON_TIME_MS;
            (
                key,
                if is_decided {
                    Judgement::Defect(Box::new(create_finding(&reads)))
                } else {
                    Judgement::Undecided
                },
            )
        })
    }
}

/// No fault provokes it: the app would trust the node on a healthy network too.
fn create_finding(reads: &[DirectRead]) -> Finding {
    let DirectRead { unix_ms, node, target } = reads[0];
    let others = match BTreeSet::from_iter(reads.iter().map(|read| read.node)).len() - 1 {
        0 => String::new(),
        count => format!("; it trusted {count} more in the same way"),
    };
    let event = format!("The app read {target} from {node}, which may lie{others}");
    let target = ReadTarget::parse_target(target);
    let finding = Finding::new(FindingName::UnverifiedRead, target.parse_position(), event);
    target.add_filter(Finding { time_unix_ms: Some(unix_ms), ..finding })
}
