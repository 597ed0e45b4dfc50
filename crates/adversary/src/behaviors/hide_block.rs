//! `hide_block`: certifies a block that only the last leaders of the schedule hold, and reveals its
//! certificate to each honest leader, usually without the block.
//!
//! It sends honest validators no vote, timeout or block, so an honest leader needs every honest vote if there
//! are `f` such validators. Colluders exchange the hidden branch as a `SyncResponse` whose last block is a
//! child of the certified one and has no time, which no replica sends.

use std::time::Duration;

use wildgate_consensus::{Envelope, Input};
use wildgate_types::{Block, Message, Peer, QuorumCertificate, Rank, SyncResponse, ValidatorIndex, View};

use crate::attack::{Attack, AttackContext};
use crate::conflicting_block::{ConflictingBlock, build_empty_child, build_sync_info};

const MAX_BRANCH_BLOCK_COUNT: usize = 16;
/// One in this many hidden certificates also locks a single honest voter, whose vote the next leader needs.
const LOCK_VOTER_DIVISOR: usize = 3;

/// The hidden block of this leader's view, until it is certified.
struct Attempt {
    block: ConflictingBlock,
    /// The honest validators that have not received the block, in the order of their next views.
    remaining_voters: Vec<ValidatorIndex>,
    /// When to replace the colluders that have not voted with more honest validators.
    retry_time: Duration,
}

#[derive(Default)]
pub(super) struct HideBlock {
    /// A chain of blocks. All but the last have hidden certificates, which their children carry.
    branch: Vec<Block>,
    attempt: Option<Attempt>,
    proposed_view: Option<View>,
    entered_view: Option<View>,
}

fn build_sync_response(uncommitted: &[Block], certificate: &QuorumCertificate) -> Message {
    let sync_info = build_sync_info(certificate.clone());
    Message::SyncResponse(SyncResponse { committed: None, uncommitted: uncommitted.to_vec(), sync_info })
}

impl HideBlock {
    /// The hidden certificates above `rank`, in ascending order.
    fn list_certificates(&self, rank: Rank) -> impl DoubleEndedIterator<Item = &QuorumCertificate> {
        let certificates = self.branch.iter().skip(1).map(|block| &block.parent_certificate);
        certificates.filter(move |certificate| certificate.vote.rank > rank)
    }

    /// Reveals the lowest certificate above `rank`, which leaves the others for the leader's next proposals.
    fn reveal_certificate(&self, context: &mut AttackContext<'_>, leader: Peer, rank: Rank) {
        let Some(certificate) = self.list_certificates(rank).next().cloned() else { return };
        let message = match context.choose_index(4) {
            3 => {
                // With its blocks the leader adopts the certificate, and then the voters lack the next parent.
                let index = self.branch.iter().position(|block| block.parent_certificate == certificate);
                build_sync_response(&self.branch[..index.unwrap_or(0)], &certificate)
            }
            0 => Message::DeferredCertificate(certificate, Vec::new()),
            1 => build_sync_response(&[], &certificate),
            _ => Message::SyncInfo(build_sync_info(certificate)),
        };
        context.record_action();
        context.send_envelope(Envelope { recipients: vec![leader], message });
    }

    fn append_block(&mut self, context: &mut AttackContext<'_>, block: Block) {
        self.branch.drain(..self.branch.len().saturating_sub(MAX_BRANCH_BLOCK_COUNT - 1));
        let certificate = block.parent_certificate.clone();
        self.branch.push(block);
        let (colluders, _) = context.partition_validators();
        context.send_message(colluders, build_sync_response(&self.branch, &certificate));
    }

    /// Extends the hidden branch while its certificate is the highest, and starts a new one otherwise.
    fn start_attempt(&mut self, context: &mut AttackContext<'_>) -> Option<Attempt> {
        let rank = Rank { view: context.replica.get_view(), step: 1 };
        let public_rank = context.replica.build_sync_info().highest_certificate.vote.rank;
        let is_extendable = |last: &Block| (public_rank..rank).contains(&last.parent_certificate.vote.rank);
        let block = match self.branch.last().filter(|last| is_extendable(last)).cloned() {
            Some(last) => {
                self.branch.pop();
                Block { rank, proposer: context.replica.get_index(), ..last }
            }
            None => {
                let block = build_empty_child(context, rank)?;
                self.branch.clear();
                block
            }
        };
        self.append_block(context, block.clone());
        context.record_action();
        let (colluders, remaining_voters) = context.partition_validators();
        let voter_count = context.get_committee().get_quorum().saturating_sub(colluders.len() + 1);
        let block = ConflictingBlock::new(context, block);
        context.send_message(colluders, block.build_message());
        let mut attempt = Attempt { block, remaining_voters, retry_time: context.now };
        self.add_voters(context, &mut attempt, voter_count);
        Some(attempt)
    }

    /// Sends the block to `voter_count` more honest validators, with the hidden ancestors that they may lack.
    fn add_voters(&self, context: &mut AttackContext<'_>, attempt: &mut Attempt, voter_count: usize) {
        let first_index = attempt.remaining_voters.len().saturating_sub(voter_count);
        let voters = attempt.remaining_voters.split_off(first_index);
        context.send_message(voters.clone(), attempt.block.build_message());
        if let [ancestors @ .., last] = &self.branch[..]
            && !ancestors.is_empty()
        {
            context.send_message(voters, build_sync_response(ancestors, &last.parent_certificate));
        }
        attempt.retry_time = context.now + context.block_interval;
        context.poll_timer(attempt.retry_time);
    }

    fn finish_attempt(
        &mut self,
        context: &mut AttackContext<'_>,
        parent: Block,
        certificate: QuorumCertificate,
    ) {
        let rank = Rank { step: parent.rank.step + 1, ..parent.rank };
        let child = Block { rank, parent_certificate: certificate, ..parent };
        self.append_block(context, child.clone());
        if context.choose_index(LOCK_VOTER_DIVISOR) == 0 {
            let last_voter = context.partition_validators().1.pop();
            context.send_message(last_voter, Message::Proposal(context.sign_proposal(child)));
        }
    }

    fn advance_attempt(&mut self, context: &mut AttackContext<'_>) {
        let view = context.replica.get_view();
        let Some(mut attempt) = self.attempt.take().filter(|_| self.proposed_view == Some(view)) else {
            return;
        };
        if let Some(certificate) = attempt.block.build_certificate(context) {
            return self.finish_attempt(context, attempt.block.proposal.block, certificate);
        }
        if !attempt.remaining_voters.is_empty() && context.poll_timer(attempt.retry_time) {
            let missing_count = attempt.block.count_missing_votes(context);
            self.add_voters(context, &mut attempt, missing_count);
        }
        self.attempt = Some(attempt);
    }
}

impl Attack for HideBlock {
    fn intercept_input(&mut self, context: &mut AttackContext<'_>, input: Input) -> Option<Input> {
        if self.attempt.as_mut().is_some_and(|attempt| attempt.block.collect_vote(&input)) {
            return None;
        }
        let Input::Message(sender, message) = &input else { return Some(input) };
        match message {
            Message::SyncResponse(SyncResponse { uncommitted, sync_info, .. })
                if context.is_colluder(*sender) =>
            {
                if let Some(last) = uncommitted.last()
                    && last.parent_certificate == sync_info.highest_certificate
                    && last.proposer_time_ms == 0
                {
                    context.send_unconditional_vote(*sender, last);
                    self.branch.clone_from(uncommitted);
                    return None;
                }
            }
            Message::Proposal(proposal) if self.branch.contains(&proposal.block) => return None,
            Message::Proposal(proposal) if !context.is_colluder(*sender) => {
                self.reveal_certificate(context, *sender, proposal.block.parent_certificate.vote.rank);
            }
            _ => {}
        }
        Some(input)
    }

    fn intercept_envelope(&mut self, context: &mut AttackContext<'_>, mut envelope: Envelope) {
        match &mut envelope.message {
            Message::SyncRequest { .. } | Message::StatusRequest { .. } => {}
            Message::Vote(_) => envelope.recipients.retain(|&peer| context.is_colluder(peer)),
            // A validator that restarts takes its lock from these replies.
            Message::Status { sync_info, .. } => {
                let public_rank = sync_info.highest_certificate.vote.rank;
                let Some(certificate) = self.list_certificates(public_rank).next_back() else { return };
                sync_info.highest_certificate = certificate.clone();
            }
            _ => return,
        }
        context.send_envelope(envelope);
    }

    fn advance_state(&mut self, context: &mut AttackContext<'_>) {
        let (view, leader) = (context.replica.get_view(), Peer::Validator(context.replica.get_leader()));
        if context.is_leader() && self.proposed_view != Some(view) {
            self.attempt = self.start_attempt(context);
            self.proposed_view = self.attempt.as_ref().map(|_| view);
        }
        self.advance_attempt(context);
        // In every other view the certificate also arrives before the leader's first proposal.
        if context.poll_view_change(&mut self.entered_view)
            && view.attempt.is_multiple_of(2)
            && !context.is_colluder(leader)
        {
            let public_rank = context.replica.build_sync_info().highest_certificate.vote.rank;
            self.reveal_certificate(context, leader, public_rank);
        }
    }
}
