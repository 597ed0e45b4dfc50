//! The response of `GET {control_url}/v1/timeline`. Times are in milliseconds since the network became ready.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wildgate_scenario::fault::{FaultId, FaultRecord, UnfiredFault, UpcomingFault};
use wildgate_types::View;

use crate::attribution::TestRun;
use crate::role::Role;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    /// The origin of all other times, and of the `at` field of scheduled faults.
    pub ready_unix_ms: Option<u64>,
    /// One a second, oldest first. Old samples are merged to bound the count.
    pub samples: Vec<Sample>,
    /// The latest faults, ended or in force, in order of their start.
    pub faults: Vec<FaultRecord>,
    /// The controller's machine has started after the network became ready, so it lacks the earlier events.
    #[serde(default)]
    pub is_partial: bool,
    /// The faults of the scenario that have not started once.
    pub unfired_faults: Vec<UnfiredFault>,
    /// The next start of each fault of the scenario, earliest first.
    pub upcoming_faults: Vec<UpcomingFault>,
    /// The latest turns, oldest first.
    pub leader_turns: Vec<LeaderTurn>,
    /// The latest outages, in order of their start.
    pub outages: Vec<Outage>,
    /// The records that were saved before this launch; `None` until a gateway has answered.
    pub earlier_record_count: Option<u64>,
    pub last_commit_ms: u64,
    /// The send time of the oldest write that waits for its answer in a running gateway.
    pub oldest_pending_write_ms: Option<u64>,
    /// The latest tests that were reported, in order of their end. Their times are Unix times.
    #[serde(default)]
    pub tests: Vec<TestRun>,
}

/// The blocks that were committed in one interval, and the write requests that were sent in it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    pub start_ms: u64,
    pub end_ms: u64,
    pub record_count: u64,
    pub height_count: u64,
    /// From the arrival of a request at a gateway to its receipt; `None` without receipts.
    pub latency_p50_ms: Option<f64>,
    pub latency_p99_ms: Option<f64>,
    /// Regular changes of leader, at the end of an epoch.
    pub epoch_change_count: u64,
    /// Views that ended with a timeout certificate.
    pub view_timeout_count: u64,
    pub missing_beacon_height_count: u64,
    pub receipt_count: u64,
    /// By HTTP status code, or `disconnected`.
    pub failed_write_counts: BTreeMap<String, u64>,
    /// Writes that are still waiting, or were when their gateway was last read.
    pub unanswered_write_count: u64,
    /// The requests that each fault selected, by its id.
    #[serde(default)]
    pub selection_counts: BTreeMap<FaultId, u64>,
    /// Failed and unanswered writes included.
    pub slowest_write: Option<SlowWrite>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SlowWrite {
    pub latency_ms: u64,
    pub send_ms: u64,
}

/// One view, as a gateway observed it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderTurn {
    pub start_ms: u64,
    pub end_ms: u64,
    pub view: View,
    pub leader: u16,
    /// Whether the leader was deposed before the end of its epoch.
    pub is_timed_out: bool,
}

/// An interval in which the network, or some of its nodes, could not do their work.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    #[serde(flatten)]
    pub cause: OutageCause,
    pub start_ms: u64,
    /// `None` while it lasts.
    pub end_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum OutageCause {
    /// At most `voter_count` validators could vote and reach each other.
    NoQuorum { voter_count: usize, quorum: usize },
    /// Killed by a fault, or running and refusing writes.
    GatewayUnavailable { indexes: BTreeSet<u16> },
    /// Validators that were starting, syncing or recovering their voting state.
    Restart { indexes: BTreeSet<u16> },
    /// Nodes that exited without a fault, or whose machine did not respond.
    NodeLost { role: Role, indexes: BTreeSet<u16> },
}
