//! On demand, only the commit proof of a closing header releases a round.

use std::time::Duration;

use wildgate_directives::{BeaconFaults, ClockDrift, Delay};
use wildgate_types::*;

use crate::cluster::{Cluster, PRODUCER, SEED, VALIDATOR_COUNT, build_time, get_validator};
use crate::faults::build_leak_fault;

/// The commit of a header with `round`, whose certificates `signer_count` validators have signed.
fn build_closure(committee: &Committee, round: u64, signer_count: u16) -> Message {
    let clock = Some(ProducerClock { round: Round(round), verified_height: Height(0) });
    let batch = SignedBatchHeader {
        header: BatchHeader { clock, ..BatchHeader::default() },
        signature: Default::default(),
    };
    let mut certificate = QuorumCertificate::create_genesis(committee).into_inner();
    let [block, child] = [(1, vec![batch]), (2, Vec::new())].map(|(step, batches)| {
        let block = Block {
            rank: Rank { step, ..Rank::default() },
            proposer: ValidatorIndex(0),
            proposer_time_ms: 0,
            first_position: Position(0),
            parent_certificate: certificate.clone(),
            beacon_entries: Vec::new(),
            batches,
        };
        let vote = block.build_vote_data();
        let sign_vote = |index| {
            let keys = NodeKeys::derive_from_seed(SEED, get_validator(index));
            VoteSigner::new(FormatVersion::V2, &keys.bls).unwrap().sign_share(&vote.hash_message(committee))
        };
        let signature = committee
            .get_scheme()
            .aggregate_shares(&Vec::from_iter((0..signer_count).map(sign_vote)))
            .unwrap();
        let signers = SignerSet::new(VALIDATOR_COUNT.into(), (0..3).map(ValidatorIndex));
        certificate = QuorumCertificate { vote, aggregate: AggregateSignature { signers, signature } };
        block
    });
    Message::RoundClosure(CommittedSegment { blocks: vec![block], proof: CommitProof { child, certificate } })
}

fn close_round(cluster: &mut Cluster, round: u64, signer_count: u16) {
    cluster.send_from_producer(&build_closure(&cluster.committee, round, signer_count));
}

#[test]
fn neither_time_nor_a_request_nor_a_forged_proof_releases_a_round() {
    let mut cluster = Cluster::with_mode(BeaconMode::OnDemand);
    let drift = ClockDrift { offset_ms: -3_600_000, drift_ms_per_s: 0.0, start_unix_ms: 0 };
    cluster.set_faults(&[0, 1, 2], &BeaconFaults { drifts: vec![drift], ..BeaconFaults::default() });
    cluster.run_through_round(3);
    close_round(&mut cluster, 1, 2);
    cluster.request_round(1);
    assert!(cluster.deliveries.is_empty());

    close_round(&mut cluster, 1, 3);
    close_round(&mut cluster, 3, 3);
    [2, 4].into_iter().for_each(|round| cluster.request_round(round));
    cluster.run_for(6_000);
    assert_eq!(
        [get_validator(0), PRODUCER].map(|peer| cluster.list_entry_rounds(peer)),
        [vec![1, 2, 3], vec![2]]
    );
}

#[test]
fn a_leak_releases_no_open_round() {
    let mut cluster = Cluster::with_mode(BeaconMode::OnDemand);
    let fault = build_leak_fault();
    for operator in &mut cluster.operators {
        operator.select_round(build_time(cluster.unix_ms), &fault, Round(1), None);
    }
    cluster.request_round(1);
    assert!(cluster.deliveries.is_empty());
}

#[test]
fn a_delay_counts_from_the_closure() {
    let mut cluster = Cluster::with_mode(BeaconMode::OnDemand);
    let delay = Some(Delay { delay: Duration::from_millis(700), jitter: Duration::ZERO });
    cluster.set_faults(&[0, 1, 2], &BeaconFaults { delay, ..BeaconFaults::default() });
    cluster.run_through_round(5);
    let closure_unix_ms = cluster.unix_ms;
    close_round(&mut cluster, 1, 3);
    cluster.run_through_round(6);
    let delays: Vec<_> =
        cluster.list_deliveries(0, 1).map(|delivery| delivery.unix_ms - closure_unix_ms).collect();
    assert_eq!(delays, [700; VALIDATOR_COUNT as usize]);
}

#[test]
fn a_periodic_operator_ignores_a_closure() {
    let mut cluster = Cluster::new();
    close_round(&mut cluster, 9, 3);
    cluster.run_through_round(2);
    assert_eq!(cluster.list_entry_rounds(get_validator(0)), [1, 2]);
}

/// Each closure skips a round, which only a request releases. That is 100 a second, twice the pace of requests.
#[test]
fn requests_are_served_as_fast_as_rounds_close() {
    let mut cluster = Cluster::with_mode(BeaconMode::OnDemand);
    for round in (1..=60).map(|index| 2 * index) {
        close_round(&mut cluster, round, 3);
        cluster.request_round(round - 1);
        cluster.run_for(10);
    }
    assert_eq!(cluster.list_entry_rounds(PRODUCER), Vec::from_iter((1..120).step_by(2)));
}

#[test]
fn requests_for_newer_rounds_do_not_starve_an_old_one() {
    let mut cluster = Cluster::with_mode(BeaconMode::OnDemand);
    close_round(&mut cluster, 200, 3);
    for round in 1..=120 {
        cluster.request_round(round);
        cluster.run_for(10);
    }
    let rounds = cluster.list_entry_rounds(PRODUCER);
    assert!((70..100).contains(&rounds.len()), "{rounds:?}");
    assert_eq!(rounds, Vec::from_iter(1..=rounds.len() as u64));
}
