//! A producer reaches every running validator but the leader. These runs have no CPU model.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use wildgate_simulator::{Cluster, ClusterConfig, DiskFault};
use wildgate_types::*;

use crate::measurement::{build_default_config, check_seeds};
use crate::support::*;

fn start_idle_network(mut config: ClusterConfig) -> Cluster {
    (config.parameters.epoch_length, config.parameters.beacon_mode) = (1_000, BeaconMode::OnDemand);
    let mut cluster = Cluster::new(config);
    cluster.set_batch_interval(Some(SECOND / 5));
    wait_for_height(&mut cluster, 5);
    cluster.set_batch_interval(None);
    cluster
}

/// Exactly a quorum runs, and its leader has answered no probe in its view.
fn start_bare_quorum(seed: u64, validator_count: usize) -> Cluster {
    let mut cluster = start_idle_network(build_default_config(seed, validator_count));
    for validator in list_leaders(&cluster).into_iter().skip(1).take((validator_count - 1) / 3) {
        cluster.crash_validator(validator.to_usize(), DiskFault::Keep);
    }
    cluster.run_for(3 * SECOND);
    cluster
}

/// The first `faulty_forwarder_count` forwarders pass nothing on.
fn check_lost_link(validator_count: usize, faulty_forwarder_count: usize, timeout: Duration) {
    check_seeds(6, |seed| {
        let mut cluster = start_bare_quorum(seed, validator_count);
        let leader = get_leader(&cluster);
        let (view, faulty_forwarders) = (get_view(&cluster, leader), Rc::new(RefCell::new(BTreeSet::new())));
        let forwarders = faulty_forwarders.clone();
        cluster.set_filter(move |sender, recipient, message| match (sender, recipient, message) {
            (Peer::Producer(_), Peer::Validator(index), _)
            | (Peer::Validator(index), Peer::Producer(_), _) => index != leader,
            (Peer::Validator(forwarder), _, Message::ForwardedBatch(_)) => {
                let mut forwarders = forwarders.borrow_mut();
                if forwarders.len() < faulty_forwarder_count {
                    forwarders.insert(forwarder);
                }
                !forwarders.contains(&forwarder)
            }
            _ => true,
        });
        cluster.set_batch_interval(Some(SECOND / 5));
        for _ in 0..10 {
            let receipt_count = cluster.get_receipts().len();
            let is_saved = cluster.run_until(timeout, |cluster| cluster.get_receipts().len() > receipt_count);
            assert!(is_saved, "seed {seed}: no receipt in {timeout:?}");
        }
        assert_eq!(get_view(&cluster, leader), view, "seed {seed}: the leader has changed");
        assert_eq!(faulty_forwarders.borrow().len(), faulty_forwarder_count);
        cluster.heal_faults();
        assert_live_and_safe(&mut cluster);
    });
}

#[test]
fn batches_reach_the_leader_through_another_validator() {
    [4, 10, 100].into_iter().for_each(|validator_count| check_lost_link(validator_count, 0, 3 * SECOND));
}

#[test]
fn faulty_forwarders_are_replaced() {
    check_lost_link(10, 3, 6 * SECOND);
}

/// The link of producer 1 fails at another time of the idle leader's cycle in each seed. Each restart of producer 0 commits a fence.
#[test]
fn idle_producer_sees_the_batches_of_another_within_a_second() {
    check_seeds(20, |seed| {
        let mut cluster =
            start_idle_network(ClusterConfig { producer_count: 2, ..build_default_config(seed, 4) });
        cluster.run_for(3 * SECOND + seed as u32 * SECOND / 20);
        let link = [Peer::Producer(ProducerId(1)), get_leader(&cluster).into()];
        cluster
            .set_filter(move |sender, recipient, _| !(link.contains(&sender) && link.contains(&recipient)));
        for _ in 0..3 {
            let previous_height = cluster.get_committed_height();
            cluster.start_producer(0);
            wait_until(&mut cluster, |cluster| cluster.get_saved_height(0) > previous_height);
            let height = cluster.get_saved_height(0);
            cluster.run_for(SECOND);
            assert!(cluster.get_saved_height(1) >= height, "seed {seed}: the batch is over 1 s late");
        }
    });
}

#[test]
fn batches_are_forwarded_once_while_no_quorum_runs() {
    let (mut cluster, numbers) = (start_bare_quorum(1, 7), Rc::new(RefCell::new(Vec::new())));
    let forwarded = numbers.clone();
    cluster.pause_process(get_leader(&cluster).to_usize(), 30 * SECOND);
    cluster.set_filter(move |sender, _, message| {
        if let (Peer::Producer(_), Message::ForwardedBatch(batch)) = (sender, message) {
            forwarded.borrow_mut().push(batch.signed_header.header.number);
        }
        true
    });
    cluster.set_batch_interval(Some(SECOND / 5));
    cluster.run_for(20 * SECOND);
    let numbers = numbers.take();
    assert!(!numbers.is_empty() && numbers.is_sorted_by(|first, second| first < second), "{numbers:?}");
}
