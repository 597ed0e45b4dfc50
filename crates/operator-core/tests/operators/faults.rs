//! What validators, producers and HTTP clients receive under each beacon fault.

use std::collections::BTreeSet;
use std::time::Duration;

use proptest::prelude::*;
use wildgate_beacon::verify_attestation_signature;
use wildgate_directives::{
    BeaconEquivocation, BeaconFaults, BeaconStall, ClockDrift, Delay, RequestAction, RequestFault,
};
use wildgate_operator_core::{MAX_BACKLOG_ROUND_COUNT, Recipient};
use wildgate_types::{BlsSignature, ByteArray, Message, OperatorIndex, Peer, Round};

use crate::cluster::{Cluster, PRODUCER, VALIDATOR_COUNT, build_time, get_validator};

pub fn build_stall(release_backlog: bool) -> BeaconFaults {
    BeaconFaults { stall: Some(BeaconStall { release_backlog }), ..BeaconFaults::default() }
}

fn build_delay(delay_ms: u64, jitter_ms: u64) -> BeaconFaults {
    let delay = Delay { delay: Duration::from_millis(delay_ms), jitter: Duration::from_millis(jitter_ms) };
    BeaconFaults { delay: Some(delay), ..BeaconFaults::default() }
}

pub fn build_drift(offset_ms: i64, drift_ms_per_s: f64) -> BeaconFaults {
    let drift = ClockDrift { offset_ms, drift_ms_per_s, start_unix_ms: 1_700_000_000_000 };
    BeaconFaults { drifts: vec![drift], ..BeaconFaults::default() }
}

pub fn build_leak_fault() -> RequestFault {
    RequestFault {
        id: 1,
        seed: 0,
        is_from_scenario: false,
        filter: Default::default(),
        action: RequestAction::LeakRound,
        is_exhausted: false,
        shared_counters: None,
    }
}

fn build_equivocation(colluders: &[u8]) -> BeaconFaults {
    let colluders = colluders.iter().copied().map(OperatorIndex).collect();
    BeaconFaults { equivocation: Some(BeaconEquivocation { colluders }), ..BeaconFaults::default() }
}

pub fn run_with_faults(operators: &[usize], faults: &BeaconFaults, last_round: u64) -> Cluster {
    let mut cluster = Cluster::new();
    cluster.set_faults(operators, faults);
    cluster.run_through_round(last_round);
    cluster
}

/// The time from the due time of `round` to each of the operator's deliveries of it.
fn list_lags_ms(cluster: &Cluster, operator: u8, round: u64) -> Vec<i64> {
    let due_time_ms = cluster.get_due_time_ms(round) as i64;
    cluster.list_deliveries(operator, round).map(|delivery| delivery.unix_ms as i64 - due_time_ms).collect()
}

fn list_signatures(cluster: &Cluster, operator: u8, round: u64) -> Vec<BlsSignature> {
    cluster.list_deliveries(operator, round).map(|delivery| delivery.attestation.group_signature).collect()
}

#[test]
fn every_validator_receives_each_round_once_at_its_due_time() {
    let cluster = run_with_faults(&[], &BeaconFaults::default(), 3);
    for (operator, round) in (0..3).flat_map(|operator| (1..=3).map(move |round| (operator, round))) {
        assert_eq!(list_lags_ms(&cluster, operator, round), [0; VALIDATOR_COUNT as usize]);
    }
    assert_eq!(cluster.list_entry_rounds(get_validator(3)), [1, 2, 3]);
}

#[test]
fn a_round_is_never_signed_before_it_is_due() {
    let mut cluster = run_with_faults(&[], &BeaconFaults::default(), 2);
    [0, 3, u64::MAX].into_iter().for_each(|round| cluster.request_round(round));
    assert!(cluster.deliveries.iter().all(|delivery| delivery.recipient != PRODUCER));
    assert_eq!(cluster.operators[0].read_round(cluster.unix_ms, Round(3)), None);
}

#[test]
fn values_continue_with_any_one_operator_stalled() {
    for stalled in 0..3 {
        let cluster = run_with_faults(&[stalled], &build_stall(true), 2);
        assert_eq!(cluster.list_entry_rounds(get_validator(0)), [1, 2]);
        assert_eq!(cluster.list_deliveries(stalled as u8, 2).count(), 0);
        assert_eq!(cluster.operators[stalled].get_latest_round(cluster.unix_ms), None);
    }
}

#[test]
fn invalid_partials_of_one_operator_do_not_stop_the_others() {
    let mut cluster = Cluster::new();
    cluster.corrupt_operator = Some(0);
    cluster.set_faults(&[0, 1, 2], &build_stall(true));
    cluster.run_through_round(3);
    cluster.heal_all();
    (1..=2).for_each(|round| {
        cluster.operators[1].handle_request(cluster.unix_ms, Recipient::Http, Round(round))
    });
    cluster.operators[0].handle_request(cluster.unix_ms, Recipient::Http, Round(1));
    cluster.run_through_round(5);
    assert_eq!(cluster.list_entry_rounds(get_validator(0)), [1, 2, 3, 4, 5]);
    assert!(cluster.operators[1].list_counters()["operator.invalid_partials"] > 0);
}

#[test]
fn two_stalled_operators_stop_the_beacon_and_then_release_the_backlog() {
    let mut cluster = run_with_faults(&[0, 2], &build_stall(true), 10);
    cluster.request_round(5);
    assert!(cluster.deliveries.is_empty());
    cluster.heal_all();
    assert_eq!(cluster.list_entry_rounds(get_validator(1)), [10]);
    cluster.run_through_round(14);
    assert_eq!(cluster.list_entry_rounds(get_validator(1)), Vec::from_iter(1..=14));
}

fn count_combined_rounds(cluster: &Cluster, operator: usize) -> u64 {
    cluster.operators[operator].list_counters().get("operator.combined_rounds").copied().unwrap_or(0)
}

#[test]
fn a_backlog_is_paced_and_a_producer_is_served_before_it() {
    for stalled in [&[0, 1][..], &[0, 1, 2]] {
        let mut cluster = run_with_faults(stalled, &build_stall(true), 100);
        cluster.heal_all();
        (1..=10).for_each(|round| cluster.request_round(round));
        cluster.run_for(200);
        assert!(cluster.list_entry_rounds(PRODUCER).starts_with(&Vec::from_iter(1..=10)));
        cluster.run_for(2_000);
        assert!(
            cluster
                .deliveries
                .iter()
                .all(|delivery| delivery.recipient == PRODUCER || delivery.attestation.round.0 >= 99)
        );
        assert!((0..3).all(|operator| count_combined_rounds(&cluster, operator) <= 24));
    }
}

#[test]
fn a_backlog_waits_while_a_producer_requests_old_rounds() {
    let mut cluster = run_with_faults(&[0, 1, 2], &build_stall(true), 100);
    cluster.heal_all();
    let count_old_rounds = |cluster: &Cluster| {
        cluster.list_entry_rounds(get_validator(0)).iter().filter(|round| **round < 99).count()
    };
    for round in 1..=5 {
        cluster.request_round(round);
        cluster.run_for(4_000);
    }
    assert_eq!(count_old_rounds(&cluster), 0);
    cluster.run_for(4_000);
    assert!(count_old_rounds(&cluster) > 0);
}

#[test]
fn floods_of_requests_and_of_invalid_partials_cause_bounded_work() {
    let mut cluster = run_with_faults(&[0, 1, 2], &build_stall(false), 2_000);
    cluster.set_faults(&[0], &BeaconFaults::default());
    cluster.run_for(1);
    let (now, hostile, signature) =
        (build_time(cluster.unix_ms), Peer::Operator(OperatorIndex(1)), ByteArray([0; 48]));
    for round in (1..=2_000).map(Round) {
        let operator = &mut cluster.operators[0];
        operator.handle_message(now, hostile, Message::PartialSignature { round: Round(2_001), signature });
        for peer in [hostile, get_validator(0)] {
            operator.handle_message(now, peer, Message::AttestationRequest { round });
        }
        cluster.complete_writes(0);
    }
    let operator = &mut cluster.operators[0];
    let is_partial = |(_, message): &(Peer, Message)| matches!(message, Message::PartialSignature { .. });
    assert!(operator.take_messages().into_iter().filter(is_partial).count() <= 70);
    assert_eq!(operator.list_counters()["operator.invalid_partials"], 4);
}

#[test]
fn a_discarded_backlog_is_served_only_on_request() {
    let mut cluster = run_with_faults(&[0, 1, 2], &build_stall(false), 10);
    cluster.heal_all();
    cluster.run_through_round(11);
    cluster.request_round(4);
    assert_eq!(cluster.list_entry_rounds(get_validator(0)), [11]);
    assert_eq!(cluster.list_entry_rounds(PRODUCER), [4]);
}

#[test]
fn the_backlog_of_a_long_stall_is_bounded_and_older_rounds_are_served_on_request() {
    let mut cluster = run_with_faults(&[0, 1, 2], &build_stall(true), 5_000);
    cluster.heal_all();
    cluster.request_round(2);
    cluster.run_through_round(5_025);
    let expected = Vec::from_iter(5_001 - MAX_BACKLOG_ROUND_COUNT..=5_025);
    assert_eq!(cluster.list_entry_rounds(get_validator(0)), expected);
    assert_eq!(cluster.list_entry_rounds(PRODUCER), [2]);
}

#[test]
fn restarted_operators_compute_the_same_old_round_again() {
    let mut cluster = run_with_faults(&[], &BeaconFaults::default(), 3);
    let expected = list_signatures(&cluster, 0, 1)[0];
    (0..3).for_each(|index| cluster.restart_operator(index));
    cluster.deliveries.clear();
    cluster.request_round(1);
    assert_eq!(list_signatures(&cluster, 2, 1), [expected]);
}

#[test]
fn a_delay_differs_by_validator_and_also_holds_requests_and_http() {
    let mut cluster = run_with_faults(&[0, 1, 2], &build_delay(4_000, 1_000), 1);
    cluster.request_round(1);
    assert!(cluster.deliveries.is_empty());
    assert_eq!(cluster.operators[0].read_round(cluster.unix_ms, Round(1)), None);
    cluster.run_through_round(2);
    let lags_ms = BTreeSet::from_iter(list_lags_ms(&cluster, 0, 1));
    assert_eq!(lags_ms.len(), usize::from(VALIDATOR_COUNT) + 1);
    assert!(lags_ms.iter().all(|lag_ms| (4_000..=5_000).contains(lag_ms)), "{lags_ms:?}");
    assert_eq!(cluster.operators[0].get_latest_round(cluster.unix_ms), Some(Round(1)));
    cluster.heal_all();
    assert_eq!(cluster.list_entry_rounds(get_validator(0)), [1, 2]);
}

#[test]
fn two_fast_clocks_publish_early_but_one_cannot() {
    let cluster = run_with_faults(&[0], &build_drift(-2_000, 0.0), 3);
    assert_eq!(list_lags_ms(&cluster, 0, 3), [0; 4]);
    let cluster = run_with_faults(&[0, 1], &build_drift(-2_000, 0.0), 3);
    assert_eq!(list_lags_ms(&cluster, 0, 3), [-2_000; 4]);
    assert_eq!(list_lags_ms(&cluster, 2, 3), [0; 4]);
    assert_eq!(cluster.operators[1].get_latest_round(cluster.unix_ms), Some(Round(4)));
}

#[test]
fn a_healed_operator_signs_no_round_that_it_queued_while_its_clock_was_ahead() {
    let mut cluster = run_with_faults(&[], &BeaconFaults::default(), 1);
    cluster.set_faults(&[0], &build_drift(-120_000, 0.0));
    (10..20).for_each(|round| cluster.request_round(round));
    cluster.heal_all();
    cluster.set_faults(&[1], &build_drift(-60_000, 0.0));
    (10..20).rev().for_each(|round| cluster.request_round(round));
    cluster.run_through_round(8);
    assert_eq!(cluster.operators[1].get_latest_round(cluster.unix_ms).filter(|round| round.0 > 8), None);
}

#[test]
fn with_a_duplicate_share_one_fault_stops_no_round_and_one_machine_gets_none_early() {
    let stall = build_stall(false);
    for (indexes, faults, expected) in [
        (&[0][..], &stall, &[1, 2][..]),
        (&[1], &stall, &[1, 2]),
        (&[2], &stall, &[1, 2]),
        (&[1], &build_drift(60_000, 0.0), &[1, 2]),
        (&[0, 1], &stall, &[]),
        (&[0, 2], &stall, &[]),
        (&[0, 2], &build_drift(-60_000, 0.0), &[]),
    ] {
        let mut cluster = Cluster::with_duplicate_share();
        cluster.set_faults(indexes, faults);
        cluster.run_through_round(2);
        assert_eq!(cluster.list_entry_rounds(get_validator(0)), expected, "{indexes:?} have {faults:?}");
    }
}

#[test]
fn drifts_that_do_not_overlap_compute_no_early_round() {
    for offset_ms in [-30_000, -3_600_000] {
        let mut cluster = run_with_faults(&[0], &build_drift(-30_000, 0.0), 1);
        cluster.heal_all();
        cluster.set_faults(&[1], &build_drift(offset_ms, 0.0));
        cluster.run_for(3_000);
        assert_eq!(cluster.list_entry_rounds(get_validator(0)), [1, 2]);
        assert!(cluster.deliveries.iter().all(|delivery| delivery.attestation.round <= Round(2)));
    }
}

#[test]
fn a_slow_clock_falls_further_behind_each_round() {
    let cluster = run_with_faults(&[1], &build_drift(0, 250.0), 5);
    let lags_ms: Vec<_> = (2..=4).map(|round| list_lags_ms(&cluster, 1, round)[0]).collect();
    assert_eq!(lags_ms, [1_000, 2_000, 3_000]);
    assert_eq!(list_lags_ms(&cluster, 0, 4), [0; 4]);
}

#[test]
fn current_rounds_return_within_a_period_after_a_jump_to_round_two_to_the_forty() {
    let mut cluster = run_with_faults(&[0, 1], &build_drift(-3_000 << 40, 0.0), 1);
    assert!(cluster.list_entry_rounds(get_validator(0)).contains(&(1 << 40)));
    cluster.heal_all();
    cluster.run_through_round(2);
    assert!((0..3).all(|operator| list_lags_ms(&cluster, operator, 2) == [0; 4]));
    assert_eq!(cluster.operators[0].get_latest_round(cluster.unix_ms), Some(Round(2)));
}

#[test]
fn an_equivocator_validly_signs_three_values_for_one_round() {
    let mut cluster = run_with_faults(&[1], &build_equivocation(&[]), 2);
    let true_signature = list_signatures(&cluster, 0, 2)[0];
    let signatures = BTreeSet::from_iter(list_signatures(&cluster, 1, 2));
    assert!(signatures.len() == 3 && signatures.contains(&true_signature));
    let is_signed = |attestation| verify_attestation_signature(&cluster.committee, attestation);
    assert!(cluster.deliveries.iter().all(|delivery| is_signed(&delivery.attestation)));
    assert!((0..VALIDATOR_COUNT).all(|index| cluster.list_entry_rounds(get_validator(index)) == [1, 2]));
    assert_ne!(cluster.operators[1].read_round(cluster.unix_ms, Round(2)).unwrap(), true_signature);
    cluster.heal_all();
    assert_eq!(cluster.operators[1].read_round(cluster.unix_ms, Round(2)), Some(true_signature));
}

#[test]
fn only_colluders_sign_the_same_false_values() {
    let cluster = run_with_faults(&[1, 2], &build_equivocation(&[1, 2]), 1);
    assert_eq!(list_signatures(&cluster, 1, 1), list_signatures(&cluster, 2, 1));
    let cluster = run_with_faults(&[1, 2], &build_equivocation(&[]), 1);
    assert_ne!(list_signatures(&cluster, 1, 1), list_signatures(&cluster, 2, 1));
}

fn generate_faults() -> impl Strategy<Value = BeaconFaults> {
    prop_oneof![
        Just(BeaconFaults::default()),
        any::<bool>().prop_map(build_stall),
        (0..20_000_u64, 0..5_000_u64).prop_map(|(delay_ms, jitter_ms)| build_delay(delay_ms, jitter_ms)),
        (-20_000..20_000_i64, -2_000.0..2_000.0).prop_map(|(offset_ms, rate)| build_drift(offset_ms, rate)),
        prop_oneof![Just(build_equivocation(&[])), Just(build_equivocation(&[0, 1, 2]))],
    ]
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 24, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default()
    })]

    #[test]
    fn after_any_faults_end_new_rounds_flow_and_old_rounds_can_be_requested(
        phases in prop::array::uniform2(prop::array::uniform3(generate_faults())),
    ) {
        let mut cluster = Cluster::new();
        for (faults, last_round) in phases.iter().zip([2, 4]) {
            (0..3).for_each(|index| cluster.set_faults(&[index], &faults[index]));
            cluster.request_round(1);
            cluster.run_through_round(last_round);
        }
        cluster.heal_all();
        cluster.deliveries.clear();
        (1..=4).for_each(|round| cluster.request_round(round));
        cluster.run_through_round(5);
        prop_assert_eq!(cluster.list_entry_rounds(PRODUCER), [1, 2, 3, 4]);
        prop_assert!(cluster.list_entry_rounds(get_validator(0)).contains(&5));
    }
}
