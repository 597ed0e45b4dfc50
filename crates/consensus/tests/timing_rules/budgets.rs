//! The work that peers, readers and a leader's unverified certificates can cause.

use std::time::Duration;

use wildgate_consensus::{Event, Input};
use wildgate_types::{BeaconMode, Epoch, Height, Message, ProducerId, Proposal, Rank, SyncInfo, Timeout};

use crate::fixture::*;

const STATUS_REQUEST: Message = Message::StatusRequest { nonce: 0 };
/// With 10 validators.
const MAX_POSTPONEMENT: Duration = Duration::from_millis(100);

fn count_rejections(fixture: &Fixture) -> usize {
    fixture.events.iter().filter(|event| matches!(event, Event::Rejected { .. })).count()
}

fn start_voter() -> Fixture {
    let mut fixture = Fixture::start_replica(10, 9);
    fixture.propose_block(false);
    fixture
}

#[test]
fn peer_is_ignored_for_a_second_after_a_violation() {
    let mut fixture = start_voter();
    fixture.deliver_message(3, Message::ProgressRequest { first_height: Height(1) });
    for expected_count in [0, 1] {
        fixture.deliver_message(3, STATUS_REQUEST);
        assert_eq!(fixture.list_sent("status").len(), expected_count);
        fixture.run_for(SECOND);
    }
}

#[test]
fn sender_of_an_invalid_certificate_causes_no_further_check_unless_it_leads_next() {
    for (sender, expected_attempt) in [(3, 0), (1, 1)] {
        let mut fixture = start_voter();
        fixture.deliver_timeout_certificate(sender, false);
        fixture.run_for(2 * SECOND);
        fixture.deliver_timeout_certificate(sender, true);
        assert_eq!(fixture.replica.get_view().attempt, 0, "the check for sender {sender} is not postponed");
        fixture.run_for(MAX_POSTPONEMENT);
        assert_eq!(fixture.replica.get_view().attempt, expected_attempt);
    }
}

#[test]
fn invalid_certificates_of_other_peers_do_not_make_a_validator_drop_a_valid_one() {
    let mut fixture = start_voter();
    (2..8).cycle().take(60).for_each(|sender| fixture.deliver_timeout_certificate(sender, false));
    fixture.run_for(MAX_POSTPONEMENT);
    assert_eq!(count_rejections(&fixture), 6);
    fixture.deliver_timeout_certificate(8, true);
    fixture.run_for(MAX_POSTPONEMENT);
    assert_eq!(fixture.replica.get_view().attempt, 1);
}

#[test]
fn forgery_postpones_the_checks_of_followers_certificates_in_every_message() {
    let mut fixture = start_voter();
    fixture.deliver_timeout_certificate(2, false);
    let (view, timeout_certificate) =
        (get_view(1), Some(fixture.sign_timeout_certificate(get_view(0), get_view(1))));
    let sync_info =
        SyncInfo { timeout_certificate: timeout_certificate.clone(), ..fixture.replica.build_sync_info() };
    let [proposal, bundled] = [6, 7].map(|attempt| Proposal {
        timeout_certificate: timeout_certificate.clone(),
        ..fixture.build_proposal(attempt, false)
    });
    let messages = [
        Message::SyncInfo(sync_info.clone()),
        Message::Status { nonce: 0, sync_info: sync_info.clone(), last_voted: Rank::default() },
        Message::Timeout(Timeout { view, signature: Default::default(), sync_info }),
        Message::Proposal(proposal),
        Message::ProposalBundle(vec![bundled]),
    ];
    (3..).zip(messages).for_each(|(sender, message)| fixture.deliver_message(sender, message));
    assert_eq!(count_rejections(&fixture), 1);
    fixture.run_for(MAX_POSTPONEMENT);
    assert_eq!(count_rejections(&fixture), 6);
}

#[test]
fn certificate_is_checked_at_once_without_a_recent_forgery_or_from_the_next_leader() {
    for (sender, pause_s, expected_attempt) in [(3, 0, 0), (1, 0, 1), (3, 60, 1)] {
        let mut fixture = start_voter();
        fixture.deliver_timeout_certificate(2, false);
        fixture.run_for(pause_s * SECOND);
        fixture.deliver_timeout_certificate(sender, true);
        assert_eq!(fixture.replica.get_view().attempt, expected_attempt, "sender {sender} after {pause_s} s");
    }
}

#[test]
fn next_leader_waits_for_the_certificate_of_a_connected_producer_after_a_forgery() {
    let mut fixture = start_voter();
    fixture.handle_input(Input::Connected(ProducerId(0).into()));
    fixture.deliver_timeout_certificate(2, false);
    let timeout_certificate = Some(fixture.sign_timeout_certificate(get_view(0), get_view(0)));
    let proposal = Proposal { timeout_certificate, ..fixture.build_proposal(1, false) };
    fixture.deliver_message(1, Message::Proposal(proposal));
    assert_eq!((fixture.replica.get_view().attempt, fixture.list_sent("status_request").len()), (0, 0));
    fixture.run_for(MAX_POSTPONEMENT);
    assert_eq!((fixture.replica.get_view().attempt, fixture.list_sent("vote").len()), (1, 2));
}

#[test]
fn next_leader_that_overtakes_the_producer_waits_briefly_and_its_proposal_is_not_displaced() {
    for has_producer_copy in [true, false] {
        let mut fixture = start_voter();
        fixture.handle_input(Input::Connected(ProducerId(0).into()));
        // A vote despite the forgery shows that the leader's certificate has not been verified.
        let signed_view = get_view(has_producer_copy.into());
        let timeout_certificate = Some(fixture.sign_timeout_certificate(get_view(0), signed_view));
        let proposal = Proposal { timeout_certificate, ..fixture.build_proposal(1, false) };
        fixture.deliver_message(1, Message::Proposal(proposal));
        let later_proposal = fixture.build_proposal(3, false);
        fixture.deliver_message(3, Message::Proposal(later_proposal));
        if has_producer_copy {
            let timeout_certificate = Some(fixture.sign_timeout_certificate(get_view(0), get_view(0)));
            let sync_info = SyncInfo { timeout_certificate, ..fixture.replica.build_sync_info() };
            fixture.deliver_producer_message(0, Message::SyncInfo(sync_info));
        }
        let delay = fixture.run_until(SECOND, |fixture| fixture.list_sent("vote").len() == 2);
        assert_eq!(delay, if has_producer_copy { Duration::ZERO } else { INTERVAL / 2 });
        fixture.run_for(INTERVAL);
        assert_eq!(count_rejections(&fixture), 0);
    }
}

#[test]
fn proposal_causes_a_status_request_only_if_its_parent_is_from_the_previous_epoch_or_its_own() {
    for (epoch, expected_count) in [(1, 1), (2, 0)] {
        let mut fixture = start_voter();
        let mut proposal = fixture.build_proposal(3, false);
        proposal.block.rank.view.epoch = Epoch(epoch);
        fixture.deliver_message(3, Message::Proposal(proposal));
        assert_eq!(fixture.list_sent("status_request").len(), expected_count);
    }
}

#[test]
fn past_timeout_causes_no_check_of_a_producers_certificate_in_the_first_second_of_a_view() {
    let mut fixture = start_voter();
    let timeout_certificate = Some(fixture.sign_timeout_certificate(get_view(0), get_view(1)));
    let sync_info = SyncInfo { timeout_certificate, ..fixture.replica.build_sync_info() };
    fixture.deliver_producer_message(0, Message::SyncInfo(sync_info));
    fixture.deliver_message(1, Message::ProgressRequest { first_height: Height(1) });
    assert!(fixture.find_timeout_cause().is_some());
    // Only a validator that has found the forgery answers with a timeout.
    for expected_kind in ["sync_info", "timeout"] {
        fixture.deliver_timeouts([3], get_view(0));
        assert_eq!(fixture.get_last_message().map(<&str>::from), Some(expected_kind));
        fixture.run_for(SECOND);
    }
}

#[test]
fn double_proposal_causes_a_timeout_at_once_and_its_proof_is_verified_later() {
    let has_proof =
        |fixture: &Fixture| fixture.events.iter().any(|event| matches!(event, Event::Misconduct(_)));
    let mut fixture = Fixture::start_replica(10, 9);
    let genesis = fixture.certificate.clone();
    for has_batch in [false, true] {
        fixture.certificate = genesis.clone();
        let proposal = fixture.build_proposal(0, has_batch);
        fixture.deliver_message(0, Message::Proposal(proposal));
    }
    assert!(fixture.find_timeout_cause().is_some() && !has_proof(&fixture));
    fixture.run_for(MAX_POSTPONEMENT);
    assert!(has_proof(&fixture));
}

#[test]
fn peer_in_another_view_gets_one_reply_of_each_kind_per_second() {
    let mut fixture = start_voter();
    fixture.deliver_timeout_certificate(1, true);
    let proposal = fixture.build_proposal(1, false);
    fixture.deliver_message(1, Message::Proposal(proposal));
    let later_proposal = fixture.build_proposal(3, false);
    fixture.sent.clear();
    for _ in 0..15 {
        fixture.deliver_timeouts([3], get_view(0));
        fixture.deliver_message(3, Message::Proposal(later_proposal.clone()));
        fixture.run_for(SECOND / 10);
    }
    assert_eq!(["sync_info", "status_request"].map(|kind| fixture.list_sent(kind).len()), [2, 2]);
}

#[test]
fn check_for_a_status_request_also_commits() {
    let mut fixture = start_voter();
    (0..3).for_each(|_| fixture.propose_block(false));
    fixture.deliver_message(3, STATUS_REQUEST);
    assert_eq!(fixture.replica.get_chain().get_height(), Height(2));
}

#[test]
fn probe_that_lowers_the_base_timeout_makes_no_commit_check_due() {
    let mut fixture = start_voter();
    (0..3).for_each(|_| fixture.propose_block(false));
    fixture.deliver_probe(0, SECOND, None);
    fixture.run_for(3 * SECOND + 8 * INTERVAL);
    let height = fixture.replica.get_chain().get_height();
    fixture.deliver_probe(0, INTERVAL, None);
    assert_eq!([height, fixture.replica.get_chain().get_height()], [Height(2); 2]);
}

#[test]
fn burst_of_requests_gets_few_replies() {
    let mut fixture = start_voter();
    (0..100).for_each(|_| fixture.deliver_message(3, STATUS_REQUEST));
    assert!((1..20).contains(&fixture.list_sent("status").len()));
}

#[test]
fn status_requests_of_all_peers_cause_one_check_in_two_seconds() {
    let mut fixture = start_voter();
    let steps = [(3, Duration::ZERO), (4, Duration::ZERO), (5, 2 * SECOND)].map(|(sender, delay)| {
        fixture.propose_block(false);
        fixture.run_for(delay);
        fixture.deliver_message(sender, STATUS_REQUEST);
        fixture.replica.build_sync_info().highest_certificate.vote.rank.step
    });
    assert_eq!(steps, [1, 1, 3]);
}

#[test]
fn repeated_requests_for_blocks_are_limited_and_a_reconnection_resets_that_once() {
    for (is_reconnecting, expected_counts) in [(false, 7..8), (true, 8..9)] {
        let mut fixture = Fixture::start_replica(4, 3);
        (0..30).for_each(|_| fixture.propose_block(false));
        fixture.handle_input(Input::ReadRequested);
        for _ in 0..30 {
            if is_reconnecting {
                fixture.handle_input(Input::Connected(fixture.get_peer(2)));
            }
            fixture.deliver_message(2, Message::SyncRequest { first_height: Height(1) });
            fixture.run_for(SECOND / 50);
        }
        let response_count = fixture.list_sent("sync_response").len();
        assert!(expected_counts.contains(&response_count), "{response_count} responses");
    }
}

#[test]
fn reset_for_an_early_reconnection_is_postponed_and_not_lost() {
    let mut fixture = Fixture::start_replica(4, 3);
    (0..30).for_each(|_| fixture.propose_block(false));
    fixture.handle_input(Input::ReadRequested);
    let count_responses = |fixture: &mut Fixture| {
        fixture.sent.clear();
        (0..10).for_each(|_| fixture.deliver_message(2, Message::SyncRequest { first_height: Height(1) }));
        fixture.list_sent("sync_response").len()
    };
    let initial_count = count_responses(&mut fixture);
    let extra_counts = [(true, 3), (true, 3), (false, 20), (false, 20)].map(|(is_reconnecting, pause_s)| {
        fixture.run_for(pause_s * SECOND);
        if is_reconnecting {
            fixture.handle_input(Input::Connected(fixture.get_peer(2)));
        }
        count_responses(&mut fixture) + 1 - initial_count
    });
    // After a reset, one response has only new blocks.
    assert_eq!(extra_counts, [1, 0, 1, 0]);
}

#[test]
fn reads_after_every_block_commit_only_some_of_them() {
    let mut fixture = start_voter();
    let read_height = |_| {
        fixture.propose_block(false);
        fixture.handle_input(Input::ReadRequested);
        fixture.replica.get_chain().get_height()
    };
    let mut heights: Vec<_> = (0..30).map(read_height).collect();
    heights.dedup();
    assert!((10..20).contains(&heights.len()), "{heights:?}");
}

/// The votes for a leader that forges each certificate, and proposes 100 blocks with `pause` after each.
fn count_votes_for_forged_chain(beacon_mode: BeaconMode, pause: Duration) -> usize {
    let mut fixture = Fixture::new(Setup { beacon_mode, ..Setup::new(4, 3) });
    for _ in 0..100 {
        let proposal = fixture.build_proposal(0, false);
        fixture.certificate.aggregate.signature = proposal.signature;
        fixture.deliver_message(0, Message::Proposal(proposal));
        fixture.run_for(pause);
        if fixture.find_timeout_cause().is_some() {
            break;
        }
    }
    fixture.list_sent("vote").len()
}

#[test]
fn chain_of_unverified_certificates_is_bounded_and_shorter_for_a_fast_leader() {
    assert!((10..=81).contains(&count_votes_for_forged_chain(BeaconMode::Periodic, INTERVAL)));
    for beacon_mode in [BeaconMode::Periodic, BeaconMode::OnDemand] {
        let vote_count = count_votes_for_forged_chain(beacon_mode, Duration::ZERO);
        assert!((2..20).contains(&vote_count), "{beacon_mode:?}: {vote_count} votes");
    }
}
