//! Checks proposals and votes for them.

use wildgate_types::{
    Block, BlockData, BlsSignature, LogRecord, Message, Misconduct, Peer, Proposal, Rank, Shard, SignerSet,
    ValidatorIndex, Vote, VoteData,
};

use super::Replica;
use crate::{TimeoutCause, Violation};

/// The latest valid proposal of the current view.
pub(super) struct AcceptedBlock {
    leader_vote: Vote,
    parent_rank: Rank,
    own_vote: Option<Vote>,
}

/// A proposal whose parent, or whose view's schedule, is still being fetched.
pub(super) struct WaitingProposal {
    sender: ValidatorIndex,
    proposal: Proposal,
}

impl Replica {
    pub(super) fn handle_proposal(
        &mut self,
        sender: ValidatorIndex,
        proposal: Proposal,
    ) -> Result<(), Violation> {
        let view = proposal.block.rank.view;
        let result = self.process_proposal(sender, proposal);
        if result.is_err() && view == self.current.view && sender == self.current.leader {
            self.pacemaker.force_timeout(TimeoutCause::InvalidProposal);
        }
        result
    }

    fn process_proposal(&mut self, sender: ValidatorIndex, proposal: Proposal) -> Result<(), Violation> {
        let block = &proposal.block;
        let (rank, parent) = (block.rank, block.parent_certificate.vote);
        let is_past_view = self.is_past_view(rank.view);
        self.check_proposer(sender, block)?;
        if let Some(certificate) = proposal.timeout_certificate.as_ref().filter(|_| !is_past_view) {
            self.defer_timeout_certificate(sender, certificate);
            self.accept_timeout_certificate(certificate)?;
        }
        self.follow_proposer(sender, rank.view);
        self.check_proposer(sender, block)?;
        if rank.view >= self.current.view && !self.settle_lock_for(rank, parent.rank) {
            self.record_leader_activity(rank);
            return Ok(());
        }
        let is_below_lock = parent.rank < self.safety.get_lock().vote.rank;
        if rank.view < self.current.view || (rank.view == self.current.view && is_below_lock) {
            self.record_leader_activity(rank);
            self.reply_with_evidence(sender);
            return Ok(());
        }
        if rank.view == self.current.view && !self.supersedes_accepted_block(&proposal)? {
            return Ok(());
        }
        let is_deferred = rank.view == self.current.view && self.defer_certificate(&block.parent_certificate);
        if !is_below_lock && !is_deferred {
            self.accept_certificate(sender, &block.parent_certificate)?;
        }
        self.follow_proposer(sender, rank.view);
        self.check_proposer(sender, block)?;
        if rank.view < self.current.view {
            return Ok(());
        }
        self.record_leader_activity(rank);
        if rank.view > self.current.view
            || !self.tree.contains_block(&self.chain, &parent.block)
            || is_below_lock
        {
            self.hold_proposal(sender, proposal);
            return Ok(());
        }
        // Votes for a leader that resigned before its first block would only slow the next view's start.
        if self.current.accepted.is_none() && self.pacemaker.has_leader_resigned() {
            return Ok(());
        }
        self.validate_contents(&proposal)?;
        self.accept_block(&proposal.block, proposal.shards, proposal.signature);
        Ok(())
    }

    pub(super) fn record_leader_activity(&mut self, rank: Rank) {
        if rank.view == self.current.view {
            self.pacemaker.record_leader_activity(self.now.elapsed);
        }
    }

    fn check_proposer(&self, sender: ValidatorIndex, block: &Block) -> Result<(), Violation> {
        let is_wrong_leader = block.rank.view == self.current.view && sender != self.current.leader;
        if block.proposer != sender || is_wrong_leader {
            return Err(Violation::NotLeader(block.rank));
        }
        Ok(())
    }

    /// An honest leader's next proposal has a higher parent; its repeated one needs the vote again.
    fn supersedes_accepted_block(&mut self, proposal: &Proposal) -> Result<bool, Violation> {
        let Some(accepted) = &self.current.accepted else { return Ok(true) };
        let (block, first_vote) = (&proposal.block, accepted.leader_vote);
        if block.rank != first_vote.data.rank {
            return Ok(block.rank > first_vote.data.rank
                && block.parent_certificate.vote.rank > accepted.parent_rank);
        }
        let second_vote = Vote { data: block.build_vote_data(), signature: proposal.signature };
        if second_vote.data != first_vote.data {
            let (validator, votes) = (self.current.leader, [first_vote, second_vote]);
            self.report_conflict(Misconduct::DoubleProposal { validator, votes }, validator, &votes);
            return Err(Violation::DoubleProposal(block.rank));
        }
        if let Some(vote) = accepted.own_vote {
            self.send_durable_message([self.current.leader], Message::Vote(vote));
        }
        Ok(false)
    }

    /// Reports `misconduct` once per validator and kind, if both `votes` are really signed.
    pub(super) fn report_conflict(
        &mut self,
        misconduct: Misconduct,
        validator: ValidatorIndex,
        votes: &[Vote; 2],
    ) {
        let signers = SignerSet::new(self.committee.get_validator_count(), [validator]);
        let (committee, key) = (&self.committee, (validator, (&misconduct).into()));
        let is_signed = |vote: &Vote| {
            committee.get_scheme().verify_aggregate(
                &vote.data.hash_message(committee),
                &signers,
                &vote.signature,
            )
        };
        if self.reported.contains(&key) {
            return;
        }
        if votes.iter().all(is_signed) {
            self.reported.insert(key);
            self.report_misconduct(misconduct);
        } else {
            self.report_violation(Peer::Validator(validator), Violation::Share);
        }
    }

    /// There is one slot, and a claim about a later view cannot displace the current leader's proposal.
    fn hold_proposal(&mut self, sender: ValidatorIndex, proposal: Proposal) {
        let view = proposal.block.rank.view;
        if view > self.current.view && !self.is_missing_blocks() {
            self.request_status(sender);
        }
        let is_current = |waiting: &WaitingProposal| waiting.proposal.block.rank.view == self.current.view;
        if view == self.current.view || !self.waiting_proposal.as_ref().is_some_and(is_current) {
            self.waiting_proposal = Some(WaitingProposal { sender, proposal });
        }
    }

    pub(super) fn retry_waiting_proposal(&mut self) {
        let is_decidable = |waiting: &mut WaitingProposal| {
            let block = &waiting.proposal.block;
            let is_below_lock = block.parent_certificate.vote.rank < self.safety.get_lock().vote.rank;
            let has_parent = self.tree.contains_block(&self.chain, &block.get_parent());
            block.rank.view < self.current.view
                || (block.rank.view == self.current.view && (has_parent || is_below_lock))
        };
        if let Some(WaitingProposal { sender, proposal }) = self.waiting_proposal.take_if(is_decidable)
            && let Err(violation) = self.handle_proposal(sender, proposal)
        {
            self.report_violation(Peer::Validator(sender), violation);
        }
    }

    fn validate_contents(&self, Proposal { block, shards, .. }: &Proposal) -> Result<(), Violation> {
        let (shard_count, batch_count) = (shards.len(), block.batches.len());
        if shard_count != batch_count {
            return Err(Violation::ShardCount { rank: block.rank, shard_count, batch_count });
        }
        let ancestors = self.tree.find_path(&self.chain, block.get_parent()).unwrap_or_default();
        self.chain.create_branch(&ancestors).check_block(block)?;
        for (header, shard) in block.list_headers().zip(shards) {
            shard.verify_path(&self.committee, header, self.index)?;
        }
        Ok(())
    }

    fn accept_block(&mut self, block: &Block, shards: Vec<Shard>, leader_signature: BlsSignature) {
        let data = block.build_vote_data();
        self.store_proposed_block(&data, block, shards);
        let leader_vote = Vote { data, signature: leader_signature };
        let parent_rank = block.parent_certificate.vote.rank;
        self.current.accepted = Some(AcceptedBlock { leader_vote, parent_rank, own_vote: None });
    }

    /// Logs what must be durable before a vote for the block leaves.
    pub(super) fn store_proposed_block(&mut self, data: &VoteData, block: &Block, shards: Vec<Shard>) {
        self.store_block(data.block, block);
        self.signer_history.record_block(block);
        self.pacemaker.record_proposal(self.now.elapsed, block, || {
            let ancestors = self.tree.find_path(&self.chain, data.block).unwrap_or_default();
            self.chain.create_branch(&ancestors).list_next_numbers()
        });
        if !shards.is_empty() {
            let (height, block) = (data.height, data.block);
            self.output.records.push(LogRecord::Data { height, block, data: BlockData::Shards(shards) });
        }
    }

    /// Votes for the accepted block, which may have waited for the end of start-up.
    pub(super) fn cast_vote(&mut self) {
        let can_vote = self.can_vote();
        let Some(accepted) = self.current.accepted.as_mut().filter(|_| can_vote) else { return };
        if let Some(pending) = self.safety.sign_vote(accepted.leader_vote.data, accepted.parent_rank) {
            let vote = pending.persist_state(&mut self.output.records);
            accepted.own_vote = Some(vote);
            self.send_durable_message([self.current.leader], Message::Vote(vote));
        }
    }
}
