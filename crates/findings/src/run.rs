//! What `wildgate run` knows besides the log, and which fault it blames for an event.

use wildgate_control::{FaultId, FaultRecord, Role};
use wildgate_node::{AppEvent, Observation};
use wildgate_types::Height;

#[derive(Clone, Debug, Default)]
pub struct ObservedRun {
    /// In order of time.
    pub observations: Vec<Observation>,
    /// In order of their start.
    pub faults: Vec<FaultRecord>,
    /// The most validators that can lie.
    pub fault_limit: usize,
    /// The records up to this height are from earlier launches of the network.
    pub start_height: Height,
    /// When the app's command exited.
    pub end_unix_ms: u64,
}

impl ObservedRun {
    pub(crate) fn list_events(&self) -> impl Iterator<Item = &AppEvent> {
        self.observations.iter().map(|observation| &observation.event)
    }

    /// Whether the absence of an event shows that it did not happen.
    pub(crate) fn is_complete(&self) -> bool {
        !self.list_events().any(|event| *event == AppEvent::Truncated)
    }

    pub(crate) fn describe_fault(&self, id: FaultId) -> Option<String> {
        self.faults.iter().find(|record| record.id == id).map(ToString::to_string)
    }

    /// The faults on nodes of `role` that were in force at `unix_ms`, the most recent first.
    pub(crate) fn list_faults_at(&self, role: Role, unix_ms: u64) -> impl Iterator<Item = &FaultRecord> {
        self.faults.iter().rev().filter(move |record| {
            record.fault.get_target_role() == role
                && (record.start_unix_ms..=record.end_unix_ms.unwrap_or(u64::MAX)).contains(&unix_ms)
        })
    }
}
