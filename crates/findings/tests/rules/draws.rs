use std::time::{Duration, Instant};

use serde_json::{Value, json};
use wildgate_findings::FindingName::*;
use wildgate_findings::{FaultEffect, FaultSpan, Observation, Refusal, RefusedRequest, WriteIdentity};
use wildgate_types::Round;

use crate::network::*;

/// Its round is due at 3 s.
fn save_first_draw() -> Network {
    let mut network = Network::new();
    network.save_record(create_draw("a", 2));
    network
}

fn change_field(mut record: Value, pointer: &str, value: Value) -> Value {
    *record.pointer_mut(pointer).unwrap() = value;
    record
}

#[test]
fn draw_id_is_repeated_only_within_one_key() {
    let mut network = save_first_draw();
    network.save_record(change_field(create_draw("a", 3), "/key", json!("u")));
    network.save_record(create_draw("a", 3));
    assert_eq!(network.exit_app(), [(RepeatedDrawId, vec![0, 2])]);
    assert_eq!(network.list_findings(None, true).0.findings[0].records.len(), 2);
}

#[test]
fn redraw_needs_an_overdue_draw_of_the_same_shape() {
    let is_redraw = |wait_ms, is_ready, second: Value| {
        let mut network = save_first_draw();
        network.wait_for_draw(0, wait_ms);
        network.ready_rounds.extend(Some(2).filter(|_| is_ready));
        network.save_record(second);
        network.exit_app() == [(Redraw, vec![0, 1])]
    };
    let second = create_draw("b", 6);
    assert!(is_redraw(10_000, false, second.clone()));
    assert!(is_redraw(10_000, false, change_field(second.clone(), "/data", json!({"attempt": 2}))));
    assert!(!is_redraw(10_000, true, second.clone()), "the first was ready");
    assert!(!is_redraw(4_000, false, second.clone()), "the first had the usual lag");
    assert!(!is_redraw(10_000, false, change_field(second, "/draw/count", json!(3))));
}

#[test]
fn concurrent_on_demand_draws_are_no_redraw() {
    for (pause_ms, expected) in [(1_100, vec![]), (2_000, vec![(Redraw, vec![0, 1])])] {
        let mut network = Network::with_on_demand_rounds();
        network.save_record(create_draw("a", 1));
        network.advance_time(pause_ms);
        network.save_record(create_draw("b", 2));
        assert_eq!(network.finish_app(), expected);
    }
}

#[test]
fn draw_that_the_app_goes_on_waiting_for_is_not_redrawn() {
    for data in [json!({}), json!({"box": 2})] {
        for (wait_ms, pause_ms) in [(10_000, 0), (0, 500), (0, 4_000)] {
            let mut network = save_first_draw();
            for request_index in 0..24 {
                network.wait_for_draw(0, wait_ms);
                if request_index == 20 {
                    network.save_record(change_field(create_draw("b", 100), "/data", data.clone()));
                }
                network.advance_time(pause_ms);
                assert_eq!(summarize_list(network.list_findings(None, false).0), []);
            }
            network.advance_time(300_000);
            assert_eq!(network.exit_app(), []);
        }
    }
}

#[test]
fn disconnect_that_is_noticed_after_the_second_draw_hides_no_redraw() {
    let mut network = save_first_draw();
    network.get_observer(GATEWAY).start_draw_wait(0, network.unix_ms);
    network.advance_time(9_970);
    network.save_record(create_draw("b", 6));
    network.advance_time(100);
    assert_eq!(network.exit_app(), []);
    network.get_observer(GATEWAY).end_draw_wait(0, false, network.unix_ms);
    assert_eq!(network.finish_app(), [(Redraw, vec![0, 1])]);
}

#[test]
fn later_reader_hides_no_redraw() {
    let mut network = save_first_draw();
    network.wait_for_draw(0, 10_000);
    network.save_record(create_draw("b", 6));
    network.read_page(GATEWAY, None, 0, true);
    network.wait_for_draw(1, 5_000);
    network.wait_for_draw(0, 10);
    assert_eq!(network.finish_app(), [(Redraw, vec![0, 1])]);
}

#[test]
fn draws_that_the_app_awaits_together_are_no_redraw() {
    let reads: [fn(&mut Network); 2] =
        [|network| network.wait_for_draw(0, 10), |network| _ = network.read_page(GATEWAY, None, 0, true)];
    for (read_draw, is_receipt_lost) in reads.into_iter().flat_map(|read| [(read, false), (read, true)]) {
        let mut network = Network::new();
        network.lose_records("first", &[create_draw("a", 2)]);
        if !is_receipt_lost {
            network.answer_retry("first");
        }
        network.advance_time(10_000);
        network.save_record(create_draw("b", 6));
        network.read_back(0);
        network.advance_time(100_000);
        read_draw(&mut network);
        assert_eq!(network.finish_app(), Vec::from_iter(is_receipt_lost.then(|| (Redraw, vec![0, 1]))));
    }
}

#[test]
fn draws_with_different_data_that_nobody_awaits_are_no_redraw() {
    let mut network = save_first_draw();
    network.advance_time(10_000);
    network.read_page(GATEWAY, None, 0, true);
    network.save_record(change_field(create_draw("b", 6), "/data", json!({"box": 2})));
    assert_eq!(network.finish_app(), []);
}

#[test]
fn draw_is_not_pending_once_the_gateway_has_served_its_round() {
    for (round, expected) in [(2, vec![]), (1, vec![(Redraw, vec![0, 2]), (BetAfterDraw, vec![0, 1])])] {
        let mut network = save_first_draw();
        network.advance_time(10_000);
        network.get_observer(GATEWAY).observe_served_round(Round(round), network.unix_ms);
        network.save_record(create_bet("t", 1));
        network.save_record(create_draw("b", 6));
        assert_eq!(network.finish_app(), expected);
    }
}

#[test]
fn bet_is_late_only_if_it_was_first_sent_after_the_draw_was_saved() {
    let mut network = Network::new();
    let (regrouped, late) = (create_bet("t", 1), create_bet("t", 3));
    network.get_observer(GATEWAY).observe_deferral(None, &[parse_record(&regrouped)], 0);
    let refusal =
        Refusal { retry_after_s: 1, fault_id: None, connection_id: 0, arrival_unix_ms: 0, unix_ms: 0 };
    network
        .get_observer(GATEWAY)
        .observe_refusal(RefusedRequest::Write { idempotency_key: Some("refused"), body: b"" }, refusal);
    network.save_record(create_draw("a", 2));
    network.get_observer(GATEWAY).observe_deferral(None, &[parse_record(&late)], 10);
    network.save_record(regrouped);
    network.save_records("refused", &[create_bet("t", 2)]);
    network.save_records("late", &[create_bet("u", 3), late, create_bet("t", 4)]);
    network.ready_rounds.insert(2);
    network.save_record(create_bet("t", 5));
    assert_eq!(network.exit_app(), [(BetAfterDraw, vec![0, 4, 5])]);
}

#[test]
fn ticket_of_a_scheduled_lottery_is_late_only_once_its_round_is_due() {
    for round in [5, 1_000] {
        let mut network = Network::new();
        network.save_record(create_draw("weekly", round));
        network.save_record(create_bet("t", 1));
        network.unix_ms = (round - 1) * 3_000 - 10;
        network.save_record(create_bet("t", 2));
        assert_eq!(network.exit_app(), []);
        network.save_record(create_bet("t", 3));
        assert_eq!(network.exit_app(), [(BetAfterDraw, vec![0, 3])]);
    }
}

#[test]
fn fault_provokes_a_late_bet_only_if_it_kept_the_draw_pending() {
    let list_faults = |pause_ms, is_withheld, stall_times| {
        let mut network = Network::new();
        let effect = Some(FaultEffect::DelaysRounds);
        network.faults.push(FaultSpan { id: 2, description: "stall".into(), effect, times: stall_times });
        let receipt = network.save_record(create_draw("a", 2));
        if is_withheld {
            network.observe(Observation::RoundWithheld { receipt, fault_id: FAULT_ID });
        }
        network.advance_time(pause_ms);
        network.save_record(create_bet("t", 1));
        network.list_faults()
    };
    assert_eq!(list_faults(10_000, true, 0..=20_000), [Some("selecting".into())]);
    assert_eq!(list_faults(10_000, false, 0..=20_000), [Some("stall".into())]);
    assert_eq!(list_faults(10_000, false, 0..=2_000), [None]);
    assert_eq!(list_faults(0, true, 0..=20_000), [None]);
}

#[test]
fn settings_narrow_the_findings() {
    let list_findings = |settings| {
        let mut network = Network::with_settings(settings);
        network.save_record(change_field(create_draw("a", 2), "/data", json!({"hand": "a"})));
        network.wait_for_draw(0, 10_000);
        let bets = [json!({"hand": "a"}), json!({"hand": "b"}), json!({"game": {"id": "a"}})];
        network.save_records("bets", &bets.map(|data| create_bet("t", data)));
        network.save_record(change_field(create_draw("b", 6), "/data", json!({"hand": "b"})));
        network.finish_app()
    };
    assert_eq!(list_findings(json!({})), [(Redraw, vec![0, 4]), (BetAfterDraw, vec![0, 1, 2, 3])]);
    assert_eq!(list_findings(json!({"scope": "/hand"})), [(BetAfterDraw, vec![0, 1])]);
    assert_eq!(list_findings(json!({"scope": ["/hand", "/game/id"]})), [(BetAfterDraw, vec![0, 1, 3])]);
    assert_eq!(list_findings(json!({"scope": null, "ignore_kinds": ["bet"]})), [(Redraw, vec![0, 4])]);
    assert_eq!(list_findings(json!({"ignore_kinds": ["spin"]})), []);
    assert_eq!(list_findings(json!({"bet_kinds": ["wager"], "ignore": ["Redraw"]})), []);
}

#[test]
fn pending_draw_outlives_any_number_of_ready_ones() {
    let mut network = save_first_draw();
    network.ready_rounds.insert(3);
    for block_index in 0..40 {
        let create_other =
            |index| change_field(create_draw("a", 3), "/key", json!(format!("{block_index}/{index}")));
        network.save_records("others", &Vec::from_iter((0..500).map(create_other)));
    }
    network.save_record(create_bet("t", 1));
    assert_eq!(network.exit_app(), [(BetAfterDraw, vec![0, 20_001])]);
}

#[test]
fn bet_that_a_gateway_cannot_compare_is_unchecked() {
    let (mut network, bets) = (Network::new(), [parse_record(&create_bet("t", 1))]);
    network.get_observer(GATEWAY).observe_restart(0);
    let receipt = network.save_record(create_draw("a", 2));
    let (observer, unix_ms) = (network.get_observer(GATEWAY), network.unix_ms);
    // After a restart, the bet may be the retry of an earlier one.
    let notable = observer.inspect_records([(bets[0].as_bytes(), false)], 0, false, &network, unix_ms);
    observer.observe_saved(notable, &receipt, &network, unix_ms);
    observer.check_skipped_draws(&bets, unix_ms);
    observer.observe_skipped_draws();
    observer.check_skipped_draws(&[parse_record(&json!({"kind": "chat", "data": 0}))], unix_ms);
    assert_eq!(network.list_findings(None, true).0.unchecked_request_count, 1);
    network.get_observer(GATEWAY).check_skipped_draws(&bets, unix_ms);
    let (list, _) = network.list_findings(None, true);
    assert_eq!((list.unchecked_request_count, list.findings), (2, Vec::new()));
}

#[test]
fn refused_bet_explains_only_as_many_equal_bets_as_were_refused() {
    for (keys, gateway, expected) in [
        (["a", "a"], GATEWAY, vec![0, 2, 3]),
        (["a", "b"], GATEWAY, vec![0, 3]),
        (["a", "a"], OTHER_GATEWAY, vec![0, 2, 3]),
    ] {
        let (mut network, bet) = (Network::new(), create_bet("t", 1));
        for key in keys {
            network.get_observer(gateway).observe_deferral(Some(key), &[parse_record(&bet)], 0);
        }
        network.save_record(create_draw("a", 2));
        for key in ["a", "regrouped", "late"] {
            network.save_records(key, std::slice::from_ref(&bet));
        }
        assert_eq!(network.exit_app(), [(BetAfterDraw, expected)], "{keys:?} on {gateway}");
    }
}

#[test]
fn polling_the_list_of_draws_is_waiting_for_them() {
    let mut network = save_first_draw();
    for poll_index in 0..100 {
        network.read_page(GATEWAY, Some("t"), 0, true);
        if poll_index == 30 {
            network.save_record(create_draw("b", 4));
            network.advance_time(200);
            network.read_page(GATEWAY, Some("t"), 0, true);
        }
        assert_eq!(network.exit_app(), []);
        network.advance_time(200);
    }
}

#[test]
fn awaited_draw_hides_no_redraw_of_another_one() {
    let mut network = save_first_draw();
    network.get_observer(GATEWAY).start_draw_wait(0, network.unix_ms);
    network.save_record(create_draw("abandoned", 2));
    network.wait_for_draw(1, 9_000);
    network.save_record(create_draw("repeated", 6));
    assert_eq!(network.finish_app(), [(Redraw, vec![1, 2])]);
}

#[test]
fn scope_is_found_beside_a_key_that_serde_json_reserves() {
    let mut network = Network::with_settings(json!({"scope": "/a~1b/1"}));
    let create_data = |hand| json!({"$serde_json::private::RawValue": 1, "a/b": [0, hand]});
    network.save_record(change_field(create_draw("a", 2), "/data", create_data("first")));
    network.save_records("bets", &["other", "first"].map(|hand| create_bet("t", create_data(hand))));
    assert_eq!(network.exit_app(), [(BetAfterDraw, vec![0, 2])]);
}

#[test]
fn equal_bet_before_the_draw_leaves_the_refusal_to_its_retry() {
    for key in [None, Some("refused")] {
        let (mut network, bet) = (Network::new(), create_bet("t", 1));
        network.get_observer(GATEWAY).observe_deferral(key, &[parse_record(&bet)], 0);
        network.advance_time(1_500);
        for record in [bet.clone(), create_draw("a", 2), bet.clone(), bet] {
            network.save_record(record);
        }
        assert_eq!(network.exit_app(), [(BetAfterDraw, vec![1, 3])], "{key:?}");
    }
}

#[test]
fn draws_beyond_the_compared_ones_close_bets_and_make_a_later_draw_unchecked() {
    let mut network = Network::new();
    let draws = (0..70).map(|index| create_draw(&index.to_string(), if index < 64 { 2 } else { 3 }));
    network.save_records("draws", &Vec::from_iter(draws));
    network.ready_rounds.insert(2);
    network.wait_for_draw(66, 10_000);
    network.save_record(create_bet("t", 1));
    assert_eq!(network.exit_app(), [(BetAfterDraw, vec![69, 70])]);
    network.save_record(create_draw("repeated", 6));
    assert_eq!(network.list_findings(None, true).0.unchecked_request_count, 1);
}

#[test]
fn retry_after_is_no_pause_of_an_app_that_resumes_its_wait() {
    for (is_resumed, expected) in [(true, vec![]), (false, vec![(Redraw, vec![0, 1])])] {
        let mut network = save_first_draw();
        network.wait_for_draw(0, 10_000);
        network.get_observer(GATEWAY).observe_refused_wait(0, 3_000);
        network.advance_time(1_000);
        network.save_record(create_draw("b", 6));
        network.advance_time(2_500);
        if is_resumed {
            network.wait_for_draw(0, 1_000);
        }
        assert_eq!(network.finish_app(), expected);
    }
}

#[test]
fn refused_draw_is_scheduled_as_of_its_first_attempt() {
    for gateway in [GATEWAY, OTHER_GATEWAY] {
        let (mut network, draw) = (Network::new(), create_draw("lottery", 4));
        let record = parse_record(&draw);
        network.get_observer(gateway).observe_deferral(Some("draw"), std::slice::from_ref(&record), 0);
        network.advance_time(3_000);
        let receipt = network.save_records("draw", &[draw]);
        let (observer, unix_ms) = (network.get_observer(OTHER_GATEWAY), network.unix_ms);
        let notable = observer.inspect_records([(record.as_bytes(), true)], 0, false, &network, unix_ms);
        observer.observe_saved(notable, &receipt, &network, unix_ms);
        network.save_record(create_bet("t", 1));
        assert_eq!(network.exit_app(), [], "{gateway}");
        network.advance_time(6_000);
        network.save_record(create_bet("t", 2));
        assert_eq!(network.exit_app(), [(BetAfterDraw, vec![0, 2])], "{gateway}");
    }
}

#[test]
fn write_is_unchecked_at_any_time_after_a_skip_or_during_a_restoration() {
    for is_skipped in [false, true] {
        let mut network = Network::with_event_log(false);
        match is_skipped {
            true => network.get_observer(GATEWAY).observe_skipped_draws(),
            false => network.get_observer(GATEWAY).observe_state_loss(0),
        }
        network.crash_gateway(300_000);
        network
            .get_observer(GATEWAY)
            .check_skipped_draws(&[parse_record(&create_bet("t", 1))], network.unix_ms);
        assert_eq!(network.list_findings(None, true).0.unchecked_request_count, 1);
    }
}

#[test]
fn write_is_compared_with_the_draws_that_are_restored_from_the_log() {
    for (record, expected, unchecked_count) in [
        (create_bet("other", 1), vec![], 0),
        (create_bet("t", 1), vec![(BetAfterDraw, vec![0, 1])], 0),
        (create_draw("a", 2), vec![(RepeatedDrawId, vec![0, 1])], 0),
        (create_draw("b", 30), vec![(Redraw, vec![0, 1])], 0),
        (change_field(create_draw("b", 30), "/data", json!(2)), vec![], 1),
    ] {
        let mut network = save_first_draw();
        network.restart_gateway();
        let observer = network.get_observer(GATEWAY);
        observer.observe_state_loss(network.unix_ms);
        observer.restore_draws(&network.locate_block(network.get_moment().height), &network, network.unix_ms);
        observer.end_draw_restoration();
        network.advance_time(65_000);
        network.get_observer(GATEWAY).check_skipped_draws(&[parse_record(&record)], network.unix_ms);
        network.save_record(record);
        let (list, _) = network.list_findings(None, true);
        assert_eq!((list.unchecked_request_count, summarize_list(list)), (unchecked_count, expected));
    }
}

#[test]
fn write_that_met_a_stale_log_is_compared_with_the_draws_that_stay_pending() {
    for (is_ready, expected) in
        [(true, vec![]), (false, vec![(Redraw, vec![0, 2]), (BetAfterDraw, vec![0, 1])])]
    {
        let mut network = save_first_draw();
        network.wait_for_draw(0, 10_000);
        let [bet, draw] = [create_bet("t", 1), create_draw("b", 6)].map(|record| parse_record(&record));
        let texts = [(bet.as_bytes(), false), (draw.as_bytes(), true)];
        let mut notable =
            network.get_observer(GATEWAY).inspect_records(texts, 0, true, &network, network.unix_ms);
        notable.is_log_stale = true;
        network.ready_rounds.extend(is_ready.then_some(2));
        let receipt = network.save_records("held", &[create_bet("other", 1), create_bet("other", 2)]);
        network.get_observer(GATEWAY).observe_saved(notable, &receipt, &network, network.unix_ms);
        assert_eq!(network.finish_app(), expected, "is_ready={is_ready}");
    }
}

#[test]
fn suspension_of_the_gateway_is_no_pause_of_the_app() {
    for (is_suspended, expected) in [(true, vec![]), (false, vec![(Redraw, vec![0, 1])])] {
        let mut network = save_first_draw();
        network.wait_for_draw(0, 10_000);
        network.save_record(create_draw("b", 6));
        for index in 0..12 {
            if index == 0 || !is_suspended {
                let instant = Instant::now() - Duration::from_secs(3);
                network.get_observer(GATEWAY).observe_heartbeat(network.unix_ms, instant);
            }
            network.unix_ms += 250;
        }
        network.wait_for_draw(0, 10);
        assert_eq!(network.finish_app(), expected, "is_suspended={is_suspended}");
    }
}

#[test]
fn listing_outlives_a_long_refusal_or_hold_of_the_second_draw() {
    for (is_held, is_listed) in [(false, true), (true, true), (false, false), (true, false)] {
        let (mut network, records) = (save_first_draw(), [parse_record(&create_draw("b", 60))]);
        for _ in 0..130 {
            network.read_page(GATEWAY, Some("t"), 0, true);
            network.advance_time(1_000);
        }
        let inspect_draw = |network: &Network| {
            let texts = [(records[0].as_bytes(), true)];
            network.get_observer(GATEWAY).inspect_records(
                texts,
                hash_key("b"),
                true,
                network,
                network.unix_ms,
            )
        };
        let (mut notable, identity) = (inspect_draw(&network), WriteIdentity::new(Some("b"), &records));
        if is_held {
            network.get_observer(GATEWAY).start_write(identity, &notable, network.get_moment());
        }
        for index in 0..130 {
            if !is_held {
                network.get_observer(GATEWAY).observe_deferral(Some("b"), &records, network.unix_ms);
                network.get_observer(GATEWAY).observe_refused_records(&notable, true, network.unix_ms);
                notable = inspect_draw(&network);
            }
            network.advance_time(1_000);
            network.ready_rounds.insert(2);
            if index == 0 && is_listed {
                network.read_page(GATEWAY, Some("t"), 0, true);
            }
        }
        let receipt = network.save_record(create_bet("other", 1));
        network.get_observer(GATEWAY).observe_saved(notable, &receipt, &network, network.unix_ms);
        network.get_observer(GATEWAY).end_write(identity.request_hash, receipt.height, false);
        let expected = Vec::from_iter((!is_listed).then(|| (Redraw, vec![0, 1])));
        assert_eq!(network.finish_app(), expected, "is_held={is_held}, is_listed={is_listed}");
    }
}

#[test]
fn step_of_the_wall_clock_is_no_suspension() {
    let mut network = save_first_draw();
    network.wait_for_draw(0, 10_000);
    // No monotonic time elapses after a future instant, however slowly the test runs.
    let instant = Instant::now() + Duration::from_secs(3_600);
    for offset_ms in [0, 3_600_000, 0] {
        network.get_observer(GATEWAY).observe_heartbeat(network.unix_ms + offset_ms, instant);
    }
    network.save_record(create_draw("b", 6));
    network.unix_ms += 3_000;
    network.wait_for_draw(0, 10);
    assert_eq!(network.finish_app(), [(Redraw, vec![0, 1])]);
}

#[test]
#[should_panic(expected = "a polling app has a finding with step_ms=10000")]
fn step_of_the_wall_clock_is_no_pause_of_the_app() {
    for step_ms in [0, 10_000] {
        let mut network = save_first_draw();
        network.wait_for_draw(0, 10_000);
        // No monotonic time elapses after a future instant.
        let instant = Instant::now() + Duration::from_secs(3_600);
        network.get_observer(GATEWAY).observe_heartbeat(network.unix_ms, instant);
        network.unix_ms += 250 + step_ms;
        network.get_observer(GATEWAY).observe_heartbeat(network.unix_ms, instant);
        network.save_record(create_draw("b", 6));
        network.wait_for_draw(0, 10);
        assert_eq!(network.finish_app(), [], "a polling app has a finding with step_ms={step_ms}");
    }
}

#[test]
#[should_panic(expected = "a polling app has a finding with backward_step_ms=5000")]
fn backward_step_of_the_wall_clock_hides_no_later_poll() {
    for backward_step_ms in [0, 5_000] {
        let mut network = save_first_draw();
        network.wait_for_draw(0, 10_000);
        network.save_record(create_draw("b", 6));
        network.unix_ms -= backward_step_ms;
        network.wait_for_draw(0, 10);
        assert_eq!(
            network.exit_app(),
            [],
            "a polling app has a finding with backward_step_ms={backward_step_ms}"
        );
    }
}
