//! Runs the work of each process on the machine, or at once if the cluster has none.
//!
//! A process handles an input when it gets a core. The cost of that input then delays its effects.
//! Threads are numbered like the endpoints, followed by each producer's HTTP and sealing threads, and then by
//! each validator's thread for beacon entries.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::rc::Rc;
use std::time::Duration;

use rand::Rng;
use wildgate_beacon::HintedEntries;
use wildgate_consensus::{Envelope, Input};
use wildgate_producer::SealedWrites;
use wildgate_types::{BeaconEntry, Message, Peer};

use super::Cluster;
use crate::machine::{Action, DEFAULT_WEIGHT, FOLLOWER_WEIGHT, IDLE_WEIGHT, Machine, Step, ThreadIndex};
use crate::network::ScheduledEvent;
use crate::{MachineConfig, Operation, ProcessIndex};

#[expect(clippy::large_enum_variant, reason = "nearly all work is a message")]
pub(super) enum Work {
    Input(Input),
    Sealed(Box<SealedWrites<Duration>>),
}

pub(super) enum ThreadEffect {
    Send { recipient: Peer, message: Rc<Message> },
    QueueWork { endpoint: ProcessIndex, work: Box<Work> },
    QueueRequest { producer_index: usize, send_time: Duration },
    IssueReceipt { producer_index: usize },
    FinishCheck { endpoint: ProcessIndex, entries: Vec<BeaconEntry> },
    StartSyncTimer,
    StopSyncTimer,
    FinishFsync { envelopes: Vec<Envelope> },
}

/// The time that a validator lost to its machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LocalDelay {
    /// From the arrival of a message, or the deadline of a timer, until its handling started.
    Input(Duration),
    /// From the start of an fsync until the process had a core again.
    Sync(Duration),
    /// From the arrival of a proposal until the vote for it left.
    Vote(Duration),
}

#[derive(Default)]
pub(super) struct Inbox {
    /// With the time of arrival.
    work: VecDeque<(Duration, Work)>,
    /// When the timer expired. Messages come first, as in the real drivers.
    timer_time: Option<Duration>,
    sync_start_time: Duration,
    /// When the input that is being handled arrived, if it is a proposal.
    proposal_time: Option<Duration>,
}

pub(super) fn create_machine(config: MachineConfig, identities: &[Peer]) -> Machine<ThreadEffect> {
    let get_weight =
        |peer: &Peer| if matches!(peer, Peer::Validator(_)) { FOLLOWER_WEIGHT } else { DEFAULT_WEIGHT };
    let producers = identities.iter().filter(|peer| matches!(peer, Peer::Producer(_)));
    let weights = identities.iter().map(get_weight).chain(producers.flat_map(|_| [DEFAULT_WEIGHT; 2]));
    let validators = identities.iter().filter(|peer| matches!(peer, Peer::Validator(_)));
    Machine::new(config, &weights.chain(validators.map(|_| IDLE_WEIGHT)).collect::<Vec<_>>())
}

impl Cluster {
    pub(super) fn get_http_thread(&self, producer_index: usize) -> ThreadIndex {
        self.identities.len() + 2 * producer_index
    }

    pub(super) fn get_sealing_thread(&self, producer_index: usize) -> ThreadIndex {
        self.get_http_thread(producer_index) + 1
    }

    pub(super) fn set_validator_priority(&mut self, endpoint: ProcessIndex, is_leader: bool) {
        if let Some(machine) = &mut self.machine {
            machine.set_weight(endpoint, if is_leader { DEFAULT_WEIGHT } else { FOLLOWER_WEIGHT });
        }
    }

    pub(super) fn get_check_thread(&self, endpoint: ProcessIndex) -> ThreadIndex {
        self.get_http_thread(self.producers.len()) + endpoint
    }

    /// Verifies `entries` on the idle time of the validator at `endpoint`.
    pub(super) fn start_entry_check(&mut self, endpoint: ProcessIndex, hinted: HintedEntries) {
        let thread = self.get_check_thread(endpoint);
        if self.charge_thread(endpoint, thread, |cluster| hinted.verify_entries(&cluster.committee)).is_ok() {
            self.push_effect(thread, ThreadEffect::FinishCheck { endpoint, entries: hinted.entries });
        }
    }

    /// The CPU time of the validators, and that of all processes of the network. Zero without a machine.
    pub fn sum_cpu_times(&self) -> (Duration, Duration) {
        let sum_threads = |threads: Range<ThreadIndex>| -> Duration {
            let Some(machine) = &self.machine else { return Duration::ZERO };
            threads.map(|index| machine.get_cpu_time(index)).sum()
        };
        let checks = self.get_check_thread(0)..self.get_check_thread(self.validators.len());
        (sum_threads(0..self.validators.len()) + sum_threads(checks.clone()), sum_threads(0..checks.end))
    }

    /// Those of all validators, in order of time. Empty without a machine.
    pub fn get_local_delays(&self) -> &[LocalDelay] {
        &self.local_delays
    }

    pub(super) fn queue_work(&mut self, endpoint: ProcessIndex, work: Work) {
        let Some(machine) = &mut self.machine else { return self.run_work(endpoint, work) };
        let (inbox, now) = (&mut self.inboxes[endpoint], self.network.now);
        match work {
            Work::Input(Input::Timer) => _ = inbox.timer_time.get_or_insert(now),
            work => inbox.work.push_back((now, work)),
        }
        machine.wake_thread(endpoint);
    }

    /// Drops what a crashed process has not yet handled or sent.
    pub(super) fn discard_work(&mut self, thread: ThreadIndex) {
        self.relay_layers.remove(&thread);
        if let Some(inbox) = self.inboxes.get_mut(thread) {
            *inbox = Inbox::default();
        }
        if let Some(machine) = &mut self.machine {
            machine.discard_steps(thread);
        }
    }

    pub(super) fn charge_operation(&mut self, thread: ThreadIndex, operation: Operation, count: usize) {
        if let Some(MachineConfig { costs, .. }) = &self.config.machine {
            self.push_step(thread, Step::Compute(costs.get_cost(operation) * count as u32));
        }
    }

    /// Calls `handle_input`, and charges `endpoint` for the cryptography that it used.
    pub(super) fn charge_handler<T>(
        &mut self,
        endpoint: ProcessIndex,
        handle_input: impl FnOnce(&mut Self) -> T,
    ) -> T {
        self.charge_thread(endpoint, endpoint, handle_input)
    }

    fn charge_thread<T>(
        &mut self,
        endpoint: ProcessIndex,
        thread: ThreadIndex,
        handle_input: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let earlier_counts = self.operations.read_counts();
        let result = handle_input(self);
        let counts = self.operations.read_counts().subtract_counts(&earlier_counts);
        self.pairing_counts[endpoint] += counts.count_pairings();
        if let Some(MachineConfig { costs, .. }) = &self.config.machine {
            self.push_step(
                thread,
                Step::Compute(costs.get_cost(Operation::Input) + costs.sum_costs(&counts)),
            );
        }
        result
    }

    /// Lengthens each further fsync by a random time in `range`, as other programs on the disk do. Requires a machine.
    pub fn set_fsync_delays(&mut self, range: Option<RangeInclusive<Duration>>) {
        self.fsync_delays = range;
    }

    pub(super) fn charge_sync(&mut self, endpoint: ProcessIndex) {
        if self.machine.is_some() {
            self.push_effect(endpoint, ThreadEffect::StartSyncTimer);
            self.charge_operation(endpoint, Operation::Sync, 1);
            let delay = self.fsync_delays.clone().map(|range| self.generator.random_range(range));
            self.push_step(endpoint, Step::Sync(delay.unwrap_or_default()));
            self.push_effect(endpoint, ThreadEffect::StopSyncTimer);
        }
    }

    fn compute_message_cost(&self, message: &Message) -> Option<Duration> {
        let costs = &self.config.machine.as_ref()?.costs;
        let byte_count = borsh::object_length(message).expect("a message has a bounded size");
        Some(
            costs.get_cost(Operation::Message)
                + costs.get_cost(Operation::MessageKibibyte) * (byte_count >> 10) as u32,
        )
    }

    /// Sends to one recipient after the other, once the earlier steps of `endpoint` have ended.
    pub(super) fn queue_envelope(
        &mut self,
        endpoint: ProcessIndex,
        Envelope { recipients, message }: Envelope,
    ) {
        let Some(cost) = self.compute_message_cost(&message) else {
            return self.send_message(endpoint, &recipients, message);
        };
        let message = Rc::new(message);
        for recipient in recipients {
            self.push_step(endpoint, Step::Compute(cost));
            self.push_effect(endpoint, ThreadEffect::Send { recipient, message: message.clone() });
        }
    }

    /// Applies `effect` once the earlier steps of `thread` have ended.
    pub(super) fn push_effect(&mut self, thread: ThreadIndex, effect: ThreadEffect) {
        match &mut self.machine {
            Some(machine) => machine.push_step(thread, Step::Apply(effect)),
            None => self.apply_effect(thread, effect),
        }
    }

    fn push_step(&mut self, thread: ThreadIndex, step: Step<ThreadEffect>) {
        if let Some(machine) = &mut self.machine {
            machine.push_step(thread, step);
        }
    }

    fn apply_effect(&mut self, thread: ThreadIndex, effect: ThreadEffect) {
        let now = self.get_time();
        match effect {
            ThreadEffect::Send { recipient, message } => {
                self.send_to_peer(thread, recipient, &message);
                if matches!(*message, Message::Vote(_))
                    && let Some(time) = self.inboxes[thread].proposal_time.take()
                {
                    self.report_delay(thread, LocalDelay::Vote(now - time));
                }
            }
            ThreadEffect::QueueWork { endpoint, work } => self.queue_work(endpoint, *work),
            ThreadEffect::QueueRequest { producer_index, send_time } => {
                self.queue_request(producer_index, send_time)
            }
            ThreadEffect::IssueReceipt { producer_index } => self.issue_receipt(producer_index),
            ThreadEffect::FinishFsync { envelopes } => self.finish_fsync(thread, envelopes),
            ThreadEffect::FinishCheck { endpoint, entries } => {
                self.queue_input(endpoint, Input::EntriesVerified(entries))
            }
            ThreadEffect::StartSyncTimer => self.inboxes[thread].sync_start_time = now,
            ThreadEffect::StopSyncTimer => {
                let duration = now - self.inboxes[thread].sync_start_time;
                self.report_delay(thread, LocalDelay::Sync(duration));
                if let Some(participant) =
                    self.validators.get_mut(thread).and_then(|it| it.participant.as_mut())
                {
                    participant.record_fsync(now, duration);
                }
            }
        }
    }

    fn run_work(&mut self, endpoint: ProcessIndex, work: Work) {
        if !self.relay_layers.contains_key(&endpoint) {
            return self.run_state_machine(endpoint, work);
        }
        for work in self.receive_through_relays(endpoint, work) {
            self.run_state_machine(endpoint, work);
        }
        self.route_envelopes(endpoint, Vec::new());
    }

    fn run_state_machine(&mut self, endpoint: ProcessIndex, work: Work) {
        match (self.identities[endpoint], work) {
            (Peer::Producer(producer), work) => self.run_producer(producer.to_usize(), work),
            (Peer::Validator(_), Work::Input(input)) => self.run_validator(endpoint, input),
            (Peer::Operator(operator), Work::Input(input)) => self.run_operator(operator, input),
            (peer, Work::Sealed(_)) => unreachable!("{peer} seals no batches"),
        }
    }

    /// Returns `false` if `thread` has no input and no pending group commit.
    fn run_next_work(&mut self, thread: ThreadIndex) -> bool {
        let Some(inbox) = self.inboxes.get_mut(thread) else { return false };
        let group_commit = self.validators.get(thread).map(|process| &process.group_commit);
        let is_inbox_empty = inbox.work.is_empty() && inbox.timer_time.is_none();
        match group_commit.filter(|group| group.is_pending()) {
            Some(group) if is_inbox_empty || group.is_overdue(|| self.network.now) => {
                self.start_fsync(thread);
                return true;
            }
            Some(_) => {}
            None => inbox.proposal_time = None,
        }
        let take_timer = || Some((inbox.timer_time.take()?, Work::Input(Input::Timer)));
        let Some((arrival_time, work)) = inbox.work.pop_front().or_else(take_timer) else { return false };
        if matches!(work, Work::Input(Input::Message(_, Message::Proposal(_)))) {
            inbox.proposal_time.get_or_insert(arrival_time);
        }
        if thread < self.validators.len() {
            self.report_delay(thread, LocalDelay::Input(self.get_time() - arrival_time));
        }
        if let Work::Input(Input::Message(_, message)) = &work
            && let Some(cost) = self.compute_message_cost(message)
        {
            self.push_step(thread, Step::Compute(cost));
        }
        self.run_work(thread, work);
        true
    }

    pub(super) fn resume_thread(&mut self, thread: ThreadIndex) {
        if self.machine.as_mut().is_some_and(|machine| machine.resume_thread(thread)) {
            self.run_thread(thread);
        }
    }

    /// Gives each idle core to a runnable thread.
    pub(super) fn dispatch_threads(&mut self) {
        let now = self.get_time();
        while let Some(thread) = self.machine.as_mut().and_then(|machine| machine.dispatch_thread(now)) {
            self.run_thread(thread);
        }
    }

    /// Runs `thread`, which has a core, until its next step takes time or it has no work.
    fn run_thread(&mut self, thread: ThreadIndex) {
        let now = self.get_time();
        loop {
            match self.get_machine().take_action(thread, now) {
                Action::Apply(effect) => self.apply_effect(thread, effect),
                Action::ResumeAt(time) => {
                    return self.network.schedule_event(time, thread, ScheduledEvent::Resume);
                }
                Action::Yield => return,
                Action::Finish if self.run_next_work(thread) => {}
                Action::Finish => return self.get_machine().suspend_thread(thread),
            }
        }
    }

    fn get_machine(&mut self) -> &mut Machine<ThreadEffect> {
        self.machine.as_mut().expect("only a cluster with a machine has threads")
    }
}
