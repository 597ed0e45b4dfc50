//! The faults that a scenario or a test can start and end.

use std::time::Duration;

use wildgate_consensus::{GroupCommit, Input};
use wildgate_types::{Behavior, Message, Peer, ProducerId, ValidatorIndex};

use super::Cluster;
use crate::network::ScheduledEvent;
use crate::{CrashPoint, DiskFault, Noise, Partition, ProcessIndex};

impl Cluster {
    /// Exempts `validator` from the checks that apply only to honest validators.
    pub fn mark_byzantine(&mut self, validator: ValidatorIndex) {
        self.validators
            .iter_mut()
            .filter(|process| process.index == validator)
            .for_each(|process| process.is_byzantine = true);
    }

    pub fn is_byzantine(&self, endpoint: ProcessIndex) -> bool {
        self.validators[endpoint].is_byzantine
    }

    /// Replaces the behaviors of `validators`. All validators that have any collude.
    pub fn set_behaviors(&mut self, validators: &[ValidatorIndex], behaviors: &[Behavior]) {
        self.record_trace(format_args!("{validators:?} have behaviors {behaviors:?}"));
        for process in self.validators.iter_mut().filter(|process| validators.contains(&process.index)) {
            process.hostility.behaviors = behaviors.to_vec();
            process.has_been_hostile |= !behaviors.is_empty();
            process.is_byzantine = true;
        }
        let originals = self.validators[..self.config.validator_count].iter();
        let colluders: Vec<_> = originals
            .filter(|process| !process.hostility.behaviors.is_empty())
            .map(|process| process.index)
            .collect();
        for endpoint in 0..self.validators.len() {
            let process = &mut self.validators[endpoint];
            process.hostility.colluders =
                if process.hostility.behaviors.is_empty() { Vec::new() } else { colluders.clone() };
            if let Some(participant) = process.participant.as_mut().filter(|_| process.is_byzantine) {
                participant.set_hostility(process.hostility.clone());
                self.set_timer(endpoint, Duration::ZERO);
            }
        }
    }

    /// With `probability`, each message of `validator` is preceded by an altered and re-signed copy.
    pub fn mutate_messages(&mut self, validator: ValidatorIndex, probability: f64) {
        self.record_trace(format_args!("{validator} mutates messages"));
        self.mark_byzantine(validator);
        self.validators[validator.to_usize()].mutation_probability = probability;
    }

    /// Applies `disk` even if the process is already down. A rolled-back validator counts as Byzantine.
    pub fn crash_validator(&mut self, endpoint: ProcessIndex, disk: DiskFault) {
        self.record_trace(format_args!("{endpoint} crashes: {disk:?}"));
        let process = &mut self.validators[endpoint];
        process.disk.apply_fault(disk, &mut self.generator);
        process.is_byzantine |= disk == DiskFault::Rollback;
        (process.crash_point, process.group_commit) = (None, GroupCommit::default());
        let Some(participant) = process.participant.take() else { return };
        self.discard_work(endpoint);
        self.discard_work(self.get_check_thread(endpoint));
        self.statistics.crashes += 1;
        self.statistics.add_actions(participant.get_counters());
        // A machine that loses power does not close its connections.
        if disk != DiskFault::PowerLoss {
            self.notify_peers(Input::Disconnected(self.identities[endpoint]));
        }
    }

    /// Cuts the power of `endpoint` when it next reaches `point`; `None` cancels that.
    pub fn set_crash_point(&mut self, endpoint: ProcessIndex, point: Option<CrashPoint>) {
        self.validators[endpoint].crash_point = point;
    }

    /// Does nothing if the process is running. It stays down if it is below the retained height and gets no checkpoint.
    pub fn restart_validator(&mut self, endpoint: ProcessIndex) {
        if self.get_participant(endpoint).is_some() {
            return;
        }
        self.record_trace(format_args!("{endpoint} restarts"));
        self.join_network(endpoint);
        if self.measure_extent(endpoint).requires_checkpoint() {
            return;
        }
        self.start_validator(endpoint, false);
        self.notify_peers(Input::Connected(self.identities[endpoint]));
        for index in 0..self.producers.len() {
            if self.is_producer_running(index) {
                self.queue_input(endpoint, Input::Connected(Peer::Producer(ProducerId(index as u16))));
            }
        }
    }

    /// Postpones the messages and timers of `endpoint` until `duration` has passed.
    pub fn pause_process(&mut self, endpoint: ProcessIndex, duration: Duration) {
        self.record_trace(format_args!("{endpoint} pauses for {duration:?}"));
        self.network.resume_times[endpoint] = self.get_time() + duration;
    }

    pub fn crash_producer(&mut self, index: usize) {
        self.record_trace(format_args!("producer {index} crashes"));
        self.stop_producer(index);
        self.notify_validators(Input::Disconnected(Peer::Producer(ProducerId(index as u16))));
    }

    /// Sets the mean time between each producer's requests, which it packs into batches; `None` stops new requests.
    pub fn set_batch_interval(&mut self, interval: Option<Duration>) {
        self.record_trace(format_args!("batch interval {interval:?}"));
        self.request_interval = interval;
        (0..self.producers.len()).for_each(|index| self.schedule_request(index, self.get_time()));
    }

    pub fn set_clock_offset(&mut self, endpoint: ProcessIndex, offset_ms: i64) {
        self.record_trace(format_args!("{endpoint} has a clock offset of {offset_ms} ms"));
        self.validators[endpoint].clock_offset_ms = offset_ms;
    }

    pub fn set_noise(&mut self, noise: Noise) {
        self.record_trace(format_args!("{noise:?}"));
        self.network.noise = noise;
    }

    /// Adds `delay` to every message that `endpoint` sends from now on. `heal_faults` keeps it.
    pub fn set_send_delay(&mut self, endpoint: ProcessIndex, delay: Duration) {
        self.record_trace(format_args!("{endpoint} sends with a delay of {delay:?}"));
        self.network.send_delays[endpoint] = delay;
    }

    pub fn set_link_delay(&mut self, sender: ProcessIndex, recipient: ProcessIndex, delay: Duration) {
        self.network.link_delays.insert((sender, recipient), delay);
    }

    pub fn set_partition(&mut self, partition: Partition) {
        self.record_trace(format_args!("{partition:?}"));
        self.network.partition = partition;
    }

    /// `filter` takes the sender, the recipient and the message on arrival; `false` drops it.
    pub fn set_filter(&mut self, filter: impl FnMut(Peer, Peer, &Message) -> bool + 'static) {
        self.filter = Some(Box::new(filter));
    }

    /// Ends the faults of the network and restarts the validators. Byzantine ones stay Byzantine.
    pub fn heal_faults(&mut self) {
        self.set_noise(Noise::default());
        self.set_partition(Partition::default());
        self.filter = None;
        for endpoint in 0..self.validators.len() {
            self.set_crash_point(endpoint, None);
            self.restart_validator(endpoint);
        }
    }

    /// Passes `input` to the process at `endpoint` at the current time, without crossing the network.
    pub fn queue_input(&mut self, endpoint: ProcessIndex, input: Input) {
        self.network.schedule_event(self.get_time(), endpoint, ScheduledEvent::Input(Box::new(input)));
    }

    /// Notifies the validators and the producers.
    fn notify_peers(&mut self, input: Input) {
        (0..self.validators.len() + self.producers.len())
            .for_each(|endpoint| self.queue_input(endpoint, input.clone()));
    }

    pub(super) fn notify_validators(&mut self, input: Input) {
        (0..self.validators.len()).for_each(|endpoint| self.queue_input(endpoint, input.clone()));
    }
}
