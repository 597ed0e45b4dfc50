//! The client's protocol, with no IO and no clock: follows the chain and gets batches committed.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::oneshot;
use wildgate_consensus::{FollowError, Follower};
use wildgate_payload::SealedPayload;
use wildgate_types::limits::OPERATOR_COUNT;
use wildgate_types::{
    BatchHeader, BeaconEntry, Block, CommittedSegment, Committee, Digest, Ed25519Signer, Height, Message,
    OperatorIndex, Peer, Position, ProducerId, Progress, Round, StoredPayload, ValidatorIndex, View,
};

use crate::pacer::SealPacer;
use crate::poller::ProgressPoller;
use crate::rounds::RoundTracker;
use crate::stream::BatchStream;
use crate::{ChainEvent, ClientCounters, ClientStatus, Commit, ProducerPhase, Receipt};

/// The transport drops messages silently, so batches that stay uncommitted are sent again.
const MIN_RESEND_DELAY: Duration = Duration::from_secs(1);
const MAX_RESEND_DELAY: Duration = Duration::from_secs(4);
/// Extends those delays, because a second copy of a large backlog would only queue behind the first.
const MIN_PAYLOAD_BYTES_PER_MS: usize = 4_000;
/// The beacon entries that wait for a batch; each batch carries one.
const MAX_WAITING_ENTRY_COUNT: usize = 8;

/// An entry doubles the cost of its block, so batches with records carry one per this many block intervals.
const ENTRY_INTERVAL_COUNT: u32 = 8;
const MAX_UNANSWERED_BATCH_COUNT: u32 = 4;
/// A batch normally commits within 1.5 block intervals. Only a later one is announced, because each
/// announcement wakes every validator.
const ANNOUNCEMENT_INTERVAL_COUNT: f64 = 1.75;

/// A sealed batch with the record count and the receipt channel of each request.
pub(crate) struct SealedWrites {
    pub sealed: SealedPayload,
    pub replies: Vec<(u32, oneshot::Sender<Receipt>)>,
    pub draw_rounds: Vec<Round>,
}

struct Attachment {
    payload: StoredPayload,
    replies: Vec<(u32, oneshot::Sender<Receipt>)>,
}

/// `events` must be delivered before `receipts`, so that a read after a receipt sees the record.
#[derive(Default)]
pub(crate) struct Output {
    pub events: Vec<ChainEvent>,
    pub receipts: Vec<(oneshot::Sender<Receipt>, Receipt)>,
    pub messages: Vec<(Vec<Peer>, Message)>,
    /// The batches that are still queued for these would take bandwidth from the new leader's.
    pub former_leaders: Vec<ValidatorIndex>,
}

pub(crate) struct SessionConfig {
    pub producer: ProducerId,
    pub signer: Ed25519Signer,
    /// Random, so that no other process has the same fence.
    pub nonce: Digest,
    pub block_interval: Duration,
}

pub(crate) struct Session {
    committee: Arc<Committee>,
    producer: ProducerId,
    block_interval: Duration,
    follower: Follower,
    stream: BatchStream<Attachment>,
    poller: ProgressPoller,
    pub pacer: SealPacer,
    rounds: RoundTracker,
    waiting_entries: VecDeque<BeaconEntry>,
    next_entry_time: Instant,
    /// The view and the leader that the in-flight batches were sent for.
    turn: Option<(View, ValidatorIndex)>,
    /// The batches of the latest commit proof's uncommitted block.
    certified_headers: Vec<BatchHeader>,
    /// When the timeout for sending the in-flight batches again started.
    resend_start: Instant,
    resend_delay: Duration,
    /// How many of the oldest in-flight batches have been announced.
    announced_count: usize,
    /// The batches sent since the last commit of one, or since the last view change.
    unanswered_batch_count: u32,
    counters: ClientCounters,
    output: Output,
}

impl Session {
    pub fn new(config: SessionConfig, follower: Follower, now: Instant) -> Self {
        let SessionConfig { producer, signer, nonce, block_interval } = config;
        let committee = follower.get_chain().get_committee().clone();
        let generation = follower.get_chain().get_cursor(producer).next.generation;
        let mut session = Self {
            stream: BatchStream::new(committee.clone(), producer, signer, nonce, generation),
            poller: ProgressPoller::new(committee.get_validator_count(), block_interval, now),
            pacer: SealPacer::new(block_interval),
            rounds: RoundTracker::new(committee.clone()),
            committee,
            producer,
            block_interval,
            announced_count: 0,
            unanswered_batch_count: 0,
            follower,
            waiting_entries: VecDeque::new(),
            next_entry_time: now,
            turn: None,
            certified_headers: Vec::new(),
            resend_start: now,
            resend_delay: MIN_RESEND_DELAY,
            counters: ClientCounters::default(),
            output: Output::default(),
        };
        session.follow_leader(now);
        session
    }

    pub fn take_output(&mut self) -> Output {
        std::mem::take(&mut self.output)
    }

    pub fn get_status(&self) -> ClientStatus {
        ClientStatus {
            phase: self.stream.get_phase(),
            committed_height: self.get_height(),
            view: self.follower.get_view(),
            leader: self.follower.get_leader(),
            counters: self.counters,
        }
    }

    pub fn is_window_open(&self) -> bool {
        self.stream.is_window_open()
    }

    pub fn has_uncommitted_batch(&self) -> bool {
        self.stream.list_in_flight().next().is_some()
    }

    /// Whether further batches would only wait for the next leader, where each would cost every validator
    /// a signature check. The pending ones already run the work deadline.
    pub fn is_leader_stalled(&self) -> bool {
        self.unanswered_batch_count >= MAX_UNANSWERED_BATCH_COUNT
    }

    /// Whether a beacon entry needs a batch, even an empty one.
    pub fn has_waiting_entry(&self) -> bool {
        !self.waiting_entries.is_empty()
    }

    fn get_height(&self) -> Height {
        self.follower.get_chain().get_height()
    }

    pub fn handle_connected(&mut self, now: Instant, validator: ValidatorIndex) {
        self.poller.set_connected(validator, true);
        if self.follower.get_leader() == Some(validator) {
            self.resend_batches(validator);
        }
        self.announce_batches(now, 0..self.announced_count, vec![Peer::Validator(validator)]);
        if self.stream.get_phase() == ProducerPhase::Fencing {
            self.request_gap(now, validator);
        }
    }

    pub fn handle_disconnected(&mut self, validator: ValidatorIndex) {
        self.poller.set_connected(validator, false);
    }

    pub fn handle_message(&mut self, now: Instant, sender: Peer, message: Message) {
        match (sender, message) {
            (Peer::Validator(sender), Message::Progress(progress))
                if !self.poller.is_penalized(now, sender) =>
            {
                self.handle_progress(now, sender, progress);
            }
            (Peer::Operator(sender), Message::Attestation(attestation))
                if attestation.signer.operator == sender =>
            {
                self.rounds.insert_attestation(attestation);
            }
            _ => {}
        }
    }

    fn handle_progress(&mut self, now: Instant, sender: ValidatorIndex, progress: Progress) {
        let Progress { committed, evidence, next_proposal_delay_us } = progress;
        let is_valid = committed.is_none_or(|segment| self.apply_segment(now, segment))
            && self.follower.apply_evidence(&evidence).is_ok();
        self.follower.record_reporter(sender, next_proposal_delay_us.is_some());
        self.follow_leader(now);
        if !is_valid {
            self.counters.invalid_reports += 1;
            return self.poller.penalize_validator(now, sender);
        }
        // The claim is not verified: all that it causes is a bounded number of requests.
        let claimed_heights =
            evidence.list_certificates().filter_map(|claim| claim.vote.get_committed_height());
        if claimed_heights.max() > Some(self.get_height()) {
            self.request_gap(now, sender);
        }
        if let Some(delay_us) = next_proposal_delay_us.filter(|_| self.follower.get_leader() == Some(sender))
        {
            self.pacer.handle_hint(now, Duration::from_micros(delay_us.into()));
        }
    }

    /// Returns `false` if no honest validator would have sent `segment`.
    fn apply_segment(&mut self, now: Instant, mut segment: CommittedSegment) -> bool {
        let new_count = match self.follower.apply_segment(&segment) {
            Ok([]) | Err(FollowError::Gap { .. }) => return true,
            Ok(new_blocks) => new_blocks.len(),
            Err(FollowError::Segment(_) | FollowError::Block(_)) => return false,
        };
        self.certified_headers = segment.proof.child.list_headers().cloned().collect();
        segment.blocks.drain(..segment.blocks.len() - new_count);
        let previous_count = self.stream.list_in_flight().count();
        let payloads = segment.blocks.iter().map(|block| self.apply_block(now, block)).collect();
        self.acknowledge_batches(previous_count - self.stream.list_in_flight().count());
        self.output.events.push(ChainEvent::Committed(Box::new(Commit { segment, payloads })));
        self.poller.record_progress(now);
        true
    }

    /// Ends the work deadline of the `batch_count` oldest batches, which are no longer in flight.
    fn acknowledge_batches(&mut self, batch_count: usize) {
        if batch_count == 0 {
            return;
        }
        if self.announced_count > 0 {
            let next = self.follower.get_chain().get_cursor(self.producer).next;
            self.output.messages.push((self.list_validators(), Message::Acknowledgement(next)));
        }
        self.announced_count = self.announced_count.saturating_sub(batch_count);
        self.unanswered_batch_count = 0;
    }

    /// Issues the receipts of `block`, and returns the payloads of the batches that this session sent.
    fn apply_block(&mut self, now: Instant, block: &Block) -> Vec<Option<StoredPayload>> {
        for entry in block.list_beacon_entries() {
            self.rounds.record_committed_entry(entry);
            self.waiting_entries.retain(|waiting| waiting.round != entry.round);
        }
        let (height, mut batch_position) = (block.get_height(), block.first_position.0);
        let apply_header = |header: &BatchHeader| {
            let mut position = batch_position;
            batch_position += u64::from(header.record_count);
            let Attachment { payload, replies } = self.stream.apply_committed_header(header)?;
            self.counters.requests_saved += replies.len() as u64;
            self.counters.records_saved += u64::from(header.record_count);
            for (record_count, reply) in replies {
                self.output
                    .receipts
                    .push((reply, Receipt { first_position: Position(position), record_count, height }));
                position += u64::from(record_count);
            }
            (self.resend_start, self.resend_delay) = (now, MIN_RESEND_DELAY);
            Some(payload)
        };
        block.list_headers().map(apply_header).collect()
    }

    /// Gives a new leader the in-flight batches, and starts a generation if one is due.
    fn follow_leader(&mut self, now: Instant) {
        let turn = self.follower.get_leader().map(|leader| (self.follower.get_view(), leader));
        if let Some((view, leader)) = turn.filter(|_| turn != self.turn) {
            self.output.former_leaders.extend(self.turn.map(|(_, former_leader)| former_leader));
            (self.turn, self.unanswered_batch_count) = (turn, 0);
            self.poller.record_progress(now);
            self.resend_batches(leader);
            self.resend_start = now;
            self.output.events.push(ChainEvent::ViewEntered { view, leader });
        }
        if self.stream.is_fence_due() {
            let sealed = wildgate_payload::seal_batch(&self.committee, &[])
                .expect("an empty batch is within every limit");
            self.send_batch(now, SealedWrites { sealed, replies: Vec::new(), draw_rounds: Vec::new() });
        }
    }

    /// Requires an open window.
    pub fn send_batch(&mut self, now: Instant, writes: SealedWrites) {
        let SealedWrites { sealed, replies, draw_rounds } = writes;
        draw_rounds.into_iter().for_each(|round| self.request_round(round));
        if !self.has_uncommitted_batch() {
            self.resend_start = now;
        }
        let entry = self.waiting_entries.pop_front_if(|_| {
            // The entries of a backlog would all fall into a new leader's first block.
            let has_entry_in_flight =
                self.stream.list_in_flight().any(|sent| !sent.get_header().beacon_entries.is_empty());
            replies.is_empty() || (self.next_entry_time <= now && !has_entry_in_flight)
        });
        if entry.is_some() {
            self.next_entry_time = now + self.block_interval * ENTRY_INTERVAL_COUNT;
        }
        self.counters.batches_sent += 1;
        self.counters.beacon_entries_submitted += u64::from(entry.is_some());
        let attachment = Attachment { payload: sealed.build_stored_payload(), replies };
        let batch = self.stream.sign_batch(now, sealed, entry, attachment).batch.clone();
        self.unanswered_batch_count += 1;
        let leader = self.follower.get_leader().map(Peer::Validator);
        self.output.messages.push((leader.into_iter().collect(), Message::Batch(batch)));
    }

    fn resend_batches(&mut self, leader: ValidatorIndex) {
        // A leader nearly always builds on the certified block, so its batches must not delay the others.
        let (certified, uncertified): (Vec<_>, _) =
            self.stream.list_in_flight().partition(|sent| self.certified_headers.contains(sent.get_header()));
        for sent in uncertified.into_iter().chain(certified) {
            self.counters.batches_resent += 1;
            self.output.messages.push((vec![Peer::Validator(leader)], Message::Batch(sent.batch.clone())));
        }
    }

    /// `indexes` are into the in-flight batches.
    fn announce_batches(&mut self, now: Instant, indexes: Range<usize>, recipients: Vec<Peer>) {
        for sent in self.stream.list_in_flight().take(indexes.end).skip(indexes.start) {
            self.output
                .messages
                .push((recipients.clone(), Message::Announcement(sent.build_announcement(now))));
        }
    }

    fn get_announcement_time(&self) -> Option<Instant> {
        let sent = self.stream.list_in_flight().nth(self.announced_count)?;
        Some(sent.send_time + self.block_interval.mul_f64(ANNOUNCEMENT_INTERVAL_COUNT))
    }

    fn get_oldest_send_time(&self) -> Option<Instant> {
        self.stream.list_in_flight().next().map(|oldest| oldest.send_time)
    }

    fn list_validators(&self) -> Vec<Peer> {
        self.committee.list_validators().map(Peer::Validator).collect()
    }

    fn request_gap(&mut self, now: Instant, claimant: ValidatorIndex) {
        let validators = self.poller.select_gap_validators(now, claimant, self.get_height().get_next());
        self.request_progress(validators);
    }

    fn request_progress(&mut self, validators: Vec<ValidatorIndex>) {
        if !validators.is_empty() {
            self.counters.progress_requests += validators.len() as u64;
            let message = Message::ProgressRequest { first_height: self.get_height().get_next() };
            self.output.messages.push((validators.into_iter().map(Peer::Validator).collect(), message));
        }
    }

    fn compute_poll_time(&self) -> Instant {
        self.poller.compute_poll_time(self.get_oldest_send_time(), self.follower.get_leader())
    }

    fn compute_resend_time(&self) -> Instant {
        let transfer_ms = self.stream.sum_in_flight_bytes() / MIN_PAYLOAD_BYTES_PER_MS;
        self.resend_start + self.resend_delay + Duration::from_millis(transfer_ms as u64)
    }

    /// When `handle_timer` has work to do.
    pub fn get_next_deadline(&self) -> Instant {
        let resend_time = self.has_uncommitted_batch().then(|| self.compute_resend_time());
        resend_time
            .into_iter()
            .chain(self.get_announcement_time())
            .fold(self.compute_poll_time(), Instant::min)
    }

    pub fn handle_timer(&mut self, now: Instant) {
        if self.compute_poll_time() <= now {
            let validators = self.poller.select_validators(now);
            self.request_progress(validators);
        }
        if self.has_uncommitted_batch() && self.compute_resend_time() <= now {
            self.follower.get_leader().into_iter().for_each(|leader| self.resend_batches(leader));
            self.announce_batches(now, 0..self.announced_count, self.list_validators());
            self.resend_delay = (self.resend_delay * 2).min(MAX_RESEND_DELAY);
            self.resend_start = now;
        }
        let first_index = self.announced_count;
        while self.get_announcement_time().is_some_and(|time| time <= now) {
            self.announced_count += 1;
        }
        self.announce_batches(now, first_index..self.announced_count, self.list_validators());
    }

    /// Makes sure that `round`, which a draw names, gets committed once it is due.
    pub fn request_round(&mut self, round: Round) {
        if !self.follower.get_chain().get_ledger().contains_round(round) {
            self.rounds.insert_draw_round(round);
        }
    }

    /// Call every `ROUND_POLL_INTERVAL`.
    pub fn poll_beacon(&mut self, unix_ms: u64) {
        if !self.stream.is_window_open() || self.waiting_entries.len() >= MAX_WAITING_ENTRY_COUNT {
            return;
        }
        let ledger = self.follower.get_chain().get_ledger();
        let actions = self.rounds.poll_rounds(unix_ms, |round| ledger.contains_round(round));
        self.waiting_entries.extend(actions.entries);
        for round in actions.requests {
            let operators = (0..OPERATOR_COUNT as u8).map(OperatorIndex).map(Peer::Operator);
            self.output.messages.push((operators.collect(), Message::AttestationRequest { round }));
        }
    }
}

#[cfg(test)]
mod tests;
