//! Keeps the disks of wiped and rolled-back validators while a machine that does not answer may have lost its own,
//! or runs one of them.
//!
//! The targets crash and count as lost at once. Only an answer to a later exchange shows that a machine was intact.
//! A scheduled fault waits for no machine that is known to be unavailable: it is postponed, and takes no validator down.

use std::collections::BTreeSet;

use wildgate_scenario::Scenario;
use wildgate_scenario::input::FieldError;

use super::{ActiveFault, FaultPlan, Refusal, Timestamp, to_milliseconds};

impl ActiveFault {
    fn has_target_in(&self, validators: &BTreeSet<u16>) -> bool {
        self.record.targets.iter().any(|index| validators.contains(index))
    }

    fn is_resolvable(&self, missing: &BTreeSet<u16>) -> bool {
        self.record.is_disk_change_deferred && !self.has_target_in(missing)
    }
}

impl FaultPlan {
    fn tolerates_loss_of(&self, scenario: &Scenario, validators: &BTreeSet<u16>) -> bool {
        self.lasting.list_lost().union(validators).count() <= scenario.get_fault_limit().into()
    }

    /// Fails if the schedule's entry `index` is a loss that would stay deferred, or whose last start still is.
    pub(crate) fn check_availability(
        &self,
        scenario: &Scenario,
        index: usize,
        targets: &[u16],
        unavailable: &BTreeSet<u16>,
    ) -> Result<(), Refusal> {
        let is_repeat = |active: &ActiveFault| {
            active.schedule_index == Some(index) && active.record.is_disk_change_deferred
        };
        let problem = if !self.schedule[index].fault.destroys_validator_state() {
            return Ok(());
        } else if self.active.iter().any(is_repeat) {
            "have not lost their disks in the fault's last start yet".to_owned()
        } else if self.is_loss_blocked(scenario, targets, unavailable) {
            format!("{:?} may have lost their state, and have not shown it", Vec::from_iter(unavailable))
        } else {
            return Ok(());
        };
        Err(Refusal::Temporary(FieldError { field: "validators".into(), problem }))
    }

    fn is_loss_blocked(&self, scenario: &Scenario, targets: &[u16], unavailable: &BTreeSet<u16>) -> bool {
        let validators = targets.iter().chain(unavailable).copied().collect();
        !unavailable.is_empty()
            && (targets.iter().any(|index| unavailable.contains(index))
                || !self.tolerates_loss_of(scenario, &validators))
    }

    /// Ends and postpones each scheduled loss that is deferred, and waits for a validator that has become unavailable.
    pub fn postpone_blocked_losses(
        &mut self,
        scenario: &Scenario,
        list_unavailable: impl Fn() -> BTreeSet<u16>,
    ) {
        let is_blocked = |active: &&ActiveFault| {
            active.record.is_disk_change_deferred
                && active.schedule_index.is_some()
                && self.is_loss_blocked(scenario, &active.record.targets, &list_unavailable())
        };
        let ids = Vec::from_iter(self.active.iter().filter(is_blocked).map(|active| active.record.id));
        self.end_deferred_losses(|active| ids.contains(&active.record.id));
    }

    /// Defers the losses that have started since `previous` and depend on the `missing` validators. Returns whether
    /// there are any.
    pub fn defer_new_losses(
        &mut self,
        previous: &Self,
        scenario: &Scenario,
        missing: &BTreeSet<u16>,
    ) -> bool {
        let (is_tolerated, mut has_deferred) = (self.tolerates_loss_of(scenario, missing), false);
        for active in self.active.iter_mut().filter(|active| active.record.id > previous.last_id) {
            if active.record.fault.destroys_validator_state()
                && (!is_tolerated || active.has_target_in(missing))
            {
                (active.record.is_disk_change_deferred, active.end_clock_ms) = (true, None);
                has_deferred = true;
            }
        }
        has_deferred
    }

    pub fn can_resolve_deferred_losses(&self, scenario: &Scenario, missing: &BTreeSet<u16>) -> bool {
        self.active.iter().any(|active| active.is_resolvable(missing))
            && self.tolerates_loss_of(scenario, missing) == self.tolerates_loss_of(scenario, &BTreeSet::new())
    }

    /// Lets the deferred losses happen, with their `duration` from `now`. If a machine has returned with too many
    /// losses, or with a target that no longer counts as lost, their faults end instead, and scheduled ones are postponed.
    pub fn resolve_deferred_losses(&mut self, scenario: &Scenario, missing: &BTreeSet<u16>, now: Timestamp) {
        let is_tolerated = self.tolerates_loss_of(scenario, missing);
        for active in self.active.iter_mut().filter(|active| is_tolerated && active.is_resolvable(missing)) {
            let mut losses = active.record.targets.iter().zip(&active.loss_numbers);
            if !losses.any(|(index, number)| self.lasting.is_recovered_from(*index, *number)) {
                active.record.is_disk_change_deferred = false;
                active.end_clock_ms =
                    active.record.fault.duration.map(|duration| now.clock_ms + to_milliseconds(duration));
                tracing::info!("fault {} changes its disks", active.record.id);
            }
        }
        self.end_deferred_losses(|active| active.is_resolvable(missing));
    }

    fn end_deferred_losses(&mut self, is_selected: impl Fn(&ActiveFault) -> bool) {
        for ended in self.active.extract_if(.., |active| is_selected(active)) {
            tracing::warn!(lost_validators = ?self.lasting.list_lost(), "fault {} has kept its disks", ended.record.id);
            if let Some(index) = ended.schedule_index {
                self.schedule[index].next_start_ms = Some(ended.record.scheduled_ms.unwrap_or(0));
            }
        }
    }
}
