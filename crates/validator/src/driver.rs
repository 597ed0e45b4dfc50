//! The voting thread's poll loop: passes inputs to the state machine, and applies its outputs in a safe order.
//!
//! A follower's block takes five system calls: one poll, read and send, and the submission and completion of a durable write.

mod relaying;

use std::cell::LazyCell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use tokio::sync::watch;
use wildgate_adversary::Participant;
use wildgate_consensus::{
    ChainState, Envelope, GroupCommit, Input, Now, Output, Phase, ReplicaConfig, Restored,
};
use wildgate_directives::NodeFaults;
use wildgate_node::allocator::run_with_free_lists;
use wildgate_node::heap::trim_heap;
use wildgate_node::timing_log;
use wildgate_node::{NodeConfig, ThreadPriority, get_unix_time_ms, run_at_low_priority, run_at_priority};
use wildgate_relay::RelayLayer;
use wildgate_shards::{RequestQueue, ShardRequest};
use wildgate_storage::{LogReader, run_with_offloaded_fsyncs};
use wildgate_transport::{DialPriority, Poller, RoundTripSampler, TransportEvent};
use wildgate_types::limits::MAX_URGENT_SYNC_BLOCK_COUNT;
use wildgate_types::{
    Block, BlockData, CommittedSegment, Committee, Height, HintingSigner, LogRecord, Message, Peer,
    ProducerId, SyncResponse, ValidatorIndex, VoteSigner, WriterMacKey,
};

pub(crate) use self::relaying::create_relay_layer;
use crate::Validator;
use crate::entry_checks::EntryChecks;
use crate::events::EventRecorder;
use crate::leader_forecast::LeaderForecast;
use crate::report::DriverStatus;
use crate::requests::DriverRequest;
use crate::segment_reads::SegmentReads;

/// This many of a leader's successors already have its priority.
const PROMOTED_SUCCESSOR_COUNT: usize = 3;
/// A record that needs no fsync waits this long for the next vote's write. A write of its own would dirty the page
/// cache, and the next fsync would then need the writeback throttle for its data too. See `journal/fsync-offload.md`.
const MAX_WRITE_DELAY: Duration = Duration::from_millis(500);

pub(crate) struct Driver {
    validator: Arc<Validator>,
    participant: Participant,
    relay_layer: Option<Box<RelayLayer>>,
    poller: Poller,
    faults: watch::Receiver<NodeFaults>,
    shard_requests: RequestQueue,
    group_commit: GroupCommit,
    /// When the records that are only in memory are written, unless an fsync comes first.
    write_deadline: Option<Duration>,
    entry_checks: EntryChecks,
    segment_reads: SegmentReads,
    /// The start of the current pass, if it has had a proposal.
    proposal_time: Option<Duration>,
    forecast: LeaderForecast,
    start_time: Instant,
    round_trip_sampler: RoundTripSampler,
    status: Option<DriverStatus>,
    is_hostile: bool,
    /// `NodeFaults::catch_up_height`, until it has been reported.
    catch_up_height: Option<Height>,
    recorder: EventRecorder,
}

fn read_clock(start_time: Instant) -> Now {
    Now { elapsed: start_time.elapsed(), unix_ms: get_unix_time_ms() }
}

fn has_bulk_segment(message: &Message) -> bool {
    matches!(message, Message::SyncResponse(SyncResponse { committed: Some(segment), .. })
        if segment.blocks.len() as u64 > MAX_URGENT_SYNC_BLOCK_COUNT || segment.is_full())
}

pub(crate) fn create_participant(
    config: &NodeConfig,
    committee: &Arc<Committee>,
    index: ValidatorIndex,
    log: &LogReader,
    chain: ChainState,
    is_local_network: bool,
    start_time: Instant,
) -> anyhow::Result<Participant> {
    let signer = VoteSigner::new(committee.get_format_version(), &config.keys.bls)
        .context("keys.bls is not a valid secret key")?;
    let replica_config = ReplicaConfig {
        committee: committee.clone(),
        index,
        signer: if is_local_network { Box::new(HintingSigner(signer)) } else { Box::new(signer) },
        mac_keys: WriterMacKey::derive_keys(committee, Peer::Validator(index), &config.keys),
        tuning: config.tuning,
        nonce: rand::random(),
        is_first_start: config.is_first_start && !config.was_network_ready,
    };
    let restored =
        Restored { chain, voting_state: log.get_voting_state(), uncommitted: log.list_uncommitted_blocks() };
    Ok(Participant::new(replica_config, restored, log, read_clock(start_time)))
}

impl Driver {
    pub fn new(
        validator: Arc<Validator>,
        participant: Participant,
        relay_layer: Option<Box<RelayLayer>>,
        start_time: Instant,
        poller: Poller,
        faults: watch::Receiver<NodeFaults>,
    ) -> Self {
        let mut driver = Self {
            recorder: EventRecorder::new(&validator, &participant),
            forecast: LeaderForecast::default(),
            validator,
            participant,
            relay_layer,
            poller,
            faults,
            shard_requests: RequestQueue::default(),
            group_commit: GroupCommit::default(),
            write_deadline: None,
            entry_checks: EntryChecks::default(),
            segment_reads: SegmentReads::new(),
            proposal_time: None,
            start_time,
            round_trip_sampler: RoundTripSampler::default(),
            status: None,
            is_hostile: false,
            catch_up_height: None,
        };
        driver.apply_faults();
        driver
    }

    /// A leader takes as much CPU time as many followers, so at their priority it would wait for all of them, and for
    /// those of other networks. No thread can raise its priority again, so this one leads and a lower one follows.
    /// The change comes before the view, whose deadline would otherwise pass while the lower thread waits for a core.
    pub fn run_event_loop(mut self, early_events: Vec<TransportEvent>) -> anyhow::Result<()> {
        self.handle_input(Input::Timer)?;
        early_events.into_iter().try_for_each(|event| self.handle_transport_event(event))?;
        self.update_forecast();
        loop {
            self.run_role(true)?;
            let run_follower = || run_with_offloaded_fsyncs(|| run_with_free_lists(|| self.run_role(false)));
            let result = run_at_priority("voting", ThreadPriority::Follower, run_follower);
            // At the limit on threads, this thread follows too.
            result.unwrap_or_else(|_| self.run_role(false))?;
        }
    }

    fn run_role(&mut self, is_own_view_near: bool) -> anyhow::Result<()> {
        while is_own_view_near == (self.forecast.get_own_view_distance() <= PROMOTED_SUCCESSOR_COUNT) {
            self.finish_group_commit()?;
            // One response per pass, so that a proposal waits for at most one.
            if !self.shard_requests.is_empty() {
                self.serve_shard_request();
            }
            let deadline = if self.shard_requests.is_empty() {
                let deadline = self.participant.get_next_deadline().min(self.get_relay_deadline());
                deadline.min(self.write_deadline.unwrap_or(Duration::MAX))
            } else {
                Duration::ZERO
            };
            let timeout = deadline.saturating_sub(self.start_time.elapsed());
            self.poller.poll_sockets(timeout).context("cannot poll the peers")?;
            timing_log::start_steps();
            self.run_pass()?;
        }
        Ok(())
    }

    fn run_pass(&mut self) -> anyhow::Result<()> {
        let now = self.start_time.elapsed();
        if self.validator.requests.take_request(DriverRequest::ApplyFaults) {
            self.handle_request(DriverRequest::ApplyFaults)?;
        }
        while let Some(entries) = self.entry_checks.take_valid_entries() {
            self.handle_input(Input::EntriesVerified(entries))?;
        }
        // Messages come before the timer: after a stall they may show that the view is healthy.
        while let Some(event) = self.poller.take_event() {
            if matches!(event, TransportEvent::Message(_, Message::Proposal(_))) {
                self.proposal_time = Some(now);
            }
            self.handle_transport_event(event)?;
            if self.group_commit.is_overdue(|| self.start_time.elapsed()) {
                self.finish_group_commit()?;
            }
        }
        if now >= self.participant.get_next_deadline() {
            self.handle_input(Input::Timer)?;
        }
        self.handle_relay_timer(now)?;
        // No vote waits for the rest.
        self.finish_group_commit()?;
        if self.write_deadline.take_if(|deadline| *deadline <= now).is_some() {
            self.validator.log.lock().write_tail()?;
        }
        self.update_forecast();
        for request in self.validator.requests.take_requests() {
            self.handle_request(request)?;
        }
        while let Some(input) = self.segment_reads.take_input() {
            self.handle_input(input)?;
        }
        if let Some(round_trip) = self.round_trip_sampler.poll_sample(now, &self.validator.transport) {
            self.relay_layer.iter_mut().for_each(|layer| layer.set_round_trip(round_trip));
            self.handle_input(Input::RoundTripMeasured(round_trip))?;
        }
        if self.catch_up_height > Some(self.participant.get_chain().get_height()) {
            self.handle_input(Input::ReadRequested)?;
        }
        let reached_height =
            self.catch_up_height.take_if(|height| *height <= self.participant.get_chain().get_height());
        if reached_height.is_some() {
            self.validator.status.send_modify(|_| {});
        }
        Ok(())
    }

    /// Without a mesh, the next leader connects to all validators, or else to its relays.
    fn update_forecast(&mut self) {
        if !self.forecast.update_distance(&self.participant) {
            return;
        }
        let peers = self.plan_relay_connections();
        let Validator { committee, transport, .. } = &*self.validator;
        if !transport.has_mesh() {
            let is_next = self.forecast.get_own_view_distance() <= 1;
            let peers = peers.unwrap_or_else(|| committee.list_validators().filter(|_| is_next).collect());
            transport
                .hold_connections(&peers, if is_next { DialPriority::Urgent } else { DialPriority::Normal });
        }
    }

    #[cold]
    fn handle_request(&mut self, request: DriverRequest) -> anyhow::Result<()> {
        let result = match request {
            DriverRequest::ApplyFaults => {
                self.apply_faults();
                self.handle_input(Input::Timer)
            }
            DriverRequest::FinishRepair => self.handle_input(Input::ShardsRepaired),
            DriverRequest::VerifyChain => {
                self.handle_input(Input::ReadRequested)?;
                self.validator.chain_verified.notify_waiters();
                Ok(())
            }
        };
        self.validator.report_flag.record_change();
        result
    }

    fn apply_faults(&mut self) {
        let NodeFaults { hostility, has_been_hostile, catch_up_height, .. } = self.faults.borrow().clone();
        if has_been_hostile {
            self.participant.mark_key_shared();
        }
        self.catch_up_height = Some(catch_up_height);
        self.is_hostile = !hostility.behaviors.is_empty();
        self.participant.set_hostility(hostility);
        *self.validator.forger.lock() = self.participant.get_response_forger();
        *self.validator.history_requests.forger.lock() = self.participant.get_history_forger();
    }

    fn handle_transport_event(&mut self, event: TransportEvent) -> anyhow::Result<()> {
        if let TransportEvent::Message(Peer::Producer(sender), _) = event {
            self.validator.copy_fetcher.record_message(sender);
        }
        let input = match event {
            TransportEvent::Message(peer, Message::ShardRequest { request_id, heights }) => {
                self.shard_requests.push_request(ShardRequest { peer, request_id, heights });
                return Ok(());
            }
            TransportEvent::Message(sender, Message::ShardResponse { request_id, blocks }) => {
                let Validator { fetcher, own_shard_fetcher, .. } = &*self.validator;
                match sender {
                    Peer::Producer(producer) => {
                        own_shard_fetcher.handle_response(producer, request_id, blocks)
                    }
                    _ => fetcher.handle_response(sender, request_id, blocks),
                }
                return Ok(());
            }
            TransportEvent::Message(
                Peer::Producer(sender),
                Message::PayloadResponse { request_id, payload },
            ) => {
                self.validator.copy_fetcher.handle_response(sender, request_id, payload);
                return Ok(());
            }
            TransportEvent::Message(peer, Message::HistoryRequest { request_id, query }) => {
                self.validator.history_requests.push_request(peer, request_id, query);
                return Ok(());
            }
            TransportEvent::Message(sender, Message::HistoryResponse { request_id, reply }) => {
                self.validator.history_fetcher.handle_response(sender, request_id, reply);
                return Ok(());
            }
            TransportEvent::Message(peer, message) if self.is_bulk_sync(&message) => {
                self.announce_bulk_sync();
                // A segment takes about 4 MiB, which would otherwise stay resident until the end of the sync.
                return run_at_low_priority(|| {
                    self.handle_input(Input::Message(peer, message)).map(|()| trim_heap())
                })?;
            }
            TransportEvent::Message(peer @ Peer::Producer(_), Message::Batch(mut batch)) => {
                wildgate_payload::expand_batch(&self.validator.committee, &mut batch);
                Input::Message(peer, Message::Batch(batch))
            }
            TransportEvent::Message(peer @ Peer::Validator(sender), Message::ForwardedBatch(mut batch)) => {
                if !self.participant.accepts_forwarded_batch(sender, &batch.signed_header) {
                    return Ok(());
                }
                wildgate_payload::expand_batch(&self.validator.committee, &mut batch);
                Input::Message(peer, Message::ForwardedBatch(batch))
            }
            TransportEvent::Message(peer, message) if self.relay_layer.is_some() => {
                return self.receive_through_relays(peer, message);
            }
            TransportEvent::Message(peer, message) => Input::Message(peer, message),
            TransportEvent::Connected(peer) => Input::Connected(peer),
            TransportEvent::Disconnected(peer) => Input::Disconnected(peer),
        };
        self.handle_input(input)
    }

    /// This validator cannot know which views it leads yet, so each would cost the producers a timeout.
    #[cold]
    fn announce_bulk_sync(&self) {
        let Validator { committee, transport, .. } = &*self.validator;
        let producers = (0..committee.get_genesis().writers.len() as u16).map(ProducerId).map(Peer::Producer);
        let recipients: Vec<_> = producers.filter(|&producer| transport.is_connected(producer)).collect();
        transport.multicast(recipients, &Message::Recovering { view: self.participant.get_view() });
    }

    /// Whether `message` is a bulk segment for a validator that is starting. No vote waits for that work.
    fn is_bulk_sync(&self, message: &Message) -> bool {
        has_bulk_segment(message) && self.participant.get_phase() < Phase::Repairing
    }

    fn handle_input(&mut self, input: Input) -> anyhow::Result<()> {
        let now = read_clock(self.start_time);
        let (previous_view, previous_leader) = (self.participant.get_view(), self.participant.get_leader());
        self.participant.handle_input(now, input, &self.validator.reader);
        let view = self.participant.get_view();
        if view != previous_view && view.attempt > 0 && previous_leader == self.participant.get_index() {
            // The proposals of a failed view would share the machine's link with the next leader's.
            let Validator { committee, transport, .. } = &*self.validator;
            committee.list_validators().for_each(|index| transport.discard_large_messages(index.into()));
        }
        let output = self.participant.take_output();
        self.apply_output(now.elapsed, output)
    }

    fn apply_output(&mut self, now: Duration, mut output: Output) -> anyhow::Result<()> {
        let envelopes = self.group_commit.admit_messages(now, &mut output);
        self.send_envelopes(envelopes);
        let Output { records, committed, events, entry_checks, segment_reads, .. } = output;
        for (requester, first_height) in segment_reads {
            self.segment_reads.start_read(self.validator.clone(), requester, first_height);
        }
        for entries in entry_checks {
            self.entry_checks.start_check(self.validator.clone(), entries);
        }
        self.entry_checks.cancel_checks(|entry| self.participant.is_entry_unverified(entry));
        if !records.is_empty() {
            self.validator.log.lock().append_before_fsync(&records)?;
            self.write_deadline.get_or_insert(now + MAX_WRITE_DELAY);
        }
        for record in &records {
            if let LogRecord::Block(block) = record {
                self.record_block(block);
            }
        }
        if !committed.is_empty() {
            self.publish_commits(&committed);
        }
        let has_change = self.is_hostile || !committed.is_empty() || !events.is_empty();
        // Before the events, so that no report counts a lost voting state and still shows it intact.
        let status = DriverStatus::read_status(&self.participant);
        if self.status != Some(status) {
            status.publish_change(self.status.replace(status), &self.validator);
        }
        events.into_iter().try_for_each(|event| self.recorder.record_event(&self.validator, event))?;
        if has_change {
            self.validator.report_flag.record_change();
        }
        Ok(())
    }

    /// Makes the log durable if an output has asked for that, and sends what waited for it.
    fn finish_group_commit(&mut self) -> anyhow::Result<()> {
        let mut proposal_time = self.proposal_time.take();
        while let Some(mut envelopes) = self.group_commit.take_envelopes() {
            self.fsync_log()?;
            if let Some(state) = self.validator.reader.get_voting_state() {
                wildgate_node::durable_vote::record_durable_vote(state.last_voted);
            }
            self.group_commit.update_proposal_delays(self.start_time.elapsed(), &mut envelopes);
            self.send_envelopes(envelopes);
            if let Some(delay) = proposal_time.take().map(|time| self.start_time.elapsed() - time) {
                self.validator.vote_delays.lock().record_delay(delay);
            }
        }
        Ok(())
    }

    fn fsync_log(&mut self) -> anyhow::Result<()> {
        let (log, start_time) = (&self.validator.log, self.start_time.elapsed());
        let has_records = log.lock().count_volatile_bytes() > 0;
        timing_log::record_step("fsync");
        log.lock().fsync_file()?;
        self.write_deadline = None;
        if has_records {
            let end_time = self.start_time.elapsed();
            self.participant.record_fsync(end_time, end_time - start_time);
        }
        Ok(())
    }

    fn record_block(&mut self, block: &Block) {
        self.poller.credit_block(block.proposer.into());
        self.forecast.record_block(&self.validator.committee, block);
    }

    #[inline(never)]
    fn publish_commits(&self, segments: &[CommittedSegment]) {
        let Validator { chain_index, counters, reader, repair, .. } = &*self.validator;
        for segment in segments {
            segment.blocks.iter().for_each(|block| chain_index.append_block(block));
            counters.add_count("blocks_committed", "", segment.blocks.len() as u64);
        }
        if reader.count_missing_heights() > 0 {
            repair.request_repair();
        }
    }

    fn send_envelopes(&mut self, mut envelopes: Vec<Envelope>) {
        let is_bulk = envelopes.iter().any(|envelope| has_bulk_segment(&envelope.message));
        let subjects =
            timing_log::start_sending(envelopes.iter().map(|item| (&item.message, item.recipients.len())));
        for envelope in &mut envelopes {
            if let Message::ProbeReply { status, .. } = &mut envelope.message {
                status.is_receiving =
                    self.validator.transport.is_receiving(self.participant.get_leader().into());
            }
        }
        if self.relay_layer.is_some() {
            self.send_through_relays(envelopes);
        } else {
            for Envelope { recipients, message } in envelopes {
                self.validator.transport.multicast(recipients, &message);
            }
        }
        timing_log::write_lines(subjects);
        // A long sync asks every validator in turn, and each would keep a segment's pages until its next trim.
        if is_bulk {
            trim_heap();
        }
    }

    #[cold]
    fn serve_shard_request(&mut self) {
        let Some(request) = self.shard_requests.pop_request() else { return };
        // The requester verifies each shard against its header, so no pairing check need commit the block here first.
        let (reader, committed_height) = (&self.validator.reader, self.participant.get_chain().get_height());
        let hashes = LazyCell::new(|| self.participant.list_uncommitted_hashes());
        let read_data = |height: Height| match height.0.checked_sub(committed_height.0 + 1) {
            Some(depth) => reader.read_block_data(height, *hashes.get(depth as usize)?).ok()?,
            None => reader.read_data(height),
        };
        let blocks = request.collect_shards(|height| match read_data(height)? {
            BlockData::Shards(shards) => Some(shards),
            BlockData::Payloads(_) => None,
        });
        let byte_count = blocks.iter().flat_map(|(_, shards)| shards).map(|shard| shard.data.len()).sum();
        self.poller.charge_response(request.peer, request.heights.len(), byte_count);
        if self.validator.reader.count_missing_heights() > 0 {
            self.validator.repair.request_repair();
        }
        if let Some(blocks) = self.participant.edit_shard_response(blocks) {
            self.validator.transport.send(request.peer, &request.build_response(blocks));
        }
    }
}
