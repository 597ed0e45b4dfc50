//! The voting rules. This module alone holds the voting key and changes the durable voting state.

use std::sync::Arc;

use wildgate_types::{
    Committee, LogRecord, QuorumCertificate, Rank, Recovery, ShareSigner, Timeout, TimeoutCertificate,
    ValidatorIndex, Verified, View, Vote, VoteData, VotingState,
};

/// A block ranks above its parent, and directly above it if both are from one view.
pub(crate) fn is_valid_successor(rank: Rank, parent_rank: Rank) -> bool {
    rank.view > parent_rank.view
        || (rank.view == parent_rank.view && Some(rank.step) == parent_rank.step.checked_add(1))
}

/// A signature that must not leave the process before the voting state behind it is durable.
#[must_use]
pub(crate) struct Pending<T> {
    signed: T,
    state: Option<VotingState>,
}

impl<T> Pending<T> {
    /// Appends the voting state to `records`. The result may be sent only as a durable message.
    pub fn persist_state(self, records: &mut Vec<LogRecord>) -> T {
        records.extend(self.state.map(LogRecord::VotingState));
        self.signed
    }
}

pub(crate) struct Safety {
    committee: Arc<Committee>,
    index: ValidatorIndex,
    signer: Box<dyn ShareSigner>,
    state: VotingState,
    is_persisted: bool,
    /// The last vote since this start.
    last_vote: Option<VoteData>,
    /// Unverified certificates above the lock, in ascending rank. Each binds like a lock unless it is
    /// invalid. Those that a vote relies on are durable inside the block that was voted for.
    deferred: Vec<QuorumCertificate>,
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
        let create_lost_state =
            || VotingState { recovery: Recovery::Unbounded, ..VotingState::create_genesis(&committee) };
        Self {
            state: state.unwrap_or_else(create_lost_state),
            committee,
            index,
            signer,
            is_persisted,
            last_vote: None,
            deferred: Vec::new(),
        }
    }

    pub fn get_state(&self) -> &VotingState {
        &self.state
    }

    pub fn get_lock(&self) -> &QuorumCertificate {
        &self.state.lock
    }

    /// The highest rank that the lock may have once the deferred certificates are verified.
    pub fn get_lock_bound(&self) -> Rank {
        self.get_highest_certificate().vote.rank
    }

    /// The result may be unverified.
    pub fn get_highest_certificate(&self) -> &QuorumCertificate {
        self.deferred.last().unwrap_or(&self.state.lock)
    }

    pub fn is_deferred(&self, certificate: &QuorumCertificate) -> bool {
        self.deferred.last() == Some(certificate)
    }

    /// Takes an unverified certificate only for the last vote, so that the next vote continues it.
    pub fn defer_certificate(&mut self, certificate: &QuorumCertificate) -> bool {
        let is_allowed =
            self.last_vote == Some(certificate.vote) && certificate.vote.rank > self.get_lock_bound();
        self.deferred.extend(is_allowed.then(|| certificate.clone()));
        is_allowed
    }

    /// The caller must verify the result, and raise the lock to it if it is valid.
    #[must_use]
    pub fn take_highest_deferred(&mut self) -> Option<QuorumCertificate> {
        self.deferred.pop()
    }

    /// Raising the lock is always safe, so it follows the highest certificate seen.
    pub fn raise_lock(&mut self, certificate: &Verified<QuorumCertificate>) {
        if certificate.vote.rank <= self.state.lock.vote.rank {
            return;
        }
        self.deferred.retain(|deferred| deferred.vote.rank > certificate.vote.rank);
        let (state, view) = (self.modify_state(), certificate.vote.rank.view);
        state.lock = QuorumCertificate::clone(certificate);
        state.timeout_certificate.take_if(|certificate| certificate.view < view);
        if let Recovery::AbstainThrough(bound) = state.recovery
            && view > bound
        {
            // This lock is at least as high as any that was lost.
            state.recovery = Recovery::Intact;
            state.last_voted = Rank { view: bound, step: u32::MAX };
        }
    }

    /// Keeps the evidence for a view, so that it can be shown to a recovering peer after a restart.
    pub fn record_timeout_certificate(&mut self, certificate: Verified<TimeoutCertificate>) {
        self.modify_state().timeout_certificate = Some(certificate.into_inner());
    }

    /// Signs unless a rule forbids it. The parent's certificate must be the lock, or deferred.
    pub fn sign_vote(&mut self, data: VoteData, parent_rank: Rank) -> Option<Pending<Vote>> {
        let is_allowed = self.state.recovery == Recovery::Intact
            && data.rank > self.state.last_voted
            && parent_rank >= self.get_lock_bound()
            && is_valid_successor(data.rank, parent_rank);
        if !is_allowed {
            return None;
        }
        self.modify_state().last_voted = data.rank;
        self.last_vote = Some(data);
        let signature = self.signer.sign_share(&data.hash_message(&self.committee));
        Some(self.create_pending(Vote { data, signature }))
    }

    /// A timeout promises nothing about later votes, but its view's evidence must be durable.
    pub fn sign_timeout(&mut self, view: View) -> Pending<Timeout> {
        let signature = self.signer.sign_share(&TimeoutCertificate::hash_message(&self.committee, view));
        self.create_pending(Timeout { view, signature })
    }

    /// Whether `certificate`, if valid, shows a vote that the state lacks: the disk was rolled back.
    pub fn indicates_rollback(&self, certificate: &QuorumCertificate) -> bool {
        self.state.recovery == Recovery::Intact
            && certificate.vote.rank > self.state.last_voted
            && certificate.aggregate.signers.contains(self.index)
    }

    pub fn mark_state_lost(&mut self) -> Pending<()> {
        self.modify_state().recovery = Recovery::Unbounded;
        self.create_pending(())
    }

    /// `highest_view` is the highest that `n - f` other validators proved after the loss. A lost vote
    /// can be from any attempt of the next epoch, as the evidence for an attempt may have been unverified.
    pub fn bound_lost_votes(&mut self, highest_view: View) -> Pending<()> {
        self.modify_state().recovery =
            Recovery::AbstainThrough(View::new(highest_view.epoch.get_next(), u32::MAX));
        self.create_pending(())
    }

    fn modify_state(&mut self) -> &mut VotingState {
        self.is_persisted = false;
        &mut self.state
    }

    pub fn create_pending<T>(&mut self, signed: T) -> Pending<T> {
        let was_persisted = std::mem::replace(&mut self.is_persisted, true);
        Pending { signed, state: (!was_persisted).then(|| self.state.clone()) }
    }
}
