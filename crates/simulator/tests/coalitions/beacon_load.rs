//! The beacon's work takes a bounded share of the CPU time: after an outage, and under floods.

use std::collections::BTreeSet;

use wildgate_simulator::{Cluster, Operation};
use wildgate_types::*;

use crate::measurement::*;
use crate::support::*;

fn list_committed_rounds(cluster: &Cluster) -> BTreeSet<Round> {
    cluster.list_committed_blocks().flat_map(Block::list_beacon_entries).map(|entry| entry.round).collect()
}

/// Runs `cluster` for 6 s, which is two rounds, and calls `send_flood` every 10 ms. Returns the beacon's pairing checks.
fn count_flood_pairings(cluster: &mut Cluster, mut send_flood: impl FnMut(&mut Cluster, u64)) -> u64 {
    let (start_height, start_count) =
        (cluster.get_committed_height(), cluster.count_operations(Operation::BeaconPairing));
    for index in 0..600 {
        send_flood(cluster, index);
        cluster.run_for(SECOND / 100);
    }
    assert!(cluster.get_committed_height() > start_height && cluster.get_failures().is_empty());
    cluster.count_operations(Operation::BeaconPairing) - start_count
}

fn create_old_cluster(seed: u64, validator_count: usize) -> Cluster {
    let mut config = build_default_config(seed, validator_count);
    config.parameters.beacon_genesis_time_s -= 3_600;
    Cluster::new(config)
}

#[test]
fn old_rounds_from_the_operators_and_requests_for_them_cause_few_checks() {
    let mut cluster = create_old_cluster(1, 10);
    cluster.run_for(5 * SECOND);
    let validators: Vec<_> = cluster.get_committee().list_validators().map(Peer::Validator).collect();
    let operators = [0, 1, 2].map(OperatorIndex).map(Peer::Operator);
    let pairing_count = count_flood_pairings(&mut cluster, |cluster, index| {
        let round = Round(index + 1);
        let BeaconEntry { group_signature, signers, .. } = cluster.build_beacon_entry(round);
        for signer in signers {
            let endpoint = cluster.get_producer_endpoint(0) + 1 + signer.operator.to_usize();
            let attestation = BeaconAttestation { round, group_signature, signer };
            cluster.send_message(endpoint, &validators, Message::Attestation(attestation));
        }
        cluster.send_message(0, &operators, Message::AttestationRequest { round });
    });
    // Each process checks the 2 new rounds, and each operator 2 requested ones a second.
    assert!(pairing_count <= 2 * (10 + 3 + 1) + 3 * 13, "pairing_count is {pairing_count}");
}

#[test]
fn a_leader_cannot_fill_its_blocks_with_old_rounds() {
    let mut cluster = create_old_cluster(1, 10);
    cluster.set_behaviors(&list_validators(0..3), &[Behavior::GrindSchedule]);
    cluster.run_for(90 * SECOND);
    assert!(count_actions(&cluster, Behavior::GrindSchedule) > 0);
    assert!(list_committed_rounds(&cluster).iter().all(|round| round.0 >= 1_200));
}
