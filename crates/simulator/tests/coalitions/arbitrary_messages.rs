//! A stateful fuzzer. The hostile validators see all traffic, and send arbitrary messages to arbitrary subsets
//! while honest ones crash and are partitioned. Besides the simulator's invariants, it checks every honest vote
//! and every commit proof that the signed votes allow.

use std::cell::RefCell;
use std::rc::Rc;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use wildgate_consensus::{Input, Phase};
use wildgate_simulator::{Cluster, DiskFault, ProcessIndex};
use wildgate_types::{Message, Peer, ValidatorIndex};

use crate::forger::Forger;
use crate::support::*;
use crate::traffic::{Coverage, Traffic};

/// These apply in the filter, after a message is recorded, so that the checks see lost votes too.
#[derive(Default)]
struct LinkFaults {
    loss_probability: f64,
    groups: Vec<u8>,
    /// Drops the votes of honest validators, which gives the hostile leaders more of the run.
    should_drop_votes: bool,
}

struct Fuzzer {
    generator: ChaCha8Rng,
    cluster: Cluster,
    traffic: Rc<RefCell<Traffic>>,
    faults: Rc<RefCell<LinkFaults>>,
    hostile_count: u16,
    /// Counts toward `f` until it votes again.
    wiped: Option<ProcessIndex>,
}

impl Fuzzer {
    fn new(seed: u64, extra_hostile_count: u16) -> Self {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        let (validator_count, hostile_count) =
            *[(4, 1), (4, 1), (7, 2), (7, 2), (7, 1)].choose(&mut generator).unwrap();
        let hostile_count = hostile_count + extra_hostile_count;
        let mut cluster =
            start_cluster(seed, validator_count, *[2, 3, 4, 8, 8, 16].choose(&mut generator).unwrap());
        (0..hostile_count).for_each(|index| cluster.mark_byzantine(ValidatorIndex(index)));
        cut_power(&mut cluster, 0..hostile_count.into());
        let traffic = Rc::new(RefCell::new(Traffic::new(cluster.get_committee().clone(), hostile_count)));
        let mut fuzzer =
            Self { generator, cluster, traffic, faults: Rc::default(), hostile_count, wiped: None };
        fuzzer.install_filter(ChaCha8Rng::seed_from_u64(!seed));
        fuzzer
    }

    fn install_filter(&mut self, mut generator: ChaCha8Rng) {
        let (traffic, faults, hostile_count) =
            (self.traffic.clone(), self.faults.clone(), self.hostile_count);
        self.cluster.set_filter(move |sender, recipient, message| {
            let Peer::Validator(recipient) = recipient else { return true };
            traffic.borrow_mut().record_message(sender, recipient, message);
            let Peer::Validator(sender) = sender else { return true };
            let faults = faults.borrow();
            let is_partitioned =
                faults.groups.get(sender.to_usize()) != faults.groups.get(recipient.to_usize());
            let is_dropped_vote = faults.should_drop_votes && matches!(message, Message::Vote(_));
            sender.0 < hostile_count
                || !(is_partitioned || is_dropped_vote || generator.random_bool(faults.loss_probability))
        });
    }

    fn restart_validator(&mut self, endpoint: ProcessIndex) {
        self.wiped.take_if(|wiped| {
            let replica = get_replica(&self.cluster, *wiped);
            !replica.is_recovering() && replica.get_phase() == Phase::Active
        });
        let may_wipe = usize::from(self.hostile_count) < self.cluster.get_committee().get_fault_limit();
        if may_wipe && self.wiped.is_none() && self.generator.random() {
            self.wiped = Some(endpoint);
            self.cluster.crash_validator(endpoint, DiskFault::Wipe);
        } else {
            self.cluster.crash_validator(endpoint, DiskFault::PowerLoss);
        }
        self.cluster.restart_validator(endpoint);
    }

    fn send_forgery(&mut self, endpoint: ProcessIndex) {
        let transmission = Forger {
            generator: &mut self.generator,
            traffic: &mut self.traffic.borrow_mut(),
            cluster: &self.cluster,
            target: get_replica(&self.cluster, endpoint),
        }
        .draw_transmission();
        if let Some((sender, messages)) = transmission {
            for (recipient, message) in messages {
                self.cluster.send_message(sender.to_usize(), &[recipient], message);
            }
        }
        self.cluster.run_for(SECOND / 1_000 * *[0, 0, 0, 2, 8, 8].choose(&mut self.generator).unwrap());
    }

    fn run_step(&mut self) {
        let (generator, hostile_count) = (&mut self.generator, self.hostile_count);
        let validator_count = self.cluster.get_config().validator_count;
        let endpoint = generator.random_range(usize::from(hostile_count)..validator_count);
        match generator.random_range(0..400) {
            0..3 => self.restart_validator(endpoint),
            3 => self.faults.borrow_mut().loss_probability = *[0.0, 0.0, 0.2].choose(generator).unwrap(),
            4 | 5 => {
                self.faults.borrow_mut().groups =
                    (0..validator_count).map(|_| generator.random_range(0..2)).collect()
            }
            6..10 => self.faults.borrow_mut().groups.clear(),
            10..13 => self.faults.borrow_mut().should_drop_votes = generator.random(),
            13 => self.cluster.set_batch_interval(generator.random::<bool>().then_some(SECOND / 25)),
            14..16 => self.cluster.queue_input(endpoint, Input::ReadRequested),
            16..30 => {
                let has_hostile_leader =
                    |cluster: &Cluster| get_replica(cluster, endpoint).get_leader().0 < hostile_count;
                self.cluster.run_until(SECOND / 2, has_hostile_leader);
            }
            _ => self.send_forgery(endpoint),
        }
    }
}

fn run_seed(seed: u64, extra_hostile_count: u16) -> Result<Coverage, String> {
    let mut fuzzer = Fuzzer::new(seed, extra_hostile_count);
    for _ in 0..fuzzer.generator.random_range(300..3_000) {
        fuzzer.run_step();
    }
    // The hostile validators stay silent from here on.
    fuzzer.faults.take();
    fuzzer.cluster.set_batch_interval(Some(SECOND / 25));
    if extra_hostile_count == 0 {
        fuzzer.cluster.require_progress(60 * SECOND);
    }
    if !fuzzer.cluster.get_failures().is_empty() {
        return Err(format!("{:?}", fuzzer.cluster.get_failures()));
    }
    let (traffic, mut coverage) = (fuzzer.traffic.borrow(), Coverage::default());
    traffic.check_votes()?;
    traffic.check_certificates(&mut coverage)?;
    Ok(coverage)
}

#[test]
fn arbitrary_messages_break_no_invariant() {
    let check_seed = |seed| run_seed(seed, 0).unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    let runs: Vec<_> = (1..=200 * get_seed_multiplier()).into_par_iter().map(check_seed).collect();
    let sum_counts = |get_count: fn(&Coverage) -> usize| runs.iter().map(get_count).sum::<usize>();
    let counts = [
        ("commit proofs", sum_counts(|run| run.commit_proof_count)),
        ("blocks on a forged certificate", sum_counts(|run| run.forged_parent_count)),
        ("batches of hostile leaders", sum_counts(|run| run.hostile_batch_count)),
        ("beacon entries of hostile leaders", sum_counts(|run| run.hostile_entry_count)),
    ];
    println!("{counts:?}");
    assert!(counts.iter().all(|(_, count)| *count > 0), "expected each kind to be certified: {counts:?}");
}

/// The control, which shows that the fuzzer and its checks can find a conflict.
#[test]
fn arbitrary_messages_of_one_more_hostile_validator_cause_a_conflict() {
    assert!((1..=1_000).into_par_iter().any(|seed| run_seed(seed, 1).is_err()));
}
