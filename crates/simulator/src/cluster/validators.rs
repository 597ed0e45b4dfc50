//! Drives each validator process as the real driver does, and shows its output to the checkers.

use std::time::Duration;

use rand::Rng;
use wildgate_adversary::Participant;
use wildgate_consensus::{Envelope, Event, GroupCommit, Input, Now, Output, Phase, ReplicaConfig};
use wildgate_types::limits::SEGMENT_BLOCK_COUNT;
use wildgate_types::{
    Block, CommittedSegment, Committee, Height, History, Hostility, LogRecord, Message, Peer, ProducerId,
    ValidatorIndex, VotingState,
};

use super::threads::ThreadEffect;
use super::{Cluster, START_UNIX_TIME, fast_path};
use crate::checkers::{LivenessGoal, require_condition};
use crate::disk::SimulatedDisk;
use crate::mutation::mutate_message;
use crate::network::ScheduledEvent;
use crate::scheme::{CountingSigner, create_mac_key, read_prefix};
use crate::{CheapSigner, DiskFault, Invariant, LocalDelay, ProcessIndex};

/// A point in the next group commit that has a vote, a proposal or a timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrashPoint {
    BeforeFsync,
    BeforeSend,
    AfterSend,
}

#[derive(Default)]
pub(super) struct ValidatorProcess {
    pub index: ValidatorIndex,
    pub participant: Option<Box<Participant>>,
    pub disk: SimulatedDisk,
    pub group_commit: GroupCommit,
    pub hostility: Hostility,
    pub has_been_hostile: bool,
    /// Exempt from the voting rules and from liveness, for the rest of the run.
    pub is_byzantine: bool,
    pub mutation_probability: f64,
    pub clock_offset_ms: i64,
    pub crash_point: Option<CrashPoint>,
    committed_height: Height,
    /// The highest that any node had committed when this process started.
    start_height: Height,
    is_repair_started: bool,
}

impl ValidatorProcess {
    pub fn new(index: ValidatorIndex, committee: &Committee) -> Self {
        let mut disk = SimulatedDisk::default();
        disk.append_record(LogRecord::VotingState(VotingState::create_genesis(committee)))
            .expect("it needs no earlier record");
        disk.sync_records();
        Self { index, disk, ..Self::default() }
    }

    fn read_clock(&self, elapsed: Duration) -> Now {
        let unix_ms = (START_UNIX_TIME + elapsed).as_millis() as u64;
        Now { elapsed, unix_ms: unix_ms.saturating_add_signed(self.clock_offset_ms) }
    }
}

/// Timeouts, and sync info whose highest certificate is a timeout certificate.
fn is_view_change_message(message: &Message) -> bool {
    match message {
        Message::Timeout(_) | Message::ProbeReply { .. } => true,
        Message::SyncInfo(sync_info) => (sync_info.timeout_certificate.as_ref())
            .is_some_and(|certificate| certificate.view >= sync_info.highest_certificate.vote.rank.view),
        _ => false,
    }
}

impl Cluster {
    pub(super) fn start_validator(&mut self, endpoint: ProcessIndex, is_first_start: bool) {
        let chain = self.restore_chain(endpoint);
        let process = &mut self.validators[endpoint];
        let producers = (0..self.config.producer_count as u16).map(ProducerId);
        let config = ReplicaConfig {
            committee: self.committee.clone(),
            index: process.index,
            signer: Box::new(CountingSigner {
                signer: CheapSigner(process.index),
                operations: self.operations.clone(),
            }),
            mac_keys: producers.map(|producer| create_mac_key(producer, process.index)).collect(),
            tuning: self.config.tuning,
            nonce: self.generator.random(),
            is_first_start,
        };
        // Opening the real log fsyncs it.
        process.disk.sync_records();
        let now = process.read_clock(self.network.now);
        let restored = process.disk.build_restored(chain);
        let mut participant = Participant::new(config, restored, &process.disk, now);
        if process.has_been_hostile {
            participant.mark_key_shared();
        }
        if self.config.has_forced_learners {
            participant.set_min_learner_network_size(0);
        }
        participant.set_hostility(process.hostility.clone());
        (process.committed_height, process.is_repair_started) = (participant.get_chain().get_height(), false);
        process.start_height = self.checkers.agreement.get_height();
        self.checkers.check_chain(participant.get_chain());
        if !process.is_byzantine {
            self.checkers.check_restart(&participant);
        }
        process.participant = Some(Box::new(participant));
        self.start_relay_layer(endpoint);
        self.set_timer(endpoint, Duration::ZERO);
        if let Some(round_trip) = self.config.round_trip {
            self.queue_input(endpoint, Input::RoundTripMeasured(round_trip));
        }
    }

    /// The validators that have fsynced `block` and their shards of it.
    pub fn count_shard_holders(&self, block: &Block) -> usize {
        let hash = block.compute_hash();
        self.validators.iter().filter(|process| process.disk.is_block_synced(&hash)).count()
    }

    pub(super) fn run_validator(&mut self, endpoint: ProcessIndex, input: Input) {
        let process = &mut self.validators[endpoint];
        let now = process.read_clock(self.network.now);
        let Some(participant) = &mut process.participant else { return };
        if process.is_byzantine {
            participant.disable_learners();
        }
        if matches!(input, Input::Timer) && now.elapsed < participant.get_next_deadline() {
            let deadline = participant.get_next_deadline();
            return self.set_timer(endpoint, deadline);
        }
        let is_leader = participant.get_leader() == process.index;
        self.set_validator_priority(endpoint, is_leader);
        let is_bundle = matches!(input, Input::Message(_, Message::ProposalBundle(_)));
        let (output, deadline) = self.charge_handler(endpoint, |cluster| {
            let ValidatorProcess { participant, disk, .. } = &mut cluster.validators[endpoint];
            let participant = participant.as_mut().expect("the process is running");
            participant.handle_input(now, input, disk);
            (participant.take_output(), participant.get_next_deadline())
        });
        let process = &mut self.validators[endpoint];
        let participant = process.participant.as_ref().expect("the process is running");
        if !output.committed.is_empty() {
            self.checkers.check_chain(participant.get_chain());
        }
        for record in output.records.iter().filter(|_| is_bundle) {
            if let LogRecord::Block(block) = record {
                self.checkers.signatures.record_learned_block(process.index, block.build_vote_data());
            }
        }
        let (height, start_height) = (participant.get_chain().get_height(), process.start_height);
        if participant.is_fresh() && height < start_height && !process.is_byzantine {
            let detail = format!("validator {endpoint} is fresh at height {height}; expected {start_height}");
            self.checkers.record_verdict(Invariant::Fresh, Err(detail));
        }
        if participant.get_phase() == Phase::Repairing
            && !std::mem::replace(&mut process.is_repair_started, true)
        {
            let time = now.elapsed + self.generator.random_range(self.config.repair_durations.clone());
            self.network.schedule_event(
                time,
                endpoint,
                ScheduledEvent::Input(Box::new(Input::ShardsRepaired)),
            );
            self.restore_history(endpoint);
        }
        self.set_timer(endpoint, deadline);
        self.apply_output(endpoint, output);
    }

    /// Called as the delay ends.
    pub(super) fn report_delay(&mut self, endpoint: ProcessIndex, delay: LocalDelay) {
        self.record_trace(format_args!("{endpoint} has the local delay {delay:?}"));
        self.local_delays.push(delay);
    }

    fn apply_output(&mut self, endpoint: ProcessIndex, mut output: Output) {
        if !self.config.has_fast_path && !self.validators[endpoint].is_byzantine {
            fast_path::drop_validator_messages(&mut output);
        }
        let group_commit = &mut self.validators[endpoint].group_commit;
        let was_pending = group_commit.is_pending();
        let envelopes = group_commit.admit_messages(self.network.now, &mut output);
        let is_group_start = group_commit.is_pending() && !was_pending;
        let Output { records, committed, events, entry_checks, segment_reads, .. } = output;
        entry_checks.into_iter().for_each(|entries| self.start_entry_check(endpoint, entries));
        events.into_iter().for_each(|event| self.check_event(endpoint, event));
        committed.iter().for_each(|segment| self.check_validator_commit(endpoint, segment));
        for record in records {
            if let LogRecord::Block(block) = &record {
                self.throttles[endpoint].credit_block(endpoint, block.proposer.to_usize());
            }
            let verdict = self.validators[endpoint].disk.append_record(record);
            self.checkers.record_verdict(Invariant::Durable, verdict);
        }
        self.send_envelopes(endpoint, envelopes);
        for (requester, first_height) in segment_reads {
            let segment = self.validators[endpoint].disk.read_segment(
                &self.committee,
                first_height,
                SEGMENT_BLOCK_COUNT,
            );
            self.queue_input(endpoint, Input::SegmentRead { requester, segment: segment.map(Box::new) });
        }
        // Without a machine no input waits, so a group takes those that arrive within a random time.
        if is_group_start && self.machine.is_none() {
            let delay = self.generator.random_range(Duration::ZERO..=GroupCommit::MAX_DELAY);
            self.network.schedule_event(self.get_time() + delay, endpoint, ScheduledEvent::Fsync);
        }
    }

    /// Ends the pending group commit, if there is one. The process handles no input until `finish_fsync`.
    pub(super) fn start_fsync(&mut self, endpoint: ProcessIndex) {
        if let Some(envelopes) = self.validators[endpoint].group_commit.take_envelopes() {
            self.charge_sync(endpoint);
            self.push_effect(endpoint, ThreadEffect::FinishFsync { envelopes });
        }
    }

    pub(super) fn finish_fsync(&mut self, endpoint: ProcessIndex, mut envelopes: Vec<Envelope>) {
        self.validators[endpoint].group_commit.update_proposal_delays(self.network.now, &mut envelopes);
        let crash_point = self.validators[endpoint].crash_point.take_if(|_| !envelopes.is_empty());
        if crash_point != Some(CrashPoint::BeforeFsync) {
            self.validators[endpoint].disk.sync_records();
        }
        if crash_point.is_none_or(|point| point == CrashPoint::AfterSend) {
            self.send_envelopes(endpoint, envelopes);
        }
        if crash_point.is_some() {
            self.crash_validator(endpoint, DiskFault::PowerLoss);
        }
    }

    fn check_validator_commit(&mut self, endpoint: ProcessIndex, segment: &CommittedSegment) {
        let height = segment.proof.get_committed_height();
        let previous_height = std::mem::replace(&mut self.validators[endpoint].committed_height, height);
        self.checkers.check_commit(self.config.seed, &self.committee, previous_height, segment);
        self.extend_digest(read_prefix(&segment.proof.certificate.vote.block));
        self.record_trace(format_args!("{endpoint} commits height {height}"));
    }

    fn check_event(&mut self, endpoint: ProcessIndex, event: Event) {
        self.record_trace(format_args!("{endpoint} {event:?}"));
        match event {
            Event::EnteredView { view, leader } => {
                let verdict = self.checkers.leader.check_leader(view, leader);
                self.checkers.record_verdict(Invariant::OneLeader, verdict);
            }
            Event::Rejected { peer, violation } if !self.validators[endpoint].is_byzantine => {
                self.statistics.rejected_messages += 1;
                let is_guilty =
                    matches!(peer, Peer::Validator(index) if self.validators[index.to_usize()].is_byzantine);
                let verdict = require_condition(is_guilty, || {
                    format!("validator {endpoint} refused honest {peer}: {violation}")
                });
                self.checkers.record_verdict(Invariant::NoFalseAccusation, verdict);
            }
            Event::Misconduct(_) => self.statistics.misconduct_proofs += 1,
            _ => {}
        }
    }

    fn send_envelopes(&mut self, endpoint: ProcessIndex, envelopes: Vec<Envelope>) {
        let mut relayed = Vec::new();
        for envelope in envelopes {
            self.check_envelope(endpoint, &envelope);
            self.send_mutation(endpoint, &envelope);
            if self.config.tuning.has_relays {
                relayed.push(envelope);
            } else {
                self.queue_envelope(endpoint, envelope);
            }
        }
        self.route_envelopes(endpoint, relayed);
    }

    fn check_envelope(&mut self, endpoint: ProcessIndex, Envelope { recipients, message }: &Envelope) {
        let process = &self.validators[endpoint];
        if !process.is_byzantine {
            match message {
                Message::Vote(vote) => {
                    self.checkers.check_vote(&self.committee, process.index, &vote.data, &process.disk)
                }
                Message::Proposal(proposal) => {
                    self.checkers.check_vote(
                        &self.committee,
                        process.index,
                        &proposal.block.build_vote_data(),
                        &process.disk,
                    );
                }
                Message::Timeout(timeout) => {
                    let epoch_length = self.config.parameters.epoch_length;
                    let verdict =
                        self.checkers.epoch_proof.check_timeout(process.index, timeout, epoch_length);
                    self.checkers.record_verdict(Invariant::Live, verdict);
                }
                _ => {}
            }
        }
        if is_view_change_message(message) {
            self.statistics.view_change_messages += recipients.len() as u64;
        }
    }

    /// Sends a mutated copy of `envelope`, if the process at `endpoint` is a validator that does so.
    pub(super) fn send_mutation(
        &mut self,
        endpoint: ProcessIndex,
        Envelope { recipients, message }: &Envelope,
    ) {
        let Some(process) = self.validators.get(endpoint) else { return };
        let signer = CheapSigner(process.index);
        if process.mutation_probability > 0.0
            && self.generator.random_bool(process.mutation_probability)
            && let Some(mutated) = mutate_message(&mut self.generator, &self.committee, &signer, message)
        {
            self.queue_envelope(endpoint, Envelope { recipients: recipients.clone(), message: mutated });
        }
    }

    pub(super) fn find_stalled_validator(&self, goal: &LivenessGoal) -> Option<Peer> {
        let is_stalled = |process: &&ValidatorProcess| {
            !process.is_byzantine
                && process.participant.as_ref().is_some_and(|replica| !goal.is_validator_live(replica))
        };
        self.validators.iter().find(is_stalled).map(|process| Peer::Validator(process.index))
    }
}
