//! Hostile leaders that forge timeout certificates and quorum certificates in a random order.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use wildgate_simulator::{Cluster, DiskFault};
use wildgate_types::{Block, Digest, Message, Peer, Position, Rank, SyncInfo, ValidatorIndex, VoteData};

use crate::forged_views::{deliver_hostile_message, forge_certificate, send_forged_proposal};
use crate::support::*;

const VALIDATOR_COUNT: u16 = 7;
const STEP_COUNT: usize = 600;

#[derive(Default)]
struct Traffic {
    votes: BTreeMap<Peer, Vec<VoteData>>,
    end_positions: BTreeMap<Digest, Position>,
    loss_probability: f64,
}

fn record_traffic(cluster: &mut Cluster, seed: u64) -> Rc<RefCell<Traffic>> {
    let (traffic, mut generator) =
        (Rc::new(RefCell::new(Traffic::default())), ChaCha8Rng::seed_from_u64(seed));
    let recorded = traffic.clone();
    cluster.set_filter(move |sender, _, message| {
        let mut traffic = recorded.borrow_mut();
        match message {
            Message::Vote(vote) => traffic.votes.entry(sender).or_default().push(vote.data),
            Message::Proposal(proposal) => {
                traffic
                    .end_positions
                    .insert(proposal.block.compute_hash(), proposal.block.get_end_position());
            }
            _ => {}
        }
        !generator.random_bool(traffic.loss_probability)
    });
    traffic
}

/// Sends `target` a forged certificate for one of its recent votes, as the leader of its view or of the next.
fn send_forgery(
    cluster: &mut Cluster,
    generator: &mut ChaCha8Rng,
    traffic: &RefCell<Traffic>,
    forger: ValidatorIndex,
    target: ValidatorIndex,
) {
    let votes = traffic.borrow().votes.get(&Peer::Validator(target)).cloned().unwrap_or_default();
    let Some(&parent) = votes.iter().rev().nth(*[0, 0, 0, 1, 2].choose(generator).unwrap()) else { return };
    let (replica, certificate) =
        (get_replica(cluster, target.to_usize()), forge_certificate(cluster, parent));
    let is_next_view = replica.get_leader() != forger;
    let view = if is_next_view { replica.get_view().get_next_attempt() } else { replica.get_view() };
    let step = if parent.rank.view == view { parent.rank.step + 1 } else { generator.random_range(1..3) };
    let block = Block {
        rank: Rank { view, step },
        proposer: forger,
        proposer_time_ms: 0,
        first_position: traffic.borrow().end_positions.get(&parent.block).copied().unwrap_or_default(),
        parent_certificate: certificate.clone(),
        beacon_entries: Vec::new(),
        batches: Vec::new(),
    };
    traffic.borrow_mut().end_positions.insert(block.compute_hash(), block.first_position);
    let message = match generator.random_range(0..8) {
        0 => Message::StatusRequest { nonce: 0 },
        1 => Message::DeferredCertificate(certificate, Vec::new()),
        _ if replica.get_schedule().get_leader(view.attempt) != forger => return,
        _ if is_next_view => return send_forged_proposal(cluster, target, block),
        2 | 3 => Message::SyncInfo(SyncInfo {
            highest_certificate: certificate,
            commit_certificate: None,
            timeout_certificate: None,
        }),
        _ => sign_proposal(cluster, block),
    };
    deliver_hostile_message(cluster, forger, target, message);
}

fn run_seed(seed: u64) {
    let mut generator = ChaCha8Rng::seed_from_u64(seed);
    let mut cluster = start_cluster(seed, VALIDATOR_COUNT.into(), *[2, 3, 8].choose(&mut generator).unwrap());
    // With one forger, validator 1 uses the rest of `f` and loses its disk.
    let forger_count = generator.random_range(1..=2);
    let traffic = record_traffic(&mut cluster, seed);
    for _ in 0..STEP_COUNT {
        let target = ValidatorIndex(generator.random_range(forger_count..VALIDATOR_COUNT));
        let forger = ValidatorIndex(generator.random_range(0..forger_count));
        match generator.random_range(0..100) {
            0 | 1 => {
                let disk = if target.0 == 1 { DiskFault::Wipe } else { DiskFault::PowerLoss };
                cluster.crash_validator(target.to_usize(), disk);
                cluster.restart_validator(target.to_usize());
            }
            2..6 => traffic.borrow_mut().loss_probability = *[0.0, 0.2, 0.5].choose(&mut generator).unwrap(),
            6..20 => cluster.run_for(SECOND / 20),
            _ => send_forgery(&mut cluster, &mut generator, &traffic, forger, target),
        }
    }
    cluster.heal_faults();
    for forger in list_validators(0..forger_count) {
        cluster.mark_byzantine(forger);
        cluster.crash_validator(forger.to_usize(), DiskFault::PowerLoss);
    }
    cluster.require_progress(TIMEOUT);
    assert!(cluster.get_failures().is_empty(), "{:?}", cluster.get_failures());
}

#[test]
fn random_forgeries_break_no_invariant() {
    (0..100 * get_seed_multiplier()).into_par_iter().for_each(run_seed);
}
