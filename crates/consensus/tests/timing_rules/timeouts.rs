//! Who gets a timeout, and when a relay acts on it.

use std::time::Duration;

use wildgate_consensus::TimeoutCause;
use wildgate_types::{Message, Rank, Timeout};

use crate::fixture::*;

/// A relay whose own deadline is seconds away. It knows no recent signers.
fn start_relay(attempt: u32) -> Fixture {
    let mut fixture = Fixture::start_replica(10, attempt);
    fixture.propose_block(false);
    fixture
}

fn wait_for_attempt(fixture: &mut Fixture, attempt: u32) -> Duration {
    fixture.run_until(SECOND, |fixture| fixture.replica.get_view().attempt == attempt)
}

#[test]
fn timeout_goes_to_growing_groups_and_to_all_again_once_a_new_validator_is_heard() {
    let mut fixture = Fixture::start_replica(31, 30);
    fixture.run_for(3 * SECOND);
    fixture.deliver_timeouts([1], get_view(0));
    let (times, recipient_counts): (Vec<_>, Vec<_>) = fixture.list_sent("timeout").into_iter().unzip();
    assert_eq!(recipient_counts, [3, 5, 16, 30, 3, 30]);
    assert!(times[2] - times[0] < 4 * BASE_TIMEOUT, "{times:?}");
}

#[test]
fn leader_that_cannot_vote_resigns_to_all_at_once() {
    let fixture = Fixture::new(Setup { is_first_start: false, ..Setup::new(10, 0) });
    assert_eq!(fixture.list_sent("timeout"), [(fixture.now, 9)]);
}

#[test]
fn relay_waits_for_recent_signers_for_earlier_relays_and_for_their_search() {
    let measure_certification = |attempt, has_invalid_share| {
        let mut fixture = start_relay(attempt);
        if has_invalid_share {
            let signature = fixture.sign_vote(1, fixture.certificate.vote).signature;
            fixture.deliver_message(1, Message::Timeout(Timeout { view: get_view(0), signature }));
        }
        fixture.deliver_timeouts(3..10, get_view(0));
        wait_for_attempt(&mut fixture, 1)
    };
    let times =
        [measure_certification(1, false), measure_certification(2, false), measure_certification(2, true)];
    assert!(Duration::ZERO < times[0] && times[0] < times[1], "{times:?}");
    assert!(times[1] + BASE_TIMEOUT < times[2] && times[2] < SECOND, "{times:?}");
}

#[test]
fn later_relay_broadcasts_its_certificate_at_once() {
    let mut fixture = start_relay(2);
    fixture.deliver_timeouts(3..10, get_view(0));
    wait_for_attempt(&mut fixture, 1);
    assert_eq!(fixture.list_sent("evidence"), [(fixture.now, 1), (fixture.now, 8)]);
}

#[test]
fn timeouts_of_separate_late_rounds_do_not_add_up() {
    for is_acknowledged in [false, true] {
        let mut fixture = start_relay(1);
        fixture.deliver_timeouts(3..7, get_view(0));
        if is_acknowledged {
            fixture.complete_batch(1);
        }
        fixture.deliver_timeouts(7..10, get_view(0));
        assert_eq!(wait_for_attempt(&mut fixture, 1) == SECOND, is_acknowledged);
    }
}

#[test]
fn timeouts_that_precede_the_evidence_for_their_view_count() {
    let mut fixture = start_relay(2);
    fixture.deliver_timeouts(3..10, get_view(1));
    fixture.deliver_timeout_certificate(3, true);
    assert!(wait_for_attempt(&mut fixture, 2) < BASE_TIMEOUT);
}

#[test]
fn overdue_relay_amplifies_after_a_delay_and_ever_less_often() {
    let mut fixture = start_relay(1);
    let start_time = fixture.now;
    fixture.deliver_producer_message(0, Message::Complaint { view: get_view(0) });
    fixture.deliver_timeouts(2..5, get_view(0));
    fixture.run_for(5 * SECOND);
    let times: Vec<_> = fixture.list_sent("timeout_aggregate").into_iter().map(|(time, _)| time).collect();
    assert!(times.len() == 3 && times[0] > start_time + BASE_TIMEOUT, "{times:?}");
}

#[test]
fn timeout_that_crosses_the_start_of_the_next_view_gets_no_reply() {
    for (delay, expected_count) in [(Duration::ZERO, 0), (SECOND, 1)] {
        let mut fixture = start_relay(5);
        fixture.deliver_timeout_certificate(1, true);
        fixture.run_for(delay);
        fixture.deliver_timeouts([3], get_view(0));
        assert_eq!(fixture.list_sent("evidence").len(), expected_count);
    }
}

#[test]
fn stored_vote_in_an_unproven_view_times_out_the_earlier_views() {
    let last_voted = Some(Rank { view: get_view(2), step: 1 });
    let fixture = Fixture::new(Setup { last_voted, ..Setup::new(10, 9) });
    assert_eq!(fixture.find_timeout_cause(), Some(TimeoutCause::VotedInLaterView));
}

#[test]
fn active_relay_fetches_a_hidden_timeout_certificate_and_broadcasts_it() {
    for (timeout_count, expected_request_count, expected_recipient_count) in [(2, 0, 1), (5, 1, 9)] {
        let mut fixture = start_relay(2);
        fixture.deliver_timeouts(3..3 + timeout_count, get_view(0));
        let previous_count = fixture.list_sent("status_request").len();
        fixture.deliver_timeouts([9], get_view(1));
        assert_eq!(fixture.list_sent("status_request").len() - previous_count, expected_request_count);
        fixture.deliver_timeout_certificate(9, true);
        let recipient_count: usize = fixture.list_sent("evidence").iter().map(|(_, count)| count).sum();
        assert_eq!(recipient_count, expected_recipient_count);
    }
}
