//! Verifies the validators' reports, and issues the receipts that they prove.

use std::time::Duration;

use wildgate_consensus::{Envelope, LightClientError, Now};
use wildgate_types::{
    BatchHeader, Block, CommittedSegment, Message, Peer, Position, Progress, StoredPayload, SyncInfo,
    ValidatorIndex,
};

use super::{Attachment, Producer};
use crate::deferral::list_blocks;
use crate::{ChainEvent, Commit, ProducerPhase, Receipt};

impl<Reply> Producer<Reply> {
    pub(super) fn handle_progress(&mut self, now: Now, sender: ValidatorIndex, progress: Progress) {
        let hint = progress.next_proposal_delay_us.map(|delay_us| Duration::from_micros(delay_us.into()));
        let is_routine =
            self.light_client.get_leader() == Some(sender) && hint.is_some() && self.is_routine(&progress);
        for (sender, progress) in self.deferral.push_report(now.elapsed, sender, progress, is_routine) {
            self.verify_report(now, sender, progress);
        }
        if let Some(delay) = hint
            && self.light_client.get_leader() == Some(sender)
            && !self.poller.is_penalized(now.elapsed, sender)
        {
            self.batcher.pacer.handle_hint(now.elapsed, delay);
        }
    }

    /// Whether nothing that `progress` claims would change this producer's receipts, recipient or draws.
    fn is_routine(&self, progress: &Progress) -> bool {
        let is_relevant = |header: &BatchHeader| {
            header.producer == self.producer
                || header.is_lease_fence()
                || self.beacon.is_header_relevant(self.get_ledger(), header)
        };
        self.monitor.has_certificate()
            && !self.claims_later_view(&progress.sync_info)
            && !list_blocks(progress).iter().flat_map(Block::list_headers).any(is_relevant)
    }

    fn claims_later_view(&self, sync_info: &SyncInfo) -> bool {
        let epoch_length = self.committee.get_parameters().epoch_length;
        let certified = sync_info.list_certificates().map(|claim| claim.vote.get_proven_view(epoch_length));
        let timed_out = sync_info.timeout_certificate.iter().map(|claim| claim.view.get_next_attempt());
        certified.chain(timed_out).any(|view| view > self.light_client.get_view())
    }

    pub(super) fn verify_deferred_report(&mut self, now: Now) {
        if let Some((sender, progress)) = self.deferral.take_report() {
            self.verify_report(now, sender, progress);
        }
    }

    fn verify_report(&mut self, now: Now, sender: ValidatorIndex, progress: Progress) {
        let Progress { committed, sync_info, next_proposal_delay_us } = progress;
        let previous_height = self.get_height();
        let is_valid = committed.is_none_or(|segment| self.apply_segment(now, segment))
            && self.light_client.apply_sync_info(&sync_info).is_ok();
        if self.get_height() > previous_height {
            self.poller.is_leader_silent = next_proposal_delay_us.is_none();
        }
        self.light_client.record_reporter(sender, next_proposal_delay_us.is_some());
        self.follow_leader(now);
        if !is_valid || self.monitor.check_certificate(now.elapsed, &sync_info.highest_certificate).is_err() {
            self.counters.invalid_reports += 1;
            return self.poller.penalize_validator(now.elapsed, sender);
        }
        // The claim is not verified: all that it causes is a bounded number of requests.
        let claimed_heights =
            sync_info.list_certificates().filter_map(|claim| claim.vote.get_committed_height());
        if claimed_heights.max() > Some(self.get_height()) {
            self.request_gap(sender);
        }
    }

    /// Returns `false` if no honest validator would have sent `segment`.
    fn apply_segment(&mut self, now: Now, mut segment: CommittedSegment) -> bool {
        let new_count = match self.light_client.apply_segment(&segment) {
            Ok([]) | Err(LightClientError::Gap { .. }) => return true,
            Ok(new_blocks) => new_blocks.len(),
            Err(LightClientError::Segment(_) | LightClientError::Block(_)) => return false,
        };
        self.delivery.record_certified_block(&segment.proof.child);
        self.monitor.record_commit_proof(segment.proof.certificate.vote.rank);
        segment.blocks.drain(..segment.blocks.len() - new_count);
        let (oldest, previous_count) = (self.stream.get_oldest(), self.stream.list_in_flight().count());
        let previous_bytes = self.stream.sum_in_flight_bytes();
        let payloads = segment.blocks.iter().map(|block| self.apply_block(block)).collect();
        // An earlier process's batch can void this one's fence, and says nothing about the present leader.
        let has_own_commit = self.stream.list_in_flight().count() < previous_count
            && self.stream.get_phase() != ProducerPhase::Fencing;
        if let Some(oldest) = oldest.filter(|_| has_own_commit) {
            self.monitor.record_commit(now.elapsed, oldest, segment.proof.certificate.vote.rank.view);
            self.delivery.window.record_commit(previous_bytes - self.stream.sum_in_flight_bytes());
            self.batcher.record_progress();
            self.delivery.restart_timer(now.elapsed);
        }
        self.detect_revocation();
        self.last_commit_time = now.elapsed;
        self.beacon.record_segment(now, self.light_client.get_chain().get_ledger(), &segment);
        self.output.events.push(ChainEvent::Committed(Box::new(Commit { segment, payloads })));
        self.poller.record_progress(now.elapsed);
        true
    }

    /// Issues the receipts of `block`, and returns the payloads of the batches that this producer sent.
    fn apply_block(&mut self, block: &Block) -> Vec<Option<StoredPayload>> {
        let (height, mut batch_position) = (block.get_height(), block.first_position.0);
        let apply_header = |header: &BatchHeader| {
            let mut position = batch_position;
            batch_position += u64::from(header.record_count);
            let Attachment { payload, replies, draw_rounds } = self.stream.apply_committed_header(header)?;
            self.beacon.cutoffs.record_batch(Position(position), &draw_rounds);
            self.counters.requests_saved += replies.len() as u64;
            self.counters.records_saved += u64::from(header.record_count);
            for (record_count, reply) in replies {
                self.output
                    .receipts
                    .push((reply, Receipt { first_position: Position(position), record_count, height }));
                position += u64::from(record_count);
            }
            Some(payload)
        };
        block.list_headers().map(apply_header).collect()
    }

    pub(super) fn request_gap(&mut self, claimant: ValidatorIndex) {
        if self.poller.reserve_request(claimant, self.get_height().get_next()) {
            self.request_progress(vec![claimant]);
        }
    }

    pub(super) fn request_progress(&mut self, validators: Vec<ValidatorIndex>) {
        if !validators.is_empty() {
            self.counters.progress_requests += validators.len() as u64;
            let message = Message::ProgressRequest { first_height: self.get_height().get_next() };
            self.output.messages.push(Envelope {
                recipients: validators.into_iter().map(Peer::Validator).collect(),
                message,
            });
        }
    }
}
