//! Networks whose broadcasts go through relays.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use rayon::prelude::*;
use strum::VariantArray;
use wildgate_simulator::{Cluster, ClusterConfig};
use wildgate_types::{Behavior, Message, Peer, compute_fault_limit};

use crate::measurement::*;
use crate::support::*;

fn build_relay_config(seed: u64, validator_count: usize) -> ClusterConfig {
    let mut config = build_default_config(seed, validator_count);
    config.parameters.epoch_length = 8;
    (config.tuning.has_relays, config.tuning.block_interval) = (true, Duration::from_millis(50));
    config
}

/// By validator: the messages that it has sent to or received from other validators.
fn count_messages(cluster: &mut Cluster) -> Rc<RefCell<BTreeMap<Peer, usize>>> {
    let counts = Rc::<RefCell<BTreeMap<Peer, usize>>>::default();
    let shared_counts = counts.clone();
    cluster.set_filter(move |sender, recipient, _| {
        if matches!((sender, recipient), (Peer::Validator(_), Peer::Validator(_))) {
            [sender, recipient]
                .into_iter()
                .for_each(|peer| *shared_counts.borrow_mut().entry(peer).or_default() += 1);
        }
        true
    });
    counts
}

#[test]
fn no_validator_of_400_has_over_100_messages_per_block() {
    let mut config = build_relay_config(1, 400);
    config.parameters.epoch_length = 64;
    let mut cluster = Cluster::new(config);
    let counts = count_messages(&mut cluster);
    wait_for_height(&mut cluster, 40);
    let max_count = counts.borrow().values().copied().max().unwrap();
    assert!(max_count <= 100 * 40, "{max_count} messages in 40 blocks");
}

#[test]
fn each_behavior_keeps_the_bounds_with_relays() {
    let behaviors = Behavior::VARIANTS.par_iter().filter(|&&behavior| behavior != Behavior::ForgeCheckpoints);
    behaviors.for_each(|&behavior| {
        check_seeds(1, |seed| {
            let mut cluster =
                start_coalition(build_relay_config(seed, 49), compute_fault_limit(49) as u16, &[behavior]);
            assert_bounded_delays(&mut cluster, 15 * SECOND);
            assert!(count_actions(&cluster, behavior) > 0, "seed {seed}: {behavior} did not fire");
        })
    });
}

#[test]
fn faulty_relays_that_also_stall_as_leaders_keep_the_bounds() {
    check_seeds(4, |seed| {
        let mut cluster = start_coalition(
            build_relay_config(seed, 100),
            33,
            &[Behavior::FaultyRelay, Behavior::StallLeader],
        );
        assert_bounded_delays(&mut cluster, 15 * SECOND);
    });
}

#[test]
fn commits_continue_if_every_message_of_the_layer_is_lost() {
    check_seeds(4, |seed| {
        let mut cluster = Cluster::new(build_relay_config(seed, 16));
        cluster.set_filter(|_, _, message| !matches!(message, Message::Relay(_)));
        for _ in 0..3 {
            let height = cluster.get_committed_height().0;
            wait_for_height(&mut cluster, height + 4);
        }
        assert!(cluster.get_failures().is_empty(), "seed {seed}: {:?}", cluster.get_failures());
    });
}

#[test]
fn the_slow_path_of_500_validators_replaces_a_leader_with_125_messages_a_second() {
    let mut cluster = Cluster::new(build_relay_config(1, 500));
    let leader = get_replica(&cluster, 0).get_leader();
    cluster.set_behaviors(&[leader], &[Behavior::Silent]);
    cluster.crash_producer(0);
    let counts = count_messages(&mut cluster);
    cluster.run_for(3 * SECOND);
    let message_count = counts.borrow()[&leader.into()];
    assert!((200..=300).contains(&message_count), "{message_count} messages in 2 s");
    wait_for_height(&mut cluster, 2);
    assert!(cluster.get_time() < 12 * SECOND, "{:?}", cluster.get_time());
}
