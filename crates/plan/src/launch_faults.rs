//! Keeps the faults that start at launch from blocking readiness.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use wildgate_directory::role::Role;
use wildgate_scenario::Scenario;
use wildgate_scenario::fault::{Effect, Fault, FaultRecord, FaultType};
use wildgate_types::Behavior;

use super::{ActiveFault, FaultPlan};

/// Generous, because a resumed network replays its logs first.
pub const READY_TIMEOUT: Duration = Duration::from_secs(120);
/// The messages in sequence from a leader's proposal to its commit proof.
const COMMIT_MESSAGE_COUNT: u32 = 5;
/// How long a launch may depend on hostile validators. Most behaviors vote, so most such launches succeed.
const HOSTILE_LAUNCH_TIMEOUT: Duration = Duration::from_secs(15);
/// How long it may depend on delayed validators, which make progress slowly.
const DELAYED_LAUNCH_TIMEOUT: Duration = Duration::from_secs(70);

fn outlasts_launch(fault: &Fault) -> bool {
    fault.duration.is_none_or(|duration| duration.to_duration() >= READY_TIMEOUT)
}

fn withholds_votes(fault: &Fault) -> bool {
    matches!(fault.get_type(), FaultType::Crash | FaultType::Pause)
        || fault.list_behaviors().iter().any(Behavior::withholds_votes)
}

impl ActiveFault {
    /// Whether this is a fault on validators that starts at launch and outlasts it.
    fn is_suspendable(&self) -> bool {
        let FaultRecord { fault, is_from_scenario, scheduled_ms, .. } = &self.record;
        *is_from_scenario
            && scheduled_ms.is_none()
            && fault.get_target_role() == Role::Validator
            && outlasts_launch(fault)
    }
}

impl FaultPlan {
    pub(crate) fn list_long_records(&self) -> impl Iterator<Item = &FaultRecord> {
        self.list_records().filter(|record| outlasts_launch(&record.fault))
    }

    /// The validators from which an honest leader gets no valid vote in time for `READY_TIMEOUT`.
    pub(crate) fn list_nonvoting(&self) -> BTreeSet<u16> {
        let (mut nonvoting, mut delays) = (BTreeSet::new(), BTreeMap::<u16, Duration>::new());
        for FaultRecord { fault, targets, .. } in self.list_long_records() {
            if let Effect::Delay(delay) = fault.effect {
                targets.iter().for_each(|index| *delays.entry(*index).or_default() += delay.delay);
            } else if withholds_votes(fault) {
                nonvoting.extend(targets);
            }
        }
        delays.retain(|_, delay| *delay >= READY_TIMEOUT / COMMIT_MESSAGE_COUNT);
        nonvoting.extend(delays.keys());
        nonvoting
    }

    /// The largest group of validators, apart from `excluded`, that reach each other within `READY_TIMEOUT`.
    pub(crate) fn list_connected(&self, scenario: &Scenario, excluded: &BTreeSet<u16>) -> BTreeSet<u16> {
        // Two validators reach each other in both directions only if the same partitions select them.
        let mut groups = BTreeMap::<Vec<bool>, BTreeSet<u16>>::new();
        for index in (0..scenario.get_node_count(Role::Validator)).filter(|index| !excluded.contains(index)) {
            let partitions =
                self.list_long_records().filter(|record| record.fault.get_type() == FaultType::Partition);
            let selections = partitions.map(|record| record.has_target(Role::Validator, index)).collect();
            groups.entry(selections).or_default().insert(index);
        }
        groups.into_values().max_by_key(BTreeSet::len).unwrap_or_default()
    }

    /// The validators for which a launch waits. The faults keep the others from catching up.
    pub fn list_awaited_validators(&self, scenario: &Scenario) -> BTreeSet<u16> {
        self.list_connected(scenario, &self.list_nonvoting())
    }

    /// The lost validators that no fault keeps down.
    pub(crate) fn list_recovering(&self) -> BTreeSet<u16> {
        let crashes = self.list_long_records().filter(|record| record.fault.get_type() == FaultType::Crash);
        &self.lasting.list_lost() - &crashes.flat_map(|record| record.targets.iter().copied()).collect()
    }

    /// Whether the launch's faults, with the lost validators, leave no quorum of honest and prompt validators, and
    /// may thus keep the network from becoming ready. It would then never take a `heal`.
    pub fn is_recovery_blocked(&self, scenario: &Scenario, clock_ms: u64) -> bool {
        if self.ready_clock_ms.is_some() || !self.active.iter().any(ActiveFault::is_suspendable) {
            return false;
        }
        let mut excluded = self.list_recovering();
        let is_recovering = self.is_resumed && !excluded.is_empty();
        let has_expired = |timeout| is_recovering || Duration::from_millis(clock_ms) >= timeout;
        if !has_expired(HOSTILE_LAUNCH_TIMEOUT) {
            return false;
        }
        let unreliable = self.list_long_records().filter(|record| match record.fault.get_type() {
            FaultType::Hostile => true,
            FaultType::Delay => has_expired(DELAYED_LAUNCH_TIMEOUT),
            _ => false,
        });
        excluded.extend(unreliable.flat_map(|record| &record.targets).chain(&self.list_nonvoting()));
        let quorum = scenario.get_node_count(Role::Validator) - scenario.get_fault_limit();
        self.list_connected(scenario, &excluded).len() < quorum.into()
    }

    /// Ends the launch's lasting faults on validators. They start again once the network is ready and the lost
    /// validators have recovered.
    pub fn suspend_launch_faults(&mut self) {
        let ended = self.active.extract_if(.., |active| active.is_suspendable());
        for index in ended.filter_map(|active| active.schedule_index) {
            self.schedule[index].postpone_until_ready();
            self.schedule[index].awaited_validators = self
                .lasting
                .list_lost()
                .into_iter()
                .map(|lost| (lost, self.lasting.get_loss_number(lost)))
                .collect();
        }
    }
}
