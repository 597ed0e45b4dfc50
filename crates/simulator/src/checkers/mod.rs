//! One checker per invariant. They restate each rule and share no logic with the code under test.

mod agreement;
mod beacon;
mod durability;
mod epoch_proof;
mod fair_draws;
mod integrity;
mod leader;
mod liveness;
mod saved;
mod service;
mod signatures;

use std::collections::BTreeMap;

pub use fair_draws::DrawCounts;
pub(crate) use liveness::LivenessGoal;
use serde::Serialize;
pub(crate) use service::compute_percentile;
pub use service::{RequestTimes, ServiceBounds, ServiceReport};
use wildgate_consensus::{ChainState, Replica};
use wildgate_types::{CommittedSegment, Committee, Height, QuorumCertificate, ValidatorIndex, VoteData};

use crate::disk::SimulatedDisk;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Invariant {
    Saved,
    Durable,
    Agreement,
    Integrity,
    /// A validator that may answer reads has every block that any node had committed before its start.
    Fresh,
    BeaconState,
    /// A draw whose round two operators had signed before its commit is late.
    FairDraws,
    OneLeader,
    /// No honest validator signs two blocks of one rank, or a block below its lock.
    VotingRules,
    /// No honest node refuses a message of another honest node as a violation.
    NoFalseAccusation,
    Live,
    /// Stalls and latency are within the bounds of `Cluster::require_service`.
    Timely,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Failure {
    pub seed: u64,
    pub time_ms: u64,
    pub detail: String,
}

/// `Err` describes the violation.
type CheckResult = Result<(), String>;

pub(crate) fn require_condition(condition: bool, describe_violation: impl FnOnce() -> String) -> CheckResult {
    condition.then_some(()).ok_or_else(describe_violation)
}

#[derive(Default)]
pub(crate) struct Checkers {
    pub agreement: agreement::AgreementChecker,
    pub epoch_proof: epoch_proof::EpochProofChecker,
    pub integrity: integrity::IntegrityChecker,
    pub leader: leader::LeaderChecker,
    pub draws: fair_draws::FairDrawChecker,
    beacon: beacon::BeaconChecker,
    pub signatures: signatures::SignatureMonitor,
    /// The first violation of each invariant since the cluster last collected them.
    pub violations: BTreeMap<Invariant, String>,
}

impl Checkers {
    pub fn record_verdict(&mut self, invariant: Invariant, verdict: CheckResult) {
        if let Err(detail) = verdict {
            self.violations.entry(invariant).or_insert(detail);
        }
    }

    /// Checks a segment that a validator or a producer holds as committed, on top of `previous_height`.
    pub fn check_commit(
        &mut self,
        seed: u64,
        committee: &Committee,
        previous_height: Height,
        segment: &CommittedSegment,
    ) {
        self.record_verdict(Invariant::Saved, saved::check_proof(committee, segment));
        self.record_verdict(Invariant::Agreement, agreement::check_order(previous_height, segment));
        for (block, certificate) in segment.list_certified_blocks() {
            let is_new = block.get_height() > self.agreement.get_height();
            let verdict = self.agreement.check_block(block, certificate.vote.block);
            self.record_verdict(Invariant::Agreement, verdict);
            if is_new {
                let verdict = self.integrity.check_block(committee, block);
                self.record_verdict(Invariant::Integrity, verdict);
                let verdict = self.leader.check_leader(block.rank.view, block.proposer);
                self.record_verdict(Invariant::OneLeader, verdict);
                self.record_verdict(Invariant::BeaconState, beacon::check_entries(seed, block));
                self.draws.record_block(block);
            }
        }
    }

    pub fn check_chain(&mut self, chain: &ChainState) {
        let verdict = self.beacon.check_state(chain);
        self.record_verdict(Invariant::BeaconState, verdict);
        let verdict = self.draws.check_flags(chain);
        self.record_verdict(Invariant::FairDraws, verdict);
    }

    /// Checks an honest validator that has just read its log.
    pub fn check_restart(&mut self, replica: &Replica) {
        if !replica.is_recovering() {
            let lock_rank = replica.build_sync_info().highest_certificate.vote.rank;
            let verdict = self.signatures.check_restored_lock(replica.get_index(), lock_rank);
            self.record_verdict(Invariant::Durable, verdict);
        }
    }

    /// Checks a vote, or a proposal's signature, as it leaves an honest `signer` whose log is `disk`.
    pub fn check_vote(
        &mut self,
        committee: &Committee,
        signer: ValidatorIndex,
        data: &VoteData,
        disk: &SimulatedDisk,
    ) {
        self.record_verdict(Invariant::Durable, durability::check_vote(signer, data, disk));
        if let Some(block) = disk.find_block(&data.block) {
            let certificate = &block.parent_certificate;
            let is_lock = saved::is_signature_valid(committee, certificate);
            if !is_lock && *certificate != *QuorumCertificate::create_genesis(committee) {
                self.epoch_proof.forged_parent_blocks.insert(data.block);
                let verdict = durability::check_forged_parent(signer, &certificate.vote, disk);
                self.record_verdict(Invariant::Durable, verdict);
                let verdict = self.signatures.check_deferral(signer, data.rank, &certificate.vote);
                self.record_verdict(Invariant::VotingRules, verdict);
            }
            let verdict = self.signatures.check_vote(signer, data, certificate.vote.rank, is_lock);
            self.record_verdict(Invariant::VotingRules, verdict);
        }
    }
}
