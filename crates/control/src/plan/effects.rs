//! Combines the faults in force into their effect on one node.

use std::collections::BTreeSet;

use wildgate_node::{BeaconEquivocation, BeaconStall, ClockDrift, Delay, NodeFaults};
use wildgate_types::{Behavior, OperatorIndex, Peer, ValidatorIndex};

use crate::fault::{Disk, Fault, FaultId, FaultRecord, FaultType};
use crate::role::Role;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct NodeEffects {
    /// The node is down while there is one.
    pub crashes: Vec<(FaultId, Disk)>,
    pub is_paused: bool,
    pub faults: NodeFaults,
}

/// Overlapping delays add up.
fn add_delay(total: &mut Option<Delay>, fault: &Fault) {
    let [delay, jitter] = [fault.delay, fault.jitter].map(|span| span.unwrap_or_default().to_duration());
    *total = Some(total.map_or(Delay { delay, jitter }, |total| Delay {
        delay: total.delay + delay,
        jitter: total.jitter + jitter,
    }));
}

fn collect_targets(
    records: &[FaultRecord],
    is_selected: impl Fn(&Fault) -> bool,
) -> impl Iterator<Item = u16> {
    let selected = records.iter().filter(|record| is_selected(&record.fault));
    selected.flat_map(|record| record.targets.iter().copied()).collect::<BTreeSet<_>>().into_iter()
}

pub fn compute_effects(records: &[FaultRecord], identity: Peer, validator_count: u16) -> NodeEffects {
    let (role, index) = Role::split_identity(identity);
    let mut effects = NodeEffects::default();
    for record in records.iter().filter(|record| record.has_target(role, index)) {
        effects.add_fault(record, records);
    }
    if role == Role::Validator {
        effects.faults.links.blocked_validators = list_blocked_validators(records, index, validator_count);
    }
    effects
}

/// The targets of one partition still reach each other.
fn list_blocked_validators(
    records: &[FaultRecord],
    sender: u16,
    validator_count: u16,
) -> Vec<ValidatorIndex> {
    let mut blocked = BTreeSet::new();
    for FaultRecord { fault, targets, .. } in
        records.iter().filter(|record| record.fault.fault_type == FaultType::Partition)
    {
        if targets.contains(&sender) {
            blocked.extend((0..validator_count).filter(|index| targets.binary_search(index).is_err()));
        } else if fault.one_way != Some(true) {
            blocked.extend(targets);
        }
    }
    blocked.into_iter().map(ValidatorIndex).collect()
}

impl NodeEffects {
    fn add_fault(&mut self, record: &FaultRecord, records: &[FaultRecord]) {
        let (fault, NodeFaults { hostility, links, beacon }) = (&record.fault, &mut self.faults);
        match fault.fault_type {
            FaultType::Hostile => {
                if fault.behaviors.contains(&Behavior::Censor) {
                    // A validator censors one key or everything; two different keys widen to everything.
                    let is_widened = hostility.behaviors.contains(&Behavior::Censor)
                        && hostility.censored_key != fault.censored_key;
                    hostility.censored_key = fault.censored_key.clone().filter(|_| !is_widened);
                }
                hostility.behaviors.extend(&fault.behaviors);
                hostility.behaviors.sort();
                hostility.behaviors.dedup();
                let colluders = collect_targets(records, |fault| fault.fault_type == FaultType::Hostile);
                hostility.colluders = colluders.map(ValidatorIndex).collect();
            }
            FaultType::Crash | FaultType::GatewayCrash => {
                self.crashes.push((record.id, fault.disk.unwrap_or_default()))
            }
            FaultType::Pause => self.is_paused = true,
            // It also affects the validators that are not its targets; see `list_blocked_validators`.
            FaultType::Partition => {}
            FaultType::Delay => add_delay(&mut links.delay, fault),
            FaultType::BeaconStall => {
                let stall = beacon.stall.get_or_insert(BeaconStall { release_backlog: true });
                stall.release_backlog &= fault.release_backlog.unwrap_or(true);
            }
            FaultType::BeaconDelay => add_delay(&mut beacon.delay, fault),
            FaultType::BeaconDrift => beacon.drifts.push(ClockDrift {
                offset_ms: fault.offset.unwrap_or_default().milliseconds,
                drift_ms_per_s: fault.drift_ms_per_s.unwrap_or_default(),
                start_unix_ms: record.start_unix_ms,
            }),
            FaultType::BeaconEquivocation => {
                let equivocation =
                    beacon.equivocation.get_or_insert(BeaconEquivocation { colluders: Vec::new() });
                if fault.colluding == Some(true) {
                    let colluders = collect_targets(records, |fault| fault.colluding == Some(true));
                    equivocation.colluders = colluders.map(|index| OperatorIndex(index as u8)).collect();
                }
            }
        }
    }
}
