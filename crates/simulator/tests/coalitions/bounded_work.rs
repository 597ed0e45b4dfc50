//! Neither a peer nor an outage may cause unbounded signature checks, signatures or messages.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use wildgate_consensus::Input;
use wildgate_simulator::Cluster;
use wildgate_types::{Behavior, Message, Peer, Rank, ValidatorIndex};

use crate::measurement::*;
use crate::support::*;

const FLOODER_COUNT: u16 = 10;

/// Runs `flood_certificates` on an idle network, and returns each flooder's last message of each kind.
fn record_flood(cluster: &mut Cluster) -> BTreeMap<(Peer, &'static str), Message> {
    let messages = Rc::new(RefCell::new(BTreeMap::new()));
    let recorded = messages.clone();
    wait_for_height(cluster, 2);
    wait_until(cluster, |cluster| get_leader(cluster).0 >= FLOODER_COUNT);
    cluster.set_batch_interval(None);
    cluster.run_for(SECOND);
    cluster.set_filter(move |sender, _, message| {
        let is_flooder = matches!(sender, Peer::Validator(index) if index.0 < FLOODER_COUNT);
        if is_flooder && !matches!(message, Message::Vote(_)) {
            recorded.borrow_mut().insert((sender, message.into()), message.clone());
        }
        true
    });
    cluster.run_for(SECOND * 3 / 2);
    cluster.set_behaviors(&list_validators(0..FLOODER_COUNT), &[]);
    messages.take()
}

fn start_flood() -> Cluster {
    start_coalition(build_default_config(1, 31), FLOODER_COUNT, &[Behavior::FloodCertificates])
}

#[test]
fn flood_certificates_sends_only_valid_messages() {
    let mut cluster = start_flood();
    let messages = record_flood(&mut cluster);
    for kind in ["proposal", "sync_info", "status", "deferred_certificate", "status_request", "sync_request"]
    {
        assert!(messages.contains_key(&(Peer::Validator(ValidatorIndex(0)), kind)), "no {kind} message");
    }
    assert_eq!(cluster.build_statistics().rejected_messages, 0);
}

#[test]
fn repeated_messages_of_a_peer_cause_a_bounded_number_of_checks() {
    const COPY_COUNT: usize = 2_000;
    let mut cluster = start_flood();
    let messages = record_flood(&mut cluster);
    assert!(!messages.is_empty());
    for ((sender, kind), message) in messages {
        let previous_count = cluster.count_pairings();
        for _ in 0..COPY_COUNT {
            cluster.queue_input(30, Input::Message(sender, message.clone()));
        }
        cluster.run_for(Duration::ZERO);
        let pairing_count = cluster.count_pairings() - previous_count;
        assert!(
            pairing_count < 50,
            "{COPY_COUNT} {kind} messages of {sender} caused {pairing_count} pairing checks; expected fewer than 50"
        );
    }
    cluster.set_batch_interval(Some(SECOND / 25));
    assert_live_and_safe(&mut cluster);
}

/// A pairing check takes about 1.2 ms, so this bound is a quarter of a core for the whole network.
#[test]
fn flood_by_33_of_100_adds_at_most_200_checks_per_second() {
    const DURATION_S: u32 = 10;
    let [honest_rate, flooded_rate] = [0, 33].map(|hostile_count| {
        let config = build_default_config(1, 100);
        let mut cluster = start_coalition(config, hostile_count, &[Behavior::FloodCertificates]);
        cluster.run_for(10 * SECOND);
        let previous_count = cluster.count_pairings();
        cluster.run_for(DURATION_S * SECOND);
        (cluster.count_pairings() - previous_count) / u64::from(DURATION_S)
    });
    println!("{flooded_rate} pairing checks per second, {honest_rate} without the flood");
    assert!(
        flooded_rate <= honest_rate + 200,
        "{flooded_rate} checks per second; {honest_rate} without the flood"
    );
}

/// A view's first rounds have the shortest deadlines, and the leader does its checks one after another.
#[test]
fn flood_adds_few_checks_to_the_first_rounds_of_an_honest_leader() {
    let mut cluster = start_coalition(build_default_config(1, 100), 33, &[Behavior::FloodCertificates]);
    wait_for_height(&mut cluster, 2);
    for _ in 0..3 {
        let view_count = cluster.get_leaders().len();
        wait_until(&mut cluster, |cluster| {
            cluster.get_leaders().len() > view_count && get_leader(cluster).0 >= 33
        });
        let leader = get_leader(&cluster);
        let view = *cluster.get_leaders().keys().next_back().unwrap();
        let previous_count = cluster.count_process_pairings(leader.to_usize());
        wait_until(&mut cluster, |cluster| {
            get_replica(cluster, leader.to_usize()).build_sync_info().highest_certificate.vote.rank
                >= Rank { view, step: 2 }
        });
        let pairing_count = cluster.count_process_pairings(leader.to_usize()) - previous_count;
        assert!(
            pairing_count <= 12,
            "the leader of view {view} did {pairing_count} pairing checks; expected at most 12"
        );
    }
}

#[test]
fn network_without_a_quorum_is_nearly_idle() {
    const DURATION_S: u32 = 60;
    let mut cluster = Cluster::new(build_default_config(1, 100));
    cluster.run_for(2 * SECOND);
    cut_power(&mut cluster, 0..34);
    cluster.run_for(30 * SECOND);
    let read_counts = |cluster: &Cluster| {
        [cluster.build_statistics().messages, cluster.count_signatures(), cluster.count_pairings()]
    };
    let previous_counts = read_counts(&cluster);
    cluster.run_for(DURATION_S * SECOND);
    let counts = read_counts(&cluster);
    let limits = [("messages", 1_000), ("signatures", 10), ("pairing checks", 10)];
    for (index, (name, limit)) in limits.into_iter().enumerate() {
        let rate = (counts[index] - previous_counts[index]) / u64::from(DURATION_S);
        assert!(rate <= limit, "{rate} {name} per second; expected at most {limit}");
    }
    cluster.heal_faults();
    let recovery_time = assert_live_and_safe(&mut cluster);
    assert!(recovery_time < 3 * SECOND, "the recovery took {recovery_time:?}; expected less than 3 s");
}
