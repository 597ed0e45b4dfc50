//! The faults that a node applies to itself: to its behavior, its links and its beacon rounds.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use wildgate_types::{Height, Hostility, OperatorIndex, ValidatorIndex};

use crate::RequestFault;

/// The combined effect on one node of all faults in force. The default is no fault.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeFaults {
    pub hostility: Hostility,
    /// Whether the validator has ever had a behavior, and so may have signed votes that its log lacks.
    pub has_been_hostile: bool,
    /// The confirmed height at the end of the validator's last fault. It verifies and reports that commit at once.
    pub catch_up_height: Height,
    pub links: LinkFaults,
    pub beacon: BeaconFaults,
    pub requests: Vec<RequestFault>,
    /// Where each gateway runs now, for a gateway that is not the only one. An adoption changes it.
    pub gateway_urls: Vec<String>,
    /// Nodes do not store it, so it must never decrease.
    pub retention: wildgate_types::Retention,
    /// Only for a gateway. Ascending.
    pub kept_draws: Vec<wildgate_types::KeptDraw>,
}

/// Applies to what the node sends. A two-way partition is set on both sides.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkFaults {
    /// Messages to these validators are dropped.
    pub blocked_validators: Vec<ValidatorIndex>,
    pub delay: Option<Delay>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delay {
    pub delay: Duration,
    /// The upper bound of a uniformly distributed addition to `delay`.
    pub jitter: Duration,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BeaconFaults {
    pub stall: Option<BeaconStall>,
    pub delay: Option<Delay>,
    /// The clock errors of overlapping faults add up.
    pub drifts: Vec<ClockDrift>,
    pub equivocation: Option<BeaconEquivocation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BeaconStall {
    /// Whether the rounds that fell due during the stall are published when it ends.
    pub release_backlog: bool,
}

/// The operator publishes `offset_ms + drift_ms_per_s * (seconds since start_unix_ms)` late.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClockDrift {
    pub offset_ms: i64,
    pub drift_ms_per_s: f64,
    pub start_unix_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BeaconEquivocation {
    /// The operators that sign the same false values as this one; empty if it acts alone.
    pub colluders: Vec<OperatorIndex>,
}
