//! What machines send each other, as JSON on their control APIs.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wildgate_control::history::Incarnation;
use wildgate_plan::{FaultPlan, PersistentFaultState};
use wildgate_types::{Height, Peer};

use crate::node::NodeStatus;
use crate::replication::{Request, Response, Version, VoterId};

pub(super) const EXCHANGE_PATH: &str = "/v1/machine/exchange";
/// A `GET` returns the index of the controller, or null. A `POST` takes an `Announcement`.
pub(super) const CONTROLLER_PATH: &str = "/v1/machine/controller";

/// From a machine without a controller. The receiver contacts it, after an election if one is needed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Announcement {
    pub machine: usize,
    /// The sender's supervisor has not had a plan yet.
    pub is_starting: bool,
    /// A controller whose address refuses connections, so that nobody need wait for its timeout.
    pub failed_controller: Option<usize>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ExchangeRequest {
    pub sender: Announcement,
    pub voter: VoterId,
    pub request: Request<FaultPlan>,
    pub clock_ms: u64,
    pub confirmed_height: Height,
    pub catch_up_height: Height,
    /// That of the last response on this link. It proves that this request is more recent.
    pub report_id: Option<u64>,
    /// The `Vote::process_id` that the receiver's machine had sent when this controller proposed the network's first plan.
    pub initial_process_id: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ExchangeResponse {
    pub vote: Vote,
    /// The committed plan that the machine has.
    pub installed_version: Version,
    /// `None` while the machine has a later proposal, and for a candidate.
    pub progress: Option<Progress>,
    pub report_id: Option<u64>,
    pub statuses: Vec<(Peer, NodeStatus)>,
    /// Otherwise `statuses` has only those that have changed since the request's `report_id`.
    pub has_all_statuses: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Vote {
    /// `None` if the machine refuses a probe.
    pub response: Option<Response<FaultPlan>>,
    /// The `launch_number` of the plan that the machine runs, and its clock.
    pub running_launch: Option<(u64, u64)>,
    pub has_run: bool,
    /// Random for each start of the machine's supervisor.
    pub process_id: u64,
    /// Present if it adds to that of the machine's accepted plan.
    pub lasting: Option<PersistentFaultState>,
    /// See `MachineHistory::first_incarnations`.
    pub first_incarnations: BTreeMap<usize, Incarnation>,
}

/// How far a machine's nodes have followed its plan.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Progress {
    Applied,
    /// The controller asks again at once.
    Applying,
    /// The machine cannot store what the plan requires.
    Failed,
}
