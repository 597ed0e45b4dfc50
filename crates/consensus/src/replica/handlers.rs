//! Records what each message proves. No handler changes the view.

use std::time::Duration;

use wildgate_types::{
    Batch, History, Message, Peer, Probe, ProducerId, Proposal, QuorumCertificate, SignedBatchHeader,
    SyncInfo, SyncResponse, Timeout, ValidatorIndex, Verified, Vote, VoteData,
};

use super::{Replica, ViewMessage};
use crate::interface::{Phase, Violation};
use crate::postponed_checks::compute_check_time;
use crate::voter::is_next_attempt;

/// The next leader's proposal waits this fraction of the base timeout for a producer's copy of its timeout certificate,
/// which needs no check. It often overtakes that copy, since the producer sends to the leader first.
const PRODUCER_WAIT_DIVISOR: u32 = 2;

impl Replica {
    pub(super) fn handle_message(
        &mut self,
        peer: Peer,
        message: Message,
        history: &dyn History,
    ) -> Result<Option<ViewMessage>, Violation> {
        match (peer, message) {
            // No vote can follow yet, and each would cost a pairing check.
            (Peer::Validator(_), Message::Proposal(_) | Message::ProposalBundle(_))
                if self.startup.get_phase() < Phase::Repairing && self.certificates.is_far_behind() => {}
            (Peer::Validator(sender), Message::Proposal(proposal)) => {
                self.handle_proposal_sync_info(sender, &proposal)?;
                return Ok(Some(ViewMessage::Proposal(proposal)));
            }
            (Peer::Validator(sender), Message::ProposalBundle(proposals)) => {
                if let Some(Proposal { block, .. }) =
                    proposals.iter().find(|proposal| proposal.block.proposer != sender)
                {
                    return Err(Violation::NotLeader(block.rank));
                }
                if let Some(proposal) = proposals.first() {
                    self.handle_proposal_sync_info(sender, proposal)?;
                }
                return Ok(Some(ViewMessage::ProposalBundle(proposals)));
            }
            (Peer::Validator(sender), Message::Timeout(Timeout { view, signature, sync_info })) => {
                if view > self.context.view && self.may_check(sender) {
                    self.handle_sync_info(peer, &sync_info)?;
                }
                return Ok(Some(ViewMessage::Timeout { sender, view, signature }));
            }
            (
                Peer::Producer(producer),
                Message::Probe(Probe { probe_id, base_timeout_us, min_view_duration_ms, view, sync_info }),
            ) => {
                self.context.timing.set_base_timeout(
                    self.context.now,
                    producer,
                    Duration::from_micros(base_timeout_us.into()),
                );
                let min_view_duration = Duration::from_millis(min_view_duration_ms.into());
                self.context.timing.set_min_view_duration(self.context.now, producer, min_view_duration);
                if view > self.context.view {
                    self.handle_sync_info(peer, &sync_info)?;
                    self.view.record_producer_view(&self.context, &self.certificates, view);
                }
                return Ok(Some(ViewMessage::Probe { producer, probe_id, view }));
            }
            (Peer::Producer(producer), Message::SyncInfo(sync_info)) => {
                // A producer can get a real certificate for this view with one probe. `answer_past_timeout`
                // replaces each forged one in a view's time, so only an epoch's first few go unchecked.
                if let Some(certificate) = &sync_info.timeout_certificate
                    && certificate.view == self.context.view
                    && certificate.view.attempt as usize <= self.context.committee.get_fault_limit()
                    && certificate.view >= self.certificates.get_proven_view()
                    && self.pacemaker.may_end_view(&self.context, producer)
                {
                    self.certificates
                        .apply_timeout_certificate(Verified::assume_verified(certificate.clone()));
                }
                self.handle_sync_info(peer, &sync_info)?;
                self.view.record_acting_leader(&self.context, &self.certificates, self.context.index);
                return Ok(Some(ViewMessage::Backlog));
            }
            (Peer::Validator(sender), message) => self.handle_validator_message(sender, message, history)?,
            (Peer::Producer(producer), message) => {
                self.handle_producer_message(producer, message, history)?
            }
            (Peer::Operator(operator), Message::Attestation(attestation, hint))
                if attestation.signer.operator == operator =>
            {
                self.pools.attestations.insert(attestation);
                self.pools.attestations.insert_hint(&attestation, hint);
            }
            (Peer::Operator(_), message) => return Err(Violation::UnexpectedMessage((&message).into())),
        }
        Ok(None)
    }

    fn handle_validator_message(
        &mut self,
        sender: ValidatorIndex,
        message: Message,
        history: &dyn History,
    ) -> Result<(), Violation> {
        match message {
            Message::SyncInfo(_) | Message::Status { .. } | Message::SyncResponse(_)
                if !self.may_check(sender) => {}
            Message::SyncInfo(sync_info) => self.handle_sync_info(sender.into(), &sync_info)?,
            Message::Status { nonce, sync_info, last_voted } => {
                self.handle_sync_info(sender.into(), &sync_info)?;
                self.startup.record_status(sender, nonce, last_voted);
            }
            Message::SyncResponse(response) => self.handle_sync_response(sender, &response)?,
            Message::DeferredCertificate(certificate, blocks) => {
                if let Some(proposer) = &mut self.proposer {
                    proposer.handle_deferred_certificate(
                        sender,
                        certificate,
                        &blocks,
                        &mut self.certificates,
                        &mut self.effects,
                    );
                } else {
                    self.record_unused_certificate(&certificate);
                }
            }
            Message::ForwardedBatch(batch) => self.handle_forwarded_batch(sender, batch),
            Message::StatusRequest { nonce } => self.answer_status_request(sender, nonce),
            Message::SyncRequest { first_height } => self.answer_sync_request(sender, first_height, history),
            Message::Recovering { view } => {
                if let Some(proposer) = &mut self.proposer {
                    proposer.has_recovering_peer |= view == self.context.view;
                }
            }
            message => return Err(Violation::UnexpectedMessage((&message).into())),
        }
        Ok(())
    }

    fn handle_producer_message(
        &mut self,
        producer: ProducerId,
        message: Message,
        history: &dyn History,
    ) -> Result<(), Violation> {
        let (now, chain) = (self.context.now, self.certificates.get_chain());
        match message {
            Message::Batch(batch) if batch.signed_header.header.producer == producer => {
                self.pools.batches.insert_batch(chain, batch)?;
                match &mut self.proposer {
                    Some(proposer) => proposer.record_batch(producer, now),
                    // This validator is the standby, and a leader must verify these before it proposes.
                    None => self.certificates.verify_deferred(&mut self.effects),
                }
            }
            Message::ForwardedBatch(batch) if batch.signed_header.header.producer == producer => {
                if !self.context.is_leader() {
                    self.effects.send_message([self.context.leader], Message::ForwardedBatch(batch));
                }
            }
            Message::EntryPreview { entries, hint, spread_ms, timeout_ms } => {
                let [spread, timeout] =
                    [spread_ms, timeout_ms].map(|ms| std::time::Duration::from_millis(ms.into()));
                let preview = wildgate_beacon::HintedEntries { entries, hint };
                self.pools.round_checks.insert_preview(&self.context, producer, preview, spread, timeout)
            }
            Message::BacklogNotice { backlog_bytes } => self.publisher.set_backlog(producer, backlog_bytes),
            Message::TransferNotice { timeout_ms } => {
                let epoch_length = self.context.committee.get_parameters().epoch_length;
                let timeout = Duration::from_millis(timeout_ms.into());
                self.context.timing.extend_views(now, producer, timeout, epoch_length)
            }
            Message::ProgressRequest { first_height } => {
                self.answer_progress_request(producer, first_height, history)
            }
            message => return Err(Violation::UnexpectedMessage((&message).into())),
        }
        Ok(())
    }

    /// Whether the shards of a batch that `sender` has forwarded are worth encoding and checking.
    pub fn accepts_forwarded_batch(&self, sender: ValidatorIndex, signed_header: &SignedBatchHeader) -> bool {
        self.context.is_leader()
            && self.budgets.allows_forwarding(self.context.now, sender.into())
            && signed_header.verify_signature(&self.context.committee).is_ok()
            && self.pools.batches.is_batch_new(self.get_chain(), signed_header)
    }

    fn handle_forwarded_batch(&mut self, sender: ValidatorIndex, batch: Batch) {
        if !self.accepts_forwarded_batch(sender, &batch.signed_header) {
            return;
        }
        if self.pools.batches.insert_batch(self.certificates.get_chain(), batch).is_err() {
            self.budgets.suspend_forwarding(self.context.now, sender.into());
        }
    }

    pub(super) fn handle_connection(&mut self, peer: Peer, is_connected: bool) {
        if is_connected {
            self.budgets.record_connection(peer);
        } else if let Peer::Producer(producer) = peer {
            self.context.timing.remove_transfer(producer);
        }
        match peer {
            Peer::Validator(validator) if is_connected => _ = self.context.disconnected.remove(&validator),
            Peer::Validator(validator) => _ = self.context.disconnected.insert(validator),
            Peer::Producer(producer) => self.publisher.set_connected(producer, is_connected),
            Peer::Operator(_) => {}
        }
    }

    /// Whether `sender` may cause pairing checks. The leaders of this view and the next always may.
    fn may_check(&self, sender: ValidatorIndex) -> bool {
        self.context.is_current_or_next_leader(sender)
            || self.budgets.allows_checks(self.context.now, Peer::Validator(sender))
    }

    /// Whether the certificates of `sender` wait for this validator's offset. A start never waits, nor does a change of leader
    /// that no producer would announce.
    fn must_postpone_checks(&mut self, sender: ValidatorIndex) -> bool {
        let context = &self.context;
        if !self.postponed_checks.has_recent_forgery(context.now)
            || !self.startup.can_vote(&self.certificates)
        {
            return false;
        }
        let incoming_leader = self.view.load_incoming_leader(context, &self.certificates);
        let is_leader = |index| context.is_current_or_next_leader(index) || incoming_leader == Some(index);
        // A producer sends its timeout certificate to all validators, which makes the check of the next leader's needless.
        let is_unannounced = incoming_leader == Some(sender) || self.publisher.get_first_producer().is_none();
        // Each probe would otherwise let the next leader repeat its forgery.
        let is_urgent = sender == context.leader
            || (is_leader(sender)
                && is_unannounced
                && self.budgets.allows_checks(context.now, sender.into()));
        !is_urgent && !is_leader(context.index)
    }

    /// Returns whether a quorum of votes has arrived.
    pub(super) fn handle_vote(&mut self, sender: ValidatorIndex, vote: Vote) -> bool {
        self.proposal_delays.record_vote(self.context.now, sender, vote.data.rank);
        let Some(proposer) = &mut self.proposer else { return false };
        proposer.insert_vote(&self.context, sender, vote, &self.signer_history, &mut self.misconduct)
    }

    fn handle_proposal_sync_info(
        &mut self,
        sender: ValidatorIndex,
        proposal: &Proposal,
    ) -> Result<(), Violation> {
        let Proposal { block, timeout_certificate, .. } = proposal;
        if block.proposer != sender {
            return Err(Violation::NotLeader(block.rank));
        }
        if block.rank.view < self.context.view || !self.may_check(sender) {
            return Ok(());
        }
        // The validator's own deferred certificates may show that `sender` leads next. That check is due in any case.
        if block.rank.view.epoch == self.context.view.epoch.get_next()
            && self.certificates.ends_epoch(self.certificates.get_highest_vote())
            && self.must_postpone_checks(sender)
        {
            self.certificates.verify_commit(&mut self.effects);
        }
        let build_sync_info = || SyncInfo {
            highest_certificate: block.parent_certificate.clone(),
            commit_certificate: None,
            timeout_certificate: timeout_certificate.clone(),
        };
        if self.must_postpone_checks(sender) {
            return self.handle_sync_info(sender.into(), &build_sync_info());
        }
        if self.is_ahead_of_producer(proposal) {
            let check_time =
                self.context.now + self.context.timing.get_base_timeout() / PRODUCER_WAIT_DIVISOR;
            self.postponed_checks.insert_sync_info(
                sender,
                build_sync_info(),
                check_time,
                &mut self.effects.timers,
            );
            return Ok(());
        }
        if let Some(certificate) = timeout_certificate {
            self.certificates.accept_timeout_certificate(certificate)?;
        }
        // In a view that is proven already, the voter can defer the parent's certificate.
        if block.rank.view > self.context.view.max(self.certificates.get_proven_view()) {
            self.handle_certificate(sender.into(), &block.parent_certificate)?;
        }
        Ok(())
    }

    /// Whether `proposal` is the next leader's, and a producer is probably still sending its timeout certificate.
    fn is_ahead_of_producer(&self, proposal: &Proposal) -> bool {
        let context = &self.context;
        is_next_attempt(context, &proposal.block)
            && proposal.timeout_certificate.is_some()
            && self.certificates.get_proven_view() == context.view
            && self.publisher.get_first_producer().is_some()
    }

    fn handle_sync_info(&mut self, sender: Peer, sync_info: &SyncInfo) -> Result<(), Violation> {
        match sender {
            Peer::Validator(sender) if self.must_postpone_checks(sender) && self.needs_check(sync_info) => {
                let (check_time, timers) = (compute_check_time(&self.context), &mut self.effects.timers);
                self.postponed_checks.insert_sync_info(sender, sync_info.clone(), check_time, timers);
                Ok(())
            }
            _ => self.apply_sync_info(sender, sync_info),
        }
    }

    /// Whether a follower's `sync_info` would cost another follower a pairing check.
    fn needs_check(&self, sync_info: &SyncInfo) -> bool {
        let certificates = &self.certificates;
        sync_info.timeout_certificate.iter().any(|timeouts| timeouts.view >= self.context.view)
            || (sync_info.list_certificates()).any(|certificate| {
                self.may_end_view(&certificate.vote) && certificates.is_informative(certificate)
            })
    }

    /// Whether a valid certificate for `vote` may lead to a later view.
    fn may_end_view(&self, vote: &VoteData) -> bool {
        vote.rank.view > self.context.view || self.certificates.ends_epoch(vote)
    }

    pub(super) fn apply_sync_info(&mut self, sender: Peer, sync_info: &SyncInfo) -> Result<(), Violation> {
        if let Some(certificate) = &sync_info.timeout_certificate {
            // A certificate below the proven view is not accepted, but it still ends the wait for trailing blocks.
            if matches!(sender, Peer::Validator(_))
                && self.view.would_end_wait(&self.context, &self.certificates, certificate.view)
            {
                certificate.verify_quorum(&self.context.committee)?;
            }
            self.certificates.accept_timeout_certificate(certificate)?;
            self.view.record_ended_view(&self.context, &self.certificates, certificate.view);
        }
        for certificate in sync_info.list_certificates() {
            let is_deferred = sender == self.context.leader.into()
                && self.deferral.defer_certificate(&self.context, &mut self.certificates, certificate);
            if !is_deferred {
                self.handle_certificate(sender, certificate)?;
            }
        }
        Ok(())
    }

    /// A voter in good standing needs only its leader's certificates, and those that prove a later view.
    fn handle_certificate(&mut self, sender: Peer, certificate: &QuorumCertificate) -> Result<(), Violation> {
        let (context, view) = (&self.context, certificate.vote.rank.view);
        let is_needed = self.may_end_view(&certificate.vote)
            || (view == context.view && sender == context.leader.into())
            || !self.startup.can_vote(&self.certificates)
            || context.is_leader()
            || self.view.load_incoming_leader(context, &self.certificates) == Some(context.index);
        if is_needed {
            if self.certificates.is_informative(certificate) {
                self.certificates.accept_certificate(certificate, &mut self.effects)?;
            }
            match sender {
                Peer::Validator(sender) => {
                    self.sync.insert_claim(&self.certificates, sender, certificate.vote)
                }
                // A producer serves no blocks, but the honest signers have stored this one.
                _ => {
                    let signers =
                        certificate.aggregate.signers.iter().filter(|&signer| signer != self.context.index);
                    signers.for_each(|signer| {
                        self.sync.insert_claim(&self.certificates, signer, certificate.vote)
                    });
                }
            }
        }
        Ok(())
    }

    /// `certificate` is from a refusal or a sync response that this view has no use for. It needs no check: a forged one
    /// adds less to the stated delay than its sender could state in its own reply.
    fn record_unused_certificate(&mut self, certificate: &QuorumCertificate) {
        if certificate.vote.rank > self.certificates.get_highest().vote.rank {
            self.proposal_delays.record_late_response(&self.context);
        }
    }

    fn handle_sync_response(
        &mut self,
        sender: ValidatorIndex,
        response: &SyncResponse,
    ) -> Result<(), Violation> {
        let SyncResponse { committed, uncommitted, sync_info } = response;
        let lacks_blocks =
            self.held.is_waiting_for_parent(&self.context) || self.sync.is_missing_blocks(&self.certificates);
        // Requests pace the checks of their responses.
        let is_expected = self.context.is_leader()
            || (lacks_blocks && (self.sync.was_asked(sender) || !self.must_postpone_checks(sender)));
        if !is_expected {
            self.record_unused_certificate(&sync_info.highest_certificate);
            return Ok(());
        }
        let previous_height = self.get_chain().get_height();
        let has_full_segment = committed.as_ref().is_some_and(|segment| segment.is_full());
        // A voter needs only the blocks. Its scheduled check commits them, at another time than those of the other voters.
        let may_defer_commit = self.startup.can_vote(&self.certificates) && !has_full_segment;
        let (certificates, effects) = (&mut self.certificates, &mut self.effects);
        if may_defer_commit {
            let blocks = committed.iter().flat_map(|segment| &segment.blocks).chain(uncommitted);
            certificates.accept_target_branch(blocks, effects);
        }
        // No later commit can replace the one that ends the epoch, and only the proof may contain its child.
        if let Some(segment) = committed
            && (!may_defer_commit
                || certificates.ends_epoch(&segment.proof.certificate.vote)
                || certificates.is_behind()
                || !certificates.contains_block(&segment.proof.child.get_parent()))
        {
            certificates.accept_segment(segment, effects)?;
        }
        certificates.accept_branch(uncommitted, &sync_info.highest_certificate, effects)?;
        self.sync.record_response(
            self.context.now,
            sender,
            self.get_chain().get_height().0 - previous_height.0,
            has_full_segment,
        );
        if let Some(proposer) = &mut self.proposer {
            proposer.record_refusal(sender, sync_info.highest_certificate.vote.rank);
        }
        self.handle_sync_info(sender.into(), sync_info)
    }
}
