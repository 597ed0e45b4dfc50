//! Postpones the pairing check of a certificate until a lock, a commit or a reader depends on it.
//!
//! A vote for a child of the validator's last vote, or of an ancestor that it voted for, is safe whether or not
//! the certificate in between is valid, provided that a valid one binds it like a lock. `Safety` enforces that.
//! The child may be from a later view: the argument in `docs/protocol.md` uses only the order of the votes.

use std::collections::BTreeSet;

use wildgate_types::{Block, Message, Peer, QuorumCertificate, Rank, ValidatorIndex, VoteData};

use super::Replica;
use crate::rate_limiter::RateLimiter;
use crate::{TimeoutCause, Violation};

/// Bounds the uncommitted chain if `epoch_length` does not.
const MAX_DEFERRED_HEIGHT_COUNT: u64 = 40;
/// Each invalid certificate costs a pairing check later, so a leader that runs this many blocks
/// ahead of `block_interval` is checked at once.
const DEFERRAL_BURST_BLOCK_COUNT: u32 = 5;

#[derive(Default)]
pub(super) struct DeferralState {
    pace: RateLimiter,
    /// Whether this validator has shown the leader a deferred certificate.
    has_replied: bool,
    /// The validators that have shown one to this leader. Each causes at most one pairing check in a view.
    reply_senders: BTreeSet<ValidatorIndex>,
    last_invalid: Option<QuorumCertificate>,
}

impl Replica {
    /// Whether the check of a certificate for `vote` may be skipped. At the end of an epoch that takes the
    /// epoch's commit, so a certificate that starts the next epoch shows that this commit exists.
    pub(super) fn is_deferrable(&self, vote: &VoteData) -> bool {
        let has_epoch_ended = vote.rank.view.epoch < self.get_committed_view().max(self.current.view).epoch;
        self.tuning.defer_verification
            && (has_epoch_ended || !vote.is_at_epoch_end(self.committee.get_parameters().epoch_length))
    }

    /// Returns `false` if the current leader's `certificate` must be verified now.
    pub(super) fn defer_certificate(&mut self, certificate: &QuorumCertificate) -> bool {
        let (now, interval) = (self.now.elapsed, self.tuning.block_interval);
        // After a return the last vote is from a later view, whose leader would be blamed for a forgery.
        let is_allowed = certificate.vote.rank.view <= self.current.view
            && self.is_deferrable(&certificate.vote)
            && certificate.vote.height.0 <= self.chain.get_height().0 + MAX_DEFERRED_HEIGHT_COUNT
            && certificate.aggregate.check_signers(&self.committee, self.committee.get_quorum()).is_ok();
        if !is_allowed || self.safety.is_deferred(certificate) {
            return is_allowed;
        }
        let is_paced =
            self.current.deferrals.pace.get_ready_time(interval * DEFERRAL_BURST_BLOCK_COUNT) <= now;
        let is_deferred = is_paced && self.safety.defer_certificate(certificate);
        if is_deferred {
            self.current.deferrals.pace.charge_cost(now, interval);
        }
        is_deferred
    }

    /// Resolves a proposal whose parent is below a deferred certificate. The first time in a view the leader
    /// verifies that certificate, instead of every validator; the result is then `false`, and the proposal is void.
    pub(super) fn settle_lock_for(&mut self, rank: Rank, parent_rank: Rank) -> bool {
        let highest = self.safety.get_highest_certificate();
        if parent_rank >= highest.vote.rank {
            return true;
        }
        let is_deferred = parent_rank >= self.safety.get_lock().vote.rank;
        if is_deferred
            && rank.view == self.current.view
            && !std::mem::replace(&mut self.current.deferrals.has_replied, true)
        {
            self.send_message([self.current.leader], Message::DeferredCertificate(highest.clone()));
            return false;
        }
        self.settle_lock_above(parent_rank);
        true
    }

    /// Builds on `certificate` if it is valid. Otherwise repeats the proposal, which makes `sender` verify it too.
    pub(super) fn handle_deferred_certificate(
        &mut self,
        sender: ValidatorIndex,
        certificate: QuorumCertificate,
    ) {
        if !self.is_leader()
            || certificate.vote.rank <= self.safety.get_lock().vote.rank
            || !self.current.deferrals.reply_senders.insert(sender)
        {
            return;
        }
        if self.current.deferrals.last_invalid.as_ref() == Some(&certificate)
            || self.accept_certificate(sender, &certificate).is_err()
        {
            self.current.deferrals.last_invalid = Some(certificate);
            self.send_open_proposal([sender]);
        }
    }

    /// The other validators probably do the same check, which slows the leader's round.
    pub(super) fn record_pairing_check(&mut self) {
        if !self.is_leader() {
            self.pacemaker.record_pairing_check(self.now.elapsed);
        }
    }

    /// Raises the lock to the highest valid deferred certificate.
    pub(super) fn settle_lock(&mut self) {
        self.settle_lock_above(Rank::default());
    }

    fn settle_lock_above(&mut self, rank: Rank) {
        while self.safety.get_lock_bound() > rank
            && let Some(certificate) = self.safety.take_highest_deferred()
        {
            self.record_pairing_check();
            match certificate.verify_quorum(&self.committee) {
                Ok(certificate) => self.apply_certificate(certificate),
                Err(error) if certificate.vote.rank.view == self.current.view => {
                    self.pacemaker.force_timeout(TimeoutCause::InvalidProposal);
                    self.report_violation(
                        Peer::Validator(self.current.leader),
                        Violation::Certificate(error),
                    );
                }
                Err(_) => {}
            }
        }
    }

    /// Brings the lock and the committed chain up to date, normally with two pairing checks.
    pub(super) fn settle_commit(&mut self) {
        self.settle_lock();
        let lock = self.safety.get_lock().clone();
        if lock.vote.get_committed_height() > Some(self.chain.get_height())
            && self.tree.get_block(&lock.vote.block).is_some()
            && std::mem::replace(&mut self.settled_rank, lock.vote.rank) != lock.vote.rank
            && self.verify_parent(&lock)
        {
            self.commit_blocks(&lock);
        }
    }

    /// The log holds each deferred certificate inside the block that was voted for.
    pub(super) fn restore_lock(&mut self, uncommitted: &[Block]) {
        let mut certificates: Vec<_> = uncommitted.iter().map(|block| &block.parent_certificate).collect();
        certificates.retain(|certificate| certificate.vote.rank > self.safety.get_lock().vote.rank);
        certificates.sort_by_key(|certificate| certificate.vote.rank);
        let highest =
            certificates.iter().rev().find_map(|certificate| certificate.verify_quorum(&self.committee).ok());
        highest.iter().for_each(|certificate| self.safety.raise_lock(certificate));
    }
}
