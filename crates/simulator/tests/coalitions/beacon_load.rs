//! The beacon's work takes a bounded share of the CPU time: after an outage, and under floods.

use std::collections::BTreeSet;
use std::time::Duration;

use wildgate_simulator::{Cluster, DiskFault, LoadShape, Operation, OperatorMode};
use wildgate_types::*;

use crate::measurement::*;
use crate::support::*;

const VALIDATOR_COUNT: usize = 100;
/// With requests of 20 records, the simulated core is then as busy as real ones at 20,000 records/s: about 60%.
const REQUEST_INTERVAL: Duration = Duration::from_micros(2_500);
const MEASURED_DURATION: Duration = Duration::from_secs(12);

fn create_one_core_cluster(seed: u64, busy_neighbor_count: usize) -> Cluster {
    let mut config = build_machine_config(seed, VALIDATOR_COUNT);
    config.machine.as_mut().unwrap().core_count = 1;
    config.machine.as_mut().unwrap().busy_neighbor_count = busy_neighbor_count;
    config.tuning = Tuning::new(VALIDATOR_COUNT, 1);
    config.load = LoadShape { records_per_request: 20, payload_bytes_per_record: 90, ..config.load };
    let mut cluster = Cluster::new(config);
    cluster.set_batch_interval(None);
    cluster.run_for(5 * SECOND);
    cluster
}

fn set_modes(cluster: &mut Cluster, operator_count: usize, mode: OperatorMode) {
    (0..operator_count).for_each(|index| cluster.set_operator_mode(index, mode));
}

fn list_committed_rounds(cluster: &Cluster) -> BTreeSet<Round> {
    cluster.list_committed_blocks().flat_map(Block::list_beacon_entries).map(|entry| entry.round).collect()
}

/// Stalls `stalled_count` operators for `outage`, with a draw on each round, and load from its last 10 s.
/// Returns the p99 latency after the outage, and the time until the draws' rounds were `beacon_lag` deep.
fn measure_recovery(
    mut cluster: Cluster,
    request_interval: Duration,
    stalled_count: usize,
    outage: Duration,
) -> (Duration, Duration) {
    let seed = cluster.get_config().seed;
    set_modes(&mut cluster, stalled_count, OperatorMode::Stalled);
    let first_round = cluster.get_due_round().get_next();
    let rounds: BTreeSet<_> = (first_round.0..first_round.0 + outage.as_secs() / 3).map(Round).collect();
    rounds.iter().for_each(|&round| cluster.request_round(0, round));
    cluster.run_for(outage - 10 * SECOND);
    cluster.set_batch_interval(Some(request_interval));
    cluster.run_for(10 * SECOND);
    assert_eq!(rounds.is_disjoint(&list_committed_rounds(&cluster)), stalled_count > 1);

    let start_time = cluster.get_time();
    set_modes(&mut cluster, stalled_count, OperatorMode::Honest);
    while !rounds.is_subset(&list_committed_rounds(&cluster)) {
        assert!(cluster.get_time() < start_time + outage, "seed {seed}: the draws stay pending");
        cluster.run_for(SECOND / 10);
    }
    let ready_height =
        cluster.get_committed_height().0 + u64::from(cluster.get_config().parameters.beacon_lag);
    assert!(cluster.run_until(5 * SECOND, |cluster| cluster.get_saved_height(0).0 >= ready_height));
    let ready_delay = cluster.get_time() - start_time;
    cluster.run_for(MEASURED_DURATION.saturating_sub(ready_delay));
    assert!(cluster.get_failures().is_empty(), "seed {seed}: {:?}", cluster.get_failures());
    let p99_latency = cluster.measure_service(start_time).p99_latency;
    println!(
        "seed {seed}, {stalled_count} stalled for {outage:?}: p99 {p99_latency:.1?}, ready after {ready_delay:.1?}"
    );
    (p99_latency, ready_delay)
}

#[test]
fn the_end_of_an_outage_barely_slows_ordering_on_one_core() {
    check_seeds(1, |seed| {
        let cases = [(0, 30, 5), (2, 30, 5), (3, 30, 5), (3, 600, 75)];
        let latencies = std::thread::scope(|scope| {
            let measure_case = |(stalled_count, outage_s, max_ready_delay_s): (usize, u32, u32)| {
                scope.spawn(move || {
                    let (p99_latency, ready_delay) = measure_recovery(
                        create_one_core_cluster(seed, 0),
                        REQUEST_INTERVAL,
                        stalled_count,
                        outage_s * SECOND,
                    );
                    assert!(ready_delay <= max_ready_delay_s * SECOND, "seed {seed}: {ready_delay:?}");
                    p99_latency
                })
            };
            cases.map(measure_case).map(|thread| thread.join().unwrap())
        });
        assert!(
            latencies.iter().all(|&latency| latency <= latencies[0] * 5 / 4),
            "seed {seed}: {latencies:?}"
        );
    });
}

fn check_short_outage(seed: u64) {
    // The core is 79% busy, and silent validators double the wait for the replies.
    let measure_busy_core = |stalled_count| {
        let mut cluster = create_one_core_cluster(seed, 0);
        cluster.set_behaviors(&list_validators(0..10), &[Behavior::Silent]);
        measure_recovery(cluster, SECOND / 1_000, stalled_count, 30 * SECOND)
    };
    let ((usual_latency, _), (p99_latency, ready_delay)) =
        rayon::join(|| measure_busy_core(0), || measure_busy_core(3));
    assert!(ready_delay <= 5 * SECOND, "seed {seed}: {ready_delay:?}");
    assert!(p99_latency <= usual_latency * 3 / 2, "seed {seed}: {p99_latency:?} against {usual_latency:?}");
    // A busy neighbor leaves no idle time at all, and only half of the core.
    let (_, ready_delay) = measure_recovery(create_one_core_cluster(seed, 1), SECOND / 100, 3, 30 * SECOND);
    assert!(ready_delay <= 8 * SECOND, "seed {seed}: {ready_delay:?} beside a busy neighbor");
}

#[test]
fn the_draws_of_a_short_outage_do_not_wait_for_idle_time() {
    check_seeds(8, check_short_outage);
}

#[test]
fn the_end_of_an_outage_barely_slows_ordering_beside_a_busy_neighbor() {
    let measure_latency = |stalled_count| {
        measure_recovery(create_one_core_cluster(1, 1), SECOND / 100, stalled_count, 30 * SECOND).0
    };
    let (usual_latency, p99_latency) = rayon::join(|| measure_latency(0), || measure_latency(3));
    assert!(
        p99_latency <= usual_latency * 3 / 2,
        "the end of the outage has slowed ordering: p99_latency is {p99_latency:?}; usual_latency is {usual_latency:?}"
    );
}

#[test]
fn validators_verify_new_rounds_and_a_backlog_with_hints() {
    let mut cluster = create_old_cluster(1, VALIDATOR_COUNT);
    cluster.run_for(2 * SECOND);
    let count_checks = |cluster: &Cluster| {
        [Operation::BeaconPairing, Operation::FinalExponent]
            .map(|operation| cluster.count_operations(operation))
    };
    let start_counts = count_checks(&cluster);
    (1..=10).for_each(|round| cluster.request_round(0, Round(round)));
    cluster.run_for(9 * SECOND);
    assert!(list_committed_rounds(&cluster).contains(&Round(10)) && cluster.get_failures().is_empty());
    let [check_count, unhinted_count] =
        [0, 1].map(|index| count_checks(&cluster)[index] - start_counts[index]);
    // The operators and the producer check without one.
    assert!(
        check_count >= 400 && unhinted_count <= 70,
        "{unhinted_count} of {check_count} checks had no hint"
    );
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
            cluster.send_message(
                endpoint,
                &validators,
                Message::Attestation(attestation, BeaconHint::default()),
            );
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

#[test]
fn a_burst_of_rounds_on_demand_waits_for_no_preview() {
    let mut config = build_machine_config(1, VALIDATOR_COUNT);
    config.parameters.beacon_mode = BeaconMode::OnDemand;
    let mut cluster = Cluster::new(config);
    cluster.run_for(SECOND);
    (1..=12).for_each(|round| cluster.request_round(0, Round(round)));
    assert!(cluster.run_until(10 * SECOND, |cluster| !list_committed_rounds(cluster).is_empty()));
    assert!(cluster.run_until(SECOND, |cluster| list_committed_rounds(cluster).len() == 12));
    assert!(cluster.get_failures().is_empty(), "{:?}", cluster.get_failures());
}

#[test]
fn a_preview_that_found_no_quorum_does_not_wait_for_its_timeout() {
    let mut cluster = create_old_cluster(1, VALIDATOR_COUNT);
    cluster.run_for(2 * SECOND);
    (60..VALIDATOR_COUNT).for_each(|endpoint| cluster.crash_validator(endpoint, DiskFault::Keep));
    (1..=10).for_each(|round| cluster.request_round(0, Round(round)));
    cluster.run_for(2 * SECOND);
    (60..VALIDATOR_COUNT).for_each(|endpoint| cluster.restart_validator(endpoint));
    assert!(cluster.run_until(6 * SECOND, |cluster| list_committed_rounds(cluster).contains(&Round(1))));
    assert!(cluster.get_failures().is_empty(), "{:?}", cluster.get_failures());
}

#[test]
fn a_long_backlog_drains_quickly_on_an_idle_machine() {
    let mut config = build_machine_config(1, VALIDATOR_COUNT);
    config.parameters.beacon_genesis_time_s -= 3_600;
    let mut cluster = Cluster::new(config);
    cluster.set_batch_interval(None);
    cluster.run_for(2 * SECOND);
    let rounds: BTreeSet<_> = (1..=200).map(Round).collect();
    rounds.iter().for_each(|&round| cluster.request_round(0, round));
    let start_time = cluster.get_time();
    while !rounds.is_subset(&list_committed_rounds(&cluster)) {
        assert!(cluster.get_time() < start_time + 20 * SECOND, "the draws stay pending");
        cluster.run_for(SECOND / 10);
    }
    println!("ready after {:.1?}", cluster.get_time() - start_time);
    assert!(cluster.get_failures().is_empty(), "{:?}", cluster.get_failures());
}
