//! What one or many runs did and found.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::Serialize;
use strum::VariantArray;
use wildgate_adversary::BehaviorCounters;
use wildgate_types::{Behavior, Message};

use crate::{Cluster, Failure, Invariant};

/// Totals over one or more runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Statistics {
    pub simulated_ms: u64,
    pub messages: u64,
    pub blocks: u64,
    pub saved_batches: u64,
    /// Summed over the saved batches, each with the latency of its oldest request.
    pub total_receipt_latency_us: u64,
    pub crashes: u64,
    pub checkpoint_joins: u64,
    /// The views that a timeout certificate started.
    pub view_changes: u64,
    pub view_change_messages: u64,
    pub rejected_messages: u64,
    pub misconduct_proofs: u64,
    pub behavior_actions: BTreeMap<Behavior, u64>,
    /// A hash of every delivery and commit in order; for several runs, the sum of their hashes.
    #[serde(serialize_with = "serialize_hex")]
    pub trace_digest: u64,
}

fn serialize_hex<S: serde::Serializer>(value: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&format_args!("{value:016x}"))
}

impl Statistics {
    pub(crate) fn add_actions(&mut self, counters: &BehaviorCounters) {
        for &behavior in Behavior::VARIANTS.iter().filter(|&&behavior| counters.get_count(behavior) > 0) {
            *self.behavior_actions.entry(behavior).or_default() += counters.get_count(behavior);
        }
    }

    fn add_statistics(&mut self, other: Self) {
        self.simulated_ms += other.simulated_ms;
        self.messages += other.messages;
        self.blocks += other.blocks;
        self.saved_batches += other.saved_batches;
        self.total_receipt_latency_us += other.total_receipt_latency_us;
        self.crashes += other.crashes;
        self.checkpoint_joins += other.checkpoint_joins;
        self.view_changes += other.view_changes;
        self.view_change_messages += other.view_change_messages;
        self.rejected_messages += other.rejected_messages;
        self.misconduct_proofs += other.misconduct_proofs;
        self.trace_digest = self.trace_digest.wrapping_add(other.trace_digest);
        for (behavior, count) in other.behavior_actions {
            *self.behavior_actions.entry(behavior).or_default() += count;
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct FailureGroup {
    pub seed_count: u64,
    /// The failure of the lowest seed.
    pub first: Failure,
}

/// The longest time from the end of the faults until every node had made progress.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct SlowestRecovery {
    pub duration_ms: u64,
    pub seed: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Summary {
    pub seed_count: u64,
    pub failures: BTreeMap<Invariant, FailureGroup>,
    pub slowest_recovery: SlowestRecovery,
    pub statistics: Statistics,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub trace: Vec<String>,
}

impl Summary {
    pub(crate) fn new(cluster: &Cluster, recovery_time: Duration) -> Self {
        let group_failure = |(&invariant, failure): (_, &Failure)| {
            (invariant, FailureGroup { seed_count: 1, first: failure.clone() })
        };
        Self {
            seed_count: 1,
            failures: cluster.get_failures().iter().map(group_failure).collect(),
            slowest_recovery: SlowestRecovery {
                duration_ms: recovery_time.as_millis() as u64,
                seed: cluster.get_config().seed,
            },
            statistics: cluster.build_statistics(),
            trace: cluster.get_trace().to_vec(),
        }
    }

    /// The seeds of `later` must follow those of `self`.
    pub(crate) fn merge_summary(mut self, later: Self) -> Self {
        self.seed_count += later.seed_count;
        for (invariant, group) in later.failures {
            self.failures
                .entry(invariant)
                .and_modify(|first| first.seed_count += group.seed_count)
                .or_insert(group);
        }
        self.slowest_recovery = self.slowest_recovery.max(later.slowest_recovery);
        self.statistics.add_statistics(later.statistics);
        self.trace.extend(later.trace);
        self
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (totals, SlowestRecovery { duration_ms, seed }) = (&self.statistics, self.slowest_recovery);
        self.trace.iter().try_for_each(|line| writeln!(formatter, "{line}"))?;
        writeln!(formatter, "seeds             {}", self.seed_count)?;
        writeln!(formatter, "simulated time    {} s", totals.simulated_ms / 1_000)?;
        writeln!(formatter, "blocks            {} ({} batches saved)", totals.blocks, totals.saved_batches)?;
        writeln!(formatter, "messages          {} ({} refused)", totals.messages, totals.rejected_messages)?;
        writeln!(formatter, "crashes           {}", totals.crashes)?;
        let messages_per_change = totals.view_change_messages / totals.view_changes.max(1);
        writeln!(
            formatter,
            "view changes      {} ({messages_per_change} messages each)",
            totals.view_changes
        )?;
        writeln!(formatter, "slowest recovery  {duration_ms} ms (seed {seed})")?;
        writeln!(formatter, "trace digest      {:016x}", totals.trace_digest)?;
        for (invariant, FailureGroup { seed_count, first }) in &self.failures {
            let Failure { seed, time_ms, detail } = first;
            writeln!(
                formatter,
                "FAILED {invariant} in {seed_count} seeds; first in seed {seed} at {time_ms} ms: {detail}"
            )?;
        }
        write!(
            formatter,
            "{}",
            if self.failures.is_empty() { "all invariants hold" } else { "invariants are broken" }
        )
    }
}

/// A message as one short line of a trace.
pub(crate) struct Description<'a>(pub &'a Message);

impl fmt::Display for Description<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.0.into())?;
        match self.0 {
            Message::Proposal(proposal) => {
                let (block, parent) = (&proposal.block, proposal.block.parent_certificate.vote.rank);
                write!(formatter, " {} on {parent} with {} batches", block.rank, block.batches.len())
            }
            Message::Vote(vote) => write!(formatter, " {}", vote.data.rank),
            Message::Timeout(timeout) => write!(formatter, " {}", timeout.view),
            Message::SyncInfo(sync_info) | Message::Status { sync_info, .. } => {
                write!(formatter, " {}", sync_info.highest_certificate.vote.rank)?;
                sync_info
                    .timeout_certificate
                    .iter()
                    .try_for_each(|timeout| write!(formatter, " timeout {}", timeout.view))
            }
            Message::Relay(message) => write!(formatter, " {}", <&str>::from(message)),
            Message::Batch(batch) => write!(formatter, " {}", batch.signed_header.header.number),
            Message::Probe(probe) => write!(formatter, " {} {} us", probe.view, probe.base_timeout_us),
            _ => Ok(()),
        }
    }
}
