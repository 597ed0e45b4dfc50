//! `at_write`: starts a fault on nodes at the app's `N`th write.
//!
//! The trigger is a `hold_write` that selects that write. So it is counted as every request fault is, across gateways
//! and their crashes, and the write waits until the fault starts.

use std::collections::BTreeSet;
use std::time::Duration;

use wildgate_directives::{RequestAction, RequestFilter, RequestLimit, format_request_counter};
use wildgate_directory::role::Role;
use wildgate_scenario::Scenario;
use wildgate_scenario::fault::{Effect, Fault, Selector};
use wildgate_types::counts::format_count;

use super::{AppCounters, FaultPlan, Timestamp};

/// The write goes on after this time even if the fault has not started.
const MAX_HOLD: Duration = Duration::from_secs(5);

impl FaultPlan {
    pub(crate) fn start_write_triggers(&mut self, scenario: &Scenario) {
        let mut write_numbers = BTreeSet::new();
        for entry in &mut self.schedule {
            let Some(write_number) = entry.fault.at_write else { continue };
            entry.explain_unfired(format!("the app sent fewer than {}", format_count(write_number, "write")));
            write_numbers.insert(write_number);
        }
        // A write that one trigger selects is not counted by those after it.
        for write_number in write_numbers.into_iter().rev() {
            let limit = Some(RequestLimit::Count(1));
            let effect = Effect::Request {
                action: RequestAction::HoldWrite { delay: Some(MAX_HOLD) },
                filter: RequestFilter { skip: write_number - 1, limit, ..RequestFilter::default() },
                is_optional: true,
            };
            let gateways = (0..scenario.get_node_count(Role::Gateway)).collect();
            let trigger = self.start_fault(Fault::new(effect, Selector::All), gateways, Timestamp::default());
            (trigger.trigger_number, trigger.record.is_from_scenario) = (Some(write_number), true);
        }
    }

    /// Makes the faults due whose triggers have selected their writes.
    pub(crate) fn schedule_triggered_faults(&mut self, counters: &AppCounters, clock_ms: u64) {
        let elapsed_ms = clock_ms.saturating_sub(self.ready_clock_ms.unwrap_or(clock_ms));
        for trigger in self.active.iter().filter(|active| active.trigger_number.is_some()) {
            if counters.get(&format_request_counter(trigger.record.id)) > Some(&0) {
                for entry in
                    self.schedule.iter_mut().filter(|entry| entry.fault.at_write == trigger.trigger_number)
                {
                    entry.next_start_ms.get_or_insert(elapsed_ms);
                }
            }
        }
    }

    pub(crate) fn end_write_trigger(&mut self, index: usize) {
        if let Some(write_number) = self.schedule[index].fault.at_write {
            self.active.retain(|active| active.trigger_number != Some(write_number));
        }
    }
}
