//! A block that a hostile leader proposes without its replica's knowledge, and the votes for it.

use wildgate_consensus::{Input, ShareCollector};
use wildgate_types::{
    Block, Message, Peer, Proposal, QuorumCertificate, Rank, SyncInfo, SyncResponse, VoteData,
};

use crate::attack::AttackContext;

pub(crate) fn build_sync_info(highest_certificate: QuorumCertificate) -> SyncInfo {
    SyncInfo { highest_certificate, commit_certificate: None, timeout_certificate: None }
}

/// An empty block of `rank` on the replica's highest certificate; `None` while an ancestor is missing.
pub(crate) fn build_empty_child(context: &AttackContext<'_>, rank: Rank) -> Option<Block> {
    let replica = context.replica;
    let parent = replica.find_certified_path()?.pop();
    Some(Block {
        rank,
        proposer: replica.get_index(),
        proposer_time_ms: 0,
        first_position: parent.map_or(replica.get_chain().get_next_position(), Block::get_end_position),
        parent_certificate: replica.build_sync_info().highest_certificate,
        beacon_entries: Vec::new(),
        batches: Vec::new(),
    })
}

pub(crate) struct ConflictingBlock {
    pub proposal: Proposal,
    data: VoteData,
    collector: ShareCollector,
}

impl ConflictingBlock {
    /// Signs `block` without its batches and beacon entries, so that it needs no shards.
    pub fn create_empty(context: &AttackContext<'_>, block: Block) -> Self {
        Self::new(context, Block { batches: Vec::new(), beacon_entries: Vec::new(), ..block })
    }

    pub fn new(context: &AttackContext<'_>, block: Block) -> Self {
        let proposal = context.sign_proposal(block);
        let data = proposal.block.build_vote_data();
        let mut collector = ShareCollector::new(data.hash_message(context.get_committee()));
        collector.insert_share(context.replica.get_index(), proposal.signature);
        Self { proposal, data, collector }
    }

    pub fn build_message(&self) -> Message {
        Message::Proposal(self.proposal.clone())
    }

    /// Returns whether `input` was a vote for this block.
    pub fn collect_vote(&mut self, input: &Input) -> bool {
        let Input::Message(Peer::Validator(sender), Message::Vote(vote)) = input else { return false };
        if vote.data == self.data {
            self.collector.insert_share(*sender, vote.signature);
        }
        vote.data == self.data
    }

    pub fn count_missing_votes(&self, context: &AttackContext<'_>) -> usize {
        context.get_committee().get_quorum().saturating_sub(self.collector.count_shares())
    }

    /// Replaces the replica's block in `proposal`, and keeps the shards.
    pub fn replace_block(&self, proposal: &mut Proposal) {
        (proposal.block, proposal.signature) = (self.proposal.block.clone(), self.proposal.signature);
    }

    /// Once this block has a certificate, gives both to the replica, which continues on them.
    /// Returns whether it did.
    pub fn inject_certificate(&mut self, context: &mut AttackContext<'_>) -> bool {
        let Some(sync_info) = self.build_certificate(context).map(build_sync_info) else { return false };
        let uncommitted = vec![self.proposal.block.clone()];
        context.inject_message(Message::SyncInfo(sync_info.clone()));
        context.inject_message(Message::SyncResponse(SyncResponse {
            committed: None,
            uncommitted,
            sync_info,
        }));
        true
    }

    pub fn build_certificate(&mut self, context: &AttackContext<'_>) -> Option<QuorumCertificate> {
        let committee = context.get_committee();
        let aggregate = self.collector.build_aggregate(committee)?;
        Some(QuorumCertificate { vote: self.data, aggregate })
    }
}
