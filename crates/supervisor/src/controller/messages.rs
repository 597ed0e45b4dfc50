//! What machines send each other, as JSON on their control APIs.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use wildgate_control::history::Incarnation;
use wildgate_plan::{FaultPlan, PersistentFaultState};
use wildgate_types::{Height, Peer};

use crate::control::MAX_MACHINE_MESSAGE_BYTES;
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

/// Encodes a controller's requests. A body is a line of JSON, followed by the compressed JSON of its proposal, if any.
#[derive(Default)]
pub(super) struct RequestEncoder {
    /// The encoding of the latest proposal, which every machine gets.
    proposal: Option<(Version, Vec<u8>)>,
}

impl RequestEncoder {
    pub fn encode_request(&mut self, request: &ExchangeRequest) -> Result<Vec<u8>> {
        let mut body = serde_json::to_vec(request)?;
        if let Request::Accept { proposal: Some(proposal), .. } = &request.request {
            let (_, bytes) = match &mut self.proposal {
                Some(cached) if cached.0 == proposal.version => cached,
                stale => stale
                    .insert((proposal.version, zstd::bulk::compress(&serde_json::to_vec(&**proposal)?, 0)?)),
            };
            body.push(b'\n');
            body.extend_from_slice(bytes);
        }
        Ok(body)
    }
}

pub(super) fn decode_request(body: &[u8]) -> Result<ExchangeRequest> {
    let mut parts = body.splitn(2, |byte| *byte == b'\n');
    let mut request: ExchangeRequest = serde_json::from_slice(parts.next().unwrap_or_default())?;
    if let (Request::Accept { proposal, .. }, Some(bytes)) = (&mut request.request, parts.next()) {
        let json = zstd::bulk::decompress(bytes, MAX_MACHINE_MESSAGE_BYTES)?;
        *proposal = Some(Arc::new(serde_json::from_slice(&json)?));
    }
    Ok(request)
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

#[cfg(test)]
mod tests {
    use wildgate_types::Behavior;

    use super::*;
    use crate::replication::Proposal;

    /// A request with the proposal of `revision`, in which `hostile_count` validators have been hostile.
    fn create_request(revision: u64, hostile_count: u16) -> ExchangeRequest {
        let json = serde_json::json!({"epoch": {"number": 1, "proposer_id": 1}, "revision": revision});
        let (version, mut plan) = (serde_json::from_value::<Version>(json).unwrap(), FaultPlan::default());
        plan.lasting
            .past_behaviors
            .extend((0..hostile_count).map(|index| (index, [Behavior::Censor].into())));
        let json = serde_json::json!({"has_voters": true, "unadmitted_machines": [], "admissions": {}});
        let proposal =
            Proposal { version, membership: serde_json::from_value(json).unwrap(), value: Some(plan) };
        ExchangeRequest {
            sender: Announcement { machine: 0, is_starting: false, failed_controller: None },
            voter: VoterId { incarnation: 1, generation: None },
            request: Request::Accept {
                epoch: version.epoch,
                proposal: Some(proposal.into()),
                committed_version: Version::default(),
            },
            clock_ms: 0,
            confirmed_height: Height(0),
            catch_up_height: Height(0),
            report_id: None,
            initial_process_id: None,
        }
    }

    #[test]
    fn each_request_has_its_own_proposal_in_one_packet() {
        let mut encoder = RequestEncoder::default();
        for (revision, hostile_count) in [(1, 333), (1, 333), (2, 5), (1, 333)] {
            let request = create_request(revision, hostile_count);
            let body = encoder.encode_request(&request).unwrap();
            assert!(body.len() < 1_400, "the body has {} bytes", body.len());
            assert_eq!(
                format!("{:?}", decode_request(&body).unwrap().request),
                format!("{:?}", request.request)
            );
            assert!(decode_request(&body[..body.len() - 1]).is_err());
        }
    }
}
