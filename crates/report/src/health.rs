//! Says in one line whether the network can save a write at present, and if not, why.

use serde::Serialize;
use wildgate_control::timeline::OutageCause;
use wildgate_control::{NetworkState, Timeline};

use crate::Verdict;
use crate::events::describe_outage;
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

pub(crate) fn assess_health(state: &NetworkState, timeline: &Timeline, now_ms: u64) -> Health {
    let measure_stall_s = |start_ms: u64| {
        now_ms.checked_sub(start_ms).filter(|ms| *ms >= STALL_THRESHOLD_MS).map(|ms| ms / 1000)
    };
    let commit_note =
        measure_stall_s(timeline.last_commit_ms).map(|stall_s| format!(", no commit for {stall_s} s"));
    let commit_note = commit_note.unwrap_or_default();
    let commit_age_ms = now_ms.saturating_sub(timeline.last_commit_ms);
    let causes = list_outage_causes(state);
    let (severity, text) = match (causes.first(), timeline.oldest_pending_write_ms.and_then(measure_stall_s))
    {
        (Some(OutageCause::NoQuorum { voter_count, quorum }), _) => {
            (Verdict::Failed, format!("no quorum: {voter_count} of {quorum}{commit_note}"))
        }
        (Some(cause @ OutageCause::GatewayUnavailable { .. }), _) => {
            (Verdict::Failed, describe_outage(cause))
        }
        (_, Some(wait_s)) => {
            (Verdict::Failed, format!("stalled: a write has waited {wait_s} s{commit_note}"))
        }
        _ if commit_age_ms >= IDLE_STALL_THRESHOLD_MS => {
            (Verdict::Failed, format!("no commit for {} s", commit_age_ms / 1000))
        }
        (Some(cause @ OutageCause::NodeLost { .. }), _) => (Verdict::Inconclusive, describe_outage(cause)),
        (Some(OutageCause::Restart { .. }) | None, None) => (Verdict::Passed, "live".to_owned()),
    };
    Health { severity, text }
}

#[cfg(test)]
mod tests {
    use wildgate_control::{Effect, ProcessState};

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
