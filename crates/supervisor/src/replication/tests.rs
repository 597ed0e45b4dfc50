//! Seeded runs with partitions, lost, late and repeated messages, full disks, reboots and replacements.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const SEED_COUNT: u64 = 400;
const STEP_COUNT: usize = 4_000;
/// The validators of each machine.
const PLACEMENTS: [&[usize]; 7] = [&[4], &[2, 2], &[1; 4], &[3, 2, 2], &[1; 7], &[2, 2, 2, 1, 0], &[4, 0, 0]];

/// The ids of all changes so far.
type Changes = Vec<u64>;

/// One directory of a machine. A replaced one may go on running, but no other machine's request reaches it.
struct Instance {
    machine: usize,
    acceptor: Acceptor<Changes>,
    /// What a reboot leaves of `acceptor`.
    stored_acceptor: Acceptor<Changes>,
    proposer: Option<(u64, Proposer<Changes>)>,
    is_disk_full: bool,
    is_off: bool,
}

#[derive(Clone)]
struct Message {
    sender: usize,
    proposer_id: u64,
    phase: Phase,
    receiver: usize,
    request: Request<Changes>,
    response: Option<Response<Changes>>,
}

struct Simulation {
    generator: StdRng,
    weights: VoteWeights,
    instances: Vec<Instance>,
    /// The instance at each machine's address.
    addresses: Vec<usize>,
    /// Each machine's side of the partition.
    sides: Vec<bool>,
    messages: Vec<Message>,
    /// The machines whose disks have ever had each version.
    stored_machines: BTreeMap<Version, BTreeSet<usize>>,
    committed: BTreeMap<Version, Changes>,
    /// Of the last of those.
    membership: Option<Membership>,
    /// The instance that each machine has run with generation 0.
    first_instances: BTreeMap<usize, usize>,
    replacement_count: usize,
}

impl Simulation {
    fn new(seed: u64, validator_counts: &[usize]) -> Self {
        let (validator_count, machine_count) =
            (validator_counts.iter().sum::<usize>(), validator_counts.len());
        let quorum = validator_count - (validator_count - 1) / 3;
        let witness_machine = (validator_counts[0] >= quorum).then_some(1 % machine_count);
        let mut simulation = Self {
            generator: StdRng::seed_from_u64(seed),
            weights: VoteWeights { validator_counts: validator_counts.to_vec(), quorum, witness_machine },
            instances: Vec::new(),
            addresses: vec![0; machine_count],
            sides: vec![false; machine_count],
            messages: Vec::new(),
            stored_machines: BTreeMap::new(),
            committed: BTreeMap::new(),
            membership: None,
            first_instances: BTreeMap::new(),
            replacement_count: 0,
        };
        (0..machine_count).for_each(|machine| simulation.install_fresh_copy(machine));
        simulation
    }

    fn install_fresh_copy(&mut self, machine: usize) {
        self.addresses[machine] = self.instances.len();
        let acceptor = Acceptor::new(machine, self.generator.random());
        self.instances.push(Instance {
            machine,
            stored_acceptor: acceptor.clone(),
            acceptor,
            proposer: None,
            is_disk_full: false,
            is_off: false,
        });
    }

    /// Whether the directory at the machine's address has all that the machine has stored.
    fn is_intact(&self, machine: usize) -> bool {
        let voter = self.instances[self.addresses[machine]].acceptor.get_voter();
        self.instances.iter().filter(|instance| instance.machine == machine).count() == 1
            || self.membership.as_ref().is_some_and(|membership| membership.is_voter(machine, voter))
    }

    /// Of two machines, either may be lost. Otherwise the lost ones leave a quorum of the validators.
    fn can_lose(&self, machine: usize) -> bool {
        let is_intact = |other| other != machine && self.is_intact(other);
        self.weights.is_quorum(is_intact) || (self.addresses.len() == 2 && is_intact(1 - machine))
    }

    fn start_proposer(&mut self, index: usize) {
        let (proposer_id, instance) = (self.generator.random(), &mut self.instances[index]);
        let known_epoch = match instance.proposer.as_ref().map(|(_, proposer)| proposer.get_phase()) {
            Some(Phase::Superseded(epoch)) => epoch,
            _ => Epoch::default(),
        };
        instance.proposer =
            Some((proposer_id, Proposer::new(self.weights.clone(), known_epoch, proposer_id)));
        self.send_requests(index);
    }

    fn create_message(&self, sender: usize, machine: usize) -> Option<Message> {
        let (proposer_id, proposer) = self.instances[sender].proposer.as_ref()?;
        let receiver =
            if machine == self.instances[sender].machine { sender } else { self.addresses[machine] };
        let (phase, request) = (proposer.get_phase(), proposer.create_request(machine)?);
        Some(Message { sender, proposer_id: *proposer_id, phase, receiver, request, response: None })
    }

    fn send_requests(&mut self, sender: usize) {
        let own_machine = self.instances[sender].machine;
        let Some(mut message) = self.create_message(sender, own_machine) else { return };
        message.response = Some(self.handle_request(&message));
        self.handle_response(message);
        let others = (0..self.addresses.len()).filter(|machine| *machine != own_machine);
        let messages = Vec::from_iter(others.filter_map(|machine| self.create_message(sender, machine)));
        self.messages.extend(messages);
    }

    fn handle_request(&mut self, message: &Message) -> Response<Changes> {
        let Instance { machine, acceptor, stored_acceptor, is_disk_full, .. } =
            &mut self.instances[message.receiver];
        let (response, committed) = acceptor.handle_request(&message.request, |next| {
            if !*is_disk_full {
                *stored_acceptor = next.clone();
            }
            !*is_disk_full
        });
        let (machine, stored_version) =
            (*machine, stored_acceptor.get_accepted().map(|stored| stored.version));
        self.stored_machines.entry(stored_version.unwrap_or_default()).or_default().insert(machine);
        let Some(proposal) = committed.filter(|proposal| proposal.value.is_some()) else { return response };
        self.check_commit(&proposal);
        if response.voter.generation == Some(0) {
            let first_instance = *self.first_instances.entry(machine).or_insert(message.receiver);
            assert_eq!(first_instance, message.receiver, "machine {machine} has two first starts");
        }
        response
    }

    fn check_commit(&mut self, proposal: &Proposal<Changes>) {
        let (version, changes) = (proposal.version, proposal.value.clone().unwrap());
        let has_majority =
            self.weights.is_majority(|machine| self.stored_machines[&version].contains(&machine));
        assert!(has_majority, "{version:?} is committed on {:?}", self.stored_machines[&version]);
        let earlier = self.committed.range(..=version).next_back();
        assert!(
            earlier.is_none_or(|(_, earlier)| changes.starts_with(earlier)),
            "{version:?} loses a change"
        );
        let later = self.committed.range(version..).next();
        assert!(
            later.is_none_or(|(_, later)| later.starts_with(&changes)),
            "a change of {version:?} is lost"
        );
        if later.is_none() {
            self.membership = Some(proposal.membership.clone());
        }
        self.committed.insert(version, changes);
    }

    /// Sends the next requests if `change` has advanced the proposer.
    fn change_proposer(&mut self, index: usize, change: impl FnOnce(u64, &mut Proposer<Changes>)) {
        let Some((proposer_id, proposer)) = &mut self.instances[index].proposer else { return };
        let step = proposer.get_step();
        change(*proposer_id, proposer);
        if proposer.get_step() == step {
            return;
        }
        let latest = proposer.get_latest().clone();
        if latest.value.is_some() && latest.version == proposer.get_committed_version() {
            self.check_commit(&latest);
        }
        self.send_requests(index);
    }

    fn handle_response(&mut self, message: Message) {
        let machine = self.instances[message.receiver].machine;
        self.change_proposer(message.sender, |proposer_id, proposer| match message.response {
            _ if proposer_id != message.proposer_id => {}
            Some(response) => proposer.handle_response(machine, message.phase, response),
            None => proposer.handle_failure(machine),
        });
    }

    fn deliver_message(&mut self, mut message: Message) {
        let get_side = |index: usize| self.sides[self.instances[index].machine];
        if get_side(message.sender) != get_side(message.receiver) {
            self.handle_response(Message { response: None, ..message });
        } else if message.response.is_some() {
            self.handle_response(message);
        } else {
            message.response = Some(self.handle_request(&message));
            self.messages.push(message);
        }
    }

    fn propose_change(&mut self, index: usize) {
        let change_id = self.generator.random();
        self.change_proposer(index, |_, proposer| {
            if proposer.can_propose_value() {
                let changes = proposer.get_latest().value.iter().flatten().copied().chain([change_id]);
                proposer.propose_value(Some(changes.collect()));
            } else if proposer.needs_proposal() {
                proposer.propose_value(None);
            }
        });
    }

    fn run_random_step(&mut self) {
        let index = self.generator.random_range(0..self.instances.len());
        let machine = self.instances[index].machine;
        let phase = self.instances[index]
            .proposer
            .as_ref()
            .map_or(Phase::Ended, |(_, proposer)| proposer.get_phase());
        match self.generator.random_range(0..1_000) {
            0..4 => self.sides = self.sides.iter().map(|_| self.generator.random_ratio(1, 3)).collect(),
            4..10 => self.sides.fill(false),
            10..14 => {
                let instance = &mut self.instances[index];
                (instance.acceptor, instance.proposer) = (instance.stored_acceptor.clone(), None);
            }
            14..20 => self.instances[index].is_disk_full = self.generator.random_ratio(1, 5),
            20..25 if self.can_lose(machine) => {
                // A replaced directory that runs again counts as a lost one, so only this machine has one.
                for (other_index, other) in self.instances.iter_mut().enumerate() {
                    if other.machine != machine && self.addresses[other.machine] != other_index {
                        (other.is_off, other.proposer) = (true, None);
                    }
                }
                self.replacement_count += 1;
                if self.generator.random_ratio(1, 4) {
                    (self.addresses[machine], self.instances[index].is_off) = (index, false);
                } else {
                    self.install_fresh_copy(machine);
                }
            }
            25..40
                if matches!(phase, Phase::Ended | Phase::Superseded(_)) && !self.instances[index].is_off =>
            {
                self.start_proposer(index)
            }
            40..60 => self.send_requests(index),
            60..250 => self.propose_change(index),
            _ if !self.messages.is_empty() => {
                // Most messages are recent, and the others stay in flight for long.
                let recent_count = if self.generator.random_ratio(1, 20) { usize::MAX } else { 8 };
                let range = self.messages.len().saturating_sub(recent_count)..self.messages.len();
                let message = self.messages.remove(self.generator.random_range(range));
                match self.generator.random_range(0..40) {
                    0 => self.handle_response(Message { response: None, ..message }),
                    1 => self.messages.extend([message.clone(), message]),
                    2 | 3 => self.messages.insert(0, message),
                    _ => self.deliver_message(message),
                }
            }
            _ => {}
        }
    }

    fn deliver_all_messages(&mut self) {
        while !self.messages.is_empty() {
            let message = self.messages.remove(0);
            self.deliver_message(message);
        }
    }

    /// Runs the proposer of `machine` without competition, and returns whether it has committed a change.
    fn commit_change(&mut self, machine: usize) -> bool {
        self.instances.iter_mut().for_each(|instance| instance.proposer = None);
        self.messages.clear();
        let (index, previous_version) = (self.addresses[machine], self.committed.keys().max().copied());
        self.start_proposer(index);
        for _ in 0..12 {
            self.deliver_all_messages();
            if matches!(self.instances[index].proposer.as_ref().unwrap().1.get_phase(), Phase::Superseded(_))
            {
                self.start_proposer(index);
            }
            self.propose_change(index);
        }
        self.deliver_all_messages();
        self.committed.keys().max().copied() > previous_version
    }
}

#[test]
fn no_committed_change_is_lost_and_a_healed_network_commits() {
    let (mut commit_count, mut replacement_count, mut epoch_count) = (0, 0, 0);
    for seed in 0..SEED_COUNT {
        for placement in PLACEMENTS {
            println!("seed is {seed}, placement is {placement:?}");
            let mut simulation = Simulation::new(seed, placement);
            (0..STEP_COUNT).for_each(|_| simulation.run_random_step());
            if placement.len() > 1 {
                commit_count += simulation.committed.len();
                replacement_count += simulation.replacement_count;
                epoch_count +=
                    BTreeSet::from_iter(simulation.committed.keys().map(|version| version.epoch)).len();
            }
            simulation.sides.fill(false);
            simulation.instances.iter_mut().for_each(|instance| instance.is_disk_full = false);
            assert!(
                simulation.commit_change(seed as usize % placement.len()),
                "the healed network commits nothing"
            );
            assert!(
                (0..placement.len()).all(|machine| simulation.is_intact(machine)),
                "a replacement has no vote"
            );
        }
    }
    println!("{commit_count} commits in {epoch_count} epochs, with {replacement_count} replacements");
    assert!(
        [commit_count / 10, epoch_count, replacement_count]
            .iter()
            .all(|count| *count as u64 > 10 * SEED_COUNT)
    );
}

#[test]
fn half_of_the_validators_commit_nothing() {
    let mut simulation = Simulation::new(1, &[1; 4]);
    assert!(simulation.commit_change(0));
    simulation.sides = vec![false, false, true, true];
    assert!(!simulation.commit_change(0) && !simulation.commit_change(3));
    simulation.sides[2] = false;
    assert!(simulation.commit_change(0));
}

#[test]
fn replacement_votes_only_after_a_majority_without_it_has_admitted_it() {
    let mut simulation = Simulation::new(1, &[1; 4]);
    assert!(simulation.commit_change(0));
    simulation.install_fresh_copy(1);
    simulation.sides[3] = true;
    assert!(!simulation.commit_change(0));
    simulation.sides[3] = false;
    assert!(simulation.commit_change(0));
    simulation.sides[3] = true;
    assert!(simulation.commit_change(0));
}

#[test]
fn imported_incarnations_tell_a_replacement_from_a_first_start() {
    let mut simulation = Simulation::new(1, &[1; 4]);
    let incarnation = simulation.instances[1].acceptor.get_voter().incarnation;
    simulation.start_proposer(0);
    simulation.change_proposer(0, |_, proposer| proposer.import_incarnations([(1, incarnation), (2, 7)]));
    simulation.deliver_all_messages();
    simulation.propose_change(0);
    simulation.deliver_all_messages();
    let generations = simulation.instances.iter().map(|instance| instance.acceptor.get_voter().generation);
    assert_eq!(Vec::from_iter(generations), [0, 0, 1, 0].map(Some));
}
