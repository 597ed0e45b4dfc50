//! The voting rules and the lock. This module alone signs for the replica and changes the durable voting state.

use std::sync::Arc;

use wildgate_types::{
    Blob, Block, BlsSignature, CommitProof, Committee, LogRecord, QuorumCertificate, Rank, Recovery,
    ShareSigner, TimeoutCertificate, ValidatorIndex, Verified, View, Vote, VoteData, VotingState,
};

use crate::effects::{Effects, Volatile};
use crate::interface::VoteRefusal;

/// Bounds `Safety::last_votes` while views fail.
const MAX_SIBLING_VOTE_COUNT: usize = 8;

/// An unverified certificate for one of this validator's votes.
struct DeferredCertificate {
    certificate: QuorumCertificate,
    /// The leader that vouched for it.
    sender: ValidatorIndex,
}

pub(crate) struct Safety {
    committee: Arc<Committee>,
    index: ValidatorIndex,
    signer: Box<dyn ShareSigner>,
    state: VotingState,
    is_persisted: bool,
    /// At most the rank of the highest certificate. A certificate that is merely shown does not raise it, or a
    /// coalition could void each proposal of an honest leader by revealing another one.
    lock_rank: Rank,
    /// The latest votes since this start that are for children of one block, oldest first.
    last_votes: Vec<VoteData>,
    /// Above the highest certificate, in ascending rank; those of one rank are for one vote. Those that a vote relies on are durable inside the block
    /// that was voted for.
    deferred: Vec<DeferredCertificate>,
    /// Votes that `state` lacks may have been signed elsewhere with the same key.
    is_key_shared: bool,
}

impl Safety {
    /// `state` is `None` if it was lost.
    pub fn new(
        committee: Arc<Committee>,
        index: ValidatorIndex,
        signer: Box<dyn ShareSigner>,
        state: Option<VotingState>,
    ) -> Self {
        let is_persisted = state.is_some();
        let state = state.unwrap_or_else(|| VotingState {
            recovery: Recovery::Unbounded,
            ..VotingState::create_genesis(&committee)
        });
        let lock_rank = state.highest_certificate.vote.rank;
        Self {
            committee,
            index,
            signer,
            state,
            is_persisted,
            lock_rank,
            last_votes: Vec::new(),
            deferred: Vec::new(),
            is_key_shared: false,
        }
    }

    pub fn get_state(&self) -> &VotingState {
        &self.state
    }

    pub fn is_recovering(&self) -> bool {
        self.state.recovery != Recovery::Intact
    }

    pub fn get_highest_certificate(&self) -> &QuorumCertificate {
        &self.state.highest_certificate
    }

    pub fn get_highest_deferred(&self) -> Option<&QuorumCertificate> {
        self.deferred.last().map(|deferred| &deferred.certificate)
    }

    /// The vote of the highest certificate, verified or not.
    pub fn get_highest_vote(&self) -> &VoteData {
        &self.get_highest_deferred().unwrap_or(self.get_highest_certificate()).vote
    }

    pub fn get_last_vote(&self) -> Option<&VoteData> {
        self.last_votes.last()
    }

    /// Takes an unverified certificate only for the last vote or for an earlier one with the same parent, so that the
    /// next vote is for a descendant of that parent too. It also takes another leader's certificate for the highest deferred
    /// vote, since the previous one may have been forged.
    pub fn defer_certificate(&mut self, sender: ValidatorIndex, certificate: &QuorumCertificate) -> bool {
        let vote = &certificate.vote;
        let is_replacement =
            self.deferred.last().is_some_and(|last| last.certificate.vote == *vote && last.sender != sender);
        let is_allowed =
            is_replacement || (self.last_votes.contains(vote) && vote.rank > self.get_highest_vote().rank);
        if is_allowed {
            self.deferred.push(DeferredCertificate { certificate: certificate.clone(), sender });
        }
        is_allowed
    }

    /// Verifies the deferred certificates above `rank` from the highest down. Locks on the first valid one, and
    /// returns it for `record_certificate`.
    #[must_use]
    pub fn verify_deferred_above(
        &mut self,
        rank: Rank,
        effects: &mut Effects,
    ) -> Option<Verified<QuorumCertificate>> {
        while let Some(deferred) = self.deferred.pop_if(|deferred| deferred.certificate.vote.rank > rank) {
            match deferred.certificate.verify_quorum(&self.committee) {
                Ok(certificate) => {
                    self.raise_lock(certificate.vote.rank);
                    return Some(certificate);
                }
                Err(error) => effects.report_violation(deferred.sender, error),
            }
        }
        None
    }

    /// Call once after a start. The log holds each deferred certificate inside the block that was voted for.
    pub fn restore_lock(&mut self, uncommitted: &[Block], effects: &mut Effects) {
        let mut certificates: Vec<_> = uncommitted.iter().map(|block| &block.parent_certificate).collect();
        certificates.retain(|certificate| certificate.vote.rank > self.get_highest_certificate().vote.rank);
        certificates.sort_by_key(|certificate| certificate.vote.rank);
        let highest_valid =
            certificates.iter().rev().find_map(|certificate| certificate.verify_quorum(&self.committee).ok());
        if let Some(certificate) = highest_valid {
            self.record_certificate(&certificate, effects);
        }
        self.raise_lock(self.get_highest_certificate().vote.rank);
    }

    pub fn record_commit(&mut self, proof: &Verified<CommitProof>) {
        self.raise_lock(proof.child.parent_certificate.vote.rank);
    }

    fn raise_lock(&mut self, rank: Rank) {
        self.lock_rank = self.lock_rank.max(rank);
    }

    /// The block of `certificate` and its ancestors must be in the log, so that a refusal can show them.
    pub fn record_certificate(&mut self, certificate: &Verified<QuorumCertificate>, effects: &mut Effects) {
        let rank = certificate.vote.rank;
        if rank <= self.get_highest_certificate().vote.rank {
            return;
        }
        // A lock that is too high is safe, so the certificates that this one supersedes count as valid.
        let superseded_count =
            self.deferred.partition_point(|deferred| deferred.certificate.vote.rank <= rank);
        for deferred in self.deferred.drain(..superseded_count) {
            self.lock_rank = self.lock_rank.max(deferred.certificate.vote.rank);
        }
        let state = self.modify_state();
        state.highest_certificate = QuorumCertificate::clone(certificate);
        state.timeout_certificate.take_if(|timeouts| timeouts.view < rank.view);
        if let Recovery::AbstainThrough(bound) = state.recovery
            && rank.view > bound
        {
            self.finish_recovery(bound, rank, effects);
        }
    }

    /// `lock_rank` is at least as high as any lock that was lost.
    fn finish_recovery(&mut self, bound: View, lock_rank: Rank, effects: &mut Effects) {
        self.state.recovery = Recovery::Intact;
        self.raise_last_voted(Rank { view: bound, step: u32::MAX });
        self.raise_lock(lock_rank);
        self.persist_state(effects);
        // Otherwise a power loss could return this validator to abstention after another one has lost its
        // state, and more than `f` abstaining validators never recover.
        effects.output.must_fsync = true;
    }

    /// Keeps the sync info for a view, so that it can be shown to a recovering peer after a restart.
    pub fn record_timeout_certificate(&mut self, certificate: Verified<TimeoutCertificate>) {
        self.modify_state().timeout_certificate = Some(certificate.into_inner());
    }

    pub fn build_signing_hint(&self, data: &VoteData) -> Blob {
        self.signer.build_hint(&data.hash_message(&self.committee))
    }

    /// `signing_hint` cannot change the vote.
    pub fn sign_vote(
        &mut self,
        data: VoteData,
        parent_rank: Rank,
        signing_hint: &[u8],
        effects: &mut Effects,
    ) -> Result<Volatile<Vote>, VoteRefusal> {
        self.record_vote(data, parent_rank)?;
        let signature = self.signer.sign_with_hint(&data.hash_message(&self.committee), signing_hint);
        self.modify_state().vote_signature = Some(signature);
        self.persist_state(effects);
        Ok(Volatile::new(Vote { data, signature }))
    }

    /// Applies the voting rules. Without `sign_vote`, the result is that of a vote that was lost, so it need not be durable.
    pub fn record_vote(&mut self, data: VoteData, parent_rank: Rank) -> Result<(), VoteRefusal> {
        self.check_recovery()?;
        self.check_rank(data.rank)?;
        self.check_lock(parent_rank)?;
        self.check_parent_certificate(parent_rank)?;
        check_successor(data.rank, parent_rank)?;
        if self.deferred.is_empty() {
            self.raise_lock(parent_rank);
        }
        self.raise_last_voted(data.rank);
        self.last_votes.retain(|vote| vote.parent == data.parent);
        self.last_votes.drain(..self.last_votes.len().saturating_sub(MAX_SIBLING_VOTE_COUNT - 1));
        self.last_votes.push(data);
        Ok(())
    }

    fn raise_last_voted(&mut self, rank: Rank) {
        let state = self.modify_state();
        (state.last_voted, state.vote_signature) = (rank, None);
    }

    fn check_recovery(&self) -> Result<(), VoteRefusal> {
        if self.is_recovering() { Err(VoteRefusal::Recovering) } else { Ok(()) }
    }

    fn check_rank(&self, rank: Rank) -> Result<(), VoteRefusal> {
        if rank > self.state.last_voted { Ok(()) } else { Err(VoteRefusal::RankNotNew) }
    }

    pub fn check_lock(&self, parent_rank: Rank) -> Result<(), VoteRefusal> {
        if parent_rank < self.lock_rank {
            Err(VoteRefusal::BelowLock)
        } else if self.get_highest_deferred().is_some_and(|deferred| parent_rank < deferred.vote.rank) {
            Err(VoteRefusal::BelowDeferredLock)
        } else {
            Ok(())
        }
    }

    fn check_parent_certificate(&self, parent_rank: Rank) -> Result<(), VoteRefusal> {
        if parent_rank <= self.get_highest_vote().rank { Ok(()) } else { Err(VoteRefusal::UncheckedParent) }
    }

    /// A timeout promises nothing about later votes, but its view's sync info must be durable.
    pub fn sign_timeout(&mut self, view: View, effects: &mut Effects) -> Volatile<BlsSignature> {
        self.persist_state(effects);
        Volatile::new(self.signer.sign_share(&TimeoutCertificate::hash_message(&self.committee, view)))
    }

    /// See `Replica::mark_key_shared`.
    pub fn mark_key_shared(&mut self) {
        self.is_key_shared = true;
        // A state that was missing has no vote, so this abstention is from `indicates_rollback`.
        if self.is_recovering() && self.state.last_voted > Rank::default() {
            self.modify_state().recovery = Recovery::Intact;
        }
    }

    /// Whether `certificate`, if valid, shows a vote that the state lacks: the disk was rolled back.
    pub fn indicates_rollback(&self, certificate: &QuorumCertificate) -> bool {
        !self.is_recovering()
            && !self.is_key_shared
            && certificate.vote.rank > self.state.last_voted
            && certificate.aggregate.signers.contains(self.index)
    }

    pub fn mark_state_lost(&mut self, effects: &mut Effects) {
        self.modify_state().recovery = Recovery::Unbounded;
        self.persist_state(effects);
    }

    /// `highest_view` is the highest that `n - f` other validators proved after the loss. A lost vote
    /// can be from any attempt of the next epoch, as the sync info for an attempt may have been unverified.
    pub fn bound_lost_votes(&mut self, highest_view: View, effects: &mut Effects) {
        self.modify_state().recovery =
            Recovery::AbstainThrough(View::new(highest_view.epoch.get_next(), u32::MAX));
        self.persist_state(effects);
    }

    fn modify_state(&mut self) -> &mut VotingState {
        self.is_persisted = false;
        &mut self.state
    }

    fn persist_state(&mut self, effects: &mut Effects) {
        if !self.is_persisted {
            effects.append_record(LogRecord::VotingState(self.state.clone()));
            self.is_persisted = true;
        }
    }
}

fn check_successor(rank: Rank, parent_rank: Rank) -> Result<(), VoteRefusal> {
    if rank.is_successor_of(parent_rank) { Ok(()) } else { Err(VoteRefusal::NotSuccessor) }
}
