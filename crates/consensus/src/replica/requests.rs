//! Answers the requests of validators and producers, within their budgets.

use wildgate_types::limits::MAX_URGENT_SYNC_BLOCK_COUNT;
use wildgate_types::{
    CommittedSegment, Height, History, LogRecord, Message, Peer, ProbeStatus, ProducerId, Recovery, SyncInfo,
    SyncResponse, Timeout, ValidatorIndex, View,
};

use super::Replica;
use crate::budgets::ViewReply;
use crate::serving::{self};

impl Replica {
    /// Does what a vote does, so that the producer measures what an honest leader needs.
    pub(super) fn answer_probe(&mut self, producer: ProducerId, probe_id: u64, producer_view: View) {
        let (view, time) = (self.context.view, self.get_next_proposal_time());
        let (context, certificates, effects) = (&self.context, &mut self.certificates, &mut self.effects);
        if producer_view < view {
            serving::send_progress(context, certificates, vec![producer.into()], None, time, effects);
        }
        if !self.startup.can_vote(certificates) {
            self.startup.hold_probe(producer, probe_id);
        } else if !self.slow_disk.delay_probe(context, producer, probe_id) {
            self.send_probe_reply(producer, probe_id);
            self.effects.append_record(LogRecord::VotingState(self.certificates.get_voting_state().clone()));
        }
    }

    pub(super) fn send_probe_reply(&mut self, producer: ProducerId, probe_id: u64) {
        let (context, effects, view) = (&self.context, &mut self.effects, self.context.view);
        let proposal_delay = self.proposal_delays.find_longest_delay(context);
        let status = ProbeStatus {
            is_proposal_missing: !self.pacemaker.has_proposal()
                && !self.proposal_delays.is_proposal_in_transit(context),
            proposal_step: self.pacemaker.get_proposal_step(),
            is_receiving: false,
            proposal_delay_ms: proposal_delay.as_millis().try_into().unwrap_or(u32::MAX),
            transfer_interval_ms: context.timing.get_transfer_interval().as_millis() as u32,
            foreign_backlog_bytes: self.publisher.sum_foreign_backlogs(producer),
            fsync_time_us: self.slow_disk.get_fsync_time().as_micros().try_into().unwrap_or(u32::MAX),
        };
        let signature = self.pacemaker.sign_timeout(context, &mut self.certificates, effects);
        let may_end_view = self.pacemaker.may_end_view(context, producer);
        let build_reply = |signature| Message::ProbeReply {
            probe_id,
            view,
            signature: may_end_view.then_some(signature),
            status,
        };
        effects.send_after_fsync([producer], signature.map(build_reply));
    }

    pub(super) fn reply_with_sync_info(&mut self, recipient: ValidatorIndex) {
        if self.context.is_sampled_for(recipient)
            && self.budgets.reserve_view_reply(&self.context, recipient.into(), ViewReply::SyncInfo)
        {
            self.effects.send_message([recipient], Message::SyncInfo(self.build_sync_info()));
        }
    }

    /// `sender` has timed out in `view`, which this validator has left.
    pub(super) fn answer_past_timeout(&mut self, sender: ValidatorIndex, view: View) {
        let (context, certificates, effects) = (&self.context, &mut self.certificates, &mut self.effects);
        if !self.pacemaker.detect_forged_certificate(context, certificates) {
            self.reply_with_sync_info(sender);
        } else if self.budgets.reserve_reply(context.now, Peer::Validator(sender)) {
            // `sender` would refuse the sync info, and may need this share for a valid certificate.
            let sync_info = SyncInfo { timeout_certificate: None, ..certificates.build_sync_info(view) };
            let signature = certificates.sign_timeout(view, effects);
            let timeout = signature.map(|signature| Message::Timeout(Timeout { view, signature, sync_info }));
            effects.send_after_fsync([sender], timeout);
        }
    }

    /// Asks a peer that acts in a later view for its sync info, unless that is waiting or will come with blocks.
    pub(super) fn request_status(&mut self, recipient: ValidatorIndex) {
        if !self.certificates.is_behind()
            && !self.sync.has_claim(recipient)
            && !self.postponed_checks.has_sync_info(recipient)
            && self.budgets.reserve_view_reply(&self.context, recipient.into(), ViewReply::StatusRequest)
        {
            self.effects.send_message([recipient], self.startup.build_status_request());
        }
    }

    /// A validator that has just lost its state does not answer: it would understate the highest view.
    pub(super) fn answer_status_request(&mut self, sender: ValidatorIndex, nonce: u64) {
        let is_state_lost = self.certificates.get_voting_state().recovery == Recovery::Unbounded;
        if is_state_lost || !self.budgets.reserve_reply(self.context.now, Peer::Validator(sender)) {
            return;
        }
        if self.budgets.reserve_status_check(self.context.now) {
            // A commit costs little more than one certificate, and replaces the next scheduled check.
            self.certificates.verify_commit(&mut self.effects);
        }
        let (sync_info, last_voted) =
            (self.build_sync_info(), self.certificates.get_voting_state().last_voted);
        self.effects.send_message([sender], Message::Status { nonce, sync_info, last_voted });
    }

    pub(super) fn answer_sync_request(
        &mut self,
        sender: ValidatorIndex,
        first_height: Height,
        history: &dyn History,
    ) {
        if !self.budgets.reserve_blocks(self.context.now, sender.into()) {
            return;
        }
        if self.get_chain().get_height().0.saturating_sub(first_height.0) >= MAX_URGENT_SYNC_BLOCK_COUNT {
            self.effects.output.segment_reads.push((sender, first_height));
        } else {
            self.send_segment(
                sender,
                serving::read_segment(&self.context, history, &self.effects, first_height),
            );
        }
    }

    pub(super) fn send_segment(&mut self, requester: ValidatorIndex, committed: Option<CommittedSegment>) {
        let context = &self.context;
        if let Some(segment) = &committed {
            self.budgets.charge_blocks(context.now, requester.into(), &segment.blocks);
        }
        // A follower needs the parent of the open proposal, even if a higher certificate has been shown since.
        let open_parent = self.proposer.as_ref().and_then(|proposer| proposer.get_open_parent());
        let certificate = open_parent.unwrap_or(self.certificates.get_highest());
        let response = serving::build_sync_response(context, &self.certificates, committed, certificate);
        if let Message::SyncResponse(SyncResponse { uncommitted, .. }) = &response {
            // The blocks up to the last vote can be as many as a validator defers.
            let index = uncommitted.partition_point(|block| block.get_height() <= certificate.vote.height);
            self.budgets.charge_blocks(context.now, requester.into(), &uncommitted[index..]);
        }
        self.effects.send_message([requester], response);
    }

    pub(super) fn answer_progress_request(
        &mut self,
        producer: ProducerId,
        first_height: Height,
        history: &dyn History,
    ) {
        let peer = Peer::Producer(producer);
        // An audit asks for no block, and takes the answer as a bound of this validator's votes.
        let would_hide_votes = first_height == Height(u64::MAX)
            && self.certificates.get_voting_state().recovery != Recovery::Intact;
        if would_hide_votes || !self.budgets.reserve_reply(self.context.now, peer) {
            return;
        }
        self.certificates.verify_commit(&mut self.effects);
        self.distribute_results();
        let (context, time) = (&self.context, self.get_next_proposal_time());
        let committed = serving::read_segment(context, history, &self.effects, first_height);
        serving::send_progress(context, &self.certificates, vec![peer], committed, time, &mut self.effects);
    }
}
