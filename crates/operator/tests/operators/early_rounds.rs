//! Each operator lists the early rounds that the other two have computed.

use wildgate_operator::{EARLY_ROUND_MERGE_THRESHOLD, Recipient};
use wildgate_types::{EarlyRound, Height, Message, OperatorIndex, Peer, Round};

use crate::cluster::Cluster;
use crate::faults::{build_drift, run_with_faults};

fn get_operator(index: u8) -> Peer {
    Peer::Operator(OperatorIndex(index))
}

/// The clocks of operators 0 and 1 are 1,200 rounds ahead.
fn run_with_drift() -> Cluster {
    run_with_faults(&[0, 1], &build_drift(-3_600_000, 0.0), 1)
}

fn find_early_round(cluster: &Cluster, index: usize, round: u64) -> Option<EarlyRound> {
    let early_rounds = cluster.operators[index].list_early_rounds(Round(round - 1));
    early_rounds.first().copied().filter(|early| early.first_round <= Round(round))
}

fn compute_round(cluster: &mut Cluster, round: u64) -> EarlyRound {
    cluster.operators[0].handle_request(cluster.unix_ms, Recipient::Http, Round(round));
    cluster.run_for(100);
    find_early_round(cluster, 0, round).unwrap()
}

#[test]
fn an_operator_that_did_not_sign_an_early_round_lists_it() {
    let mut cluster = run_with_drift();
    let early = compute_round(&mut cluster, 10);
    assert_eq!(find_early_round(&cluster, 2, 10), Some(early));
    assert_eq!(cluster.operators[2].read_round(cluster.unix_ms, Round(10)), None);
}

#[test]
fn a_connection_repeats_the_early_rounds() {
    let mut cluster = run_with_drift();
    let early = compute_round(&mut cluster, 10);
    cluster.restart_operator(1);
    cluster.operators[0].handle_connection(cluster.unix_ms, get_operator(1));
    cluster.run_for(1);
    assert_eq!(find_early_round(&cluster, 1, 10), Some(early));
}

#[test]
fn a_merged_range_replaces_the_entries_within_it() {
    let mut cluster = run_with_drift();
    let [_, last] = [15, 20].map(|round| compute_round(&mut cluster, round));
    let merged = EarlyRound { first_round: Round(10), ..last };
    let message = Message::EarlyRound(EarlyRound { saved_height: Height(7), ..merged });
    cluster.operators[2].handle_message(cluster.unix_ms, get_operator(0), &message);
    for round in 10..=20 {
        assert_eq!(find_early_round(&cluster, 2, round), Some(merged));
    }
}

/// Otherwise an operator that has missed readings would flag draws that preceded the round.
#[test]
fn an_operator_that_did_not_sign_keeps_the_announced_height() {
    let mut cluster = run_with_drift();
    let early = EarlyRound { saved_height: Height(7), ..compute_round(&mut cluster, 10) };
    cluster.restart_operator(2);
    cluster.operators[2].handle_message(cluster.unix_ms, get_operator(0), &Message::EarlyRound(early));
    assert_eq!(find_early_round(&cluster, 2, 10), Some(early));
}

#[test]
fn a_new_entry_of_a_long_list_keeps_its_height() {
    let mut cluster = run_with_faults(&[0, 1], &build_drift(-36_000_000, 0.0), 1);
    let rounds = (1_000..).step_by(2).take(EARLY_ROUND_MERGE_THRESHOLD);
    let mut entries = Vec::from_iter(rounds.map(|round| compute_round(&mut cluster, round)));
    let expected = EarlyRound { saved_height: Height(7), ..compute_round(&mut cluster, 1_001) };
    entries.push(expected);
    cluster.restart_operator(2);
    for early in entries {
        cluster.operators[2].handle_message(cluster.unix_ms, get_operator(0), &Message::EarlyRound(early));
    }
    assert_eq!(find_early_round(&cluster, 2, 1_001), Some(expected));
}

/// A known issue. Operator 1 receives a partial, and none of its messages arrives from then on.
#[test]
#[should_panic(expected = "only one operator lists a public round")]
fn an_isolated_operator_serves_no_early_round_that_only_it_lists() {
    let mut cluster = run_with_drift();
    cluster.operators[0].handle_request(cluster.unix_ms, Recipient::Http, Round(10));
    for (_, message) in cluster.operators[0].take_messages() {
        cluster.operators[1].handle_message(cluster.unix_ms, get_operator(0), &message);
    }
    let is_public = cluster.operators[1].read_round(cluster.unix_ms, Round(10)).is_some();
    let operator_count = (0..3).filter_map(|index| find_early_round(&cluster, index, 10)).count();
    assert!(!is_public || operator_count > 1, "only one operator lists a public round");
}
