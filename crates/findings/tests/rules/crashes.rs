//! A gateway that continues from the events of its earlier process.

use wildgate_findings::FindingName::*;
use wildgate_findings::{LossCause, Observation};

use crate::network::*;

#[test]
fn retry_or_read_just_before_a_crash_resolves_its_write() {
    let resolutions: [fn(&Network); 2] =
        [|network| network.answer_retry("first"), |network| network.read_back(0)];
    for (resolve, compacts) in resolutions.into_iter().flat_map(|resolve| [(resolve, false), (resolve, true)])
    {
        let mut network = Network::with_event_log(compacts);
        network.lose_records("first", &[create_bet("t", 1)]);
        network.advance_time(3_000);
        resolve(&network);
        network.lose_records("abandoned", &[create_bet("t", 2)]);
        network.crash_gateway(100);
        assert_eq!(network.finish_app(), [(AbandonedWrite, vec![1])]);
    }
}

#[test]
fn pending_draw_and_its_abandoned_wait_outlive_a_crash() {
    // A draw with other data is a redraw only after an abandoned wait.
    for (compacts, has_other_data) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut network = Network::with_event_log(compacts);
        network.save_record(create_draw("a", 2));
        network.wait_for_draw(0, 10_000);
        network.crash_gateway(100);
        network.save_record(create_bet("t", 1));
        let mut draw = create_draw("b", 6);
        if has_other_data {
            draw["data"] = 2.into();
        }
        network.save_record(draw);
        assert_eq!(network.finish_app(), [(Redraw, vec![0, 2]), (BetAfterDraw, vec![0, 1])]);
    }
}

#[test]
fn outage_is_no_pause_of_a_wait_or_of_retries() {
    let mut network = Network::with_event_log(false);
    network.save_record(create_draw("a", 2));
    network.get_observer(GATEWAY).start_draw_wait(0, network.unix_ms);
    network.lose_records("first", &[create_bet("u", 1)]);
    network.observe(Observation::RetryWithheld { key_hash: hash_key("first") });
    network.advance_time(10_000);
    network.crash_gateway(10_000);
    network.save_record(create_draw("b", 9));
    assert_eq!(summarize_list(network.list_findings(None, false).0), []);
    network.advance_time(1_000);
    network.wait_for_draw(0, 5_000);
    assert_eq!(network.finish_app(), [(AbandonedWrite, vec![1])]);
}

#[test]
fn write_in_flight_at_a_crash_is_judged_if_it_was_saved() {
    let bet = create_bet("t", 1);
    for (is_saved, retry_key, expected) in [
        (true, None, vec![(AbandonedWrite, vec![0])]),
        (true, Some("other"), vec![(DuplicateWrite, vec![0, 1])]),
        (true, Some("first"), vec![]),
        (false, Some("other"), vec![]),
    ] {
        let mut network = Network::with_event_log(false);
        network.start_write("first", &bet);
        if is_saved {
            network.save_records("first", std::slice::from_ref(&bet));
        }
        network.crash_gateway(100);
        match retry_key {
            Some("first") => network.answer_retry("first"),
            Some(key) => _ = network.save_records(key, std::slice::from_ref(&bet)),
            None => {}
        }
        assert_eq!(network.finish_app(), expected);
    }
}

#[test]
fn retry_of_a_bet_that_was_in_flight_before_the_draw_and_the_crash_is_not_late() {
    let (mut network, bet) = (Network::with_event_log(false), create_bet("t", 1));
    network.start_write("first", &bet);
    network.save_record(create_draw("a", 2));
    network.crash_gateway(100);
    network.save_records("first", &[bet]);
    assert_eq!(network.exit_app(), []);
}

#[test]
fn snapshot_does_not_grow_with_the_pending_draws_and_their_slots_are_reused() {
    let save_draws = |network: &mut Network, round| {
        let draws = (network.count_records()..).take(4_096).map(|position| {
            let mut draw = create_draw("a", round);
            draw["key"] = position.to_string().into();
            draw
        });
        network.save_records("draws", &Vec::from_iter(draws));
        network.count_stored_bytes()
    };
    let mut network = Network::with_event_log(true);
    network.save_record(create_draw("a", 2));
    let sizes = Vec::from_iter((0..12).map(|_| save_draws(&mut network, 3)));
    assert!(sizes[11].0 < sizes[3].0 * 5 / 4, "{sizes:?}");
    network.crash_gateway(0);
    network.ready_rounds.insert(3);
    let later_sizes = Vec::from_iter((0..5).map(|_| save_draws(&mut network, 3)));
    assert!(later_sizes[4].1 < sizes[0].1, "{later_sizes:?}");
    network.crash_gateway(0);
    let position = network.save_record(create_bet("t", 1)).first_position.0;
    assert_eq!(network.exit_app(), [(BetAfterDraw, vec![0, position])]);
}

#[test]
fn lookup_outlives_an_outage_of_the_gateway_that_had_the_write() {
    for (node, reads_again) in [(GATEWAY, false), (OTHER_GATEWAY, false), (OTHER_GATEWAY, true)] {
        let (mut network, bet) = (Network::with_event_log(false), create_bet("t", 1));
        network.start_write("first", &bet);
        network.save_records("first", std::slice::from_ref(&bet));
        network.read_page(node, Some("t"), 0, false);
        network.stop_gateway();
        network.save_record(bet);
        network.advance_time(200_000);
        if reads_again {
            network.read_page(node, Some("t"), 0, false);
        }
        network.crash_gateway(0);
        assert_eq!(network.finish_app(), [], "{node}, reads_again={reads_again}");
        network.advance_time(200_000);
        assert_eq!(network.exit_app(), [], "{node}, reads_again={reads_again}");
    }
}

#[test]
fn attempt_that_ended_before_a_crash_keeps_its_cause() {
    for (wait_ms, expected) in [(300, vec![]), (2_000, vec![(AbandonedWrite, vec![0])])] {
        let (mut network, bet) = (Network::with_event_log(false), create_bet("t", 1));
        network.start_write("first", &bet);
        network.advance_time(wait_ms);
        let attempt = network.create_attempt("first", wait_ms);
        network.get_observer(GATEWAY).observe_lost_attempt(hash_key("first"), attempt, LossCause::Disconnect);
        network.save_records("first", &[bet]);
        network.crash_gateway(2_000);
        assert_eq!(network.finish_app(), expected, "wait_ms={wait_ms}");
    }
}

#[test]
fn copy_may_be_committed_before_the_interrupted_write_unless_it_was_in_flight_too() {
    for (is_concurrent, expected) in [(false, vec![(DuplicateWrite, vec![0, 1])]), (true, vec![])] {
        let (mut network, bets) = (Network::with_event_log(false), [create_bet("t", 1)]);
        network.start_write("first", &bets[0]);
        network.stop_gateway();
        network.save_records("second", &bets);
        let height = network.save_records("first", &bets).height;
        network.failover_heights.retain(|other| *other != height && !is_concurrent);
        network.read_page(OTHER_GATEWAY, None, 0, false);
        network.crash_gateway(100);
        assert_eq!(network.finish_app(), expected, "is_concurrent={is_concurrent}");
    }
}

#[test]
fn bet_that_fails_over_is_late_only_if_the_draw_preceded_the_crash() {
    for is_restarted in [false, true] {
        for (is_in_flight, is_draw_first, expected) in
            [(true, false, (0, 0)), (false, false, (0, 1)), (false, true, (1, 0))]
        {
            let (mut network, bet) = (Network::with_event_log(false), create_bet("t", 1));
            if is_in_flight {
                network.start_write("bet", &bet);
            }
            if !is_draw_first {
                network.stop_gateway();
            }
            let receipt = network.save_record(create_draw("a", 2));
            if is_draw_first {
                // The other gateway reads the draw from the log.
                let (observer, draw) =
                    (network.get_observer(OTHER_GATEWAY), parse_record(&create_draw("a", 2)));
                let notable =
                    observer.inspect_records([(draw.as_bytes(), true)], 0, false, &network, network.unix_ms);
                observer.observe_saved(notable, &receipt, &network, network.unix_ms);
            }
            network.stop_gateway();
            network.save_records("bet", &[bet]);
            if is_restarted {
                network.crash_gateway(100);
            }
            let (list, _) = network.list_findings(None, false);
            let counts = (list.findings.len(), list.unchecked_request_count);
            assert_eq!(counts, expected, "is_restarted={is_restarted}, is_in_flight={is_in_flight}");
        }
    }
}

#[test]
fn crash_cancels_a_prepared_answer_unless_events_are_lost() {
    for loses_events in [false, true] {
        let mut network = Network::with_event_log(false);
        network.lose_records("first", &[create_bet("t", 1)]);
        network.advance_time(3_000);
        network.observe(Observation::AnswerPrepared {
            key_hash: hash_key("first"),
            start_unix_ms: network.unix_ms,
        });
        assert_eq!(summarize_list(network.list_findings(None, false).0), []);
        if loses_events {
            network.unix_ms += 100;
            network.restart_gateway();
            network.get_observer(GATEWAY).observe_restart(network.unix_ms);
        } else {
            network.crash_gateway(100);
        }
        network.save_records("second", &[create_bet("t", 1)]);
        let expected = Vec::from_iter((!loses_events).then(|| (DuplicateWrite, vec![0, 1])));
        assert_eq!(network.finish_app(), expected, "loses_events={loses_events}");
    }
}
