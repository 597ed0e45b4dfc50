//! Says in one line whether the network can save a write at present, and if not, why.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use wildgate_control::timeline::OutageCause;
use wildgate_control::{NetworkState, Timeline};
use wildgate_directives::{RequestAction, RequestFilter, RequestLimit};
use wildgate_scenario::{Effect, FaultRecord};

use crate::Verdict;
use crate::events::describe_outage;
use crate::format::format_nodes;
use crate::sampler::outages::list_outage_causes;

/// Nodes report their height once a second, so a shorter silence means nothing.
const STALL_THRESHOLD_MS: u64 = 3_000;
/// Without writes, blocks are also an idle interval apart.
const IDLE_STALL_THRESHOLD_MS: u64 = 5_000;

#[derive(Debug, PartialEq, Serialize)]
pub(crate) struct Health {
    pub severity: Verdict,
    pub text: String,
}

/// If the fault refuses or holds writes or drops their receipts: whether every write to its gateways fails or stalls.
fn selects_all_writes(record: &FaultRecord) -> Option<bool> {
    use RequestAction::{DropRequest, HoldWrite, LoseResponse, RefuseWrite, SaveLate};
    let Effect::Request { action, filter, .. } = &record.fault.effect else { return None };
    let is_blocking = match action {
        HoldWrite { delay } => delay.is_none_or(|delay| delay.as_millis() >= STALL_THRESHOLD_MS.into()),
        LoseResponse { .. } | RefuseWrite { .. } | DropRequest | SaveLate { .. } => true,
        _ => return None,
    };
    let normalized_filter = RequestFilter {
        // Every record has a `kind`, whereas `key` is optional.
        kind: filter.kind.clone().filter(|kind| kind != "*"),
        limit: filter.limit.filter(|limit| *limit != RequestLimit::Probability(1.0)),
        ..filter.clone()
    };
    (!record.is_exhausted()).then(|| is_blocking && normalized_filter == RequestFilter::default())
}

/// The types of the faults in force that select every write or, without `is_total`, only some. A type that spares a
/// gateway names its targets.
fn describe_write_faults(state: &NetworkState, is_total: bool) -> String {
    let mut targets_by_type = BTreeMap::<String, BTreeSet<u16>>::new();
    for record in state.faults.iter().filter(|record| selects_all_writes(record) == Some(is_total)) {
        targets_by_type.entry(record.fault.get_type().to_string()).or_default().extend(&record.targets);
    }
    let descriptions = targets_by_type.into_iter().map(|(name, targets)| {
        if targets.len() < state.gateways.len() {
            format!("{name} on {}", format_nodes("gateway", &targets))
        } else {
            name
        }
    });
    Vec::from_iter(descriptions).join(", ")
}

pub(crate) fn assess_health(state: &NetworkState, timeline: &Timeline, now_ms: u64) -> Health {
    let measure_stall_s = |start_ms: u64| {
        now_ms.checked_sub(start_ms).filter(|ms| *ms >= STALL_THRESHOLD_MS).map(|ms| ms / 1000)
    };
    let commit_note =
        measure_stall_s(timeline.last_commit_ms).map(|stall_s| format!(", no commit for {stall_s} s"));
    let commit_note = commit_note.unwrap_or_default();
    let commit_age_ms = now_ms.saturating_sub(timeline.last_commit_ms);
    let causes = list_outage_causes(state);
    let [total_fault_names, partial_fault_names] =
        [true, false].map(|is_total| describe_write_faults(state, is_total));
    let (severity, text) = match (causes.first(), timeline.oldest_pending_write_ms.and_then(measure_stall_s))
    {
        (Some(OutageCause::NoQuorum { voter_count, quorum }), _) => {
            (Verdict::Failed, format!("no quorum: {voter_count} of {quorum}{commit_note}"))
        }
        (Some(cause @ OutageCause::GatewayUnavailable { .. }), _) => {
            let fault_notes = [
                ("writes fail or wait:", &total_fault_names),
                ("some writes are selected by", &partial_fault_names),
            ];
            let fault_notes = fault_notes.iter().filter(|(_, names)| !names.is_empty());
            let fault_notes =
                String::from_iter(fault_notes.map(|(label, names)| format!("; {label} {names}")));
            (Verdict::Failed, describe_outage(cause) + &fault_notes)
        }
        _ if !total_fault_names.is_empty() => {
            (Verdict::Failed, format!("writes fail or wait: {total_fault_names}"))
        }
        (_, Some(wait_s)) => {
            (Verdict::Failed, format!("stalled: a write has waited {wait_s} s{commit_note}"))
        }
        _ if commit_age_ms >= IDLE_STALL_THRESHOLD_MS => {
            (Verdict::Failed, format!("no commit for {} s", commit_age_ms / 1000))
        }
        (Some(cause @ OutageCause::NodeLost { .. }), _) => (Verdict::Inconclusive, describe_outage(cause)),
        _ if !partial_fault_names.is_empty() => {
            (Verdict::Passed, format!("live, except for writes selected by {partial_fault_names}"))
        }
        (Some(OutageCause::Restart { .. }) | None, None) => (Verdict::Passed, "live".to_owned()),
    };
    Health { severity, text }
}

#[cfg(test)]
mod tests {
    use wildgate_control::ProcessState;

    use super::*;
    use crate::fixtures::{create_fault, create_state, create_timeline};

    #[test]
    fn text_names_the_most_severe_condition() {
        let (mut state, mut timeline) = (create_state(100), create_timeline(0));
        let get_text = |state: &_, timeline: &_| assess_health(state, timeline, 30_400).text;
        timeline.last_commit_ms = 27_000;
        assert_eq!(get_text(&state, &timeline), "live");
        state.operators[1].process = ProcessState::Failed;
        assert_eq!(get_text(&state, &timeline), "operator 1 lost without a fault");
        timeline.last_commit_ms = 0;
        assert_eq!(get_text(&state, &timeline), "no commit for 30 s");
        timeline.oldest_pending_write_ms = Some(20_000);
        assert_eq!(get_text(&state, &timeline), "stalled: a write has waited 10 s, no commit for 30 s");
        state.gateways[0].process = ProcessState::Crashed;
        assert_eq!(get_text(&state, &timeline), "gateway 0 not accepting writes");
        state.faults.push(create_fault(Effect::Partition { one_way: false }, 0..34, 0));
        assert_eq!(get_text(&state, &timeline), "no quorum: 66 of 67, no commit for 30 s");
    }
}
