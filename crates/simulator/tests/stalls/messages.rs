//! The messages that a scripted coalition builds.

use std::collections::BTreeMap;
use std::time::Duration;

use wildgate_consensus::Input;
use wildgate_simulator::{CheapSigner, Cluster};
use wildgate_types::*;

/// The id of the probes of `set_base_timeout`, which no producer uses.
pub const INJECTED_PROBE_ID: u64 = u64::MAX;

pub type Shares = BTreeMap<ValidatorIndex, BlsSignature>;

pub fn sign_timeout(committee: &Committee, signer: ValidatorIndex, view: View) -> BlsSignature {
    CheapSigner(signer).sign_share(&TimeoutCertificate::hash_message(committee, view))
}

/// Completes the honest `shares` for `view` with those of `members`.
pub fn aggregate_timeouts(
    committee: &Committee,
    view: View,
    shares: &Shares,
    members: &[ValidatorIndex],
) -> TimeoutCertificate {
    let mut shares = shares.clone();
    shares.extend(members.iter().map(|&member| (member, sign_timeout(committee, member, view))));
    let signers = SignerSet::new(committee.get_validator_count(), shares.keys().copied());
    let signature = committee.get_scheme().aggregate_shares(&Vec::from_iter(shares.into_values())).unwrap();
    TimeoutCertificate { view, aggregate: AggregateSignature { signers, signature } }
}

/// A certificate for the epoch after `view` that only a pairing check can refuse.
pub fn forge_certificate(committee: &Committee, view: View) -> TimeoutCertificate {
    let signers = SignerSet::new(committee.get_validator_count(), committee.list_validators());
    let signature = sign_timeout(committee, ValidatorIndex(0), view);
    TimeoutCertificate {
        view: View::new(view.epoch.get_next(), 0),
        aggregate: AggregateSignature { signers, signature },
    }
}

pub fn build_sync_info(committee: &Committee, certificate: TimeoutCertificate) -> SyncInfo {
    SyncInfo { timeout_certificate: Some(certificate), ..SyncInfo::create_genesis(committee) }
}

/// Its parent is below every lock. It gets no vote, but it stops the recipient's retransmissions of sync info.
pub fn build_refused_proposal(
    committee: &Committee,
    leader: ValidatorIndex,
    view: View,
    timeout_certificate: Option<TimeoutCertificate>,
) -> Message {
    let block = Block {
        rank: Rank { view, step: 1 },
        proposer: leader,
        proposer_time_ms: 0,
        first_position: Position(0),
        parent_certificate: SyncInfo::create_genesis(committee).highest_certificate,
        beacon_entries: Vec::new(),
        batches: Vec::new(),
    };
    Message::Proposal(Proposal {
        block,
        shards: Vec::new(),
        signature: BlsSignature::default(),
        timeout_certificate,
        signing_hint: Default::default(),
    })
}

/// Gives `validator` a probe that the others do not get. It lasts for 2 s, or until the next real probe.
pub fn set_base_timeout(cluster: &mut Cluster, validator: ValidatorIndex, base_timeout: Duration) {
    let probe = Probe {
        probe_id: INJECTED_PROBE_ID,
        base_timeout_us: base_timeout.as_micros() as u32,
        min_view_duration_ms: 0,
        view: View::new(Epoch(u64::MAX), 0),
        sync_info: SyncInfo::create_genesis(cluster.get_committee()),
    };
    cluster.queue_input(
        validator.to_usize(),
        Input::Message(Peer::Producer(ProducerId(0)), Message::Probe(probe)),
    );
}
