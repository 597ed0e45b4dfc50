//! When a leader proposes, repeats a proposal and replaces one.

use std::ops::Range;
use std::time::Duration;

use wildgate_consensus::Event;
use wildgate_types::*;

use crate::fixture::*;

fn get_last_block(fixture: &Fixture) -> &Block {
    let mut messages = fixture.sent.iter().rev().map(|(_, envelope)| &envelope.message);
    let block = messages.find_map(|message| match message {
        Message::Proposal(proposal) => Some(&proposal.block),
        _ => None,
    });
    block.expect("the replica has proposed")
}

fn count_proposals(fixture: &Fixture) -> usize {
    fixture.events.iter().filter(|event| matches!(event, Event::Proposed { .. })).count()
}

fn wait_for_first_proposal(fixture: &mut Fixture) {
    fixture.run_until(INTERVAL, |fixture| count_proposals(fixture) > 0);
}

fn start_leader(validator_count: usize) -> Fixture {
    let mut fixture = Fixture::start_replica(validator_count, 0);
    wait_for_first_proposal(&mut fixture);
    fixture
}

/// The time from `act` until the next proposal.
fn measure_proposal_delay(fixture: &mut Fixture, act: impl FnOnce(&mut Fixture)) -> Duration {
    let previous_count = count_proposals(fixture);
    act(fixture);
    fixture.run_until(2 * SECOND, |fixture| count_proposals(fixture) > previous_count)
}

fn deliver_votes(fixture: &mut Fixture, attempts: impl IntoIterator<Item = u32>) {
    let data = get_last_block(fixture).build_vote_data();
    for attempt in attempts {
        fixture.deliver_message(attempt, Message::Vote(fixture.sign_vote(attempt, data)));
    }
}

fn deliver_batch(fixture: &mut Fixture, draw_count: u32) {
    let batch = fixture.build_batch(draw_count);
    fixture.deliver_producer_message(0, Message::Batch(batch));
}

/// Certifies the block of the leader of view 0.0 of 4 validators, and returns the pause until its next proposal.
fn certify_block(fixture: &mut Fixture, has_batch: bool) -> Duration {
    measure_proposal_delay(fixture, |fixture| {
        deliver_votes(fixture, 1..3);
        if has_batch {
            deliver_batch(fixture, 0);
        }
    })
}

/// A leader that has just proposed after a pause, and to which the voters of `certify_block` are recent signers.
fn start_idle_leader(setup: Setup) -> Fixture {
    let mut fixture = Fixture::new(setup);
    wait_for_first_proposal(&mut fixture);
    (0..2).for_each(|_| _ = certify_block(&mut fixture, false));
    fixture
}

#[test]
fn leader_proposes_three_blocks_at_once_after_a_pause_and_then_one_per_interval() {
    let mut fixture = start_idle_leader(Setup::new(4, 0));
    let pauses = [(); 4].map(|()| certify_block(&mut fixture, true));
    assert_eq!(pauses, [Duration::ZERO, Duration::ZERO, INTERVAL, INTERVAL]);
}

#[test]
fn leader_waits_briefly_for_a_batch_that_is_due() {
    let mut fixture = start_idle_leader(Setup::new(4, 0));
    (0..4).for_each(|_| _ = certify_block(&mut fixture, true));
    let pause = certify_block(&mut fixture, false);
    assert!(INTERVAL < pause && pause < 2 * INTERVAL, "{pause:?}");
}

#[test]
fn idle_leader_sends_its_certificate_and_pauses_unless_a_peer_is_recovering() {
    let mut fixture = start_idle_leader(Setup::new(4, 0));
    fixture.sent.retain(|(_, envelope)| matches!(envelope.message, Message::Proposal(_)));
    let start_time = fixture.now;
    assert_eq!(certify_block(&mut fixture, false), SECOND);
    assert_eq!(fixture.list_sent("sync_info"), [(start_time, 3)]);
    fixture.deliver_message(3, Message::Recovering { view: get_view(0) });
    assert_eq!(certify_block(&mut fixture, false), 3 * INTERVAL);
}

#[test]
fn leader_does_not_pace_the_blocks_of_a_draw_on_demand() {
    let mut fixture = start_idle_leader(Setup { beacon_mode: BeaconMode::OnDemand, ..Setup::new(4, 0) });
    for _ in 0..6 {
        deliver_batch(&mut fixture, 1);
        assert_eq!(certify_block(&mut fixture, false), Duration::ZERO);
    }
}

#[test]
fn leader_broadcasts_no_certificate_at_the_end_of_its_epoch_and_does_not_pace_its_last_block() {
    let mut fixture = start_idle_leader(Setup { epoch_length: 8, ..Setup::new(4, 0) });
    (4..=8).for_each(|_| _ = certify_block(&mut fixture, true));
    let previous_count = fixture.list_sent("sync_info").len();
    deliver_batch(&mut fixture, 0);
    deliver_votes(&mut fixture, 1..3);
    assert_eq!(fixture.list_sent("sync_info").len(), previous_count);
    measure_proposal_delay(&mut fixture, |_| ());
    let pauses = [10, 11, 12].map(|_| certify_block(&mut fixture, true));
    assert!(pauses[1] >= INTERVAL && pauses[2].is_zero(), "{pauses:?}");
}

#[test]
fn new_leader_waits_briefly_for_the_end_of_a_backlog() {
    let delays = [(false, true), (true, false), (true, true)].map(|(has_batch, is_complete)| {
        measure_proposal_delay(&mut Fixture::start_replica(4, 1), |fixture| {
            fixture.deliver_timeout_certificate(2, true);
            if has_batch {
                deliver_batch(fixture, 0);
            }
            if is_complete {
                fixture.deliver_producer_message(0, Message::SyncInfo(fixture.replica.build_sync_info()));
            }
        })
    });
    assert_eq!(delays, [INTERVAL / 4, INTERVAL / 4, Duration::ZERO]);
}

#[test]
fn slow_votes_lengthen_the_block_interval_up_to_the_base_timeout_of_the_producer() {
    let intervals = [1, 3, 10].map(|factor| {
        let mut fixture = start_idle_leader(Setup::new(4, 0));
        let mut certify_slow_block = |_| {
            fixture.deliver_probe(0, factor * INTERVAL, None);
            fixture.run_for(2 * INTERVAL);
            2 * INTERVAL + certify_block(&mut fixture, true)
        };
        (0..20).map(&mut certify_slow_block).fold(Duration::ZERO, |_, interval| interval)
    });
    assert_eq!(intervals, [2, 3, 7].map(|factor| factor * INTERVAL));
}

#[test]
fn leader_admits_one_validator_that_signed_no_recent_certificate() {
    let mut fixture = start_idle_leader(Setup::new(4, 0));
    measure_proposal_delay(&mut fixture, |fixture| deliver_votes(fixture, [3, 1, 2]));
    let Peer::Validator(validator) = fixture.get_peer(3) else { unreachable!() };
    assert!(get_last_block(&fixture).parent_certificate.aggregate.signers.contains(validator));
}

#[test]
fn leader_uses_the_other_shares_if_the_last_one_of_a_recent_signer_is_invalid() {
    let mut fixture = start_leader(4);
    certify_block(&mut fixture, true);
    deliver_batch(&mut fixture, 0);
    let data = get_last_block(&fixture).build_vote_data();
    let delay = measure_proposal_delay(&mut fixture, |fixture| {
        deliver_votes(fixture, [3, 1]);
        fixture.deliver_message(2, Message::Vote(fixture.sign_vote(1, data)));
    });
    assert!(delay < INTERVAL, "{delay:?}");
}

#[test]
fn followers_take_turns_at_the_front_of_a_proposal() {
    let mut fixture = start_leader(10);
    measure_proposal_delay(&mut fixture, |fixture| deliver_votes(fixture, 1..10));
    let proposals =
        fixture.sent.iter().filter(|(_, envelope)| matches!(envelope.message, Message::Proposal(_)));
    let recipients: Vec<_> = proposals.map(|(_, envelope)| envelope.recipients[0]).collect();
    let (first, second) = recipients.split_at(9);
    assert!(first[..3] == second[..3] && first[3] != second[3], "{recipients:?}");
}

#[test]
fn proposal_is_repeated_to_the_validators_that_have_not_voted() {
    let mut fixture = start_leader(4);
    deliver_votes(&mut fixture, [1]);
    fixture.run_for(SECOND * 5 / 4);
    assert_eq!(fixture.list_sent("proposal").len(), 3 + 2);
}

/// The leader of view 0.1 of 7 validators, with an open proposal.
fn start_second_leader() -> Fixture {
    let mut fixture = Fixture::start_replica(7, 1);
    fixture.deliver_timeout_certificate(6, true);
    wait_for_first_proposal(&mut fixture);
    fixture
}

/// `attempts` show a further certified block of view 0.0.
fn deliver_refusals(fixture: &mut Fixture, attempts: Range<u32>) {
    let uncommitted = vec![fixture.build_block(0, Vec::new())];
    let sync_info =
        SyncInfo { highest_certificate: fixture.certificate.clone(), ..fixture.replica.build_sync_info() };
    let response = Message::SyncResponse(SyncResponse { committed: None, uncommitted, sync_info });
    attempts.for_each(|attempt| fixture.deliver_message(attempt, response.clone()));
}

#[test]
fn refused_proposal_is_replaced_at_once_only_if_a_quorum_is_out_of_reach() {
    let measure_replacement = |fixture: &mut Fixture, attempts| {
        // Otherwise the next proposal would wait for the idle interval.
        deliver_batch(fixture, 0);
        measure_proposal_delay(fixture, |fixture| deliver_refusals(fixture, attempts))
    };
    assert_eq!(measure_replacement(&mut start_second_leader(), 2..5), Duration::ZERO);
    let mut fixture = start_second_leader();
    let [first, second] = [2..4, 2..4].map(|attempts| measure_replacement(&mut fixture, attempts));
    assert!(Duration::ZERO < first && first < second && second <= 2 * INTERVAL, "{first:?} {second:?}");
}

#[test]
fn higher_certificate_replaces_no_proposal_until_a_voter_refuses() {
    let mut fixture = Fixture::start_replica(7, 1);
    fixture.propose_block(false);
    fixture.deliver_timeout_certificate(6, true);
    wait_for_first_proposal(&mut fixture);
    deliver_batch(&mut fixture, 0);
    let certificate = fixture.certificate.clone();
    let sync_info =
        SyncInfo { highest_certificate: certificate.clone(), ..fixture.replica.build_sync_info() };
    fixture.deliver_message(0, Message::SyncInfo(sync_info));
    assert_eq!(fixture.replica.build_sync_info().highest_certificate, certificate);
    fixture.run_for(4 * INTERVAL);
    assert_eq!(count_proposals(&fixture), 1);
    fixture.deliver_message(2, Message::DeferredCertificate(certificate.clone(), Vec::new()));
    assert_eq!(get_last_block(&fixture).parent_certificate, certificate);
}

#[test]
fn refused_proposal_stays_while_its_votes_arrive_but_not_for_longer_than_a_limit() {
    for (vote_count, expected_delay) in [(0, INTERVAL / 2), (4, INTERVAL), (10, INTERVAL * 3 / 2)] {
        let mut fixture = Fixture::start_replica(19, 1);
        fixture.deliver_timeout_certificate(18, true);
        wait_for_first_proposal(&mut fixture);
        deliver_batch(&mut fixture, 0);
        let start_time = fixture.now;
        deliver_refusals(&mut fixture, 2..3);
        let is_replaced = |fixture: &Fixture| count_proposals(fixture) > 1;
        for attempt in 3..3 + vote_count {
            fixture.run_until(INTERVAL * 3 / 16, is_replaced);
            deliver_votes(&mut fixture, [attempt]);
        }
        fixture.run_until(SECOND, is_replaced);
        assert_eq!(fixture.now - start_time, expected_delay);
    }
}

#[test]
fn no_vote_keeps_a_refused_proposal_once_a_quorum_has_answered() {
    let mut fixture = start_second_leader();
    deliver_batch(&mut fixture, 0);
    let start_time = fixture.now;
    // With the leader, these are the five honest validators of seven.
    deliver_refusals(&mut fixture, 2..3);
    deliver_votes(&mut fixture, 3..6);
    let data = VoteData { block: Digest::default(), ..get_last_block(&fixture).build_vote_data() };
    while count_proposals(&fixture) == 1 {
        fixture.deliver_message(6, Message::Vote(fixture.sign_vote(6, data)));
        fixture.run_until(INTERVAL / 8, |fixture| count_proposals(fixture) > 1);
    }
    assert_eq!(fixture.now - start_time, INTERVAL / 2);
}

#[test]
fn leader_verifies_a_deferred_certificate_with_its_block_and_needs_two_senders_after_an_invalid_one() {
    for (invalid_count, expected_count) in [(0, 1), (1, 2)] {
        let mut fixture = start_second_leader();
        let blocks = vec![fixture.build_block(0, Vec::new())];
        let certificate = fixture.certificate.clone();
        let mut forged = certificate.clone();
        forged.aggregate.signature = BlsSignature::default();
        for sender in 2..2 + invalid_count {
            fixture.deliver_message(sender, Message::DeferredCertificate(forged.clone(), blocks.clone()));
        }
        let last_index = (4..7).position(|sender| {
            fixture
                .deliver_message(sender, Message::DeferredCertificate(certificate.clone(), blocks.clone()));
            fixture.replica.build_sync_info().highest_certificate == certificate
        });
        assert_eq!(last_index, Some(expected_count - 1));
    }
}

#[test]
fn certificate_whose_block_is_missing_does_not_stop_a_leader() {
    let mut fixture = start_second_leader();
    fixture.build_block(0, Vec::new());
    let sync_info =
        SyncInfo { highest_certificate: fixture.certificate.clone(), ..fixture.replica.build_sync_info() };
    fixture.deliver_message(0, Message::SyncInfo(sync_info));
    fixture.run_for(INTERVAL);
    deliver_votes(&mut fixture, 2..6);
    fixture.run_for(INTERVAL);
    assert_eq!(fixture.replica.build_sync_info().highest_certificate.vote.rank.view, get_view(1));
}
