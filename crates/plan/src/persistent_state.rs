//! What a network must remember of its faults, and the limits that follow from it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wildgate_directory::role::Role;
use wildgate_scenario::Scenario;
use wildgate_scenario::fault::{Fault, FaultType};
use wildgate_scenario::input::{FieldError, check_field};
use wildgate_types::{Behavior, Peer, hash_parts};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Adoption {
    /// The higher sequence wins.
    pub sequence: u64,
    pub machine: usize,
}

/// Counts instead of flags, so that each only grows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct StateLosses {
    loss_count: u64,
    recovered_count: u64,
    /// `loss_count` at the last rollback.
    #[serde(default)]
    rollback_number: u64,
}

/// The faults, with their targets, that a machine of release 0.4.0 was about to start.
#[derive(Clone, Debug, PartialEq, Deserialize)]
struct Reservation {
    faults: Vec<(Fault, Vec<u16>)>,
}

/// The part of a plan that outlasts a launch. It only grows, so any two versions can be merged.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PersistentFaultState {
    pub past_behaviors: BTreeMap<u16, BTreeSet<Behavior>>,
    /// The targets of scheduled `hostile` faults by schedule index. Repeats and resumes reuse them.
    pub(crate) hostile_targets: BTreeMap<usize, Vec<u16>>,
    /// Validators that were hostile in the network that this one is a copy of. Counts choose them first.
    #[serde(default)]
    inherited_hostile: BTreeSet<u16>,
    /// Validators that a release up to 0.4.0 has stored as about to become hostile.
    #[serde(default)]
    reserved_hostile: BTreeSet<u16>,
    /// Only until `import_reservations`.
    #[serde(default, skip_serializing)]
    reservations: BTreeMap<usize, Reservation>,
    /// The wipes, rollbacks and other losses of each validator's state.
    #[serde(default)]
    state_losses: BTreeMap<u16, StateLosses>,
    pub gateway_adoptions: BTreeMap<u16, Adoption>,
    /// On several machines: a sequence number and the `round_seed` of each recent launch that has resumed this log.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    resumes: BTreeSet<(u64, u64)>,
}

/// A client that has had no response for more launches gets 421, as after a restore.
const MAX_RESUME_COUNT: usize = 32;

impl PersistentFaultState {
    fn add_resumes(&mut self, resumes: impl IntoIterator<Item = (u64, u64)>) {
        self.resumes.extend(resumes);
        while self.resumes.len() > MAX_RESUME_COUNT {
            self.resumes.pop_first();
        }
    }

    pub fn record_resume(&mut self, round_seed: u64) {
        self.add_resumes([(self.resumes.last().map_or(0, |(sequence, _)| sequence + 1), round_seed)]);
    }

    /// The values for `HttpAccess::launch_instance_ids`, with that of the launch with `round_seed` last.
    pub fn list_launch_instance_ids(&self, instance_id: &str, round_seed: u64) -> Vec<String> {
        let mut seeds = Vec::from_iter(self.resumes.iter().map(|(_, seed)| *seed));
        seeds.sort_by_key(|seed| *seed == round_seed);
        // The seed itself selects an on-demand round, and so stays private.
        let format_id = |seed: u64| {
            let hash = hash_parts(&[b"wildgate/v1/launch_instance", &seed.to_le_bytes()]);
            format!("{instance_id}.{}", &hash.to_string()[..16])
        };
        seeds.into_iter().map(format_id).collect()
    }

    pub fn list_behaviors(&self, identity: Peer) -> Vec<Behavior> {
        let Peer::Validator(index) = identity else { return Vec::new() };
        self.past_behaviors.get(&index.0).into_iter().flatten().copied().collect()
    }

    /// The validators that have been hostile, or may have been.
    pub fn list_hostile(&self) -> BTreeSet<u16> {
        self.past_behaviors.keys().chain(&self.reserved_hostile).copied().collect()
    }

    /// The validators that have lost their state and do not have their shards and vote again yet.
    pub fn list_lost(&self) -> BTreeSet<u16> {
        let losses = self.state_losses.iter();
        losses
            .filter(|(_, losses)| losses.loss_count > losses.recovered_count)
            .map(|(index, _)| *index)
            .collect()
    }

    /// The validators that have been rolled back, and have not caught up yet.
    pub fn list_rolled_back(&self) -> BTreeSet<u16> {
        let is_rolled_back = |index: &u16| {
            self.state_losses.get(index).is_some_and(|losses| losses.rollback_number > losses.recovered_count)
        };
        self.list_lost().into_iter().filter(is_rolled_back).collect()
    }

    /// Whether `other` has the same hostility, losses and adoption for `node`.
    pub fn has_same_entries(&self, other: &Self, node: Peer) -> bool {
        match node {
            Peer::Validator(index) => {
                self.list_behaviors(node) == other.list_behaviors(node)
                    && self.get_loss_number(index.0) == other.get_loss_number(index.0)
            }
            Peer::Producer(index) => {
                self.gateway_adoptions.get(&index.0) == other.gateway_adoptions.get(&index.0)
            }
            Peer::Operator(_) => true,
        }
    }

    /// The number of the validator's latest loss.
    pub(crate) fn get_loss_number(&self, index: u16) -> u64 {
        self.state_losses.get(&index).map_or(0, |losses| losses.loss_count)
    }

    pub(crate) fn is_recovered_from(&self, index: u16, loss_number: u64) -> bool {
        self.state_losses.get(&index).is_none_or(|losses| losses.recovered_count >= loss_number)
    }

    /// A reserved `hostile` fault may have started on a machine that no longer answers.
    pub fn import_reservations(&mut self) {
        let faults =
            std::mem::take(&mut self.reservations).into_values().flat_map(|reservation| reservation.faults);
        let hostile_faults = faults.filter(|(fault, _)| fault.get_type() == FaultType::Hostile);
        self.reserved_hostile.extend(hostile_faults.flat_map(|(_, targets)| targets));
    }

    /// Only the validator's own machine can tell. A recovery must be durable there before another machine learns of it.
    pub fn set_state_lost(&mut self, index: u16, is_lost: bool) {
        if is_lost {
            let losses = self.state_losses.entry(index).or_default();
            losses.loss_count = losses.loss_count.max(losses.recovered_count + 1);
        } else if let Some(losses) = self.state_losses.get_mut(&index) {
            losses.recovered_count = losses.loss_count;
        }
    }

    /// As `set_state_lost`, for a validator that may vote again although it has lost votes.
    pub fn record_rollback(&mut self, index: u16) {
        self.set_state_lost(index, true);
        self.state_losses.entry(index).and_modify(|losses| losses.rollback_number = losses.loss_count);
    }

    /// Whether `fault` would raise the count of hostile or of lost validators.
    pub(crate) fn is_raised_by(&self, fault: &Fault, targets: &[u16]) -> bool {
        let has_new_target = targets.iter().any(|index| !self.past_behaviors.contains_key(index));
        fault.destroys_validator_state() || (fault.get_type() == FaultType::Hostile && has_new_target)
    }

    pub(crate) fn check_hostile_limit(&self, scenario: &Scenario, targets: &[u16]) -> Result<(), FieldError> {
        let hostile = self.list_hostile();
        let total = hostile.len() + targets.iter().filter(|index| !hostile.contains(index)).count();
        check_field!(
            total <= scenario.get_fault_limit().into(),
            "validators",
            "would make {total} distinct validators hostile over the network's life; {}. Hostile so far: {:?}",
            describe_limit(scenario),
            Vec::from_iter(&hostile)
        );
        Ok(())
    }

    /// A validator cannot always detect its rollback, and may then vote twice. A wiped one abstains.
    pub(crate) fn check_byzantine_limit(
        &self,
        scenario: &Scenario,
        targets: &[u16],
        rolled_back: BTreeSet<u16>,
    ) -> Result<(), FieldError> {
        let hostile = self.list_hostile();
        let total = BTreeSet::from_iter(hostile.iter().chain(&rolled_back).chain(targets)).len();
        check_field!(
            total <= scenario.get_fault_limit().into(),
            "validators",
            "would make {total} validators hostile or rolled back at once, which could fork the chain; {}. \
             Hostile so far: {:?}. Rolled back and not yet recovered: {:?}",
            describe_limit(scenario),
            Vec::from_iter(&hostile),
            Vec::from_iter(&rolled_back)
        );
        Ok(())
    }

    pub(crate) fn check_loss_limit(&self, scenario: &Scenario, targets: &[u16]) -> Result<(), FieldError> {
        let lost = self.list_lost();
        let total = lost.len() + targets.iter().filter(|index| !lost.contains(index)).count();
        check_field!(
            total <= scenario.get_fault_limit().into(),
            "validators",
            "would leave {total} validators without their state at once, which would end the network; {}. \
             Not yet recovered: {:?}",
            describe_limit(scenario),
            Vec::from_iter(&lost)
        );
        Ok(())
    }

    pub(crate) fn record_fault(&mut self, fault: &Fault, targets: &[u16]) {
        for &index in targets {
            if fault.get_type() == FaultType::Hostile {
                self.past_behaviors.entry(index).or_default().extend(fault.list_behaviors());
            } else if fault.destroys_validator_state() {
                let losses = self.state_losses.entry(index).or_default();
                losses.loss_count += 1;
                if fault.is_rollback() {
                    losses.rollback_number = losses.loss_count;
                }
            }
        }
    }

    /// Prepares for a scenario with other faults.
    pub fn forget_schedule(&mut self) {
        self.hostile_targets.clear();
        self.inherited_hostile = self.past_behaviors.keys().copied().collect();
    }

    pub(crate) fn is_reusable(&self, index: u16) -> bool {
        self.inherited_hostile.contains(&index)
            && !self.hostile_targets.values().flatten().any(|target| *target == index)
    }

    /// As `merge_facts`, and also adds the choices for the schedule, which `forget_schedule` may have removed from one.
    pub fn merge_from(&mut self, other: &Self) {
        for (index, targets) in &other.hostile_targets {
            self.hostile_targets.entry(*index).or_insert_with(|| targets.clone());
        }
        self.inherited_hostile.extend(&other.inherited_hostile);
        self.merge_facts(other);
    }

    /// Whether `merge_facts` would add nothing.
    pub fn has_facts_of(&self, other: &Self) -> bool {
        let mut merged = self.clone();
        merged.merge_facts(other);
        merged == *self
    }

    /// Adds the hostility, the losses, the recoveries, the adoptions and the resumes of `other`.
    pub fn merge_facts(&mut self, other: &Self) {
        for (index, behaviors) in &other.past_behaviors {
            self.past_behaviors.entry(*index).or_default().extend(behaviors);
        }
        self.reserved_hostile.extend(&other.reserved_hostile);
        self.add_resumes(other.resumes.iter().copied());
        for (index, other) in &other.state_losses {
            let losses = self.state_losses.entry(*index).or_default();
            losses.loss_count = losses.loss_count.max(other.loss_count);
            losses.recovered_count = losses.recovered_count.max(other.recovered_count);
            losses.rollback_number = losses.rollback_number.max(other.rollback_number);
        }
        for (index, adoption) in &other.gateway_adoptions {
            let entry = self.gateway_adoptions.entry(*index).or_insert(*adoption);
            *entry = (*entry).max(*adoption);
        }
    }
}

fn describe_limit(scenario: &Scenario) -> String {
    let (validator_count, limit) = (scenario.get_node_count(Role::Validator), scenario.get_fault_limit());
    format!("{validator_count} validators tolerate at most {limit}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resumes_are_bounded_and_a_restored_state_lacks_the_later_ones() {
        let (mut state, mut backup) = (PersistentFaultState::default(), PersistentFaultState::default());
        for seed in (0..100).rev() {
            backup.clone_from(&state);
            state.record_resume(seed);
        }
        let ids = state.list_launch_instance_ids("id", 0);
        assert_eq!(ids.len(), MAX_RESUME_COUNT);
        assert!(state.has_facts_of(&backup));
        backup.record_resume(100);
        let restored_ids = backup.list_launch_instance_ids("id", 100);
        assert_eq!(ids[..MAX_RESUME_COUNT - 1], restored_ids[..MAX_RESUME_COUNT - 1]);
        assert!(!restored_ids.contains(&ids[MAX_RESUME_COUNT - 1]));
    }
}
