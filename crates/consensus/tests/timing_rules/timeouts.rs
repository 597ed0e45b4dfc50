//! When a validator times out, who gets its timeout, and how it answers a probe.

use std::time::Duration;

use wildgate_consensus::{Event, Input, TimeoutCause, VoteRefusal};
use wildgate_types::{Message, Peer, ProducerId, Rank, SyncInfo, Timeout};

use crate::fixture::*;

const PRODUCER: Peer = Peer::Producer(ProducerId(0));

fn start_voter(validator_count: usize, attempt: u32) -> Fixture {
    let mut fixture = Fixture::start_replica(validator_count, attempt);
    fixture.propose_block(false);
    fixture
}

fn wait_for_timeout(fixture: &mut Fixture) -> Duration {
    fixture.events.clear();
    fixture.run_until(100 * SECOND, |fixture| fixture.find_timeout_cause().is_some())
}

fn list_recipients(fixture: &Fixture, kind: &str) -> Vec<Vec<Peer>> {
    let matching = fixture.sent.iter().filter(|(_, envelope)| <&str>::from(&envelope.message) == kind);
    matching.map(|(_, envelope)| envelope.recipients.clone()).collect()
}

#[test]
fn view_without_a_commit_times_out_a_second_later_with_each_attempt() {
    let mut fixture = Fixture::start_replica(10, 9);
    let first_timeout = wait_for_timeout(&mut fixture);
    assert_eq!(first_timeout, 3 * SECOND + 8 * INTERVAL);
    assert_eq!(fixture.find_timeout_cause(), Some(TimeoutCause::NoCommit));
    fixture.deliver_timeout_certificate(3, true);
    assert_eq!(wait_for_timeout(&mut fixture), first_timeout + SECOND);
}

#[test]
fn no_message_of_the_leader_postpones_the_timeout_without_a_commit() {
    let mut fixture = Fixture::start_replica(10, 9);
    let proposal = fixture.build_proposal(0, false);
    let (deadline, _) = fixture.replica.get_view_deadline();
    for _ in 0..100 {
        (0..50).for_each(|_| fixture.deliver_message(0, Message::Proposal(proposal.clone())));
        fixture.run_for(INTERVAL);
    }
    assert_eq!(fixture.replica.get_view_deadline().0, deadline);
    assert!(fixture.list_sent("vote").len() < 120, "repeated votes have a budget");
}

#[test]
fn deferred_heights_postpone_the_commit_check() {
    let mut fixture = Fixture::new(Setup { epoch_length: 100, ..Setup::new(10, 9) });
    // These blocks take 3.5 s, which exceeds the shortest no-commit timeout.
    for _ in 0..70 {
        fixture.propose_block(false);
        fixture.run_for(INTERVAL * 3 / 2);
    }
    assert_eq!(fixture.replica.get_chain().get_height().0, 0);
    fixture.run_for(3 * SECOND);
    assert_eq!((fixture.replica.get_chain().get_height().0, fixture.find_timeout_cause()), (68, None));
}

#[test]
fn forged_certificate_adds_one_block_interval_to_the_timeout() {
    let mut fixture = Fixture::new(Setup { epoch_length: 100, ..Setup::new(10, 9) });
    let (deadline, _) = fixture.replica.get_view_deadline();
    for _ in 0..12 {
        fixture.propose_block(false);
        fixture.certificate.aggregate.signature = Default::default();
    }
    assert_eq!(fixture.replica.get_view_deadline().0, deadline + 10 * INTERVAL);
    assert!(wait_for_timeout(&mut fixture) <= 3 * SECOND + 6 * INTERVAL);
}

#[test]
fn base_timeout_of_a_probe_extends_the_timeout_until_it_expires() {
    let mut fixture = Fixture::start_replica(10, 9);
    fixture.deliver_probe(0, 2 * SECOND, None);
    assert!((10 * SECOND..=19 * SECOND).contains(&wait_for_timeout(&mut fixture)));
    fixture.deliver_timeout_certificate(3, true);
    assert!(wait_for_timeout(&mut fixture) < 5 * SECOND);
}

#[test]
fn slow_path_sends_to_the_leader_each_second_and_to_every_validator_twice_in_a_row() {
    let mut fixture = start_voter(31, 30);
    wait_for_timeout(&mut fixture);
    fixture.run_for(11 * SECOND);
    let (times, recipient_lists) = (fixture.list_sent("timeout"), list_recipients(&fixture, "timeout"));
    assert!(times.len() == 11 && times.windows(2).all(|pair| pair[1].0 - pair[0].0 == SECOND), "{times:?}");
    assert_eq!(recipient_lists[0], [1, 2, 3, 4, 5, 6, 0].map(|attempt| fixture.get_peer(attempt)));
    for peer in (0..30).map(|attempt| fixture.get_peer(attempt)) {
        assert!(
            recipient_lists.windows(2).any(|pair| pair.iter().all(|list| list.contains(&peer))),
            "{peer}"
        );
    }
}

#[test]
fn slow_path_repeats_the_sync_info_of_a_view_until_it_has_a_proposal() {
    let mut fixture = Fixture::start_replica(10, 9);
    fixture.deliver_timeout_certificate(3, true);
    fixture.run_for(2 * SECOND);
    let leader = fixture.get_peer(1);
    let recipient_lists = list_recipients(&fixture, "sync_info");
    assert!(
        recipient_lists.len() == 3 && recipient_lists.iter().all(|list| list.contains(&leader)),
        "{recipient_lists:?}"
    );
    let proposal = fixture.build_proposal(1, false);
    fixture.deliver_message(1, Message::Proposal(proposal));
    fixture.run_for(SECOND * 3 / 2);
    assert_eq!(fixture.list_sent("sync_info").len(), 3);
}

#[test]
fn leader_that_cannot_vote_resigns_to_a_producer_at_once() {
    let mut fixture = Fixture::new(Setup { is_first_start: false, ..Setup::new(10, 1) });
    fixture.handle_input(Input::Connected(PRODUCER));
    fixture.deliver_timeout_certificate(3, true);
    assert_eq!(fixture.find_timeout_cause(), Some(TimeoutCause::LeaderResigned));
    assert_eq!(list_recipients(&fixture, "timeout"), [[PRODUCER]]);
}

#[test]
fn leader_that_resigned_without_a_producer_tells_the_first_that_connects_once() {
    let mut fixture = Fixture::new(Setup { is_first_start: false, ..Setup::new(10, 1) });
    fixture.deliver_timeout_certificate(3, true);
    assert_eq!(fixture.find_timeout_cause(), Some(TimeoutCause::LeaderResigned));
    fixture.handle_input(Input::Connected(PRODUCER));
    assert_eq!(list_recipients(&fixture, "timeout"), [[PRODUCER]]);
    fixture.run_for(3 * SECOND);
    assert!(list_recipients(&fixture, "timeout")[1..].iter().all(|list| !list.contains(&PRODUCER)));
}

#[test]
fn any_validator_forms_the_certificate_despite_an_invalid_share_and_tells_the_new_leader() {
    let mut fixture = start_voter(10, 5);
    let signature = fixture.sign_vote(2, fixture.certificate.vote).signature;
    let sync_info = fixture.replica.build_sync_info();
    fixture.deliver_message(2, Message::Timeout(Timeout { view: get_view(0), signature, sync_info }));
    fixture.deliver_timeouts([0, 1, 3, 4, 6, 7], get_view(0));
    assert_eq!(fixture.replica.get_view(), get_view(0));
    fixture.deliver_timeouts([8], get_view(0));
    assert_eq!(fixture.replica.get_view(), get_view(1));
    assert_eq!(list_recipients(&fixture, "sync_info"), [[fixture.get_peer(1)]]);
}

#[test]
fn timeout_for_a_later_view_brings_its_recipient_there_and_counts() {
    let mut fixture = start_voter(10, 9);
    fixture.deliver_timeouts(2..9, get_view(3));
    assert_eq!(fixture.replica.get_view(), get_view(4));
}

#[test]
fn timeout_for_an_earlier_view_gets_the_sync_info() {
    let mut fixture = start_voter(10, 5);
    fixture.deliver_timeout_certificate(1, true);
    fixture.deliver_timeouts([3], get_view(0));
    assert_eq!(list_recipients(&fixture, "sync_info"), [[fixture.get_peer(3)]]);
}

#[test]
fn probe_gets_a_timeout_for_the_producer_alone_and_does_not_end_the_view() {
    let mut fixture = start_voter(10, 9);
    fixture.deliver_probe(0, INTERVAL, None);
    assert_eq!(list_recipients(&fixture, "probe_reply"), [[PRODUCER]]);
    fixture.propose_block(false);
    fixture.run_for(2 * SECOND);
    assert_eq!((fixture.list_sent("vote").len(), fixture.list_sent("timeout").len()), (2, 0));
}

#[test]
fn probe_waits_on_a_timer_instead_of_an_fsync_only_soon_after_two_slow_fsyncs() {
    let cases = [
        ([500, 600], 0),
        ([500, 600], 2_000),
        ([60_000, 1], 0),
        ([1, 60_000], 0),
        ([24, 24], 0),
        ([25, 99], 300),
    ];
    let replies = cases.map(|(fsync_times_ms, age_ms)| {
        let mut fixture = start_voter(10, 9);
        for time_ms in fsync_times_ms {
            fixture.replica.record_fsync(fixture.now, Duration::from_millis(time_ms));
        }
        fixture.run_for(Duration::from_millis(age_ms));
        fixture.record_count = 0;
        fixture.deliver_probe(0, INTERVAL, None);
        let delay = fixture.run_until(SECOND, |fixture| !fixture.list_sent("probe_reply").is_empty());
        (delay.as_millis(), fixture.record_count)
    });
    assert_eq!(replies, [(500, 0), (0, 1), (0, 1), (0, 1), (0, 1), (25, 0)]);
}

#[test]
fn probe_brings_a_validator_to_its_view_or_gets_a_report_of_a_later_one() {
    let mut fixture = start_voter(10, 9);
    let timeout_certificate = Some(fixture.sign_timeout_certificate(get_view(0), get_view(0)));
    fixture.deliver_probe(
        1,
        INTERVAL,
        Some(SyncInfo { timeout_certificate, ..fixture.replica.build_sync_info() }),
    );
    let (_, reply) = fixture.sent.last().unwrap();
    assert!(matches!(reply.message, Message::ProbeReply { view, .. } if view == get_view(1)), "{reply:?}");
    assert!(fixture.list_sent("progress").is_empty());
    fixture.deliver_probe(0, INTERVAL, None);
    assert_eq!(list_recipients(&fixture, "progress"), [[PRODUCER]]);
}

#[test]
fn validator_that_cannot_vote_answers_no_probe() {
    let mut fixture = Fixture::new(Setup { is_first_start: false, ..Setup::new(10, 9) });
    fixture.deliver_probe(0, INTERVAL, None);
    assert!(fixture.list_sent("probe_reply").is_empty());
}

#[test]
fn stored_vote_in_an_unproven_view_times_out_the_earlier_views_and_counts_each_refused_vote_once() {
    let last_voted = Some(Rank { view: get_view(2), step: 1 });
    let mut fixture = Fixture::new(Setup { last_voted, ..Setup::new(10, 9) });
    assert_eq!(fixture.find_timeout_cause(), Some(TimeoutCause::VotedInLaterView));
    fixture.propose_block(false);
    let is_refusal = |event: &&Event| **event == Event::RefusedVote(VoteRefusal::RankNotNew);
    assert_eq!(fixture.events.iter().filter(is_refusal).count(), 1);
}

/// The replies that a paused quorum sends on its return can raise one probe's base timeout to three times the pause.
#[test]
fn open_request_for_blocks_follows_a_base_timeout_that_drops() {
    let mut fixture = Fixture::start_replica(7, 3);
    fixture.deliver_probe(0, 90 * SECOND, None);
    fixture.build_block(1, Vec::new());
    let sync_info =
        SyncInfo { highest_certificate: fixture.certificate.clone(), ..fixture.replica.build_sync_info() };
    fixture.deliver_producer_message(0, Message::SyncInfo(sync_info));
    fixture.run_for(SECOND);
    assert_eq!(fixture.list_sent("sync_request").len(), 1);
    fixture.deliver_probe(0, INTERVAL, None);
    let wait = fixture.run_until(100 * SECOND, |fixture| fixture.list_sent("sync_request").len() > 1);
    assert_eq!(wait, Duration::ZERO);
}
