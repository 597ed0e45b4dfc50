//! Networks whose broadcasts go through relays.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use rayon::prelude::*;
use strum::VariantArray;
use wildgate_simulator::{CheapSigner, Cluster, ClusterConfig, CostTable, MachineConfig, Operation};
use wildgate_types::*;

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

/// Eight validators share a core, and a message costs what it does between small virtual machines.
#[test]
fn a_restart_of_all_validators_on_small_machines_repeats_few_status_requests() {
    let validator_count = 500;
    let mut costs = CostTable::default();
    costs.set_cost(Operation::Message, Duration::from_micros(70));
    let machine = MachineConfig {
        core_count: validator_count / 8,
        busy_neighbor_count: 0,
        disk_operations_per_s: None,
        costs,
    };
    let mut config = ClusterConfig { machine: Some(machine), ..build_relay_config(1, validator_count) };
    config.tuning.block_interval = Duration::from_millis(150);
    let mut cluster = Cluster::new(config);
    wait_for_height(&mut cluster, 4);
    cut_power(&mut cluster, 0..validator_count);
    let request_count = Rc::new(Cell::new(0));
    let shared_count = request_count.clone();
    cluster.set_filter(move |_, _, message| {
        shared_count.update(|count| count + usize::from(matches!(message, Message::StatusRequest { .. })));
        true
    });
    (0..validator_count).for_each(|endpoint| cluster.restart_validator(endpoint));
    let (start_time, height) = (cluster.get_time(), cluster.get_committed_height().0);
    wait_for_height(&mut cluster, height + 4);
    let description = format!("{} requests in {:?}", request_count.get(), cluster.get_time() - start_time);
    assert!(request_count.get() < validator_count.pow(2) * 3 / 2, "{description}");
}

#[test]
fn one_in_16_of_500_validators_sends_sync_info_to_a_new_leader_or_to_a_validator_in_an_earlier_view() {
    let mut cluster = Cluster::new(build_relay_config(1, 500));
    let (committee, view) = (cluster.get_committee().clone(), View::default());
    let hash = TimeoutCertificate::hash_message(&committee, view);
    let shares: Vec<_> =
        committee.list_validators().map(|index| CheapSigner(index).sign_share(&hash)).collect();
    let signers = SignerSet::new(500, committee.list_validators());
    let aggregate =
        AggregateSignature { signers, signature: committee.get_scheme().aggregate_shares(&shares).unwrap() };
    let sync_info = SyncInfo::create_genesis(&committee);
    let certificate =
        SyncInfo { timeout_certificate: Some(TimeoutCertificate { view, aggregate }), ..sync_info.clone() };
    let timeout = Timeout { view, signature: shares[0], sync_info };
    let next_leader = get_replica(&cluster, 0).get_schedule().get_leader(1);
    let others: Vec<_> = committee.list_validators().skip(1).map(Peer::from).collect();
    for (message, target) in
        [(Message::SyncInfo(certificate), next_leader), (Message::Timeout(timeout), ValidatorIndex(0))]
    {
        let count = Rc::new(Cell::new(0));
        let shared_count = count.clone();
        cluster.set_filter(move |sender, recipient, message| {
            let is_counted = recipient == target.into() && matches!(message, Message::SyncInfo(_));
            shared_count.update(|count| count + usize::from(is_counted));
            sender == ValidatorIndex(0).into()
        });
        cluster.send_message(0, &others, message);
        cluster.run_for(SECOND / 10);
        assert!((28..=36).contains(&count.get()), "{} messages for validator {target}", count.get());
    }
}

#[test]
fn a_leader_whose_first_two_attempts_are_lost_keeps_its_view() {
    let mut cluster = Cluster::new(build_relay_config(1, 100));
    let mut first_ids = BTreeMap::new();
    // Six groups lose each leader's first proposal. A direct attempt has one member.
    cluster.set_filter(move |sender, _, message| match (sender, message) {
        (Peer::Validator(_), Message::Relay(RelayMessage::Bundle { id, suffixes, .. }))
            if suffixes.len() > 1 =>
        {
            let first_id = *first_ids.entry(sender).or_insert(*id);
            first_id != *id || suffixes.iter().all(|(member, _)| member.0 % 10 < 4)
        }
        _ => true,
    });
    wait_for_height(&mut cluster, 80);
    assert!(cluster.get_leaders().keys().all(|view| view.attempt == 0), "{:?}", cluster.get_leaders());
}
