//! What the control API reports: the present state of a network.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wildgate_directory::ConfirmedBlock;
use wildgate_node::NodeReport;
use wildgate_scenario::Scenario;
use wildgate_scenario::fault::FaultRecord;
use wildgate_types::{Behavior, Digest, Height, Tuning, ValidatorIndex, View};

use crate::DiskUsage;
use crate::role::Role;

/// The response of `GET {control_url}/v1/network`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NetworkState {
    pub network_id: Digest,
    pub seed: u64,
    pub scenario: Scenario,
    pub tuning: Tuning,
    pub gateway_url: String,
    /// Whether the network has become ready since launch. Later faults do not reset it.
    pub is_ready: bool,
    /// The nodes and machines that should be ready and are not, each with its reason.
    pub pending: Vec<String>,
    pub committed_height: Height,
    pub view: View,
    pub leader: Option<ValidatorIndex>,
    pub validators: Vec<NodeState>,
    pub gateways: Vec<NodeState>,
    pub operators: Vec<NodeState>,
    /// The faults in force.
    pub faults: Vec<FaultRecord>,
    /// The `hostile` faults of the scenario that a command has ended early.
    pub healed_hostility: Vec<FaultRecord>,
    /// The validators that have lost their state and do not vote again yet.
    pub lost_validators: BTreeSet<u16>,
    /// The block up to which a running gateway has verified the most records.
    pub confirmed_block: Option<ConfirmedBlock>,
    /// Only with `retain`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retention: Option<crate::retention::RetentionState>,
    /// `None` until the data directory has been measured, and on a file system that states no size.
    pub disk: Option<DiskUsage>,
}

impl NetworkState {
    pub fn list_nodes(&self) -> impl Iterator<Item = &NodeState> {
        self.gateways.iter().chain(&self.validators).chain(&self.operators)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ProcessState {
    #[default]
    Starting,
    Running,
    /// Stopped by a `pause` fault.
    Paused,
    /// Killed by a crash fault.
    Crashed,
    /// Exited without a fault; `NodeState::failure` has the cause. `heal` restarts it.
    Failed,
    /// Its machine does not respond.
    Unreachable,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeState {
    pub role: Role,
    pub index: u16,
    pub url: String,
    pub pid: Option<u32>,
    pub process: ProcessState,
    /// The cause of the last exit that no fault explains. It is kept after a restart.
    pub failure: Option<String>,
    /// The behaviors in force.
    pub behaviors: Vec<Behavior>,
    /// All behaviors that the validator has had.
    pub past_behaviors: Vec<Behavior>,
    /// The latest report, with `counters` accumulated across restarts.
    pub report: NodeReport,
}
