//! The counters of a request fault that targets several gateways, and how a gateway asks the controller to change them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::FaultId;

/// On the control API. It takes a `CounterProposal`, and returns a `CounterResponse`.
pub const COUNTERS_PATH: &str = "/v1/controller/counters";
/// Bounds the kinds that one `once_per_kind` fault selects, and with them the size of the plan.
const MAX_COUNTER_COUNT: usize = 1_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedCounters {
    /// Counts the changes.
    pub version: u64,
    /// By the id of a counter.
    pub counts: BTreeMap<u64, u64>,
}

impl SharedCounters {
    pub fn is_within_limit(&self) -> bool {
        self.counts.len() <= MAX_COUNTER_COUNT
    }
}

#[derive(Serialize, Deserialize)]
pub struct CounterProposal {
    pub fault_id: FaultId,
    /// The new counts, with the version from which they derive.
    pub counters: SharedCounters,
}

#[derive(Serialize, Deserialize)]
pub struct CounterResponse {
    /// `false` if another change came first.
    pub is_committed: bool,
    /// `None` if the fault has ended.
    pub counters: Option<SharedCounters>,
}
