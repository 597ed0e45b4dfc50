//! Follows the chain and gets batches committed.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use wildgate_beacon::BeaconLedger;
use wildgate_consensus::{Envelope, FollowError, Follower, Now};
use wildgate_payload::SealedPayload;
use wildgate_types::{
    BatchHeader, Block, CommittedSegment, Committee, Digest, Evidence, Height, Message, Peer, Position,
    ProducerId, Progress, Round, StoredPayload, ValidatorIndex, View, WriterClock, compute_transfer_time,
};

use crate::deferral::{ReportDeferral, list_blocks};
use crate::forcing::assign_outcomes;
use crate::network_pace::NetworkPace;
use crate::pacer::SealPacer;
use crate::poller::ProgressPoller;
use crate::queue::QueueAccess;
use crate::rounds::{BeaconDuties, ROUND_POLL_INTERVAL};
use crate::sealing::BatchDraws;
use crate::share::compute_writer_spacing;
use crate::stream::BatchStream;
use crate::{
    ChainEvent, ClientCounters, ClientStatus, Commit, HeaderSigner, ProducerPhase, Receipt, SealJob,
    SealedWrites, WriteError, WriteQueue,
};

/// The transport drops messages silently, so batches that stay uncommitted are sent again.
const MIN_RESEND_DELAY: Duration = Duration::from_secs(1);
const MAX_RESEND_DELAY: Duration = Duration::from_secs(4);
/// Extends those delays by this many transfer times, because a second copy of a large backlog would only queue behind the first.
const RESEND_TRANSFER_FACTOR: f64 = 2.5;

const MAX_UNANSWERED_BATCH_COUNT: u32 = 4;
/// A batch normally commits within 1.5 block intervals. Only a later one is announced, because each
/// announcement wakes every validator.
const ANNOUNCEMENT_INTERVAL_COUNT: f64 = 1.75;
/// The blocks that make a draw ready have no deadline, so a leader could take a second for each. After this
/// many block intervals without a commit, an empty batch gives it one.
const LAG_BLOCK_INTERVAL_COUNT: u32 = 2;
/// While one batch is announced, a smaller one than this tells the validators nothing new.
const MIN_BACKLOG_PAYLOAD_BYTES: u32 = 256 << 10;
/// A second copy of a larger backlog would slow the leader that is still working on it.
const MAX_STANDBY_PAYLOAD_BYTES: usize = 512 << 10;
/// The batches that are being sealed, or that wait for the window to open.
const MAX_SEALING_BATCH_COUNT: usize = 6;

struct Attachment<Reply> {
    payload: StoredPayload,
    replies: Vec<(u32, Reply)>,
}

/// `events` must be delivered before `receipts`, so that a read after a receipt sees the record.
pub struct ProducerOutput<Reply> {
    pub events: Vec<ChainEvent>,
    pub receipts: Vec<(Reply, Receipt)>,
    pub messages: Vec<Envelope>,
    /// Each result goes to `Producer::handle_sealed_writes`.
    pub seal_jobs: Vec<SealJob<Reply>>,
    /// The batches that are still queued for these would take bandwidth from the new leader's.
    pub former_leaders: Vec<ValidatorIndex>,
    /// To be stored before `messages` leave, for the `ProducerConfig` of this writer's next process.
    pub covering_clocks: Option<Vec<WriterClock>>,
}

impl<Reply> Default for ProducerOutput<Reply> {
    fn default() -> Self {
        Self {
            events: Vec::new(),
            receipts: Vec::new(),
            messages: Vec::new(),
            seal_jobs: Vec::new(),
            former_leaders: Vec::new(),
            covering_clocks: None,
        }
    }
}

pub struct ProducerConfig {
    pub producer: ProducerId,
    pub signer: HeaderSigner,
    /// Random, so that no other process has the same fence.
    pub nonce: Digest,
    pub block_interval: Duration,
    /// The last `ProducerOutput::covering_clocks` of this writer's earlier process.
    pub covering_clocks: Vec<WriterClock>,
}

pub struct Producer<Reply> {
    committee: Arc<Committee>,
    producer: ProducerId,
    block_interval: Duration,
    network_pace: NetworkPace,
    /// See `compute_writer_spacing`.
    spacing: Duration,
    follower: Follower,
    stream: BatchStream<Attachment<Reply>>,
    deferral: ReportDeferral,
    poller: ProgressPoller,
    pacer: SealPacer,
    /// The seal jobs whose results have not arrived.
    running_job_count: usize,
    /// The sealed batches that wait for the window to open.
    sealed_batches: VecDeque<SealedWrites<Reply>>,
    /// When the next seal job is due, unless that takes an input.
    seal_time: Option<Duration>,
    beacon: BeaconDuties,
    last_commit_time: Duration,
    /// The view and the leader that the in-flight batches were sent for.
    turn: Option<(View, ValidatorIndex)>,
    /// The next leader, once it has been sent the in-flight batches because one is late.
    standby_leader: Option<ValidatorIndex>,
    /// The batches of the latest commit proof's uncommitted block.
    certified_headers: Vec<BatchHeader>,
    /// When the timeout for sending the in-flight batches again started.
    resend_start: Duration,
    resend_delay: Duration,
    /// How many of the oldest in-flight batches have been announced.
    announced_count: usize,
    /// The batches sent since the last commit of one, or since the last view change.
    unanswered_batch_count: u32,
    counters: ClientCounters,
    output: ProducerOutput<Reply>,
}

impl<Reply> Producer<Reply> {
    pub fn new(config: ProducerConfig, follower: Follower, now: Now) -> Self {
        let ProducerConfig { producer, signer, nonce, block_interval, covering_clocks } = config;
        let committee = follower.get_chain().get_committee().clone();
        let generation = follower.get_chain().get_cursor(producer).next.generation;
        let mut state = Self {
            stream: BatchStream::new(committee.clone(), producer, signer, nonce, generation),
            deferral: ReportDeferral::new(producer),
            poller: ProgressPoller::new(
                committee.get_validator_count(),
                producer,
                block_interval,
                now.elapsed,
            ),
            pacer: SealPacer::new(block_interval),
            network_pace: NetworkPace::new(committee.get_validator_count(), block_interval),
            running_job_count: 0,
            sealed_batches: VecDeque::new(),
            seal_time: None,
            beacon: BeaconDuties::new(committee.clone(), producer, covering_clocks),
            committee,
            producer,
            block_interval,
            spacing: compute_writer_spacing(producer, block_interval),
            announced_count: 0,
            unanswered_batch_count: 0,
            follower,
            last_commit_time: now.elapsed,
            turn: None,
            standby_leader: None,
            certified_headers: Vec::new(),
            resend_start: now.elapsed,
            resend_delay: MIN_RESEND_DELAY,
            counters: ClientCounters::default(),
            output: ProducerOutput::default(),
        };
        state.follow_leader(now);
        state
    }

    /// Takes the batches that are due from `queue`, and returns all effects since the last call.
    pub fn poll_output(&mut self, now: Now, queue: &mut impl QueueAccess<Reply>) -> ProducerOutput<Reply> {
        // Another writer may already have done what an empty batch would.
        if self.compute_empty_batch_delay(now) == Some(Duration::ZERO) {
            self.verify_deferred_report(now);
        }
        self.beacon.update_gate(now, self.follower.get_chain().get_ledger(), &mut queue.lock_queue().gate);
        if let ProducerPhase::Superseded { generation } = self.stream.get_phase() {
            queue.lock_queue().close_queue(WriteError::Superseded { generation });
        }
        while self.stream.is_window_open()
            && let Some(writes) = self.sealed_batches.pop_front()
        {
            queue.lock_queue().record_compression(writes.queued_bytes, writes.sealed.payload.len());
            self.send_batch(now, writes.sealed, writes.replies, writes.draws);
        }
        let queue = &mut *queue.lock_queue();
        self.seal_time = self.start_seal_jobs(now, queue);
        self.beacon.update_gate(now, self.follower.get_chain().get_ledger(), &mut queue.gate);
        self.output.covering_clocks = self.beacon.clock.take_covering_clocks();
        std::mem::take(&mut self.output)
    }

    /// Starts to seal every batch that is due. Returns when the next one is, unless that takes an input.
    fn start_seal_jobs(&mut self, now: Now, queue: &mut WriteQueue<Reply>) -> Option<Duration> {
        while self.stream.is_window_open() && self.running_job_count < MAX_SEALING_BATCH_COUNT {
            let is_sealing = self.running_job_count > 0;
            if queue.is_empty() {
                let delay = self.compute_empty_batch_delay(now).filter(|_| !is_sealing)?;
                if !delay.is_zero() {
                    return Some(now.elapsed + delay.min(ROUND_POLL_INTERVAL));
                }
            }
            if self.is_leader_stalled() && !queue.has_full_batch() {
                break;
            }
            let is_busy = is_sealing || self.has_uncommitted_batch();
            // An empty batch may decide whether a draw is late.
            let spacing = if queue.is_empty() { Duration::ZERO } else { self.spacing };
            let seal_time = self
                .pacer
                .compute_seal_time(now.elapsed, is_busy)
                .max(self.pacer.compute_spaced_time(spacing));
            if seal_time > now.elapsed && !queue.has_full_batch() {
                return Some(seal_time);
            }
            self.pacer.record_seal(now.elapsed);
            self.running_job_count += 1;
            self.output.seal_jobs.push(SealJob {
                writes: queue.take_batch(),
                releasable_round: queue.gate.get_releasable_round(),
                allow_forced_draws: self.committee.get_parameters().allow_forced_draws,
                start_time: now.elapsed,
            });
        }
        None
    }

    /// The time until a beacon entry, the clock or a draw needs a header, even without records.
    fn compute_empty_batch_delay(&self, now: Now) -> Option<Duration> {
        if self.beacon.is_header_needed(self.get_ledger()) {
            return Some(Duration::ZERO);
        }
        // The uncommitted batch has a deadline already. Without a quorum, further ones would only form a backlog.
        if self.has_uncommitted_batch() {
            return None;
        }
        let lag_delay = self.beacon.is_draw_waiting_for_lag(self.get_ledger()).then(|| {
            (self.last_commit_time + self.block_interval * LAG_BLOCK_INTERVAL_COUNT)
                .saturating_sub(now.elapsed)
        });
        self.beacon
            .clock
            .compute_header_delay(self.get_ledger(), now.unix_ms)
            .into_iter()
            .chain(lag_delay)
            .min()
    }

    fn get_ledger(&self) -> &BeaconLedger {
        self.follower.get_chain().get_ledger()
    }

    /// `writes` must be the result of the oldest seal job that has none yet.
    pub fn handle_sealed_writes(&mut self, now: Now, writes: SealedWrites<Reply>) {
        self.running_job_count -= 1;
        self.pacer.record_seal_duration(now.elapsed - writes.start_time);
        self.sealed_batches.push_back(writes);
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

    fn has_uncommitted_batch(&self) -> bool {
        self.stream.list_in_flight().next().is_some()
    }

    /// Whether further batches would only wait for the next leader, where each would cost every validator
    /// a signature check. The pending ones already run the work deadline.
    fn is_leader_stalled(&self) -> bool {
        self.unanswered_batch_count >= MAX_UNANSWERED_BATCH_COUNT
            || (!self.spacing.is_zero() && self.has_uncommitted_batch())
    }

    fn get_height(&self) -> Height {
        self.follower.get_chain().get_height()
    }

    pub fn handle_connected(&mut self, now: Now, validator: ValidatorIndex) {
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

    pub fn handle_message(&mut self, now: Now, sender: Peer, message: Message) {
        match (sender, message) {
            (Peer::Validator(sender), Message::Progress(progress))
                if !self.poller.is_penalized(now.elapsed, sender) =>
            {
                self.handle_progress(now, sender, progress);
            }
            (Peer::Validator(sender), Message::BlockInterval { interval_us }) => {
                self.block_interval =
                    self.network_pace.record_interval(sender, Duration::from_micros(interval_us.into()));
                self.pacer.block_interval = self.block_interval;
                self.poller.block_interval = self.block_interval;
            }
            (Peer::Operator(sender), Message::Attestation(attestation))
                if attestation.signer.operator == sender =>
            {
                self.beacon.insert_attestation(now, attestation);
            }
            _ => {}
        }
    }

    fn handle_progress(&mut self, now: Now, sender: ValidatorIndex, progress: Progress) {
        let hint = progress.next_proposal_delay_us.map(|delay_us| Duration::from_micros(delay_us.into()));
        let is_routine =
            self.follower.get_leader() == Some(sender) && hint.is_some() && self.is_routine(&progress);
        for (sender, progress) in self.deferral.push_report(now.elapsed, sender, progress, is_routine) {
            self.verify_report(now, sender, progress);
        }
        if let Some(delay) = hint
            && self.follower.get_leader() == Some(sender)
            && !self.poller.is_penalized(now.elapsed, sender)
        {
            self.pacer.handle_hint(now.elapsed, delay);
        }
    }

    /// Whether nothing that `progress` claims would change this writer's receipts, recipient or draws.
    fn is_routine(&self, progress: &Progress) -> bool {
        let is_relevant = |header: &BatchHeader| {
            header.producer == self.producer || self.beacon.is_header_relevant(self.get_ledger(), header)
        };
        !self.claims_later_view(&progress.evidence)
            && !list_blocks(progress).iter().flat_map(Block::list_headers).any(is_relevant)
    }

    fn claims_later_view(&self, evidence: &Evidence) -> bool {
        let epoch_length = self.committee.get_parameters().epoch_length;
        let certified = evidence.list_certificates().map(|claim| claim.vote.get_proven_view(epoch_length));
        let timed_out = evidence.timeout_certificate.iter().map(|claim| claim.view.get_next_attempt());
        certified.chain(timed_out).any(|view| view > self.follower.get_view())
    }

    fn verify_deferred_report(&mut self, now: Now) {
        if let Some((sender, progress)) = self.deferral.take_report() {
            self.verify_report(now, sender, progress);
        }
    }

    fn verify_report(&mut self, now: Now, sender: ValidatorIndex, progress: Progress) {
        let Progress { committed, evidence, next_proposal_delay_us } = progress;
        let is_valid = committed.is_none_or(|segment| self.apply_segment(now, segment))
            && self.follower.apply_evidence(&evidence).is_ok();
        self.follower.record_reporter(sender, next_proposal_delay_us.is_some());
        self.follow_leader(now);
        if !is_valid {
            self.counters.invalid_reports += 1;
            if self.follower.get_leader() == Some(sender) && self.has_uncommitted_batch() {
                let message = Message::Complaint { view: self.follower.get_view() };
                self.output.messages.push(Envelope { recipients: self.list_validators(), message });
            }
            return self.poller.penalize_validator(now.elapsed, sender);
        }
        // The claim is not verified: all that it causes is a bounded number of requests.
        let claimed_heights =
            evidence.list_certificates().filter_map(|claim| claim.vote.get_committed_height());
        if claimed_heights.max() > Some(self.get_height()) {
            self.request_gap(now, sender);
        }
    }

    /// Returns `false` if no honest validator would have sent `segment`.
    fn apply_segment(&mut self, now: Now, mut segment: CommittedSegment) -> bool {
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
        self.last_commit_time = now.elapsed;
        self.beacon.record_segment(now, self.follower.get_chain().get_ledger(), &segment);
        self.output.events.push(ChainEvent::Committed(Box::new(Commit { segment, payloads })));
        self.poller.record_progress(now.elapsed);
        true
    }

    /// Ends the work deadline of the `batch_count` oldest batches, which are no longer in flight.
    fn acknowledge_batches(&mut self, batch_count: usize) {
        if batch_count == 0 {
            return;
        }
        if self.announced_count > 0 {
            let next = self.follower.get_chain().get_cursor(self.producer).next;
            self.output.messages.push(Envelope {
                recipients: self.list_validators(),
                message: Message::Acknowledgement(next),
            });
        }
        self.announced_count = self.announced_count.saturating_sub(batch_count);
        self.standby_leader.take_if(|_| self.announced_count == 0);
        self.unanswered_batch_count = 0;
    }

    /// Issues the receipts of `block`, and returns the payloads of the batches that this producer sent.
    fn apply_block(&mut self, now: Now, block: &Block) -> Vec<Option<StoredPayload>> {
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
            self.resend_start = now.elapsed;
            self.resend_delay = MIN_RESEND_DELAY;
            Some(payload)
        };
        block.list_headers().map(apply_header).collect()
    }

    /// Gives a new leader the in-flight batches, and starts a generation if one is due.
    fn follow_leader(&mut self, now: Now) {
        let turn = self.follower.get_leader().map(|leader| (self.follower.get_view(), leader));
        if let Some((view, leader)) = turn.filter(|_| turn != self.turn) {
            self.output.former_leaders.extend(self.turn.map(|(_, former_leader)| former_leader));
            (self.turn, self.unanswered_batch_count) = (turn, 0);
            self.poller.record_progress(now.elapsed);
            if self.standby_leader.take() != Some(leader) {
                self.resend_batches(leader);
            }
            self.prepare_next_leader();
            self.resend_start = now.elapsed;
            self.output.events.push(ChainEvent::ViewEntered { view, leader });
        }
        if self.stream.is_fence_due() {
            let sealed = wildgate_payload::seal_batch(&self.committee, &[])
                .expect("an empty batch is within every limit");
            self.send_batch(now, sealed, Vec::new(), BatchDraws::default());
        }
    }

    /// Requires an open window.
    fn send_batch(&mut self, now: Now, sealed: SealedPayload, replies: Vec<(u32, Reply)>, draws: BatchDraws) {
        draws.rounds.into_iter().for_each(|round| self.request_round(round));
        if !self.has_uncommitted_batch() {
            self.resend_start = now.elapsed;
        }
        self.counters.batches_sent += 1;
        let attachment = Attachment { payload: sealed.build_stored_payload(), replies };
        let (ledger, in_flight) = (self.follower.get_chain().get_ledger(), self.stream.list_in_flight());
        let forced_outcomes = assign_outcomes(ledger, in_flight.map(|sent| sent.get_header()), &draws.keys);
        let complete_header = |header: &mut BatchHeader| {
            self.beacon.complete_header(now, ledger, draws.releasable_round, header);
            self.counters.beacon_entries_submitted += header.beacon_entries.len() as u64;
            header.forced_outcomes.extend(forced_outcomes.into_iter().chain(draws.instructions));
        };
        let batch = self.stream.sign_batch(now.elapsed, sealed, complete_header, attachment).batch.clone();
        self.unanswered_batch_count += 1;
        self.standby_leader.take_if(|_| self.stream.sum_in_flight_bytes() > MAX_STANDBY_PAYLOAD_BYTES);
        let leaders = self.follower.get_leader().into_iter().chain(self.standby_leader);
        let recipients = leaders.map(Peer::Validator).collect();
        self.output.messages.push(Envelope { recipients, message: Message::Batch(batch) });
    }

    fn resend_batches(&mut self, leader: ValidatorIndex) {
        // A leader nearly always builds on the certified block, so its batches must not delay the others.
        let (certified, uncertified): (Vec<_>, _) =
            self.stream.list_in_flight().partition(|sent| self.certified_headers.contains(sent.get_header()));
        for sent in uncertified.into_iter().chain(certified) {
            self.counters.batches_resent += 1;
            self.output.messages.push(Envelope {
                recipients: vec![Peer::Validator(leader)],
                message: Message::Batch(sent.batch.clone()),
            });
        }
    }

    /// `indexes` are into the in-flight batches.
    fn announce_batches(&mut self, now: Now, indexes: Range<usize>, recipients: Vec<Peer>) {
        for sent in self.stream.list_in_flight().take(indexes.end).skip(indexes.start) {
            self.output.messages.push(Envelope {
                recipients: recipients.clone(),
                message: Message::Announcement(sent.build_announcement(now.elapsed)),
            });
        }
    }

    fn get_announcement_time(&self) -> Option<Duration> {
        let mut unannounced = self.stream.list_in_flight().skip(self.announced_count);
        let is_large = |header: &BatchHeader| header.payload_size >= MIN_BACKLOG_PAYLOAD_BYTES;
        let sent = unannounced.find(|sent| self.announced_count == 0 || is_large(sent.get_header()))?;
        Some(sent.send_time + self.block_interval.mul_f64(ANNOUNCEMENT_INTERVAL_COUNT) + self.spacing)
    }

    /// Sends the next leader the in-flight batches while one is late, so that its first block can hold them.
    fn prepare_next_leader(&mut self) {
        let is_light = self.stream.sum_in_flight_bytes() <= MAX_STANDBY_PAYLOAD_BYTES;
        if self.announced_count > 0 && self.standby_leader.is_none() && is_light {
            self.standby_leader = self.follower.compute_next_leader();
            self.standby_leader.into_iter().for_each(|leader| self.resend_batches(leader));
        }
    }

    fn get_oldest_send_time(&self) -> Option<Duration> {
        self.stream.list_in_flight().next().map(|oldest| oldest.send_time)
    }

    fn list_validators(&self) -> Vec<Peer> {
        self.committee.list_validators().map(Peer::Validator).collect()
    }

    fn request_gap(&mut self, now: Now, claimant: ValidatorIndex) {
        let validators =
            self.poller.select_gap_validators(now.elapsed, claimant, self.get_height().get_next());
        self.request_progress(validators);
    }

    fn request_progress(&mut self, validators: Vec<ValidatorIndex>) {
        if !validators.is_empty() {
            self.counters.progress_requests += validators.len() as u64;
            let message = Message::ProgressRequest { first_height: self.get_height().get_next() };
            self.output.messages.push(Envelope {
                recipients: validators.into_iter().map(Peer::Validator).collect(),
                message,
            });
        }
    }

    fn compute_poll_time(&self) -> Duration {
        self.poller.compute_poll_time(self.get_oldest_send_time(), self.follower.get_leader())
    }

    fn compute_resend_time(&self) -> Duration {
        let transfer_time = compute_transfer_time(self.stream.sum_in_flight_bytes());
        self.resend_start + self.resend_delay + transfer_time.mul_f64(RESEND_TRANSFER_FACTOR)
    }

    /// When `handle_timer` or `poll_output` has work to do.
    pub fn get_next_deadline(&self) -> Duration {
        let resend_time = self.has_uncommitted_batch().then(|| self.compute_resend_time());
        resend_time
            .into_iter()
            .chain(self.get_announcement_time())
            .chain(self.seal_time)
            .chain(self.deferral.get_deadline())
            .chain([self.beacon.get_next_deadline()])
            .fold(self.compute_poll_time(), Duration::min)
    }

    pub fn handle_timer(&mut self, now: Now) {
        if self
            .deferral
            .get_deadline()
            .is_some_and(|deadline| deadline.min(self.compute_poll_time()) <= now.elapsed)
        {
            self.verify_deferred_report(now);
        }
        let (ledger, can_submit) = (self.follower.get_chain().get_ledger(), self.stream.is_window_open());
        self.beacon.handle_timer(now, ledger, can_submit, &mut self.output.messages);
        if self.compute_poll_time() <= now.elapsed {
            let validators = self.poller.select_validators(now.elapsed);
            self.request_progress(validators);
        }
        if self.has_uncommitted_batch() && self.compute_resend_time() <= now.elapsed {
            self.follower.get_leader().into_iter().for_each(|leader| self.resend_batches(leader));
            self.announce_batches(now, 0..self.announced_count, self.list_validators());
            self.resend_delay = (self.resend_delay * 2).min(MAX_RESEND_DELAY);
            self.resend_start = now.elapsed;
        }
        let first_index = self.announced_count;
        while self.get_announcement_time().is_some_and(|time| time <= now.elapsed) {
            self.announced_count += 1;
        }
        self.announce_batches(now, first_index..self.announced_count, self.list_validators());
        self.prepare_next_leader();
    }

    /// Makes sure that `round`, which a draw names, gets committed once it is due.
    pub fn request_round(&mut self, round: Round) {
        self.beacon.insert_draw_round(self.follower.get_chain().get_ledger(), round);
    }

    /// Call when an operator connects: it stores nothing, so it has to learn which on-demand rounds are closed.
    pub fn send_closure(&mut self) {
        self.output.messages.extend(self.beacon.build_closure_envelope());
    }
}

#[cfg(test)]
mod tests;
