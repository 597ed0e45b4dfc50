//! Combines the faults in force into their effect on one node.

use std::collections::BTreeSet;

use wildgate_directives::{BeaconEquivocation, BeaconStall, ClockDrift, Delay, NodeFaults, RequestFault};
use wildgate_directory::role::Role;
use wildgate_scenario::Scenario;
use wildgate_scenario::fault::{Disk, Effect, FaultId, FaultRecord};
use wildgate_scenario::seeded::derive_number;
use wildgate_types::{Behavior, OperatorIndex, Peer, ValidatorIndex};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct NodeEffects {
    /// The node is down while there is one. For a validator's disk, see `FaultPlan::list_due_losses`.
    pub crashes: Vec<(FaultId, Disk)>,
    pub is_paused: bool,
    /// The validator is paused, hostile or cut off from every quorum, so it need not have the latest commits.
    pub can_lag: bool,
    pub faults: NodeFaults,
}

/// Overlapping delays add up.
fn add_delay(total: &mut Option<Delay>, Delay { delay, jitter }: Delay) {
    *total = Some(total.map_or(Delay { delay, jitter }, |total| Delay {
        delay: total.delay + delay,
        jitter: total.jitter + jitter,
    }));
}

fn collect_targets(
    records: &[FaultRecord],
    is_selected: impl Fn(&Effect) -> bool,
) -> impl Iterator<Item = u16> {
    let selected = records.iter().filter(|record| is_selected(&record.fault.effect));
    selected.flat_map(|record| record.targets.iter().copied()).collect::<BTreeSet<_>>().into_iter()
}

pub fn compute_effects(records: &[FaultRecord], identity: Peer, scenario: &Scenario) -> NodeEffects {
    let (role, index) = Role::split_identity(identity);
    let mut effects = NodeEffects::default();
    for record in records.iter().filter(|record| record.has_target(role, index)) {
        effects.add_fault(record, records);
    }
    if role == Role::Validator {
        effects.faults.links.blocked_validators =
            list_blocked_validators(records, index, scenario.get_node_count(role));
        effects.can_lag = effects.is_paused
            || !effects.faults.hostility.behaviors.is_empty()
            || count_separated_validators(records, index, scenario) > scenario.get_fault_limit().into();
    }
    effects.faults.requests = list_request_faults(records, role, index, scenario.get_seed());
    effects
}

/// Counts those that a partition separates from validator `index` in either direction.
fn count_separated_validators(records: &[FaultRecord], index: u16, scenario: &Scenario) -> usize {
    let partitions: Vec<_> =
        records.iter().filter(|record| matches!(record.fault.effect, Effect::Partition { .. })).collect();
    let is_target = |record: &FaultRecord, index| record.targets.binary_search(&index).is_ok();
    let is_separated =
        |other: &u16| partitions.iter().any(|record| is_target(record, index) != is_target(record, *other));
    (0..scenario.get_node_count(Role::Validator)).filter(is_separated).count()
}

/// The targets of one partition still reach each other.
fn list_blocked_validators(
    records: &[FaultRecord],
    sender: u16,
    validator_count: u16,
) -> Vec<ValidatorIndex> {
    let mut blocked = BTreeSet::new();
    for FaultRecord { fault, targets, .. } in records {
        let Effect::Partition { one_way } = fault.effect else { continue };
        if targets.contains(&sender) {
            blocked.extend((0..validator_count).filter(|index| targets.binary_search(index).is_err()));
        } else if !one_way {
            blocked.extend(targets);
        }
    }
    blocked.into_iter().map(ValidatorIndex).collect()
}

impl NodeEffects {
    fn add_fault(&mut self, record: &FaultRecord, records: &[FaultRecord]) {
        let NodeFaults { hostility, links, beacon, .. } = &mut self.faults;
        match &record.fault.effect {
            Effect::Hostile { behaviors, censored_key } => {
                if behaviors.contains(&Behavior::Censor) {
                    // A validator censors one key or everything; two different keys widen to everything.
                    let is_widened = hostility.behaviors.contains(&Behavior::Censor)
                        && hostility.censored_key != *censored_key;
                    hostility.censored_key = if is_widened { None } else { censored_key.clone() };
                }
                hostility.behaviors.extend(behaviors);
                hostility.behaviors.sort();
                hostility.behaviors.dedup();
                let colluders = collect_targets(records, |effect| matches!(effect, Effect::Hostile { .. }));
                hostility.colluders = colluders.map(ValidatorIndex).collect();
            }
            Effect::Crash { .. } => self.crashes.push((record.id, Disk::Keep)),
            Effect::GatewayCrash { disk } => self.crashes.push((record.id, *disk)),
            Effect::Pause => self.is_paused = true,
            // They also affect nodes that are not their targets; see `compute_effects`.
            Effect::Partition { .. } | Effect::Request { .. } => {}
            Effect::Delay(delay) => add_delay(&mut links.delay, *delay),
            Effect::BeaconStall { release_backlog } => {
                beacon.stall.get_or_insert(BeaconStall { release_backlog: true }).release_backlog &=
                    release_backlog;
            }
            Effect::BeaconDelay(delay) => add_delay(&mut beacon.delay, *delay),
            Effect::BeaconDrift { offset, drift_ms_per_s } => beacon.drifts.push(ClockDrift {
                offset_ms: offset.milliseconds,
                drift_ms_per_s: *drift_ms_per_s,
                start_unix_ms: record.start_unix_ms,
            }),
            effect @ Effect::BeaconEquivocation { colluding } => {
                let equivocation =
                    beacon.equivocation.get_or_insert(BeaconEquivocation { colluders: Vec::new() });
                if *colluding {
                    let colluders = collect_targets(records, |other| other == effect);
                    equivocation.colluders = colluders.map(|index| OperatorIndex(index as u8)).collect();
                }
            }
        }
    }
}

/// A gateway gets those that target it. An operator gets those about rounds, whose gateway names the round.
fn list_request_faults(records: &[FaultRecord], role: Role, index: u16, seed: u64) -> Vec<RequestFault> {
    let convert_record = |record: &FaultRecord| {
        let Effect::Request { action, filter, .. } = &record.fault.effect else { return None };
        (record.has_target(role, index) || (role == Role::Operator && action.is_about_rounds())).then(|| {
            RequestFault {
                id: record.id,
                // Not from the id, which depends on the order in which parallel tests inject their faults.
                seed: derive_number(seed, &record.to_string(), record.scheduled_ms.unwrap_or(0)),
                is_from_scenario: record.is_from_scenario,
                filter: filter.clone(),
                action: *action,
                is_exhausted: record.is_exhausted(),
                shared_counters: None,
            }
        })
    };
    records.iter().filter_map(convert_record).collect()
}
