//! When a voter gives up on its leader.

use std::time::Duration;

use wildgate_consensus::{Input, TimeoutCause};
use wildgate_types::{Evidence, Message, Peer, ProducerId};

use crate::fixture::*;

const LARGE_PAYLOAD_BYTES: u32 = 4 << 20;

fn get_remaining_time(fixture: &Fixture) -> Duration {
    fixture.replica.get_view_deadline().0.saturating_sub(fixture.now)
}

/// A voter in a view that is past its start.
fn start_established_view() -> Fixture {
    let mut fixture = Fixture::start_replica(4, 3);
    (0..30).for_each(|_| fixture.propose_block(true));
    fixture
}

/// The time for which the voter follows a leader that serves only producer 0.
fn measure_work_deadline(mut fixture: Fixture, announce_batches: impl FnOnce(&mut Fixture)) -> Duration {
    let start_time = fixture.now;
    announce_batches(&mut fixture);
    while fixture.find_timeout_cause().is_none() && fixture.now < start_time + 2 * SECOND {
        fixture.propose_block(true);
    }
    assert_eq!(fixture.find_timeout_cause(), Some(TimeoutCause::WorkDeadline));
    fixture.list_sent("timeout")[0].0 - start_time
}

#[test]
fn first_proposal_has_a_grace_period_after_a_launch_and_a_longer_one_after_a_restart() {
    let [launched, restarted] = [true, false].map(|is_first_start| {
        let fixture = Fixture::new(Setup { is_first_start, ..Setup::new(4, 3) });
        assert_eq!(fixture.replica.get_view_deadline().1, TimeoutCause::NoProposal);
        get_remaining_time(&fixture)
    });
    assert!(2 * BASE_TIMEOUT < launched && launched < restarted, "{launched:?} {restarted:?}");
}

#[test]
fn first_proposal_has_time_for_the_transfer_of_a_large_backlog() {
    let [small, large] = [1, LARGE_PAYLOAD_BYTES].map(|payload_size| {
        let mut fixture = Fixture::start_replica(4, 3);
        fixture.announce_batch(1, payload_size, Duration::ZERO);
        get_remaining_time(&fixture)
    });
    assert!(large > small + SECOND / 4, "{small:?} {large:?}");
}

#[test]
fn idle_leader_has_seconds_for_a_commit_and_a_busy_one_must_keep_proposing() {
    let mut fixture = start_established_view();
    assert_eq!(fixture.replica.get_view_deadline().1, TimeoutCause::NoCommit);
    assert!((2 * SECOND..4 * SECOND).contains(&get_remaining_time(&fixture)));
    fixture.announce_batch(1, 1, Duration::ZERO);
    assert_eq!(fixture.replica.get_view_deadline().1, TimeoutCause::NoProposal);
}

#[test]
fn work_deadline_counts_from_the_first_sending_of_a_batch() {
    let [new, old] = [Duration::ZERO, BASE_TIMEOUT].map(|age| {
        measure_work_deadline(start_established_view(), |fixture| fixture.announce_batch(1, 1, age))
    });
    assert_eq!(new - old, BASE_TIMEOUT);
}

#[test]
fn work_deadline_is_later_at_the_start_of_a_view() {
    let mut starting = Fixture::start_replica(4, 3);
    let launch_grace_time = get_remaining_time(&starting) - BASE_TIMEOUT;
    starting.run_for(launch_grace_time);
    let [starting, established] = [starting, start_established_view()].map(|fixture| {
        measure_work_deadline(fixture, |fixture| fixture.announce_batch(1, 1, Duration::ZERO))
    });
    assert!(starting > established + INTERVAL, "{starting:?} {established:?}");
}

#[test]
fn work_deadline_includes_the_transfer_of_a_small_backlog_only_between_machines() {
    for (round_trip, is_extended) in [(Duration::ZERO, false), (INTERVAL, true)] {
        let [empty, small] = [0, 500_000].map(|payload_size| {
            measure_work_deadline(start_established_view(), |fixture| {
                fixture.handle_input(Input::RoundTripMeasured(round_trip));
                fixture.announce_batch(1, payload_size, Duration::ZERO);
            })
        });
        assert_eq!(small > empty, is_extended, "round_trip {round_trip:?}");
    }
}

#[test]
fn committed_bytes_postpone_the_work_deadline_of_a_new_batch_and_of_an_earlier_backlog() {
    for age in [Duration::ZERO, 10 * SECOND] {
        let [idle, busy] = [0, LARGE_PAYLOAD_BYTES].map(|payload_size| {
            let fixture = if age.is_zero() { start_established_view() } else { Fixture::start_replica(4, 3) };
            measure_work_deadline(fixture, |fixture| {
                fixture.announce_batch(1, 1, age);
                fixture.complete_batch(payload_size);
            })
        });
        assert!(busy > idle + SECOND / 3, "age {age:?}: {idle:?} {busy:?}");
    }
}

#[test]
fn empty_blocks_are_censorship_only_after_the_batch_has_had_time_to_reach_the_leader() {
    for (age, expected) in [(INTERVAL, None), (BASE_TIMEOUT + INTERVAL, Some(TimeoutCause::Censorship))] {
        let mut fixture = start_established_view();
        fixture.announce_batch(1, 1, age);
        (0..2).for_each(|_| fixture.propose_block(false));
        assert_eq!(fixture.find_timeout_cause(), expected);
    }
}

#[test]
fn validator_that_is_not_synced_does_not_judge_pending_work() {
    let mut fixture = Fixture::new(Setup { is_first_start: false, ..Setup::new(4, 3) });
    fixture.propose_block(true);
    fixture.announce_batch(1, 1, Duration::ZERO);
    assert_eq!(fixture.replica.get_view_deadline().1, TimeoutCause::NoCommit);
}

#[test]
fn deadline_that_is_noticed_late_is_extended_a_bounded_number_of_times() {
    let mut fixture = Fixture::start_replica(4, 3);
    let is_timed_out = |_: &u32| {
        fixture.now += get_remaining_time(&fixture) + BASE_TIMEOUT / 2;
        fixture.handle_input(Input::Timer);
        fixture.find_timeout_cause().is_some()
    };
    let extension_count = (0..20).find(is_timed_out);
    assert!(extension_count > Some(0), "{extension_count:?}");
}

#[test]
fn disconnection_of_the_leader_or_a_complaint_about_its_view_ends_that_view() {
    let mut fixture = start_established_view();
    fixture.handle_input(Input::Disconnected(fixture.get_peer(0)));
    assert_eq!(fixture.find_timeout_cause(), Some(TimeoutCause::FastSkip));
    for (attempt, expected) in [(1, None), (0, Some(TimeoutCause::Complaint))] {
        let mut fixture = start_established_view();
        fixture.deliver_producer_message(0, Message::Complaint { view: get_view(attempt) });
        assert_eq!(fixture.find_timeout_cause(), expected);
    }
}

#[test]
fn at_most_f_plus_1_disconnected_leaders_are_skipped_in_an_epoch() {
    let mut fixture = Fixture::start_replica(4, 3);
    (0..3).for_each(|attempt| fixture.handle_input(Input::Disconnected(fixture.get_peer(attempt))));
    let causes = [0, 1].map(get_view).map(|view| {
        let timeout_certificate = Some(fixture.sign_timeout_certificate(view, view));
        let evidence = Evidence { timeout_certificate, ..fixture.replica.build_evidence() };
        fixture.deliver_message(0, Message::Evidence(evidence));
        fixture.replica.get_view_deadline().1
    });
    assert_eq!(causes, [TimeoutCause::FastSkip, TimeoutCause::NoProposal]);
}

#[test]
fn batch_of_a_disconnected_producer_has_no_deadline() {
    let mut fixture = start_established_view();
    fixture.announce_batch(1, 1, Duration::ZERO);
    fixture.handle_input(Input::Disconnected(Peer::Producer(ProducerId(1))));
    assert_eq!(fixture.replica.get_view_deadline().1, TimeoutCause::NoCommit);
}
