//! `flood_certificates`: keeps sending valid but redundant certificates, proposals and requests. None is a
//! violation, so only a budget per peer limits what they cost.
//!
//! It adds its own share to a certificate that lacks it. The result is valid, and equals no certificate that the
//! recipient has verified.

use std::time::Duration;

use wildgate_consensus::{Envelope, Input};
use wildgate_types::{
    AggregateSignature, Block, Digest, Epoch, Height, Message, Peer, Proposal, QuorumCertificate, Rank,
    SignerSet, SyncInfo, TimeoutCertificate, View,
};

use crate::attack::{Attack, AttackContext};

/// The pause between bursts of messages, in block intervals.
const BURST_INTERVAL_COUNT: u32 = 2;
/// Each burst goes to the leader and to this many other honest validators, in rotation. All validators share
/// one machine's CPU, so an unlimited flood would measure that machine and not the protocol.
const TARGET_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct FloodCertificates {
    /// The latest proposal of an honest leader, with the latest certificate, which few voters have verified.
    latest_block: Option<Block>,
    burst_count: usize,
    next_burst_time: Duration,
}

fn add_own_share(context: &AttackContext<'_>, message: &Digest, aggregate: &mut AggregateSignature) {
    let (committee, index) = (context.get_committee(), context.replica.get_index());
    if aggregate.signers.contains(index) {
        return;
    }
    let shares = [aggregate.signature, context.signer.sign_share(message)];
    if let Some(signature) = committee.get_scheme().aggregate_shares(&shares) {
        let signers =
            SignerSet::new(committee.get_validator_count(), aggregate.signers.iter().chain([index]));
        *aggregate = AggregateSignature { signers, signature };
    }
}

/// The replica's sync info with the certificate in `block` if that is higher, and with this validator's shares.
fn build_redundant_sync_info(context: &AttackContext<'_>, block: &Block) -> SyncInfo {
    let (committee, mut sync_info) = (context.get_committee(), context.replica.build_sync_info());
    let certificate = &mut sync_info.highest_certificate;
    if block.parent_certificate.vote.rank > certificate.vote.rank {
        certificate.clone_from(&block.parent_certificate);
    }
    add_own_share(context, &certificate.vote.hash_message(committee), &mut certificate.aggregate);
    if let Some(TimeoutCertificate { view, aggregate }) = &mut sync_info.timeout_certificate {
        add_own_share(context, &TimeoutCertificate::hash_message(committee, *view), aggregate);
    }
    sync_info
}

/// A proposal for a view whose leader nobody can know yet, so its sender cannot be refused as a non-leader.
fn build_future_proposal(context: &AttackContext<'_>, block: &Block, sync_info: &SyncInfo) -> Message {
    let block = Block {
        rank: Rank { view: View::new(Epoch(u64::MAX), 0), step: 1 },
        proposer: context.replica.get_index(),
        parent_certificate: sync_info.highest_certificate.clone(),
        beacon_entries: Vec::new(),
        batches: Vec::new(),
        ..block.clone()
    };
    // A recipient verifies a proposal's own signature only as evidence of a double proposal.
    let (signature, timeout_certificate) = (Default::default(), sync_info.timeout_certificate.clone());
    Message::Proposal(Proposal {
        block,
        shards: Vec::new(),
        signature,
        timeout_certificate,
        signing_hint: Default::default(),
    })
}

/// A claim that `block` is certified already. An honest voter may pass on an invalid deferred certificate, so this
/// is no violation, and it reaches the leader while it collects the votes for `block`.
fn build_deferred_claim(context: &AttackContext<'_>, block: &Block) -> Message {
    let vote = block.build_vote_data();
    let signature = context.sign_vote(vote).signature;
    let aggregate = AggregateSignature { signature, ..block.parent_certificate.aggregate.clone() };
    Message::DeferredCertificate(QuorumCertificate { vote, aggregate }, Vec::new())
}

impl FloodCertificates {
    fn list_targets(&self, context: &AttackContext<'_>) -> Vec<Peer> {
        let (_, honest) = context.partition_validators();
        let offset = (self.burst_count + context.replica.get_index().to_usize()) * TARGET_COUNT;
        let others = honest.iter().cycle().skip(offset % honest.len().max(1));
        let leader = context.replica.get_leader();
        let others = others.take(TARGET_COUNT.min(honest.len())).copied().filter(|&index| index != leader);
        let targets = [leader].into_iter().chain(others).map(Peer::Validator);
        targets.filter(|&peer| !context.is_colluder(peer)).collect()
    }

    fn send_burst(&self, context: &mut AttackContext<'_>, block: &Block) {
        let (mut recipients, sync_info) =
            (self.list_targets(context), build_redundant_sync_info(context, block));
        let message = build_future_proposal(context, block, &sync_info);
        context.record_action();
        context.send_envelope(Envelope { recipients: recipients.clone(), message });
        let message = match self.burst_count % 6 {
            0 => Message::SyncInfo(sync_info),
            1 => Message::Status { nonce: 0, sync_info, last_voted: Default::default() },
            2 => Message::DeferredCertificate(sync_info.highest_certificate, Vec::new()),
            3 => Message::StatusRequest { nonce: 0 },
            4 => Message::SyncRequest { first_height: block.get_height() },
            _ => {
                // The reply is the largest that a validator sends.
                recipients.truncate(1);
                Message::SyncRequest { first_height: Height(1) }
            }
        };
        context.send_envelope(Envelope { recipients, message });
    }
}

impl Attack for FloodCertificates {
    fn intercept_input(&mut self, context: &mut AttackContext<'_>, input: Input) -> Option<Input> {
        if let Input::Message(sender, Message::Proposal(Proposal { block, .. })) = &input
            && !context.is_colluder(*sender)
            && block.get_height() > Height(1)
        {
            if block.rank.step == 1 {
                let message = build_deferred_claim(context, block);
                context.send_envelope(Envelope { recipients: vec![*sender], message });
            }
            self.latest_block = Some(block.clone());
        }
        // An idle leader publishes the certificate of its last block, which the replica may not verify.
        if let Input::Message(sender, Message::SyncInfo(SyncInfo { highest_certificate, .. })) = &input
            && !context.is_colluder(*sender)
            && let Some(block) = &mut self.latest_block
            && highest_certificate.vote.rank > block.parent_certificate.vote.rank
        {
            block.parent_certificate = highest_certificate.clone();
        }
        Some(input)
    }

    fn advance_state(&mut self, context: &mut AttackContext<'_>) {
        if let Some(block) = &self.latest_block
            && context.poll_timer(self.next_burst_time)
        {
            self.send_burst(context, block);
            self.burst_count += 1;
            self.next_burst_time = context.now + context.block_interval * BURST_INTERVAL_COUNT;
            context.poll_timer(self.next_burst_time);
        }
    }
}
