//! Keeps the disks of wiped and rolled-back validators while a machine that does not answer may have lost its own.
//!
//! The targets crash and count as lost at once. With the missing validators they exceed `f`, so they could not recover
//! before that machine returns in any case.

use std::collections::BTreeSet;

use super::{FaultPlan, Moment, to_milliseconds};
use crate::scenario::Scenario;

impl FaultPlan {
    fn tolerates_loss_of(&self, scenario: &Scenario, validators: &BTreeSet<u16>) -> bool {
        self.lasting.list_lost().union(validators).count() <= scenario.get_fault_limit().into()
    }

    /// Defers the losses that have started since `previous`, unless the `missing` validators may be lost too.
    pub fn defer_new_losses(&mut self, previous: &Self, scenario: &Scenario, missing: &BTreeSet<u16>) {
        if self.tolerates_loss_of(scenario, missing) {
            return;
        }
        for active in self.active.iter_mut().filter(|active| active.record.id > previous.last_id) {
            if active.record.fault.destroys_validator_state() {
                tracing::warn!(
                    "fault {} keeps its disks until the machines of validators {missing:?} answer",
                    active.record.id
                );
                (active.is_loss_deferred, active.end_clock_ms) = (true, None);
            }
        }
    }

    pub fn can_resolve_deferred_losses(&self, scenario: &Scenario, missing: &BTreeSet<u16>) -> bool {
        self.active.iter().any(|active| active.is_loss_deferred)
            && self.tolerates_loss_of(scenario, missing) == self.tolerates_loss_of(scenario, &BTreeSet::new())
    }

    /// Lets the deferred losses happen, with their `duration` from `now`. If a machine has returned with too many
    /// losses, their faults end instead, and scheduled ones are postponed.
    pub fn resolve_deferred_losses(&mut self, scenario: &Scenario, now: Moment) {
        if self.tolerates_loss_of(scenario, &BTreeSet::new()) {
            for active in self.active.iter_mut().filter(|active| active.is_loss_deferred) {
                active.is_loss_deferred = false;
                active.end_clock_ms =
                    active.record.fault.duration.map(|duration| now.clock_ms + to_milliseconds(duration));
            }
        }
        for ended in self.active.extract_if(.., |active| active.is_loss_deferred) {
            tracing::warn!(
                "fault {} has kept its disks: too many other validators have lost their state",
                ended.record.id
            );
            if let Some(index) = ended.schedule_index {
                self.schedule[index].next_start_ms = Some(ended.record.scheduled_ms.unwrap_or(0));
            }
        }
    }
}
