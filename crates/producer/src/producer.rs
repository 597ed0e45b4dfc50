//! Routes a producer's inputs to its parts, and sends its batches to the leader.

mod handover;
mod lease;
mod reports;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use wildgate_beacon::{
    BatchRounds, BeaconLedger, ClockReturnDetector, CommitTime, CutoffCollector, DrawGate, RoundJump,
};
use wildgate_consensus::{Envelope, LightClient, Now};
use wildgate_payload::SealedPayload;
use wildgate_types::{
    BatchHeader, Committee, CutoffRequest, Digest, ForcedOutcome, Height, Message, OperatorIndex, Peer,
    ProducerId, Progress, Round, StoredPayload, Timeout, ValidatorIndex,
};

use crate::batcher::{Batcher, SealConditions};
use crate::deferral::ReportDeferral;
use crate::delivery::Delivery;
use crate::forcing::assign_outcomes;
use crate::monitor::LeaderMonitor;
use crate::poller::{INITIAL_POLL_WIDTH, ProgressPoller};
use crate::queue::QueueAccess;
use crate::rounds::{BeaconSubmitter, build_operator_envelope};
use crate::sealing::BatchDraws;
use crate::share::compute_producer_spacing;
use crate::stream::BatchStream;
use crate::{
    ChainEvent, ClientCounters, ClientStatus, HeaderSigner, ProducerPhase, Receipt, SealJob, SealedWrites,
    WriteError,
};

/// The blocks that make a draw ready have no deadline, so a leader could take a second for each. After this
/// many block intervals without a commit, an empty batch gives it one.
const LAG_BLOCK_FACTOR: u32 = 2;

struct Attachment<Reply> {
    payload: StoredPayload,
    replies: Vec<(u32, Reply)>,
    draw_rounds: BTreeSet<Round>,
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
    /// To be stored before `messages` leave, for the `ProducerConfig` of this producer's next process.
    pub commit_times: Option<Vec<CommitTime>>,
}

impl<Reply> Default for ProducerOutput<Reply> {
    fn default() -> Self {
        Self {
            events: Vec::new(),
            receipts: Vec::new(),
            messages: Vec::new(),
            seal_jobs: Vec::new(),
            former_leaders: Vec::new(),
            commit_times: None,
        }
    }
}

pub struct ProducerConfig {
    pub producer: ProducerId,
    pub signer: HeaderSigner,
    /// Random, so that no other process has the same fence.
    pub nonce: Digest,
    pub block_interval: Duration,
    /// Whether the first fence takes the write lease.
    pub takes_lease: bool,
    /// The last `ProducerOutput::commit_times` of this producer's earlier process, with their ages at the start of this one.
    pub commit_times: Vec<CommitTime>,
}

pub struct Producer<Reply> {
    committee: Arc<Committee>,
    producer: ProducerId,
    light_client: LightClient,
    stream: BatchStream<Attachment<Reply>>,
    batcher: Batcher<Reply>,
    delivery: Delivery,
    monitor: LeaderMonitor,
    deferral: ReportDeferral,
    poller: ProgressPoller,
    beacon: BeaconSubmitter,
    return_detector: ClockReturnDetector,
    /// The status shows `ProducerPhase::Fencing` until the chain has this jump.
    round_jump: Option<RoundJump>,
    /// When the validators are next asked for the queue's `awaited_height`.
    awaited_poll_time: Option<Duration>,
    last_commit_time: Duration,
    counters: ClientCounters,
    output: ProducerOutput<Reply>,
}

impl<Reply> Producer<Reply> {
    pub fn new(config: ProducerConfig, light_client: LightClient, now: Now) -> Self {
        let ProducerConfig { producer, signer, nonce, block_interval, takes_lease, commit_times } = config;
        let committee = light_client.get_chain().get_committee().clone();
        let generation = light_client.get_chain().get_cursor(producer).next.generation;
        let spacing = compute_producer_spacing(producer, block_interval);
        let mut state = Self {
            stream: BatchStream::new(committee.clone(), producer, signer, nonce, generation),
            deferral: ReportDeferral::new(producer),
            poller: ProgressPoller::new(committee.get_validator_count(), producer, now.elapsed),
            batcher: Batcher::new(block_interval, spacing, &committee),
            delivery: Delivery::default(),
            monitor: LeaderMonitor::new(committee.clone(), block_interval, spacing),
            beacon: BeaconSubmitter::new(
                committee.clone(),
                producer,
                CutoffCollector::new(producer, now.elapsed, commit_times),
            ),
            return_detector: ClockReturnDetector::default(),
            round_jump: None,
            committee,
            producer,
            light_client,
            awaited_poll_time: None,
            last_commit_time: now.elapsed,
            counters: ClientCounters::default(),
            output: ProducerOutput::default(),
        };
        if takes_lease {
            state.stream.request_lease();
        }
        state.follow_leader(now);
        state
    }

    /// For a restored network. Call it before any other input.
    pub fn request_round_jump(&mut self, seed: u64) {
        self.round_jump = RoundJump::new(seed, self.get_ledger());
    }

    /// Follows `update_lease`, which can reset the gate.
    fn advance_round_jump(&mut self, queue: &mut impl QueueAccess<Reply>) {
        let (closed_round, phase) = (self.get_ledger().get_clock_round(), self.stream.get_phase());
        let Some(jump) = self.round_jump.as_mut().filter(|_| phase == ProducerPhase::Active) else { return };
        match jump.poll_target_round(closed_round) {
            Some(round) => queue.lock_queue().gate.close_round(round),
            None => self.round_jump = None,
        }
    }

    /// Takes the batches that are due from `queue`, and returns all effects since the last call.
    pub fn poll_output(&mut self, now: Now, queue: &mut impl QueueAccess<Reply>) -> ProducerOutput<Reply> {
        let (ledger, phase) = (self.light_client.get_chain().get_ledger(), self.stream.get_phase());
        let holder = self.light_client.get_chain().find_lease_holder();
        self.beacon.cutoffs.set_lease_holder(holder.map(|(holder, _)| holder));
        self.beacon.request_cutoffs(now, ledger, phase == ProducerPhase::Active, &mut self.output.messages);
        // Another producer may already have done what an empty batch would.
        if self.compute_empty_batch_delay(now) == Some(Duration::ZERO) {
            self.verify_deferred_report(now);
        }
        let awaited_height = queue.lock_queue().awaited_height;
        self.fetch_awaited_commit(now, awaited_height);
        self.update_lease(now, queue);
        self.advance_round_jump(queue);
        self.beacon.update_gate(
            now,
            self.light_client.get_chain().get_ledger(),
            &mut queue.lock_queue().gate,
        );
        if let ProducerPhase::Superseded { generation } = self.stream.get_phase() {
            queue.lock_queue().close_queue(WriteError::Superseded { generation });
        }
        self.deliver_batches(now);
        while self.stream.is_window_open()
            && let Some((writes, queue_time)) = self.batcher.take_sealed_writes()
        {
            queue.lock_queue().record_compression(writes.queued_bytes, writes.sealed.payload.len());
            // A longer wait was for the window or for an earlier leader.
            let start_time = now.elapsed.saturating_sub(queue_time.min(self.monitor.get_block_interval()));
            self.send_batch(now, start_time, writes.sealed, writes.replies, writes.draws);
        }
        if let Some(notice) = self.delivery.poll_backlog_notice(self.stream.sum_in_flight_bytes()) {
            self.broadcast_message(notice);
        }
        self.advance_monitor(now);
        self.deliver_batches(now);
        self.update_transfer_notice(now);
        self.update_standby(now);
        let conditions = self.stream.is_window_open().then(|| SealConditions {
            now: now.elapsed,
            block_interval: self.monitor.get_block_interval(),
            has_uncommitted_batch: self.has_uncommitted_batch(),
            empty_batch_delay: self.compute_empty_batch_delay(now),
        });
        let queue = &mut *queue.lock_queue();
        let forced_keys = self.get_ledger().get_pending_outcomes().keys();
        if !queue.forced_keys.iter().eq(forced_keys.clone()) {
            queue.forced_keys = forced_keys.cloned().collect();
        }
        self.batcher.start_seal_jobs(conditions, queue, &mut self.output.seal_jobs);
        self.beacon.update_gate(now, self.light_client.get_chain().get_ledger(), &mut queue.gate);
        self.output.commit_times = self.beacon.cutoffs.take_commit_times();
        std::mem::take(&mut self.output)
    }

    /// Reopens the rounds of a clock step beyond `confirmed_ms`, once the clock has returned and the operators have
    /// reported that those rounds are not public. `confirmed_ms` must have been read after `now`.
    pub fn reopen_rounds(&mut self, now: Now, confirmed_ms: u64, queue: &mut impl QueueAccess<Reply>) {
        let ledger = self.light_client.get_chain().get_ledger();
        let return_ms = self.return_detector.detect_return(ledger.get_policy(), now.unix_ms, confirmed_ms);
        if let Some(send_time_us) = self.return_detector.poll_report_request(now.elapsed) {
            // It stores nothing, and its reply has the operator's `max_due_round`.
            let request = CutoffRequest { producer: self.producer, send_time_us, queries: Vec::new() };
            self.output.messages.push(build_operator_envelope(Message::CutoffRequest(request)));
        }
        let Some(confirmed_ms) = return_ms else { return };
        self.beacon.clock.limit_round(ledger.get_due_round(confirmed_ms));
        queue.lock_queue().gate = DrawGate::new(ledger, confirmed_ms);
    }

    /// `reopen_rounds` must have had a time that was read after `operator` connected.
    pub fn record_operator_connection(&mut self, operator: OperatorIndex) {
        self.return_detector.record_connection(operator);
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
            (self.last_commit_time + self.monitor.get_block_interval() * LAG_BLOCK_FACTOR)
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
        self.light_client.get_chain().get_ledger()
    }

    /// `writes` must be the result of the oldest seal job that has none yet.
    pub fn handle_sealed_writes(&mut self, now: Now, writes: SealedWrites<Reply>) {
        self.batcher.insert_sealed_writes(now.elapsed, writes);
    }

    pub fn get_status(&self) -> ClientStatus {
        let (lease, lease_batch_count) = self.describe_lease();
        ClientStatus {
            phase: match self.stream.get_phase() {
                ProducerPhase::Active if self.round_jump.is_some() => ProducerPhase::Fencing,
                phase => phase,
            },
            lease,
            lease_batch_count,
            committed_height: self.get_height(),
            view: self.light_client.get_view(),
            leader: self.light_client.get_leader(),
            has_maximum_window: self.delivery.window.is_at_maximum(),
            counters: self.counters,
            round_rescan_count: self.beacon.round_rescan_count,
            required_payload_height: self.beacon.cutoffs.get_required_payload_height(),
        }
    }

    fn has_uncommitted_batch(&self) -> bool {
        self.stream.list_in_flight().next().is_some()
    }

    fn get_height(&self) -> Height {
        self.light_client.get_chain().get_height()
    }

    /// `round_trip` is the time on the wire to a quorum of validators.
    /// Without the backoff. It follows the time in which a quorum answers a probe.
    pub fn get_base_timeout(&self) -> Duration {
        self.monitor.get_block_interval()
    }

    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.monitor.set_round_trip(round_trip);
    }

    /// For work of a new leader that probes do not measure; see `CommitDeadline::with_relay_delay`.
    pub fn set_view_start_delay(&mut self, delay: Duration) {
        self.monitor.view_start_delay = delay;
    }

    pub fn handle_connected(&mut self, now: Now, validator: ValidatorIndex) {
        self.poller.end_absence(now.elapsed, validator, self.get_height());
        self.poller.set_connected(validator, true);
        // Batches may have been lost with an earlier connection, so `update_standby` sends them again.
        self.delivery.standby.take_if(|standby| standby.validator == validator);
        self.output.messages.extend(self.beacon.build_preview_envelope(validator));
        if self.light_client.get_leader() == Some(validator) {
            self.resend_batches(now);
        }
        // A new process learns the chain from the first few validators that it reaches.
        if self.stream.get_phase() == ProducerPhase::Fencing
            && self.poller.count_connected() <= INITIAL_POLL_WIDTH
        {
            self.request_gap(validator);
        }
    }

    pub fn handle_disconnected(&mut self, validator: ValidatorIndex) {
        self.poller.start_absence(validator, self.get_height());
        self.poller.set_connected(validator, false);
        self.delivery.standby.take_if(|standby| standby.validator == validator);
    }

    pub fn handle_message(&mut self, now: Now, sender: Peer, message: Message) {
        if matches!(message, Message::Progress(_) | Message::Heartbeat)
            && self.light_client.get_leader().map(Peer::Validator) == Some(sender)
        {
            self.poller.record_leader_message(now.elapsed);
        }
        match (sender, message) {
            (Peer::Validator(sender), Message::Progress(progress))
                if !self.poller.is_penalized(now.elapsed, sender) =>
            {
                self.handle_progress(now, sender, progress);
            }
            // It can neither lead nor answer a poll.
            (Peer::Validator(sender), Message::Recovering { .. }) => {
                self.poller.penalize_validator(now.elapsed, sender);
            }
            (Peer::Validator(sender), Message::ProbeReply { probe_id, view, signature, status }) => {
                if self.light_client.get_leader() == Some(sender) {
                    self.delivery.forwarder = None;
                }
                // The leader's latest certificate decides whether the arriving message is a repeated proposal.
                if status.is_receiving {
                    self.verify_deferred_report(now);
                }
                self.monitor.record_probe_status(sender, probe_id, view, status);
                if let Some(signature) = signature {
                    self.monitor.insert_share(sender, view, signature);
                }
                self.monitor.record_probe_reply(now.elapsed, sender, probe_id);
            }
            (Peer::Validator(sender), Message::Timeout(Timeout { view, signature, sync_info })) => {
                if view > self.light_client.get_view() && !self.poller.is_penalized(now.elapsed, sender) {
                    self.handle_progress(
                        now,
                        sender,
                        Progress { committed: None, sync_info, next_proposal_delay_us: None },
                    );
                }
                self.monitor.insert_share(sender, view, signature);
                self.monitor.record_timeout(now.elapsed, sender, view);
            }
            (Peer::Validator(sender), Message::PreviewVerified { round }) => {
                self.beacon.record_preview_reply(now, sender, round);
            }
            (Peer::Operator(sender), Message::Attestation(attestation, _))
                if attestation.signer.operator == sender =>
            {
                self.beacon.insert_attestation(now, attestation);
            }
            (Peer::Operator(sender), Message::CutoffReply(reply)) => {
                let policy = self.get_ledger().get_policy();
                self.return_detector.record_report(policy, sender, reply.send_time_us, reply.max_due_round);
                self.beacon.cutoffs.record_reply(now.elapsed, sender, reply);
            }
            _ => {}
        }
    }

    /// Gives a new leader the in-flight batches, and starts a generation if one is due.
    fn follow_leader(&mut self, now: Now) {
        let view_and_leader =
            self.light_client.get_leader().map(|leader| (self.light_client.get_view(), leader));
        if let Some((view, leader)) =
            view_and_leader.filter(|_| view_and_leader != self.monitor.get_view_and_leader())
        {
            self.output
                .former_leaders
                .extend(self.monitor.get_view_and_leader().map(|(_, former_leader)| former_leader));
            let standby = self.delivery.standby.take_if(|standby| standby.validator == leader);
            self.output.former_leaders.extend(self.delivery.standby.take().map(|unused| unused.validator));
            let delivery_time = standby.map_or(now.elapsed, |standby| standby.start_time);
            self.monitor.end_view(now.elapsed, view, self.stream.get_oldest());
            self.monitor.start_view(now.elapsed, view, leader, delivery_time);
            self.batcher.record_progress();
            self.poller.record_progress(now.elapsed);
            self.start_delivery(view, standby.is_some());
            self.announce_transfer(now, leader);
            self.send_handover(now, standby.is_some());
            self.output.events.push(ChainEvent::ViewEntered { view, leader });
        }
        if self.stream.is_fence_due() {
            self.send_empty_batch(now, BatchDraws::default());
        }
    }

    fn send_empty_batch(&mut self, now: Now, draws: BatchDraws) {
        let sealed =
            wildgate_payload::seal_batch(&self.committee, &[]).expect("an empty batch is within every limit");
        self.send_batch(now, now.elapsed, sealed, Vec::new(), draws);
    }

    fn list_uncommitted_headers(&self) -> impl Iterator<Item = &BatchHeader> {
        self.stream.list_in_flight().map(|sent| sent.get_header())
    }

    fn list_forced_outcomes(&self, draw_keys: &[(u32, String)]) -> Vec<ForcedOutcome> {
        let draw_keys = if self.stream.holds_lease() { draw_keys } else { &[] };
        assign_outcomes(self.get_ledger(), self.list_uncommitted_headers(), draw_keys)
    }

    /// Requires an open window. The batch's first request arrived at `start_time`.
    fn send_batch(
        &mut self,
        now: Now,
        start_time: Duration,
        sealed: SealedPayload,
        replies: Vec<(u32, Reply)>,
        draws: BatchDraws,
    ) {
        draws.rounds.iter().for_each(|&round| self.request_round(round));
        if !self.has_uncommitted_batch() {
            self.delivery.restart_timer(now.elapsed);
        }
        self.counters.batches_sent += 1;
        let attachment = Attachment {
            payload: sealed.build_stored_payload(),
            replies,
            draw_rounds: draws.rounds.into_iter().collect(),
        };
        let (ledger, forced_outcomes) =
            (self.light_client.get_chain().get_ledger(), self.list_forced_outcomes(&draws.keys));
        let complete_header = |header: &mut BatchHeader| {
            self.beacon.complete_header(now, ledger, draws.releasable_round, header);
            self.counters.beacon_entries_submitted += header.beacon_entries.len() as u64;
            header.forced_outcomes.extend(forced_outcomes.into_iter().chain(draws.instructions));
        };
        self.stream.sign_batch(start_time, sealed, complete_header, attachment);
        self.deliver_batches(now);
    }

    /// No leader is known, and so none has a deadline, while the blocks that determine it are missing.
    fn compute_poll_time(&self) -> Duration {
        self.poller.compute_poll_time(
            self.light_client.get_leader().is_none().then(|| self.monitor.get_block_interval()),
        )
    }

    fn compute_resend_time(&self) -> Option<Duration> {
        let (backlog_bytes, block_interval) =
            (self.stream.sum_in_flight_bytes(), self.monitor.get_block_interval());
        self.has_uncommitted_batch().then(|| self.delivery.compute_resend_time(backlog_bytes, block_interval))
    }

    /// Whether the probe with `probe_id` still lacks a quorum of replies.
    pub fn is_probe_open(&self, probe_id: u64) -> bool {
        self.monitor.is_probe_open(probe_id)
    }

    /// When `handle_timer` or `poll_output` has work to do.
    pub fn get_next_deadline(&self) -> Duration {
        let optional_times = [
            self.compute_resend_time(),
            self.monitor.get_next_deadline(),
            self.monitor.transfer.announcer.get_repeat_time(),
            self.batcher.get_next_deadline(),
            self.deferral.get_deadline(),
            self.awaited_poll_time,
            self.return_detector.get_next_deadline(),
        ];
        let poll_time = self.compute_poll_time().min(self.beacon.get_next_deadline());
        optional_times.into_iter().flatten().fold(poll_time, Duration::min)
    }

    pub fn handle_timer(&mut self, now: Now) {
        if self
            .deferral
            .get_deadline()
            .is_some_and(|deadline| deadline.min(self.compute_poll_time()) <= now.elapsed)
        {
            self.verify_deferred_report(now);
        }
        let (ledger, can_submit) = (self.light_client.get_chain().get_ledger(), self.stream.is_window_open());
        self.beacon.handle_timer(now, ledger, can_submit, &mut self.output.messages);
        if self.compute_poll_time() <= now.elapsed {
            let validators = self.poller.select_validators(now.elapsed);
            self.request_progress(validators);
        }
        if self.compute_resend_time().is_some_and(|time| time <= now.elapsed) {
            self.resend_batches(now);
            self.forward_batches();
        }
    }

    fn broadcast_message(&mut self, message: Message) {
        let recipients = self.committee.list_validators().map(Peer::Validator).collect();
        self.output.messages.push(Envelope { recipients, message });
    }

    fn advance_monitor(&mut self, now: Now) {
        while let Some(view_and_leader @ (view, leader)) = self.monitor.get_view_and_leader() {
            // Skipping more than `f` leaders in an epoch could skip every honest one forever.
            let may_skip = view.attempt as usize <= self.committee.get_fault_limit();
            if may_skip
                && (self.poller.is_disconnected(leader) || self.poller.is_penalized(now.elapsed, leader))
            {
                self.monitor.depose_leader(now.elapsed);
            }
            let message =
                self.monitor.advance_view(now.elapsed, self.stream.get_oldest(), &mut self.light_client);
            self.follow_leader(now);
            match message {
                Some(message @ Message::SyncInfo(_)) => self.broadcast_timeout_certificate(message),
                Some(probe) => self.broadcast_message(probe),
                None => {}
            }
            if self.monitor.get_view_and_leader() == Some(view_and_leader) {
                return;
            }
        }
    }

    /// Makes sure that `round`, which a draw names, gets committed once it is due.
    pub fn request_round(&mut self, round: Round) {
        self.beacon.insert_draw_round(self.light_client.get_chain().get_ledger(), round);
    }

    /// `rounds` must include the batches at the status's `required_payload_height`.
    pub fn set_batch_rounds(&mut self, rounds: BatchRounds) {
        self.beacon.cutoffs.set_batch_rounds(&rounds);
    }

    /// Call when an operator connects: it stores no closure, so it has to learn which on-demand rounds are closed.
    pub fn send_closure(&mut self) {
        self.output.messages.extend(self.beacon.build_closure_envelope());
    }
}

#[cfg(test)]
mod tests;
