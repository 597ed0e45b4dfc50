//! The event loop: passes inputs to the state machine, and applies its outputs in a safe order.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use wildgate_adversary::Participant;
use wildgate_consensus::{ChainState, Envelope, Event, Input, Now, Output, Phase, ReplicaConfig, Restored};
use wildgate_node::{NodeConfig, NodeFaults, NodeReport, get_unix_time_ms};
use wildgate_shards::{RequestQueue, ShardRequest};
use wildgate_storage::LogReader;
use wildgate_transport::{Event as TransportEvent, EventReceiver};
use wildgate_types::limits::SEGMENT_BLOCK_COUNT;
use wildgate_types::{BlockData, BlsSigner, Committee, Message, Peer, SyncResponse, ValidatorIndex, View};

use crate::Validator;
use crate::offload::run_at_low_priority;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A report that is nearly due goes out with any input, which saves an idle validator a wake-up.
const REPORT_SLACK: Duration = Duration::from_millis(300);
/// The round trip time is measured at doubling intervals up to this one, since it rarely changes.
const MAX_ROUND_TRIP_INTERVAL: Duration = Duration::from_secs(30);
/// Hostile peers can cause rejections without end, and must not fill the disk with log lines.
const MAX_LOGGED_REJECTION_COUNT: u32 = 100;

pub(crate) struct Driver {
    validator: Arc<Validator>,
    participant: Participant,
    events: EventReceiver,
    shard_requests: RequestQueue,
    start_time: Instant,
    report: watch::Sender<NodeReport>,
    next_report_time: Duration,
    next_round_trip_time: Duration,
    /// The phase and whether the validator abstains, as last reported.
    reported_state: Option<(Phase, bool)>,
    view: View,
    logged_rejection_count: u32,
}

fn read_clock(start_time: Instant) -> Now {
    Now { elapsed: start_time.elapsed(), unix_ms: get_unix_time_ms() }
}

pub(crate) fn create_participant(
    config: &NodeConfig,
    committee: &Arc<Committee>,
    index: ValidatorIndex,
    log: &LogReader,
    chain: ChainState,
    start_time: Instant,
) -> anyhow::Result<Participant> {
    let replica_config = ReplicaConfig {
        committee: committee.clone(),
        index,
        signer: Box::new(BlsSigner::new(&config.keys.bls).context("keys.bls is not a valid secret key")?),
        tuning: config.tuning,
        nonce: rand::random(),
        is_first_start: config.is_first_start,
    };
    let restored =
        Restored { chain, voting_state: log.get_voting_state(), uncommitted: log.list_uncommitted_blocks() };
    Ok(Participant::new(replica_config, restored, log, read_clock(start_time)))
}

impl Driver {
    pub fn new(
        validator: Arc<Validator>,
        participant: Participant,
        start_time: Instant,
        events: EventReceiver,
        report: watch::Sender<NodeReport>,
    ) -> Self {
        validator.chain_index.set_view(participant.get_view(), participant.get_leader());
        for name in
            ["blocks_committed", "blocks_proposed", "timeout_certificates", "views_entered", "views_led"]
        {
            validator.counters.set_count(name, "", 0);
        }
        Self {
            validator,
            view: participant.get_view(),
            participant,
            events,
            shard_requests: RequestQueue::default(),
            start_time,
            report,
            next_report_time: Duration::ZERO,
            next_round_trip_time: Duration::ZERO,
            reported_state: None,
            logged_rejection_count: 0,
        }
    }

    pub async fn run_event_loop(
        mut self,
        early_events: Vec<TransportEvent>,
        mut faults: watch::Receiver<NodeFaults>,
    ) -> anyhow::Result<()> {
        let validator = self.validator.clone();
        self.apply_faults(&mut faults)?;
        early_events.into_iter().try_for_each(|event| self.handle_transport_event(event))?;
        let mut timer = std::pin::pin!(sleep_until(self.start_time));
        let mut repair_end = std::pin::pin!(validator.repair.wait_for_initial_repair());
        let mut is_repaired = false;
        loop {
            self.update_round_trip()?;
            // Messages come before the timer: after a stall they may show that the view is healthy.
            tokio::select! {
                biased;
                () = &mut repair_end, if !is_repaired => {
                    is_repaired = true;
                    self.handle_input(Input::ShardsRepaired)?;
                }
                Ok(()) = faults.changed() => self.apply_faults(&mut faults)?,
                event = self.events.recv() => self.handle_transport_event(event.context("the transport stopped")?)?,
                () = &mut timer => self.handle_input(Input::Timer)?,
                () = validator.read_requested.notified() => {
                    self.handle_input(Input::ReadRequested)?;
                    validator.chain_settled.notify_waiters();
                }
                // Yielding lets the sockets be read, so a proposal waits for at most two responses.
                () = tokio::task::yield_now(), if !self.shard_requests.is_empty() => self.serve_shard_request(),
            }
            let deadline = self.start_time + self.participant.get_next_deadline().min(self.next_report_time);
            if timer.deadline() != deadline || timer.is_elapsed() {
                timer.as_mut().reset(deadline);
            }
        }
    }

    fn update_round_trip(&mut self) -> anyhow::Result<()> {
        let now = self.start_time.elapsed();
        if now < self.next_round_trip_time {
            return Ok(());
        }
        self.next_round_trip_time = now + now.clamp(REPORT_INTERVAL, MAX_ROUND_TRIP_INTERVAL);
        self.handle_input(Input::RoundTripMeasured(self.validator.transport.measure_round_trip()))
    }

    fn apply_faults(&mut self, faults: &mut watch::Receiver<NodeFaults>) -> anyhow::Result<()> {
        self.participant.set_hostility(faults.borrow_and_update().hostility.clone());
        *self.validator.forger.lock() = self.participant.get_response_forger();
        self.handle_input(Input::Timer)
    }

    fn handle_transport_event(&mut self, event: TransportEvent) -> anyhow::Result<()> {
        let input = match event {
            TransportEvent::Message(peer, Message::ShardRequest { request_id, heights }) => {
                if heights.iter().any(|&height| height > self.participant.get_chain().get_height()) {
                    self.handle_input(Input::ReadRequested)?;
                }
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
            TransportEvent::Message(peer, message) if self.is_bulk_sync(&message) => {
                return run_at_low_priority(|| self.handle_input(Input::Message(peer, message)))?;
            }
            TransportEvent::Message(peer, message) => Input::Message(peer, message),
            TransportEvent::Connected(peer) => Input::Connected(peer),
            TransportEvent::Disconnected(peer) => Input::Disconnected(peer),
        };
        self.handle_input(input)
    }

    /// Whether `message` is a full segment for a validator that is starting. No vote waits for that work.
    fn is_bulk_sync(&self, message: &Message) -> bool {
        let Message::SyncResponse(SyncResponse { committed: Some(segment), .. }) = message else {
            return false;
        };
        self.participant.get_phase() < Phase::Repairing && segment.blocks.len() as u64 >= SEGMENT_BLOCK_COUNT
    }

    fn handle_input(&mut self, input: Input) -> anyhow::Result<()> {
        let now = read_clock(self.start_time);
        self.participant.handle_input(now, input, &self.validator.reader);
        let output = self.participant.take_output();
        self.apply_output(output)?;
        self.publish_state(now.elapsed);
        Ok(())
    }

    fn apply_output(&mut self, output: Output) -> anyhow::Result<()> {
        let Output { messages, records, must_sync, durable_messages, committed, events } = output;
        self.send_envelopes(messages);
        {
            let mut log = self.validator.log.lock();
            log.append(&records)?;
            if must_sync {
                log.sync()?;
            }
        }
        self.send_envelopes(durable_messages);
        let Validator { chain_index, counters, reader, repair, .. } = &*self.validator;
        for segment in &committed {
            segment.blocks.iter().for_each(|block| chain_index.append_block(block));
            counters.add_count("blocks_committed", "", segment.blocks.len() as u64);
        }
        if !committed.is_empty() && reader.count_missing_heights() > 0 {
            repair.request_repair();
        }
        events.into_iter().try_for_each(|event| self.record_event(event))
    }

    fn send_envelopes(&self, envelopes: Vec<Envelope>) {
        for Envelope { recipients, message } in envelopes {
            self.validator.transport.multicast(recipients, &message);
        }
    }

    fn serve_shard_request(&mut self) {
        let Some(request) = self.shard_requests.pop_request() else { return };
        let blocks = request.collect_shards(|height| match self.validator.reader.read_data(height)? {
            BlockData::Shards(shards) => Some(shards),
            BlockData::Payloads(_) => None,
        });
        if self.validator.reader.count_missing_heights() > 0 {
            self.validator.repair.request_repair();
        }
        if let Some(blocks) = self.participant.edit_shard_response(blocks) {
            self.validator.transport.send(request.peer, &request.build_response(blocks));
        }
    }

    fn record_event(&mut self, event: Event) -> anyhow::Result<()> {
        let Validator { counters, chain_index, evidence, index, .. } = &*self.validator;
        match event {
            Event::EnteredView { view, leader } => {
                tracing::debug!("entered view {view} of leader {leader}");
                chain_index.set_view(view, leader);
                let previous = std::mem::replace(&mut self.view, view);
                counters.add_count("views_entered", "", 1);
                counters.add_count("views_led", "", (leader == *index).into());
                // Each attempt after the first is started by one certificate.
                let seen_attempt = if previous.epoch == view.epoch { previous.attempt } else { 0 };
                counters.add_count(
                    "timeout_certificates",
                    "",
                    view.attempt.saturating_sub(seen_attempt).into(),
                );
            }
            Event::TimedOut { view, cause } => {
                tracing::debug!("timed out in view {view}: {cause:?}");
                counters.add_count("timeouts", cause.into(), 1);
            }
            Event::Proposed { rank } => {
                tracing::debug!("proposed in view {} at step {}", rank.view, rank.step);
                counters.add_count("blocks_proposed", "", 1);
            }
            Event::LostVotingState => {
                tracing::warn!("the voting state is missing or old; abstaining until a later view");
                counters.add_count("voting_state_losses", "", 1);
            }
            Event::Misconduct(misconduct) => {
                counters.add_count("misconduct", (&*misconduct).into(), 1);
                evidence.lock().insert_misconduct(*misconduct)?;
            }
            Event::Rejected { peer, violation } => {
                counters.add_count("messages_rejected", (&violation).into(), 1);
                if self.logged_rejection_count < MAX_LOGGED_REJECTION_COUNT {
                    self.logged_rejection_count += 1;
                    tracing::warn!("rejected a message from {peer}: {violation}");
                }
            }
        }
        Ok(())
    }

    /// Tells the repair, the HTTP routes and the supervisor of a new phase, and refreshes the report.
    fn publish_state(&mut self, now: Duration) {
        let Validator { chain_index, repair, .. } = &*self.validator;
        let state @ (phase, is_recovering) = (self.participant.get_phase(), self.participant.is_recovering());
        let is_changed = self.reported_state.replace(state) != Some(state);
        // A fault on "leader" must find the present one, so a new leader reports at once.
        let is_new_leader = self.participant.get_leader() == self.validator.index
            && self.report.borrow().view != self.participant.get_view();
        if !is_changed && !is_new_leader && now + REPORT_SLACK < self.next_report_time {
            return;
        }
        let pending = (phase != Phase::Active).then(|| phase.to_string());
        if is_changed {
            tracing::info!(height = %chain_index.get_committed_height(), is_recovering, "{phase}");
            chain_index.set_pending(pending.clone());
            if phase >= Phase::Repairing {
                repair.start_repair();
            }
        }
        self.next_report_time = now + REPORT_INTERVAL;
        self.report.send_replace(NodeReport {
            is_ready: pending.is_none(),
            pending: pending.or_else(|| is_recovering.then(|| "recovering voting state".to_owned())),
            committed_height: chain_index.get_committed_height(),
            view: self.participant.get_view(),
            leader: Some(self.participant.get_leader()),
            counters: self.validator.list_counters(),
        });
    }
}
