//! How long a restarted validator waits for blocks.

use wildgate_consensus::{Input, Phase};
use wildgate_types::{Height, Message, Rank, SyncInfo, SyncResponse};

use crate::fixture::*;

#[test]
fn validator_stops_waiting_for_a_certificate_that_its_peers_have_lost() {
    let mut fixture = Fixture::new(Setup { is_first_start: false, ..Setup::new(4, 3) });
    let durable_sync_info = fixture.replica.build_sync_info();
    fixture.build_block(0, Vec::new());
    let sync_info =
        SyncInfo { highest_certificate: fixture.certificate.clone(), ..durable_sync_info.clone() };
    (0..3).for_each(|peer| {
        fixture.deliver_message(
            peer,
            Message::Status { nonce: 1, sync_info: sync_info.clone(), last_voted: Default::default() },
        )
    });
    fixture.run_for(SECOND);
    assert_eq!(fixture.replica.get_phase(), Phase::CatchingUp);
    let response = SyncResponse { committed: None, uncommitted: Vec::new(), sync_info: durable_sync_info };
    (0..3).for_each(|peer| fixture.deliver_message(peer, Message::SyncResponse(response.clone())));
    fixture.run_for(SECOND);
    assert_eq!(fixture.replica.get_phase(), Phase::Repairing);
}

#[test]
fn status_requests_to_a_large_committee_are_repeated_less_often() {
    for (validator_count, expected_count) in [(100, 8), (500, 2)] {
        let mut fixture = Fixture::new(Setup { is_first_start: false, ..Setup::new(validator_count, 3) });
        fixture.run_for(3 * SECOND + SECOND / 10);
        assert_eq!(fixture.list_sent("status_request").len(), expected_count, "{validator_count} validators");
    }
}

/// An intact validator of four that has restarted, and has the statuses of its peers with these last steps.
fn restart_with_last_votes(steps: [u32; 3]) -> Fixture {
    let setup = Setup { is_first_start: false, last_voted: Some(Rank::default()), ..Setup::new(4, 3) };
    let mut fixture = Fixture::new(setup);
    for (peer, step) in (0..).zip(steps) {
        let (sync_info, last_voted) = (fixture.replica.build_sync_info(), Rank { view: get_view(0), step });
        fixture.deliver_message(peer, Message::Status { nonce: 0, sync_info, last_voted });
    }
    fixture.handle_input(Input::ShardsRepaired);
    fixture
}

#[test]
fn restarted_validator_votes_at_once_and_is_fresh_after_a_commit_at_the_last_votes_of_a_quorum() {
    // The third peer overstates its vote, which only keeps it out of the quorum.
    let mut fixture = restart_with_last_votes([2, 3, u32::MAX]);
    for step in 1..=4 {
        assert!(!fixture.replica.is_fresh(), "before step {step}");
        fixture.propose_block(false);
        assert_eq!(fixture.list_sent("vote").len(), step);
    }
    assert!(fixture.replica.is_fresh());
    assert_eq!(fixture.replica.get_chain().get_height(), Height(2));
}

#[test]
fn restarted_validator_answers_the_latest_probe_once_it_can_vote() {
    let setup = Setup { is_first_start: false, last_voted: Some(Rank::default()), ..Setup::new(4, 3) };
    let mut fixture = Fixture::new(setup);
    for peer in 0..3 {
        fixture.deliver_probe(0, INTERVAL, None);
        let sync_info = fixture.replica.build_sync_info();
        fixture.deliver_message(peer, Message::Status { nonce: 0, sync_info, last_voted: Rank::default() });
    }
    assert!(fixture.list_sent("probe_reply").is_empty());
    fixture.handle_input(Input::ShardsRepaired);
    assert_eq!(fixture.list_sent("probe_reply").len(), 1);
    fixture.run_for(2 * SECOND);
    assert_eq!(fixture.list_sent("probe_reply").len(), 1);
}
