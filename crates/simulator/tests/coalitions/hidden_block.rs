//! A certificate for a block that the next leaders lack, revealed to each of them, must not stall commits.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use wildgate_simulator::{Cluster, DiskFault};
use wildgate_types::{Behavior, Message, Peer};

use crate::measurement::*;
use crate::support::*;

/// Short epochs give a single hostile validator of 100 a view within a short run.
fn start_hiding(seed: u64, validator_count: usize, hostile_count: u16) -> Cluster {
    let mut config = build_default_config(seed, validator_count);
    config.parameters.epoch_length = 8;
    start_coalition(config, hostile_count, &[Behavior::HideBlock])
}

fn is_honest(peer: Peer, hostile_count: u16) -> bool {
    matches!(peer, Peer::Validator(index) if index.0 >= hostile_count)
}

fn check_stall(validator_count: usize, hostile_count: u16) {
    check_seeds(2, |seed| {
        let mut cluster = start_hiding(seed, validator_count, hostile_count);
        assert_bounded_delays(&mut cluster, 30 * SECOND);
        while count_actions(&cluster, Behavior::HideBlock) == 0 {
            assert!(cluster.get_time() < 600 * SECOND, "seed {seed}: no hostile validator has led");
            assert_bounded_delays(&mut cluster, 10 * SECOND);
        }
        assert_bounded_delays(&mut cluster, 5 * SECOND);
    });
}

#[test]
fn commits_continue_with_33_of_100_hiding() {
    check_stall(100, 33);
}

#[test]
fn commits_continue_with_10_of_100_hiding() {
    check_stall(100, 10);
}

#[test]
fn commits_continue_with_1_of_100_hiding() {
    check_stall(100, 1);
}

#[test]
fn commits_continue_with_10_of_31_hiding() {
    check_stall(31, 10);
}

#[test]
fn validators_that_restart_during_hiding_vote_again() {
    check_seeds(20, |seed| {
        let mut cluster = start_hiding(seed, 7, 2);
        for endpoint in (2..7).cycle().take(20) {
            cluster.run_for(SECOND / 3);
            cluster.crash_validator(endpoint, DiskFault::PowerLoss);
            cluster.restart_validator(endpoint);
        }
        assert_live_and_safe(&mut cluster);
    });
}

#[test]
fn commits_continue_if_the_hidden_blocks_are_never_served() {
    check_seeds(2, |seed| {
        let mut cluster = start_hiding(seed, 31, 10);
        cluster.set_filter(|sender, recipient, message| {
            is_honest(sender, 10) || !is_honest(recipient, 10) || !matches!(message, Message::SyncResponse(_))
        });
        assert_bounded_delays(&mut cluster, 30 * SECOND);
        assert!(count_actions(&cluster, Behavior::HideBlock) > 0);
    });
}

/// The control: the same hidden blocks, but honest validators receive only the hostile proposals.
#[test]
fn commits_continue_if_no_certificate_is_revealed() {
    check_seeds(2, |seed| {
        let mut cluster = start_hiding(seed, 100, 33);
        cluster.set_filter(|sender, recipient, message| {
            let is_hostile_sender = matches!(sender, Peer::Validator(index) if index.0 < 33);
            !is_hostile_sender || !is_honest(recipient, 33) || matches!(message, Message::Proposal(_))
        });
        assert_bounded_delays(&mut cluster, 20 * SECOND);
        assert!(count_actions(&cluster, Behavior::HideBlock) > 0);
    });
}

#[test]
fn hide_block_reveals_a_valid_certificate_to_a_validator_without_its_block() {
    let mut cluster = start_hiding(1, 31, 10);
    let (committee, revealed) = (cluster.get_committee().clone(), Rc::new(RefCell::new(None)));
    let (recorded, mut holders) = (revealed.clone(), BTreeMap::<_, BTreeSet<Peer>>::new());
    cluster.set_filter(move |sender, recipient, message| {
        match message {
            _ if !matches!(sender, Peer::Validator(index) if index.0 < 10) || !is_honest(recipient, 10) => {}
            Message::Proposal(proposal) => {
                holders.entry(proposal.block.compute_hash()).or_default().insert(recipient);
            }
            Message::SyncInfo(sync_info) => {
                let certificate = sync_info.highest_certificate.verify_quorum(&committee).unwrap();
                *recorded.borrow_mut() = Some((holders[&certificate.vote.block].clone(), recipient));
            }
            _ => {}
        }
        true
    });
    wait_until(&mut cluster, |_| revealed.borrow().is_some());
    let (holders, leader) = revealed.take().unwrap();
    assert_eq!(holders.len(), 11);
    assert!(!holders.contains(&leader));
}
