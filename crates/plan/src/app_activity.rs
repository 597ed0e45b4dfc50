//! Counts the app's requests that faults select, and ends the faults whose end depends on them.

use std::collections::BTreeMap;

use wildgate_directives::shared_counters::{CounterProposal, SharedCounters};
use wildgate_directives::{BEACON_USE_COUNTER, format_request_counter};
use wildgate_scenario::fault::{DurationOrigin, Effect, FaultId};
use wildgate_scenario::input::TimeSpan;

use super::{ActiveFault, FaultPlan};

/// The `app.` counters of all nodes, summed.
pub type AppCounters = BTreeMap<String, u64>;

impl ActiveFault {
    /// The end that `counters` give the fault at `clock_ms`, if it is before the present one.
    fn find_earlier_end_ms(&self, counters: &AppCounters, clock_ms: u64) -> Option<u64> {
        let fault = &self.record.fault;
        // The reported counts start again with a gateway's machine.
        let turn_count = (counters.get(&format_request_counter(self.record.id)).copied())
            .max(self.shared_counters.as_ref().map(SharedCounters::count_final_turns));
        let remaining = match &fault.effect {
            Effect::Request { action, filter, .. } if turn_count? >= filter.get_max_count()? => {
                action.get_effect_duration()
            }
            _ if fault.duration_from == DurationOrigin::BeaconRequest
                && counters.contains_key(BEACON_USE_COUNTER) =>
            {
                fault.duration.map(TimeSpan::to_duration)
            }
            _ => None,
        };
        let end_ms = clock_ms + remaining?.as_millis() as u64;
        self.end_clock_ms.is_none_or(|present_ms| end_ms < present_ms).then_some(end_ms)
    }
}

impl FaultPlan {
    pub fn get_shared_counters(&self, id: FaultId) -> Option<&SharedCounters> {
        self.active.iter().find(|active| active.record.id == id)?.shared_counters.as_ref()
    }

    /// `SharedCounters::apply_proposal` for an active fault.
    pub fn replace_shared_counters(&mut self, proposal: CounterProposal) -> bool {
        let active = self.active.iter_mut().find(|active| active.record.id == proposal.fault_id);
        let counters = active.and_then(|active| active.shared_counters.as_mut());
        counters.is_some_and(|counters| counters.apply_proposal(proposal))
    }

    /// A fault that has reached its `count` ends once its last request is no longer affected.
    pub fn apply_app_counters(&mut self, counters: &AppCounters, clock_ms: u64) {
        self.schedule_triggered_faults(counters, clock_ms);
        for active in &mut self.active {
            active.end_clock_ms = active.find_earlier_end_ms(counters, clock_ms).or(active.end_clock_ms);
        }
    }
}
