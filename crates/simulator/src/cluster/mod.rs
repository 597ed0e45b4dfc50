//! The simulated processes and their event loop. `validators`, `producers` and `operators` run the
//! processes, `threads` charges their CPU time, and `faults` changes their conditions.

mod checkpoints;
mod deliveries;
mod fast_path;
mod faults;
mod operators;
mod producers;
mod relays;
mod requirements;
mod retention;
mod threads;
mod validators;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Range, RangeInclusive};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use wildgate_adversary::Participant;
use wildgate_consensus::{Input, Now};
use wildgate_operator_core::Operator;
use wildgate_relay::RelayLayer;
use wildgate_types::limits::OPERATOR_COUNT;
use wildgate_types::{
    Block, Committee, FormatVersion, Height, Message, OperatorIndex, Parameters, Peer, ProducerId, Tuning,
    ValidatorIndex, View,
};

use self::producers::ProducerProcess;
pub use self::threads::LocalDelay;
use self::threads::{Inbox, ThreadEffect, Work, create_machine};
pub use self::validators::CrashPoint;
use self::validators::ValidatorProcess;
use crate::checkers::Checkers;
use crate::costs::OperationCounter;
use crate::machine::Machine;
use crate::network::{ScheduledEvent, SimulatedNetwork};
use crate::scheme::{create_committee, mix_bits};
use crate::throttle::Throttle;
use crate::{
    Failure, Generator, Invariant, MachineConfig, Operation, ProcessIndex, RequestTimes, Statistics,
};

/// The Unix time at which a run starts and round 1 is due.
const START_UNIX_TIME: Duration = Duration::from_secs(1_800_000_000);
/// A timer that is due at once still takes this long, so that a busy loop advances the clock.
const MIN_TIMER_DELAY: Duration = Duration::from_micros(20);

/// The requests that each producer receives.
#[derive(Clone, Copy, Debug)]
pub struct LoadShape {
    pub records_per_request: usize,
    /// After compression.
    pub payload_bytes_per_record: usize,
    /// With this probability, a request also needs a random past round to be committed, as a draw does.
    pub past_round_probability: f64,
    /// With this probability, a request starts with a draw on a round from one before the due round to five after it.
    pub draw_probability: f64,
}

#[derive(Clone, Debug)]
pub struct ClusterConfig {
    pub seed: u64,
    pub validator_count: usize,
    pub producer_count: usize,
    pub format_version: FormatVersion,
    pub parameters: Parameters,
    pub tuning: Tuning,
    /// Each of these validators runs a second process with the same key and its own disk.
    pub twins: Vec<ValidatorIndex>,
    /// The upper bound of a link's one-way latency.
    pub max_latency: Duration,
    /// Added to the round trip of every link, and reported to producers and validators as their transport would.
    pub round_trip: Option<Duration>,
    /// Keeps a line of text for each delivery, event and fault.
    pub should_trace: bool,
    /// How long a validator repairs its shards after each restart.
    pub repair_durations: Range<Duration>,
    /// The heights between checkpoints. With `None` there are none.
    pub segment_length: Option<u64>,
    pub load: LoadShape,
    /// With `None`, computation and fsync take no time.
    pub machine: Option<MachineConfig>,
    /// With `false`, the messages of the rules for speed are lost.
    pub has_fast_path: bool,
    /// Leaders select learners however few the validators are.
    pub has_forced_learners: bool,
}

impl ClusterConfig {
    pub fn new(seed: u64, validator_count: usize) -> Self {
        let parameters = Parameters::new(validator_count, START_UNIX_TIME.as_secs());
        Self {
            seed,
            validator_count,
            producer_count: 1,
            format_version: FormatVersion::V2,
            parameters: Parameters { epoch_length: 8, beacon_period_s: 1, ..parameters },
            tuning: Tuning { block_interval: Duration::from_millis(40), ..Tuning::new(4, 1) },
            twins: Vec::new(),
            max_latency: Duration::from_millis(4),
            round_trip: None,
            should_trace: false,
            repair_durations: Duration::ZERO..Duration::from_millis(30),
            segment_length: None,
            load: LoadShape {
                records_per_request: 3,
                payload_bytes_per_record: 1,
                past_round_probability: 1.0 / 16.0,
                draw_probability: 0.0,
            },
            machine: None,
            has_fast_path: true,
            has_forced_learners: false,
        }
    }
}

/// Takes the sender, the recipient and the message, and returns whether it is delivered.
type MessageFilter = Box<dyn FnMut(Peer, Peer, &Message) -> bool>;

pub struct Cluster {
    config: ClusterConfig,
    committee: Arc<Committee>,
    operations: Arc<OperationCounter>,
    /// By endpoint.
    pairing_counts: Vec<u64>,
    machine: Option<Machine<ThreadEffect>>,
    /// By endpoint; used only with a machine.
    inboxes: Vec<Inbox>,
    local_delays: Vec<LocalDelay>,
    fsync_delays: Option<RangeInclusive<Duration>>,
    receipts: Vec<RequestTimes>,
    /// Of the requests that met a full queue.
    refused_send_times: Vec<Duration>,
    pub(crate) generator: Generator,
    network: SimulatedNetwork,
    filter: Option<MessageFilter>,
    /// By endpoint.
    throttles: Vec<Throttle>,
    /// By endpoint, for the running processes.
    relay_layers: BTreeMap<ProcessIndex, RelayLayer>,
    identities: Vec<Peer>,
    /// Each endpoint's earliest timer event in the queue.
    timer_times: Vec<Duration>,
    validators: Vec<ValidatorProcess>,
    producers: Vec<ProducerProcess>,
    operators: Vec<Operator>,
    /// The mean time between a producer's requests; `None` leaves the network idle.
    request_interval: Option<Duration>,
    /// The endpoint that received the last input.
    pub(crate) last_endpoint: ProcessIndex,
    removed_height: Height,
    checkers: Checkers,
    failures: BTreeMap<Invariant, Failure>,
    statistics: Statistics,
    trace: Vec<String>,
}

impl Cluster {
    /// Starts all processes, under a load of about one batch per block.
    pub fn new(config: ClusterConfig) -> Self {
        let (committee, operations) = create_committee(&config);
        let mut generator = Generator::seed_from_u64(config.seed);
        let validators: Vec<_> = committee.list_validators().chain(config.twins.iter().copied()).collect();
        let identities: Vec<_> = (validators.iter().copied().map(Peer::Validator))
            .chain((0..config.producer_count as u16).map(ProducerId).map(Peer::Producer))
            .chain((0..OPERATOR_COUNT as u8).map(OperatorIndex).map(Peer::Operator))
            .collect();
        // A round trip has the latency of each of its two endpoints twice.
        let base_latency = config.round_trip.unwrap_or_default() / 4;
        let draw_latency =
            |_| base_latency + generator.random_range(config.max_latency / 20..=config.max_latency / 2);
        let mut cluster = Self {
            network: SimulatedNetwork::new(identities.iter().map(draw_latency).collect()),
            filter: None,
            relay_layers: BTreeMap::new(),
            throttles: identities
                .iter()
                .map(|&peer| Throttle::new(&committee, peer, identities.len()))
                .collect(),
            timer_times: vec![Duration::MAX; identities.len()],
            pairing_counts: vec![0; identities.len()],
            machine: config.machine.map(|machine| create_machine(machine, &identities)),
            inboxes: identities.iter().map(|_| Inbox::default()).collect(),
            local_delays: Vec::new(),
            receipts: Vec::new(),
            refused_send_times: Vec::new(),
            identities,
            validators: validators
                .into_iter()
                .map(|index| ValidatorProcess::new(index, &committee))
                .collect(),
            producers: (0..config.producer_count).map(|_| ProducerProcess::default()).collect(),
            operators: Vec::new(),
            request_interval: Some(config.tuning.block_interval),
            fsync_delays: None,
            last_endpoint: 0,
            removed_height: Height(0),
            checkers: Checkers::default(),
            failures: BTreeMap::new(),
            statistics: Statistics::default(),
            trace: Vec::new(),
            committee: Arc::new(committee),
            operations,
            generator,
            config,
        };
        (0..cluster.validators.len()).for_each(|endpoint| cluster.start_validator(endpoint, true));
        (0..cluster.producers.len()).for_each(|index| cluster.start_producer(index));
        cluster.start_operators();
        for index in cluster.config.twins.clone() {
            cluster.mark_byzantine(index);
        }
        cluster
    }

    pub fn get_config(&self) -> &ClusterConfig {
        &self.config
    }

    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    pub fn get_time(&self) -> Duration {
        self.network.now
    }

    /// The true time, which the producers and the operators have.
    fn read_clock(&self) -> Now {
        Now { elapsed: self.get_time(), unix_ms: (START_UNIX_TIME + self.get_time()).as_millis() as u64 }
    }

    /// The validators and their twins, which are the lowest endpoints.
    pub fn count_validator_processes(&self) -> usize {
        self.validators.len()
    }

    /// `None` while the process is down.
    pub fn get_participant(&self, endpoint: ProcessIndex) -> Option<&Participant> {
        self.validators.get(endpoint)?.participant.as_deref()
    }

    /// The highest height that any node has committed.
    pub fn get_committed_height(&self) -> Height {
        self.checkers.agreement.get_height()
    }

    pub fn list_committed_blocks(&self) -> impl Iterator<Item = &Block> {
        self.checkers.agreement.list_blocks()
    }

    /// The views that any validator has entered, with their leaders.
    pub fn get_leaders(&self) -> &BTreeMap<View, ValidatorIndex> {
        &self.checkers.leader.leaders
    }

    /// The signature checks of all nodes that would each cost a pairing with real keys.
    pub fn count_pairings(&self) -> u64 {
        self.operations.read_counts().count_pairings()
    }

    pub fn count_operations(&self, operation: Operation) -> u64 {
        self.operations.read_counts().get_count(operation)
    }

    /// The pairing checks of the process at `endpoint` in the handling of inputs, across its restarts.
    pub fn count_process_pairings(&self, endpoint: ProcessIndex) -> u64 {
        self.pairing_counts[endpoint]
    }

    /// The votes, proposals and timeouts that all validator processes have signed.
    pub fn count_signatures(&self) -> u64 {
        self.operations.read_counts().get_count(Operation::Signature)
    }

    /// The first failure of each invariant.
    pub fn get_failures(&self) -> &BTreeMap<Invariant, Failure> {
        &self.failures
    }

    pub fn get_trace(&self) -> &[String] {
        &self.trace
    }

    pub fn build_statistics(&self) -> Statistics {
        let mut statistics = self.statistics.clone();
        statistics.simulated_ms = self.get_time().as_millis() as u64;
        statistics.blocks = self.get_committed_height().0;
        statistics.view_changes = self.get_leaders().keys().filter(|view| view.attempt > 0).count() as u64;
        let participants = self.validators.iter().filter_map(|process| process.participant.as_ref());
        participants.for_each(|participant| statistics.add_actions(participant.get_counters()));
        statistics
    }

    /// Runs until `is_done` after an event, or for `timeout`. Returns whether `is_done` ended the run.
    /// A fork ends it too, since nothing after one is meaningful.
    pub fn run_until(&mut self, timeout: Duration, mut is_done: impl FnMut(&Self) -> bool) -> bool {
        let end_time = self.get_time() + timeout;
        while !self.failures.contains_key(&Invariant::Agreement)
            && let Some((endpoint, event)) = self.network.pop_event(end_time)
        {
            self.handle_event(endpoint, event);
            self.dispatch_threads();
            self.collect_failures();
            if is_done(self) {
                return true;
            }
        }
        false
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    fn collect_failures(&mut self) {
        while let Some((invariant, detail)) = self.checkers.violations.pop_first() {
            self.record_trace(format_args!("FAILURE {invariant}: {detail}"));
            let (seed, time_ms) = (self.config.seed, self.get_time().as_millis() as u64);
            self.failures.entry(invariant).or_insert(Failure { seed, time_ms, detail });
        }
    }

    fn handle_event(&mut self, endpoint: ProcessIndex, event: ScheduledEvent) {
        let resume_time = self.network.resume_times.get(endpoint).copied().unwrap_or_default();
        if self.get_time() < resume_time {
            self.timer_times[endpoint] = self.timer_times[endpoint].max(resume_time);
            return self.network.schedule_event(resume_time, endpoint, event);
        }
        let input = match event {
            ScheduledEvent::Delivery(delivery) => return self.receive_delivery(endpoint, delivery),
            ScheduledEvent::ThrottleRetry => return self.release_deliveries(endpoint),
            ScheduledEvent::Input(input) => *input,
            ScheduledEvent::Timer if self.timer_times[endpoint] == self.get_time() => {
                self.timer_times[endpoint] = Duration::MAX;
                Input::Timer
            }
            ScheduledEvent::Timer => return,
            ScheduledEvent::Fsync => return self.start_fsync(endpoint),
            ScheduledEvent::Request => return self.send_request(endpoint - self.validators.len()),
            ScheduledEvent::Resume => return self.resume_thread(endpoint),
        };
        self.last_endpoint = endpoint;
        self.queue_work(endpoint, Work::Input(input));
    }

    fn extend_digest(&mut self, value: u64) {
        self.statistics.trace_digest = mix_bits(self.statistics.trace_digest ^ value);
    }

    pub(crate) fn record_trace(&mut self, line: fmt::Arguments<'_>) {
        if self.config.should_trace {
            self.trace.push(format!("{:>11.6} {line}", self.get_time().as_secs_f64()));
        }
    }

    /// An event that is already queued for an earlier time stays, and sets the timer again.
    fn set_timer(&mut self, endpoint: ProcessIndex, deadline: Duration) {
        let time = deadline.max(self.get_time() + MIN_TIMER_DELAY);
        if time < self.timer_times[endpoint] {
            self.timer_times[endpoint] = time;
            self.network.schedule_event(time, endpoint, ScheduledEvent::Timer);
        }
    }

    fn find_endpoint(&self, peer: Peer) -> ProcessIndex {
        match peer {
            Peer::Validator(index) => index.to_usize(),
            Peer::Producer(index) => self.validators.len() + index.to_usize(),
            Peer::Operator(index) => self.validators.len() + self.producers.len() + index.to_usize(),
        }
    }

    /// Sends `message` from `sender` to every process that has the key of one of `recipients`.
    pub fn send_message(&mut self, sender: ProcessIndex, recipients: &[Peer], message: Message) {
        let message = Rc::new(message);
        recipients.iter().for_each(|&peer| self.send_to_peer(sender, peer, &message));
    }

    fn send_to_peer(&mut self, sender: ProcessIndex, peer: Peer, message: &Rc<Message>) {
        let twin = self.config.twins.iter().position(|&index| Peer::Validator(index) == peer);
        let twin = twin.map(|offset| self.config.validator_count + offset);
        for recipient in [self.find_endpoint(peer)].into_iter().chain(twin) {
            self.network.send_message(&mut self.generator, sender, recipient, message);
        }
    }
}
