//! Answers peers' requests within a rate limit, and keeps producers informed.

use std::time::Duration;

use wildgate_types::limits::SEGMENT_BLOCK_COUNT;
use wildgate_types::{
    Block, CommitProof, CommittedSegment, Height, History, Message, Peer, ProducerId, Progress, Recovery,
    SyncResponse, ValidatorIndex,
};

use super::Replica;
use crate::Envelope;

// Each peer has a budget of one second of cost per second.
const REPLY_BURST: Duration = Duration::from_millis(200);
const REPLY_COST: Duration = Duration::from_millis(20);
const SERVED_BLOCK_COST: Duration = Duration::from_micros(50);

/// The stored chain with the commits that the driver has not yet taken.
struct PendingHistory<'a> {
    stored: &'a dyn History,
    pending: &'a [CommittedSegment],
}

impl History for PendingHistory<'_> {
    fn get_latest_proof(&self) -> Option<CommitProof> {
        self.pending.last().map(|segment| segment.proof.clone()).or_else(|| self.stored.get_latest_proof())
    }

    fn read_block(&self, height: Height) -> Option<Block> {
        let mut blocks = self.pending.iter().flat_map(|segment| &segment.blocks);
        blocks.find(|block| block.get_height() == height).cloned().or_else(|| self.stored.read_block(height))
    }
}

impl Replica {
    /// Charges `peer` for a reply, unless it is over its budget.
    fn reserve_reply(&mut self, peer: Peer) -> bool {
        let replies = &mut self.peers.entry(peer).or_default().replies;
        let is_allowed = replies.get_ready_time(REPLY_BURST) <= self.now.elapsed;
        if is_allowed {
            replies.charge_cost(self.now.elapsed, REPLY_COST);
        }
        is_allowed
    }

    fn read_segment_for(
        &mut self,
        peer: Peer,
        first_height: Height,
        history: &dyn History,
    ) -> Option<CommittedSegment> {
        self.settle_commit();
        self.settle_view();
        let history = PendingHistory { stored: history, pending: &self.output.committed };
        let segment = history.read_segment(&self.committee, first_height, SEGMENT_BLOCK_COUNT)?;
        let cost = SERVED_BLOCK_COST * segment.blocks.len() as u32;
        self.peers.entry(peer).or_default().replies.charge_cost(self.now.elapsed, cost);
        Some(segment)
    }

    pub(super) fn reply_with_evidence(&mut self, recipient: ValidatorIndex) {
        if self.reserve_reply(Peer::Validator(recipient)) {
            self.send_message([recipient], Message::Evidence(self.build_evidence()));
        }
    }

    /// Asks a peer that acts in a later view for its evidence.
    pub(super) fn request_status(&mut self, recipient: ValidatorIndex) {
        if self.reserve_reply(Peer::Validator(recipient)) {
            self.send_message([recipient], Message::StatusRequest { nonce: self.startup.nonce });
        }
    }

    /// A validator that has just lost its state does not answer: it would understate the highest view.
    pub(super) fn answer_status_request(&mut self, sender: ValidatorIndex, nonce: u64) {
        if self.safety.get_state().recovery != Recovery::Unbounded
            && self.reserve_reply(Peer::Validator(sender))
        {
            self.settle_lock();
            self.settle_view();
            self.send_message([sender], Message::Status { nonce, evidence: self.build_evidence() });
        }
    }

    pub(super) fn answer_sync_request(
        &mut self,
        sender: ValidatorIndex,
        first_height: Height,
        history: &dyn History,
    ) {
        if self.reserve_reply(Peer::Validator(sender)) {
            let committed = self.read_segment_for(Peer::Validator(sender), first_height, history);
            let uncommitted = self.find_certified_path().into_iter().flatten().cloned().collect();
            let response = SyncResponse { committed, uncommitted, evidence: self.build_evidence() };
            self.send_message([sender], Message::SyncResponse(response));
        }
    }

    pub(super) fn answer_progress_request(
        &mut self,
        producer: ProducerId,
        first_height: Height,
        history: &dyn History,
    ) {
        if self.reserve_reply(Peer::Producer(producer)) {
            let committed = self.read_segment_for(Peer::Producer(producer), first_height, history);
            self.send_progress(vec![Peer::Producer(producer)], committed);
        }
    }

    /// Keeps a commit for `publish_progress` if this validator leads.
    pub(super) fn queue_commit_for_producers(&mut self, segment: &CommittedSegment) {
        if self.is_leader() && !self.producers.is_empty() {
            self.unpublished_commits.push(segment.clone());
        }
    }

    /// Runs last, so that the report has the resulting view and the leader's next proposal time.
    pub(super) fn publish_progress(&mut self) {
        let is_due = std::mem::take(&mut self.current.leading.is_progress_due) && self.is_leader();
        let mut reports: Vec<_> = self.unpublished_commits.drain(..).map(Some).collect();
        if is_due && reports.is_empty() && !self.producers.is_empty() {
            reports.push(None);
        }
        for committed in reports {
            self.send_progress(self.producers.iter().copied().map(Peer::Producer).collect(), committed);
        }
    }

    fn send_progress(&mut self, recipients: Vec<Peer>, committed: Option<CommittedSegment>) {
        let delay = self.get_paced_time().saturating_sub(self.now.elapsed);
        let next_proposal_delay_us = u32::try_from(delay.as_micros()).ok().filter(|_| self.is_leader());
        let message = Message::Progress(Progress {
            committed,
            evidence: self.build_evidence(),
            next_proposal_delay_us,
        });
        // Ahead of any broadcast: receipts wait for this message.
        let index = self
            .output
            .messages
            .iter()
            .take_while(|envelope| matches!(envelope.message, Message::Progress(_)))
            .count();
        self.output.messages.insert(index, Envelope { recipients, message });
    }
}
