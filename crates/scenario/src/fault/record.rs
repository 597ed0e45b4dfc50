//! What became of a fault: its targets and times, or the reason that it never started.

use anyhow::Context;
use serde::{Deserialize, Serialize};
use wildgate_api::activity::SelectedRequest;
use wildgate_directory::role::Role;

use super::{Effect, Fault, FaultId, Selector};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultRecord {
    pub id: FaultId,
    pub fault: Fault,
    /// The indexes that the fault's selector chose.
    pub targets: Vec<u16>,
    /// The time after ready at which the scenario planned this start.
    pub scheduled_ms: Option<u64>,
    pub start_unix_ms: u64,
    pub end_unix_ms: Option<u64>,
    /// The requests that the fault has selected; `None` for a fault that selects none.
    #[serde(default)]
    pub request_count: Option<u64>,
    /// The first of those requests. Only `GET /v1/faults` and the timeline fill this in.
    #[serde(default)]
    pub selected_requests: Vec<SelectedRequest>,
    /// `false` for a fault from the control API.
    #[serde(default)]
    pub is_from_scenario: bool,
    /// The targets of this wipe or rollback have crashed, and it has not changed their disks.
    #[serde(default)]
    pub is_disk_change_deferred: bool,
}

/// The response to the start or the end of faults.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FaultChange {
    /// `None` after the end of all faults.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<FaultId>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_disk_change_deferred: bool,
    /// The hosts that have not confirmed the change.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unreachable_machines: Vec<String>,
}

impl FaultChange {
    pub fn get_id(&self) -> anyhow::Result<FaultId> {
        self.id.context("the control API returned no fault id")
    }

    /// Completes `statement` to a sentence that names the machines on which it may not hold yet.
    pub fn qualify_statement(&self, statement: &str) -> String {
        if self.unreachable_machines.is_empty() {
            return format!("{statement}.");
        }
        let hosts = self.unreachable_machines.join(", ");
        format!(
            "{statement}, but these machines have not confirmed it: {hosts}. They follow once they answer."
        )
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpcomingFault {
    pub fault: Fault,
    pub start_ms: u64,
}

impl FaultRecord {
    /// Whether the fault has selected its `count` of requests.
    pub fn is_exhausted(&self) -> bool {
        let Effect::Request { filter, .. } = &self.fault.effect else { return false };
        filter.get_max_count().is_some_and(|max_count| self.request_count >= Some(max_count))
    }

    /// Whether the fault had to select a request to test anything, and neither it nor one of its repetitions in
    /// `records` has selected one.
    pub fn is_unmatched(&self, records: &[Self]) -> bool {
        let mut repetitions =
            records.iter().filter(|record| self.fault.every.is_some() && record.fault == self.fault);
        matches!(self.fault.effect, Effect::Request { is_optional: false, .. })
            && self.request_count == Some(0)
            && repetitions.all(|record| record.request_count == Some(0))
    }

    pub fn has_target(&self, role: Role, index: u16) -> bool {
        self.fault.get_target_role() == role && self.targets.contains(&index)
    }
}

impl std::fmt::Display for FaultRecord {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.fault.describe_on(&Selector::Indexes(self.targets.clone())))?;
        formatter.write_str(if self.is_disk_change_deferred { " (disks unchanged)" } else { "" })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnfiredFault {
    pub fault: Fault,
    pub reason: String,
    /// Whether the schedule has no further start of it.
    pub is_cancelled: bool,
}

impl std::fmt::Display for UnfiredFault {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}: {}", self.fault.describe_on(&self.fault.selector), self.reason)
    }
}
