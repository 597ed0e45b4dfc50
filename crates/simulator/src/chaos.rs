//! Draws random faults that keep at most `f` validators Byzantine or without their voting state.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use strum::VariantArray;
use wildgate_consensus::{Input, Phase};
use wildgate_types::limits::OPERATOR_COUNT;
use wildgate_types::{Behavior, ValidatorIndex};

use crate::{Cluster, CrashPoint, DiskFault, Generator, Noise, OperatorMode, Partition, ProcessIndex};

type Action = fn(&mut Chaos<'_>);

/// Each run draws its own weights, so that some runs concentrate on a few kinds of fault.
const ACTIONS: [Action; 13] = [
    |chaos| chaos.partition_network(),
    |chaos| chaos.isolate_committer(),
    |chaos| chaos.change_noise(),
    |chaos| chaos.crash_validators(),
    |chaos| chaos.arm_crash_point(),
    |chaos| chaos.restart_all_validators(),
    |chaos| chaos.lose_disk(DiskFault::Wipe),
    |chaos| chaos.lose_disk(DiskFault::Rollback),
    |chaos| chaos.change_behaviors(),
    |chaos| chaos.replace_producer(),
    |chaos| chaos.change_load(),
    |chaos| chaos.change_operator(),
    |chaos| chaos.skew_clock(),
];
const MAX_CLOCK_OFFSET_MS: i64 = 600_000;

pub(crate) struct Chaos<'a> {
    cluster: &'a mut Cluster,
    generator: Generator,
    /// The validators that may have behaviors.
    hostile: Vec<ValidatorIndex>,
    /// These count toward `f` until they vote again.
    wiped: BTreeSet<ProcessIndex>,
}

impl<'a> Chaos<'a> {
    pub fn new(cluster: &'a mut Cluster, generator: Generator, hostile: Vec<ValidatorIndex>) -> Self {
        let mut chaos = Self { cluster, generator, hostile, wiped: BTreeSet::new() };
        chaos.change_behaviors();
        chaos
    }

    /// Applies `step_count` faults. Between two, each earlier fault may end.
    pub fn run_steps(&mut self, step_count: usize) {
        let weights = ACTIONS.map(|_| *[0, 1, 1, 4].choose(&mut self.generator).expect("not empty"));
        let mut actions: Vec<Action> =
            ACTIONS.iter().zip(weights).flat_map(|(action, weight)| vec![*action; weight]).collect();
        actions.push(ACTIONS[0]);
        for _ in 0..step_count {
            let pause = self.draw_duration(9);
            self.cluster.run_for(pause);
            self.request_read();
            self.end_faults();
            actions.choose(&mut self.generator).expect("not empty")(self);
        }
        let pause = self.draw_duration(9);
        self.cluster.run_for(pause);
    }

    /// From 1/32 of a block interval up, about uniform on a scale of `exponent_count` doublings.
    fn draw_duration(&mut self, exponent_count: u32) -> Duration {
        let lower = self.cluster.get_config().tuning.block_interval / 32
            * (1 << self.generator.random_range(0..exponent_count));
        self.generator.random_range(lower..lower * 2)
    }

    fn draw_endpoint(&mut self) -> ProcessIndex {
        let endpoint = self.generator.random_range(0..self.cluster.count_validator_processes());
        let leader = self.cluster.get_participant(endpoint).map(|replica| replica.get_leader().to_usize());
        leader.filter(|_| self.generator.random_ratio(1, 3)).unwrap_or(endpoint)
    }

    /// A reader makes a validator verify its deferred certificates.
    fn request_read(&mut self) {
        let endpoint = self.draw_endpoint();
        self.cluster.queue_input(endpoint, Input::ReadRequested);
    }

    fn end_faults(&mut self) {
        if self.generator.random_ratio(1, 3) {
            self.cluster.set_partition(Partition::default());
        }
        if self.generator.random_ratio(1, 4) {
            self.cluster.set_noise(Noise::default());
        }
        for endpoint in 0..self.cluster.count_validator_processes() {
            if self.cluster.get_participant(endpoint).is_none() && self.generator.random_ratio(2, 3) {
                self.cluster.restart_validator(endpoint);
            }
        }
    }

    /// One side has about a quorum or about half of the processes, or there are three sides.
    fn partition_network(&mut self) {
        let process_count = self.cluster.count_validator_processes();
        let quorum = self.cluster.get_committee().get_quorum();
        let mut groups: Vec<u8> = match self.generator.random_range(0..4) {
            0 => (0..process_count).map(|_| self.generator.random_range(0..3)).collect(),
            1 => (0..process_count).map(|index| (index % 2) as u8).collect(),
            _ => (0..process_count).map(|index| u8::from(index >= quorum)).collect(),
        };
        groups.shuffle(&mut self.generator);
        for (offset, twin) in self.cluster.get_config().twins.iter().enumerate() {
            groups[self.cluster.get_config().validator_count + offset] =
                u8::from(groups[twin.to_usize()] == 0);
        }
        if self.generator.random_ratio(1, 4) {
            groups.push(self.generator.random_range(0..2));
        }
        self.cluster.set_partition(Partition { groups, is_one_way: self.generator.random_ratio(1, 4) });
    }

    /// Cuts off the first node that commits the next block, before anyone learns of the commit.
    fn isolate_committer(&mut self) {
        let (height, timeout) =
            (self.cluster.get_committed_height(), self.cluster.get_config().tuning.block_interval * 8);
        if self.cluster.run_until(timeout, |cluster| cluster.get_committed_height() > height) {
            let endpoints = 0..self.cluster.count_validator_processes();
            let groups = endpoints.map(|endpoint| u8::from(endpoint == self.cluster.last_endpoint)).collect();
            self.cluster.set_partition(Partition { groups, is_one_way: false });
            self.cluster.run_for(timeout);
        }
    }

    fn change_noise(&mut self) {
        let max_delay = self.draw_duration(11);
        let [loss_probability, duplication_probability, delay_probability] =
            [[0.0, 0.05, 0.3], [0.0, 0.1, 1.0], [0.0, 0.2, 1.0]]
                .map(|choices| choices[self.generator.random_range(0..choices.len())]);
        self.cluster.set_noise(Noise {
            loss_probability,
            duplication_probability,
            delay_probability,
            max_delay,
        });
    }

    fn crash_validators(&mut self) {
        for _ in 0..self.generator.random_range(1..=self.cluster.get_committee().get_fault_limit() + 1) {
            let (endpoint, disk) = (
                self.draw_endpoint(),
                if self.generator.random() { DiskFault::Keep } else { DiskFault::PowerLoss },
            );
            self.cluster.crash_validator(endpoint, disk);
        }
    }

    /// The validator restarts at once, while the messages of its step are still in flight.
    fn arm_crash_point(&mut self) {
        let points = [CrashPoint::BeforeFsync, CrashPoint::BeforeSend, CrashPoint::AfterSend];
        let (endpoint, timeout) = (self.draw_endpoint(), self.cluster.get_config().tuning.block_interval * 2);
        self.cluster.set_crash_point(endpoint, points.choose(&mut self.generator).copied());
        self.cluster.run_until(timeout, |cluster| cluster.get_participant(endpoint).is_none());
        self.cluster.restart_validator(endpoint);
    }

    fn restart_all_validators(&mut self) {
        for endpoint in 0..self.cluster.count_validator_processes() {
            self.cluster.crash_validator(endpoint, DiskFault::PowerLoss);
        }
        self.end_faults();
    }

    fn lose_disk(&mut self, disk: DiskFault) {
        let cluster = &*self.cluster;
        self.wiped.retain(|&endpoint| {
            cluster
                .get_participant(endpoint)
                .is_none_or(|replica| replica.is_recovering() || replica.get_phase() != Phase::Active)
        });
        let validator_count = cluster.get_config().validator_count;
        let is_faulty = |endpoint: &ProcessIndex| {
            cluster.is_byzantine(*endpoint)
                || self.wiped.contains(endpoint)
                || self.hostile.contains(&ValidatorIndex(*endpoint as u16))
        };
        let (faulty, correct): (Vec<_>, Vec<_>) = (0..validator_count).partition(is_faulty);
        let candidates =
            if faulty.len() < cluster.get_committee().get_fault_limit() { correct } else { faulty };
        let endpoint = *candidates.choose(&mut self.generator).expect("f is at least 1");
        self.wiped.insert(endpoint);
        self.cluster.crash_validator(endpoint, disk);
        if self.generator.random() {
            self.cluster.restart_validator(endpoint);
        }
    }

    /// All hostile validators get the same behaviors, or each gets its own.
    fn change_behaviors(&mut self) {
        let group_size = if self.generator.random() { self.hostile.len().max(1) } else { 1 };
        for group in self.hostile.chunks(group_size) {
            let behavior_count = *[1, 1, 1, 2, 3].choose(&mut self.generator).expect("not empty");
            let behaviors: Vec<_> =
                Behavior::VARIANTS.choose_multiple(&mut self.generator, behavior_count).copied().collect();
            self.cluster.set_behaviors(group, &behaviors);
            if self.generator.random_ratio(1, 6) {
                group.iter().for_each(|&validator| self.cluster.mutate_messages(validator, 0.3));
            }
        }
    }

    fn replace_producer(&mut self) {
        let index = self.generator.random_range(0..self.cluster.get_config().producer_count);
        self.cluster.crash_producer(index);
        if self.generator.random_ratio(3, 4) {
            self.cluster.start_producer(index);
        }
    }

    fn change_load(&mut self) {
        let interval =
            self.cluster.get_config().tuning.block_interval * (1 << self.generator.random_range(0..3));
        self.cluster.set_batch_interval(self.generator.random_ratio(2, 3).then_some(interval));
    }

    fn change_operator(&mut self) {
        let mode = *OperatorMode::VARIANTS.choose(&mut self.generator).expect("not empty");
        for index in 0..OPERATOR_COUNT {
            if self.generator.random_ratio(2, 3) {
                self.cluster.set_operator_mode(index, mode);
            }
        }
    }

    fn skew_clock(&mut self) {
        let offset_ms = self.generator.random_range(-MAX_CLOCK_OFFSET_MS..=MAX_CLOCK_OFFSET_MS)
            >> self.generator.random_range(0..10);
        let endpoint = self.draw_endpoint();
        self.cluster.set_clock_offset(endpoint, offset_ms);
    }
}
