//! Classifies proposals, and votes for the accepted one.

use wildgate_beacon::AttestationPool;
use wildgate_types::{
    Blob, Block, BlockData, LogRecord, Message, Proposal, QuorumCertificate, Rank, Shard, Vote, VoteData,
};

use crate::certificates::Certificates;
use crate::chain::{BlockError, Shortcuts, is_within_block_limits};
use crate::context::Context;
use crate::effects::{Effects, Volatile};
use crate::interface::{Violation, VoteRefusal};
use crate::serving::list_unshared_blocks;

/// Of the blocks that accompany a deferred certificate. All voters may send one at once, and a relay takes replies of 4 KiB.
const MAX_SHOWN_BLOCK_BYTES: usize = 3 << 10;

pub(crate) enum ProposalDecision {
    /// Vote if the parent's certificate and the contents are valid.
    Accept,
    /// The leader repeats the accepted proposal, so the vote was lost.
    RepeatVote,
    /// The sync info for the proposal's view, or the blocks that determine its leader, are missing.
    HoldForView,
    HoldForParent,
    /// The sender is in an earlier view.
    ReplyWithSyncInfo,
    /// The parent is below the lock.
    ReplyWithLock,
    /// The parent is below an unverified certificate. The leader verifies that, instead of every validator.
    ReplyWithDeferred,
    /// The leader insists on such a parent.
    VerifyDeferred,
    /// The leader signed both of these at one rank.
    DoubleProposal(Box<[Vote; 2]>),
    NotLeader,
    /// An honest leader's next proposal has a higher rank and a higher parent.
    IgnoreStale,
}

impl ProposalDecision {
    /// Whether the proposal shows that the current leader is at work, even if it gets no vote yet.
    pub fn is_leader_activity(&self) -> bool {
        matches!(self, Self::Accept | Self::HoldForParent | Self::ReplyWithLock | Self::ReplyWithDeferred)
    }
}

/// The latest valid proposal of the current view.
struct AcceptedBlock {
    leader_vote: Vote,
    parent_rank: Rank,
    /// Empty once the vote is decided.
    signing_hint: Blob,
    is_decided: bool,
    own_vote: Option<Volatile<Vote>>,
}

/// The state of one view.
#[derive(Default)]
pub(crate) struct Voter {
    accepted: Option<AcceptedBlock>,
    has_shown_deferred: bool,
}

impl Voter {
    pub fn classify_proposal(
        &self,
        context: &Context,
        certificates: &Certificates,
        proposal: &Proposal,
    ) -> ProposalDecision {
        let block = &proposal.block;
        let parent = &block.parent_certificate.vote;
        if block.rank.view != context.view {
            return if block.rank.view < context.view {
                ProposalDecision::ReplyWithSyncInfo
            } else {
                ProposalDecision::HoldForView
            };
        }
        if block.proposer != context.leader {
            return ProposalDecision::NotLeader;
        }
        if let Some(verdict) = self.compare_with_accepted(proposal) {
            return verdict;
        }
        match certificates.get_safety().check_lock(parent.rank) {
            Err(VoteRefusal::BelowDeferredLock) if self.has_shown_deferred => {
                ProposalDecision::VerifyDeferred
            }
            Err(VoteRefusal::BelowDeferredLock) => ProposalDecision::ReplyWithDeferred,
            Err(_) => ProposalDecision::ReplyWithLock,
            Ok(()) if !certificates.contains_block(&parent.block) => ProposalDecision::HoldForParent,
            Ok(()) => ProposalDecision::Accept,
        }
    }

    /// `None` if `proposal` supersedes the accepted block.
    fn compare_with_accepted(
        &self,
        Proposal { block, signature, .. }: &Proposal,
    ) -> Option<ProposalDecision> {
        let AcceptedBlock { leader_vote, parent_rank, .. } = self.accepted.as_ref()?;
        if block.rank == leader_vote.data.rank {
            let second_vote = Vote { data: block.build_vote_data(), signature: *signature };
            let is_repeated = second_vote.data == leader_vote.data;
            return Some(if is_repeated {
                ProposalDecision::RepeatVote
            } else {
                ProposalDecision::DoubleProposal(Box::new([*leader_vote, second_vote]))
            });
        }
        let is_newer =
            block.rank > leader_vote.data.rank && block.parent_certificate.vote.rank > *parent_rank;
        (!is_newer).then_some(ProposalDecision::IgnoreStale)
    }

    /// `parent` is that of the leader's proposal.
    pub fn show_deferred(
        &mut self,
        context: &Context,
        certificates: &Certificates,
        parent: &QuorumCertificate,
        effects: &mut Effects,
    ) {
        self.has_shown_deferred = true;
        if let Some(certificate) = certificates.get_safety().get_highest_deferred() {
            let mut blocks = list_unshared_blocks(certificates, certificate, parent);
            if blocks.iter().map(Block::count_encoded_bytes).sum::<usize>() > MAX_SHOWN_BLOCK_BYTES {
                blocks.clear();
            }
            effects.send_message([context.leader], Message::DeferredCertificate(certificate.clone(), blocks));
        }
    }

    /// Validates the contents of `proposal`, whose parent's certificate is verified or deferred, and stores it.
    pub fn accept_proposal(
        &mut self,
        context: &Context,
        certificates: &mut Certificates,
        attestations: &AttestationPool,
        proposal: Proposal,
        effects: &mut Effects,
    ) -> Result<Block, Violation> {
        let Proposal { block, shards, signature, signing_hint, .. } = proposal;
        check_contents(context, certificates, attestations, &block, &shards)?;
        let data = block.build_vote_data();
        store_proposal(certificates, &data, &block, shards, effects);
        self.accepted = Some(AcceptedBlock {
            leader_vote: Vote { data, signature },
            parent_rank: block.parent_certificate.vote.rank,
            signing_hint,
            is_decided: false,
            own_vote: None,
        });
        Ok(block)
    }

    /// Votes for the accepted block, which may have waited for the end of start-up.
    pub fn cast_vote(&mut self, context: &Context, certificates: &mut Certificates, effects: &mut Effects) {
        let Some(accepted @ AcceptedBlock { is_decided: false, .. }) = &mut self.accepted else { return };
        accepted.is_decided = true;
        let signing_hint = std::mem::take(&mut accepted.signing_hint);
        accepted.own_vote =
            certificates.sign_vote(accepted.leader_vote.data, accepted.parent_rank, &signing_hint, effects);
        self.send_vote(context, effects);
    }

    /// Takes the accepted block, which is from a bundle, as voted for.
    pub fn learn_block(&mut self, certificates: &mut Certificates) {
        let Some(accepted @ AcceptedBlock { is_decided: false, .. }) = &mut self.accepted else { return };
        accepted.is_decided = true;
        certificates.record_unsigned_vote(accepted.leader_vote.data, accepted.parent_rank);
    }

    pub fn send_vote(&self, context: &Context, effects: &mut Effects) {
        if let Some(AcceptedBlock { own_vote: Some(vote), .. }) = self.accepted {
            effects.send_after_fsync([context.leader], vote.map(Message::Vote));
        }
    }
}

fn check_contents(
    context: &Context,
    certificates: &Certificates,
    attestations: &AttestationPool,
    block: &Block,
    shards: &[Shard],
) -> Result<(), Violation> {
    let (shard_count, batch_count) = (shards.len(), block.batches.len());
    if shard_count != batch_count {
        return Err(Violation::ShardCount { rank: block.rank, shard_count, batch_count });
    }
    // A rule for votes alone: the stored chains of earlier releases have larger blocks.
    if !is_within_block_limits(batch_count, block.sum_weighted_sizes(&context.committee)) {
        return Err(BlockError::Limit.into());
    }
    let shortcuts = Shortcuts { mac_keys: &context.mac_keys, shards, attestations: Some(attestations) };
    let branch = certificates.create_branch(block.get_parent());
    branch.check_leader_entries(block)?;
    branch.check_block(block, &shortcuts)?;
    for (header, shard) in block.list_headers().zip(shards) {
        shard.verify_path(&context.committee, header, context.index)?;
    }
    Ok(())
}

/// Logs what must be durable before a vote for the block leaves.
pub(crate) fn store_proposal(
    certificates: &mut Certificates,
    data: &VoteData,
    block: &Block,
    shards: Vec<Shard>,
    effects: &mut Effects,
) {
    certificates.store_block(data.block, block, effects);
    if !shards.is_empty() {
        let VoteData { height, block, .. } = *data;
        effects.append_record(LogRecord::Data { height, block, data: BlockData::Shards(shards) });
    }
}

/// Whether `block` is for the attempt after the current one, and from its leader.
pub(crate) fn is_next_attempt(context: &Context, block: &Block) -> bool {
    let view = context.view.get_next_attempt();
    block.rank.view == view && block.proposer == context.schedule.get_leader(view.attempt)
}

/// One proposal that cannot be decided yet.
#[derive(Default)]
pub(crate) struct HeldProposal(Option<Proposal>);

impl HeldProposal {
    pub fn get_proposal(&self) -> Option<&Proposal> {
        self.0.as_ref()
    }

    pub fn is_waiting_for_parent(&self, context: &Context) -> bool {
        self.0.as_ref().is_some_and(|held| held.block.rank.view == context.view)
    }

    /// A claim about a later view cannot displace the current leader's proposal, nor the next one's.
    pub fn hold_proposal(&mut self, context: &Context, proposal: Proposal) {
        let get_priority = |Proposal { block, .. }: &Proposal| {
            (block.rank.view == context.view, is_next_attempt(context, block))
        };
        if Some(get_priority(&proposal)) >= self.0.as_ref().map(get_priority) {
            self.0 = Some(proposal);
        }
    }

    pub fn take_proposal(&mut self) -> Option<Proposal> {
        self.0.take()
    }
}
