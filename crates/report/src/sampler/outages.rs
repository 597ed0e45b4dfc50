//! Derives outages from the states of the nodes and the faults in force.

use std::collections::{BTreeMap, BTreeSet};

use wildgate_control::timeline::{Outage, OutageCause};
use wildgate_control::{NetworkState, NodeState, ProcessState, Role};
use wildgate_scenario::FaultType;
use wildgate_types::{Behavior, compute_fault_limit};

const MAX_OUTAGE_COUNT: usize = 4_000;

fn is_serving(node: &NodeState) -> bool {
    node.process == ProcessState::Running && node.report.is_ready
}

fn withholds_votes(node: &NodeState) -> bool {
    node.behaviors.iter().any(Behavior::withholds_votes)
}

/// A validator that withholds its votes need not ever report that it is ready.
pub(crate) fn is_restarting(node: &NodeState) -> bool {
    matches!(node.process, ProcessState::Starting | ProcessState::Running)
        && !node.report.is_settled()
        && !withholds_votes(node)
}

fn can_vote(validator: &NodeState) -> bool {
    validator.process == ProcessState::Running && !is_restarting(validator) && !withholds_votes(validator)
}

/// The largest group of voters that reach each other: those on the same side of every partition.
pub(crate) fn count_voters(state: &NetworkState) -> usize {
    let partitions = state.faults.iter().filter(|record| record.fault.get_type() == FaultType::Partition);
    let mut group_sizes = BTreeMap::<Vec<bool>, usize>::new();
    for validator in state.validators.iter().filter(|validator| can_vote(validator)) {
        let sides = partitions.clone().map(|record| record.targets.contains(&validator.index));
        *group_sizes.entry(sides.collect()).or_default() += 1;
    }
    group_sizes.into_values().max().unwrap_or(0)
}

pub(crate) fn compute_quorum(state: &NetworkState) -> usize {
    state.validators.len() - compute_fault_limit(state.validators.len())
}

fn select_indexes(nodes: &[NodeState], is_selected: impl Fn(&NodeState) -> bool) -> Option<BTreeSet<u16>> {
    let indexes: BTreeSet<_> = nodes.iter().filter(|node| is_selected(node)).map(|node| node.index).collect();
    (!indexes.is_empty()).then_some(indexes)
}

/// The causes that hold at present, the most severe first.
pub(crate) fn list_outage_causes(state: &NetworkState) -> Vec<OutageCause> {
    let (voter_count, quorum) = (count_voters(state), compute_quorum(state));
    let find_lost = |role, nodes| {
        let is_lost =
            |node: &NodeState| matches!(node.process, ProcessState::Failed | ProcessState::Unreachable);
        select_indexes(nodes, is_lost).map(|indexes| OutageCause::NodeLost { role, indexes })
    };
    // A restart can take less than the time between two observations, so it counts from the end of its fault.
    // While the fault lasts, a validator that is being killed or wiped is not restarting.
    let is_start_due = |validator: &NodeState| {
        let mut crashes = state.faults.iter().filter(|record| record.fault.get_type() == FaultType::Crash);
        (validator.process == ProcessState::Crashed || is_restarting(validator))
            && !crashes.any(|record| record.targets.contains(&validator.index))
    };
    let causes = [
        (voter_count < quorum).then_some(OutageCause::NoQuorum { voter_count, quorum }),
        select_indexes(&state.gateways, |gateway| !is_serving(gateway))
            .map(|indexes| OutageCause::GatewayUnavailable { indexes }),
        find_lost(Role::Gateway, &state.gateways),
        find_lost(Role::Validator, &state.validators),
        find_lost(Role::Operator, &state.operators),
        select_indexes(&state.validators, is_start_due).map(|indexes| OutageCause::Restart { indexes }),
    ];
    causes.into_iter().flatten().collect()
}

/// Widens `total` by `cause`, and returns `false` if they are different kinds of outage.
fn merge_cause(total: &mut OutageCause, cause: &OutageCause) -> bool {
    use OutageCause::{GatewayUnavailable, NoQuorum, NodeLost, Restart};
    match (total, cause) {
        (NoQuorum { voter_count: lowest, .. }, NoQuorum { voter_count, .. }) => {
            *lowest = (*lowest).min(*voter_count);
        }
        (GatewayUnavailable { indexes: all }, GatewayUnavailable { indexes })
        | (Restart { indexes: all }, Restart { indexes }) => all.extend(indexes),
        (NodeLost { role: first, indexes: all }, NodeLost { role, indexes }) if first == role => {
            all.extend(indexes);
        }
        _ => return false,
    }
    true
}

/// Ends the outages whose cause no longer holds, and starts one for each new cause.
pub(super) fn update_outages(outages: &mut Vec<Outage>, state: &NetworkState, now_ms: u64) {
    let mut causes = list_outage_causes(state);
    for outage in outages.iter_mut().filter(|outage| outage.end_ms.is_none()) {
        match causes.iter().position(|cause| merge_cause(&mut outage.cause, cause)) {
            Some(index) => drop(causes.remove(index)),
            None => outage.end_ms = Some(now_ms),
        }
    }
    outages.extend(causes.into_iter().map(|cause| Outage { cause, start_ms: now_ms, end_ms: None }));
    let excess_count = outages.len().saturating_sub(MAX_OUTAGE_COUNT);
    outages.extract_if(.., |outage| outage.end_ms.is_some()).take(excess_count).for_each(drop);
}

#[cfg(test)]
mod tests {
    use wildgate_scenario::{Disk, Effect};

    use super::*;
    use crate::fixtures::{create_fault, create_state};

    #[test]
    fn voters_are_the_largest_connected_group_that_can_vote() {
        let mut state = create_state(100);
        assert_eq!((count_voters(&state), compute_quorum(&state)), (100, 67));
        state.faults.push(create_fault(Effect::Partition { one_way: false }, 0..34, 0));
        assert_eq!(count_voters(&state), 66);
        state.faults[0].targets = (0..70).collect();
        assert_eq!(count_voters(&state), 70);
        state.faults.push(create_fault(Effect::Partition { one_way: false }, 60..80, 0));
        state.validators[0].process = ProcessState::Paused;
        state.validators[1].behaviors = vec![Behavior::Silent];
        state.validators[2].behaviors = vec![Behavior::Censor];
        state.validators[3].report.pending = Some("recovering voting state".to_owned());
        assert_eq!(count_voters(&state), 57);
    }

    #[test]
    fn restart_counts_from_the_end_of_its_fault() {
        let mut state = create_state(7);
        state.faults.push(create_fault(Effect::Crash { disk: Disk::Keep }, 0..1, 0));
        state.validators[..2].iter_mut().for_each(|validator| validator.process = ProcessState::Crashed);
        assert_eq!(list_outage_causes(&state), [OutageCause::Restart { indexes: [1].into() }]);
    }

    #[test]
    fn validator_does_not_restart_while_its_crash_is_in_force() {
        let mut state = create_state(7);
        state.faults.push(create_fault(Effect::Crash { disk: Disk::Wipe }, 0..1, 0));
        state.validators[0].report.is_ready = false;
        assert_eq!(list_outage_causes(&state), []);
    }

    #[test]
    fn outage_lasts_while_its_kind_of_cause_holds() {
        let (mut state, mut outages) = (create_state(4), Vec::new());
        for (now_ms, restarting) in
            [(0, vec![]), (10, vec![0]), (20, vec![1, 2]), (30, vec![2]), (40, vec![])]
        {
            for validator in &mut state.validators {
                validator.report.is_ready = !restarting.contains(&validator.index);
            }
            update_outages(&mut outages, &state, now_ms);
        }
        let expected = [
            Outage {
                cause: OutageCause::Restart { indexes: [0, 1, 2].into() },
                start_ms: 10,
                end_ms: Some(40),
            },
            Outage {
                cause: OutageCause::NoQuorum { voter_count: 2, quorum: 3 },
                start_ms: 20,
                end_ms: Some(30),
            },
        ];
        assert_eq!(outages, expected);
    }
}
