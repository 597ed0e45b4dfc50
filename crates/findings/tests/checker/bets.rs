//! `bet_after_draw`.

use serde_json::json;
use wildgate_findings::FindingName::*;
use wildgate_trace::*;

use crate::draws::save_first_draw;
use crate::trace::*;

fn list_late_bet(level: Option<Level>) -> Summary {
    Vec::from_iter(level.map(|level| (level, BetAfterDraw, vec![0, 1])))
}

fn save_changed_bet(trace: &mut Trace, change: impl FnOnce(&mut Request)) {
    let sent = trace.send_write(Some("bet"), &create_bets(&[1]));
    trace.change_request(change);
    trace.complete_write(sent);
}

#[test]
fn bet_is_late_only_if_it_was_first_sent_while_the_draw_was_pending() {
    let mut trace = Trace::new();
    let in_flight = trace.send_write(None, &create_bets(&[1]));
    trace.refuse_records(Some("refused"), &create_bets(&[2]));
    trace.save_record(create_draw("a", 2));
    trace.complete_write(in_flight);
    trace.save_records(Some("refused"), &create_bets(&[2]));
    trace.node = OTHER_GATEWAY;
    trace.save_records(Some("late"), &[create_bet("u", 3), create_bet("t", 3), create_bet("t", 4)]);
    trace.commit_round(2);
    trace.node = GATEWAY;
    trace.save_record(create_bet("t", 5));
    assert_eq!(trace.exit_app(), [(Proven, BetAfterDraw, vec![0, 4, 5])]);
    assert_eq!(trace.finish_app(), [(Proven, BetAfterDraw, vec![0, 4, 5])]);
}

#[test]
fn bet_is_late_although_the_draws_receipt_is_recorded_after_it() {
    let mut trace = Trace::new();
    let sent = trace.send_write(Some("draw"), &[create_draw("a", 2)]);
    let receipt = trace.commit_write(sent);
    trace.advance_time(100);
    trace.start_gap(GATEWAY, GapCause::Crash);
    trace.node = OTHER_GATEWAY;
    trace.save_record(create_bet("t", 1));
    trace.commit_round(2);
    trace.save_record(create_bet("t", 2));
    trace.advance_time(20_000);
    trace.answer_retry("draw", &[create_draw("a", 2)], receipt);
    trace.change_request(|request| request.target = "/v1/records?allow_late=true".into());
    assert_eq!(trace.finish_app(), list_late_bet(Some(Proven)));
}

#[test]
fn crash_of_its_gateway_hides_no_late_bet() {
    let mut trace = save_first_draw();
    trace.advance_time(100);
    let sent = trace.send_write(Some("bet"), &create_bets(&[1]));
    let receipt = trace.commit_write(sent);
    trace.start_gap(GATEWAY, GapCause::Crash);
    trace.node = OTHER_GATEWAY;
    trace.commit_round(2);
    trace.advance_time(5_000);
    trace.report_batch(sent, receipt);
    trace.answer_retry("bet", &create_bets(&[1]), receipt);
    assert_eq!(trace.finish_app(), list_late_bet(Some(Proven)));
}

#[test]
fn held_bet_is_judged_as_of_its_arrival_although_its_gateway_catches_up() {
    for (is_late, expected) in [(true, Some(Proven)), (false, None)] {
        let mut trace = save_first_draw();
        trace.advance_time(100);
        trace.start_gap(GATEWAY, GapCause::Crash);
        trace.node = OTHER_GATEWAY;
        if !is_late {
            trace.commit_round(2);
        }
        trace.node = GATEWAY;
        let sent = trace.send_write(Some("bet"), &create_bets(&[1]));
        for _ in 0..30 {
            trace.advance_time(10_000);
            trace.commit_round(2);
        }
        trace.complete_write(sent);
        assert_eq!(trace.finish_app(), list_late_bet(expected));
    }
}

#[test]
fn arrival_that_straddles_the_draw_is_suspected_unless_a_header_dates_it() {
    for (max_age_ms, min_age_ms, call_age_ms, seen_height, expected) in [
        (4, 0, None, None, Some(Proven)),
        (10, 0, None, None, Some(Suspected)),
        (u32::MAX.into(), 0, None, None, Some(Suspected)),
        (10, 6, None, None, None),
        (10, 0, Some(0), Some(1), Some(Proven)),
        (10, 0, Some(0), Some(0), Some(Suspected)),
        (0, 0, Some(6), Some(0), None),
    ] {
        let mut trace = save_first_draw();
        trace.advance_time(5);
        save_changed_bet(&mut trace, |request| {
            (request.max_age_us, request.min_age_us) = (max_age_ms * 1_000_u64, min_age_ms * 1_000_u64);
            request
                .write
                .iter_mut()
                .for_each(|write| (write.call_age_ms, write.seen_height) = (call_age_ms, seen_height));
        });
        assert_eq!(
            trace.finish_app(),
            list_late_bet(expected),
            "{max_age_ms} {min_age_ms} {call_age_ms:?} {seen_height:?}"
        );
    }
}

#[test]
fn delayed_receipt_separates_a_timely_bet_from_one_that_follows_the_receipt() {
    for (delay_ms, expected) in [(10, None), (101, Some(Proven))] {
        let mut trace = Trace::new();
        let sent = trace.send_write(None, &[create_draw("a", 2)]);
        let receipt = trace.commit_write(sent);
        trace.add_entry(GATEWAY, Event::Saved { request: sent.1, receipt, receipt_delay_ms: 100 });
        trace.advance_time(delay_ms);
        save_changed_bet(&mut trace, |request| request.max_age_us = 20_000);
        trace.answer_request(sent, Some(receipt));
        assert_eq!(trace.finish_app(), list_late_bet(expected));
    }
}

#[test]
fn delayed_receipt_hides_no_bet_that_follows_the_commit() {
    for (receipt_delay_ms, delay_ms) in [(100, 30), (4_000, 800)] {
        let mut trace = Trace::new();
        let sent = trace.send_write(None, &[create_draw("a", 2)]);
        let receipt = trace.commit_write(sent);
        trace.add_entry(GATEWAY, Event::Saved { request: sent.1, receipt, receipt_delay_ms });
        trace.advance_time(delay_ms);
        save_changed_bet(&mut trace, |request| request.max_age_us = 20_000);
        trace.answer_request(sent, Some(receipt));
        assert_eq!(trace.finish_app(), list_late_bet(Some(Proven)), "{receipt_delay_ms}");
    }
}

#[test]
fn bet_after_a_draw_without_the_pointer_of_scope_is_suspected() {
    let mut trace = Trace::with_settings(json!({"scope": "/hand"}));
    trace.save_record(create_draw("a", 2));
    trace.save_record(create_bet("t", json!({"hand": 2})));
    assert_eq!(trace.exit_app(), list_late_bet(Some(Suspected)));
}

#[test]
fn bet_that_waits_in_a_paused_gateway_until_the_draw_is_ready_is_suspected_without_its_arrival() {
    for (min_age_ms, max_age_ms, expected) in [
        (0, 200_000, Some(Suspected)),
        (198_500, 198_510, Some(Proven)),
        (199_500, 199_510, None),
        (0, 20, None),
    ] {
        let mut trace = Trace::new();
        trace.start_gap(OTHER_GATEWAY, GapCause::Pause);
        trace.advance_time(1_000);
        trace.save_record(create_draw("a", 2));
        trace.advance_time(3_000);
        trace.commit_round(2);
        trace.advance_time(196_000);
        trace.add_entry(OTHER_GATEWAY, Event::GapEnd { cause: GapCause::Pause });
        trace.node = OTHER_GATEWAY;
        save_changed_bet(&mut trace, |request| {
            (request.min_age_us, request.max_age_us) = (min_age_ms * 1_000, max_age_ms * 1_000)
        });
        assert_eq!(trace.finish_app(), list_late_bet(expected), "min_age_ms={min_age_ms}");
    }
}

#[test]
fn paused_gateway_leaves_a_bet_suspected_until_its_attempts_are_recorded() {
    for (has_attempt, expected) in [(true, None), (false, Some(Proven))] {
        let mut trace = Trace::new();
        trace.start_gap(OTHER_GATEWAY, GapCause::Pause);
        trace.advance_time(1_000);
        trace.save_record(create_draw("a", 2));
        trace.advance_time(100);
        trace.save_records(Some("bet"), &create_bets(&[1]));
        assert_eq!(trace.exit_app(), list_late_bet(Some(Suspected)));
        trace.add_entry(OTHER_GATEWAY, Event::GapEnd { cause: GapCause::Pause });
        if has_attempt {
            trace.node = OTHER_GATEWAY;
            trace.send_write(Some("bet"), &create_bets(&[1]));
            trace.change_request(|request| (request.min_age_us, request.max_age_us) = (500_000, 510_000));
        }
        assert_eq!(trace.exit_app(), list_late_bet(expected));
    }
}

#[test]
fn bet_that_follows_the_outcome_at_once_is_timely() {
    let mut trace = save_first_draw();
    trace.advance_time(3_000);
    trace.read_outcome(0);
    save_changed_bet(&mut trace, |request| request.max_age_us = 20_000);
    assert_eq!(trace.finish_app(), []);
}

#[test]
fn error_of_another_machines_clock_widens_the_arrival() {
    for (delay_ms, level) in [(20, Suspected), (40, Proven)] {
        let mut trace = save_first_draw();
        (trace.node, trace.clock_error_us) = (OTHER_GATEWAY, 30_000);
        trace.advance_time(delay_ms);
        trace.save_record(create_bet("t", 1));
        assert_eq!(trace.finish_app(), list_late_bet(Some(level)));
    }
}

#[test]
fn gap_before_the_draw_may_hide_a_timely_attempt() {
    for cause in [GapCause::Crash, GapCause::UnreadBytes, GapCause::LostEntries] {
        for (is_gap_first, pause_ms, level) in
            [(true, 0, Suspected), (true, 31_000, Proven), (false, 0, Proven)]
        {
            let mut trace = Trace::new();
            if is_gap_first {
                trace.add_gap(OTHER_GATEWAY, cause, 100);
            }
            trace.advance_time(pause_ms);
            trace.save_record(create_draw("a", 2));
            trace.advance_time(100);
            if !is_gap_first {
                trace.add_gap(OTHER_GATEWAY, cause, 100);
            }
            trace.save_record(create_bet("t", 1));
            assert_eq!(trace.finish_app(), list_late_bet(Some(level)), "{cause:?} {is_gap_first} {pause_ms}");
        }
    }
}

#[test]
fn ended_gap_hides_no_attempt_once_each_of_its_connections_has_revoked_it() {
    for (gap_count, revoking_node, level) in
        [(1, GATEWAY, Proven), (2, GATEWAY, Suspected), (1, OTHER_GATEWAY, Suspected)]
    {
        let mut trace = Trace::new();
        (0..gap_count).for_each(|_| trace.add_gap(GATEWAY, GapCause::UnreadBytes, 100));
        trace.save_record(create_draw("a", 2));
        trace.add_entry(revoking_node, Event::GapRevocation { age_us: 0 });
        trace.advance_time(2_000);
        trace.save_record(create_bet("t", 1));
        // A later gap must not extend the revoked one.
        trace.add_gap(GATEWAY, GapCause::UnreadBytes, 100);
        assert_eq!(trace.finish_app(), list_late_bet(Some(level)), "{gap_count} {revoking_node:?}");
    }
}

#[test]
fn revocation_applies_to_the_gap_of_its_age() {
    for (age_ms, level) in [(1_050, Proven), (41_150, Suspected)] {
        let mut trace = Trace::new();
        trace.add_gap(GATEWAY, GapCause::UnreadBytes, 100);
        trace.advance_time(40_000);
        trace.add_gap(GATEWAY, GapCause::UnreadBytes, 100);
        trace.advance_time(1_000);
        trace.add_entry(GATEWAY, Event::GapRevocation { age_us: age_ms * 1_000 });
        trace.save_record(create_draw("a", 2));
        trace.advance_time(100);
        trace.save_record(create_bet("t", 1));
        assert_eq!(trace.finish_app(), list_late_bet(Some(level)), "age_ms={age_ms}");
    }
}

#[test]
fn bet_within_a_revoked_gap_may_be_a_retry() {
    let mut trace = Trace::new();
    trace.start_gap(GATEWAY, GapCause::UnreadBytes);
    trace.save_record(create_draw("a", 2));
    trace.advance_time(100);
    trace.save_record(create_bet("t", 1));
    trace.advance_time(100);
    trace.add_entry(GATEWAY, Event::GapEnd { cause: GapCause::UnreadBytes });
    trace.add_entry(GATEWAY, Event::GapRevocation { age_us: 0 });
    assert_eq!(trace.finish_app(), list_late_bet(Some(Suspected)));
}

#[test]
fn retry_of_a_pipelined_bet_is_not_proven_late_after_a_crash() {
    for (key, is_read, expected) in
        [(Some("bet"), true, None), (None, true, Some(Suspected)), (Some("bet"), false, Some(Suspected))]
    {
        let mut trace = Trace::new();
        if is_read {
            trace.send_write(key, &create_bets(&[1]));
            trace.change_request(|request| request.write.as_mut().unwrap().is_waiting = true);
        } else {
            trace.start_gap(GATEWAY, GapCause::UnreadBytes);
        }
        trace.save_record(create_draw("a", 2));
        trace.advance_time(500);
        trace.add_gap(GATEWAY, GapCause::Crash, 500);
        trace.save_records(key, &create_bets(&[1]));
        assert_eq!(trace.finish_app(), list_late_bet(expected), "{key:?} {is_read}");
    }
}

#[test]
fn retries_on_another_gateway_are_not_late_whatever_their_data_and_number() {
    for (write_count, bet_count, data_offset) in [(1, 6, 100), (50, 1_000, 0)] {
        let mut trace = Trace::new();
        let create_write = |index: u32, offset| {
            create_bets(&Vec::from_iter((0..bet_count).map(|bet| index * bet_count + bet + offset)))
        };
        (0..write_count)
            .for_each(|index| trace.refuse_records(Some(&index.to_string()), &create_write(index, 0)));
        trace.save_record(create_draw("a", 2));
        trace.node = OTHER_GATEWAY;
        (0..write_count).for_each(|index| {
            _ = trace.save_records(Some(&index.to_string()), &create_write(index, data_offset))
        });
        assert_eq!(trace.exit_app(), []);
    }
}

#[test]
fn timely_bet_with_a_new_key_is_only_suspected_after_any_number_of_refusals() {
    let mut trace = Trace::new();
    trace.refuse_records(Some("first"), &create_bets(&[0]));
    (1..=70).for_each(|index| {
        trace.refuse_records(None, &create_bets(&Vec::from_iter(index * 1_000..(index + 1) * 1_000)))
    });
    trace.save_record(create_draw("a", 2));
    trace.save_records(Some("new key"), &create_bets(&[0]));
    assert_eq!(trace.exit_app(), list_late_bet(Some(Suspected)));
}

#[test]
fn refusal_that_outlasts_the_draw_hides_no_late_bet() {
    for (key, operation, expected) in [
        ("bet", None, Some(Proven)),
        ("new key", None, Some(Suspected)),
        ("new key", Some("stake"), Some(Proven)),
        ("new key", Some("next stake"), None),
    ] {
        let mut trace = save_first_draw();
        trace.operation = operation.and(Some("stake"));
        trace.refuse_records(Some("bet"), &create_bets(&[1]));
        trace.advance_time(500);
        trace.commit_round(2);
        trace.advance_time(500);
        (trace.node, trace.operation) = (OTHER_GATEWAY, operation);
        trace.save_records(Some(key), &create_bets(&[1]));
        assert_eq!(trace.finish_app(), list_late_bet(expected), "{key} {operation:?}");
    }
}

#[test]
fn refusal_explains_no_bet_once_its_write_is_saved_on_any_gateway() {
    for (key, level) in [(Some("refused"), Proven), (None, Suspected)] {
        let mut trace = Trace::new();
        trace.refuse_records(key, &create_bets(&[1]));
        trace.node = OTHER_GATEWAY;
        trace.save_records(key, &create_bets(&[1]));
        trace.save_record(create_draw("a", 2));
        trace.save_records(key, &create_bets(&[1]));
        assert_eq!(trace.exit_app(), [(level, BetAfterDraw, vec![1, 2])], "{key:?}");
    }
}

#[test]
fn one_retry_does_not_use_up_the_refusals_of_two_equal_bets() {
    for is_keyed in [false, true] {
        let mut trace = Trace::new();
        trace.refuse_records(is_keyed.then_some("first"), &create_bets(&[1]));
        trace.node = OTHER_GATEWAY;
        trace.refuse_records(is_keyed.then_some("second"), &create_bets(&[1]));
        trace.save_record(create_draw("a", 2));
        for node in [GATEWAY, OTHER_GATEWAY] {
            trace.node = node;
            trace.save_record(create_bet("t", 1));
            trace.advance_time(3_000);
        }
        assert_eq!(trace.finish_app(), [(Suspected, BetAfterDraw, vec![0, 1, 2])], "is_keyed={is_keyed}");
    }
}

#[test]
fn unparsed_refusal_may_be_the_first_attempt_of_a_bet() {
    for (key, expected) in [(Some("bet"), None), (None, Some(Suspected))] {
        let mut trace = Trace::new();
        trace.refuse_records(key, &[]);
        trace.save_record(create_draw("a", 2));
        trace.save_records(key, &create_bets(&[1]));
        assert_eq!(trace.exit_app(), list_late_bet(expected));
    }
}

#[test]
fn bet_among_thousands_of_draws_is_judged_exactly() {
    for is_late in [false, true] {
        let (mut trace, mut sent) = (Trace::with_settings(json!({"scope": "/hand"})), None);
        trace.has_periodic_rounds = false;
        for round in 1..=2_000 {
            let mut send_bet = |trace: &mut Trace, is_due| {
                if round == 1_000 && is_due {
                    sent = Some(trace.send_write(None, &create_bets(&[1])));
                }
                trace.advance_time(1);
            };
            send_bet(&mut trace, !is_late);
            trace.save_record(create_draw(&round.to_string(), round));
            send_bet(&mut trace, is_late);
            trace.commit_round(round);
        }
        trace.complete_write(sent.unwrap());
        assert_eq!(
            trace.exit_app(),
            Vec::from_iter(is_late.then(|| (Proven, BetAfterDraw, vec![999, 2_000])))
        );
    }
}

#[test]
fn refused_bet_keeps_its_draw_among_many_and_a_draw_keeps_only_its_own_record() {
    let mut trace = Trace::new();
    let mut records = Vec::from_iter(
        (0..10_000).map(|index| change_field(create_draw("a", 2), "/key", json!(index.to_string()))),
    );
    records.push(create_draw("a", 2));
    trace.save_records(None, &records);
    trace.refuse_records(Some("bet"), &create_bets(&[1]));
    for _ in 0..10 {
        trace.commit_round(2);
        trace.advance_time(5_000);
    }
    trace.save_records(Some("bet"), &create_bets(&[1]));
    assert_eq!(trace.finish_app(), [(Proven, BetAfterDraw, vec![10_000, 10_001])]);
    let Event::Request(request) = &trace.list_findings(None, true).0.findings[0].requests[0].event else {
        panic!("no request")
    };
    let keys =
        Vec::from_iter(request.write.as_ref().unwrap().records.iter().map(|record| record.key.as_deref()));
    assert_eq!(keys, [Some("t")]);
}

#[test]
fn ticket_of_a_scheduled_lottery_is_late_only_once_its_round_is_due() {
    for (round, is_refused) in [(5, false), (1_000, false), (4, true)] {
        let mut trace = Trace::new();
        if is_refused {
            trace.refuse_records(Some("draw"), &[create_draw("weekly", round)]);
            trace.advance_time(3_000);
        }
        trace.save_records(Some("draw"), &[create_draw("weekly", round)]);
        save_changed_bet(&mut trace, |request| request.write.as_mut().unwrap().seen_height = Some(1));
        trace.now_us = START_US + (round - 1) * 3_000_000 - 10_000;
        trace.save_record(create_bet("t", 2));
        assert_eq!(trace.exit_app(), []);
        trace.advance_time(20);
        trace.save_record(create_bet("t", 3));
        assert_eq!(trace.exit_app(), [(Proven, BetAfterDraw, vec![0, 3])]);
    }
}

#[test]
fn draw_is_pending_until_it_has_both_its_round_and_its_cutoff() {
    // The round precedes the draw, or follows it. The receipt may be recorded only after the cutoff.
    for (is_round_first, is_receipt_late) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut trace = Trace::new();
        trace.commit_round(if is_round_first { 2 } else { 1 });
        trace.uncovered_heights.push(2..3);
        let sent = trace.send_write(None, &[create_draw("a", 2)]);
        let receipt = trace.commit_write(sent);
        (!is_receipt_late).then(|| trace.answer_request(sent, Some(receipt)));
        (!is_round_first).then(|| trace.commit_round(2));
        trace.advance_time(100);
        trace.save_record(create_bet("t", 1));
        trace.advance_time(100);
        trace.uncovered_heights.clear();
        trace.commit_round(1);
        trace.add_entry(
            OTHER_GATEWAY,
            Event::Commit { height: 2, ready_rounds: vec![], uncovered_heights: vec![2..3, 1..2] },
        );
        trace.advance_time(100);
        trace.save_record(create_bet("t", 2));
        is_receipt_late.then(|| trace.answer_request(sent, Some(receipt)));
        assert_eq!(trace.finish_app(), list_late_bet(Some(Proven)), "{is_round_first} {is_receipt_late}");
    }
}

#[test]
fn served_outcome_ends_the_wait_for_a_cutoff() {
    let reads: [fn(&mut Trace); 2] =
        [|trace| trace.read_outcome(0), |trace| trace.serve_round("/drand/public/2", 2)];
    for read_outcome in reads {
        let mut trace = Trace::new();
        trace.uncovered_heights.push(1..2);
        trace.save_record(create_draw("a", 2));
        trace.commit_round(2);
        read_outcome(&mut trace);
        trace.save_record(create_bet("t", 1));
        assert_eq!(trace.finish_app(), []);
    }
}

#[test]
fn bet_without_the_pointer_of_scope_is_suspected_while_a_draw_on_its_key_is_pending() {
    for (key, is_ready, is_receipt_late, expected) in [
        ("t", false, false, Some(Suspected)),
        ("t", false, true, Some(Suspected)),
        ("t", true, false, None),
        ("u", false, false, None),
    ] {
        let mut trace = Trace::with_settings(json!({"scope": "/hand"}));
        let sent = trace.send_write(None, &[change_field(create_draw("a", 2), "/data", json!({"hand": 1}))]);
        let receipt = trace.commit_write(sent);
        (!is_receipt_late).then(|| trace.answer_request(sent, Some(receipt)));
        is_ready.then(|| trace.commit_round(2));
        trace.save_record(create_bet(key, 1));
        is_receipt_late.then(|| trace.answer_request(sent, Some(receipt)));
        assert_eq!(trace.finish_app(), list_late_bet(expected), "{key} {is_ready} {is_receipt_late}");
    }
}

#[test]
fn refusal_of_another_write_of_its_operation_hides_no_late_bet() {
    let mut trace = Trace::new();
    trace.operation = Some("stake");
    trace.refuse_records(Some("other table"), &[create_bet("u", 1)]);
    trace.save_record(create_draw("a", 2));
    trace.save_record(create_bet("t", 1));
    assert_eq!(trace.finish_app(), list_late_bet(Some(Proven)));
}

#[test]
fn silence_of_a_machine_that_has_lost_its_entries_may_hide_a_timely_attempt() {
    for (has_answered, level) in [(false, Suspected), (true, Proven)] {
        let mut trace = Trace::new();
        trace.start_gap(OTHER_GATEWAY, GapCause::Pause);
        trace.save_record(create_draw("a", 2));
        trace.advance_time(500);
        trace.save_record(create_bet("t", 1));
        trace.add_entry(OTHER_GATEWAY, Event::GapEnd { cause: GapCause::Pause });
        trace.node = OTHER_GATEWAY;
        has_answered.then(|| trace.read_page("", 0));
        trace.add_gap(OTHER_GATEWAY, GapCause::LostEntries, 100);
        assert_eq!(trace.finish_app(), list_late_bet(Some(level)));
    }
}

#[test]
fn fault_provokes_a_late_bet_only_if_it_kept_the_draw_pending() {
    for (pause_ms, is_withheld, expected) in
        [(10_000, true, Some("selecting")), (10_000, false, Some("stall")), (0, true, None)]
    {
        let mut trace = Trace::new();
        trace.start_fault("stall", FaultEffect::DelaysRounds);
        let sent = trace.send_write(None, &[create_draw("a", 2)]);
        let (receipt, round_fault) = (Some(trace.commit_write(sent)), is_withheld.then_some(FAULT_ID));
        trace.end_request(sent, Response { status: Some(200), receipt, round_fault, ..Response::default() });
        trace.advance_time(pause_ms);
        trace.save_record(create_bet("t", 1));
        assert_eq!(trace.list_faults(), [expected.map(Into::into)]);
    }
}

#[test]
fn bet_belongs_to_the_only_draw_of_its_key_unless_a_scope_separates_them() {
    for (scope, expected) in [(json!(null), Some(Proven)), (json!("/hand"), None)] {
        let mut trace = Trace::with_settings(json!({"scope": scope}));
        trace.save_record(change_field(create_draw("a", 2), "/data", json!({"hand": 1})));
        trace.save_record(create_bet("t", json!({"hand": 2})));
        assert_eq!(trace.exit_app(), list_late_bet(expected));
    }
}

#[test]
fn bet_on_a_key_with_several_draws_is_only_suspected_without_a_scope() {
    for (scope, level) in [(json!(null), Suspected), (json!("/hand"), Proven)] {
        for late_hand in 0..2 {
            let mut trace = Trace::with_settings(json!({"scope": scope}));
            trace.has_periodic_rounds = false;
            for hand in 0..2 {
                let data = json!({"hand": hand});
                trace.save_record(change_field(
                    create_draw(&hand.to_string(), hand + 1),
                    "/data",
                    data.clone(),
                ));
                (hand == late_hand).then(|| trace.save_record(create_bet("t", data)));
                trace.commit_round(hand + 1);
                trace.finish_app();
            }
            assert_eq!(trace.exit_app(), [(level, BetAfterDraw, vec![late_hand, late_hand + 1])]);
        }
    }
}

#[test]
fn bet_that_is_older_than_a_forgotten_draw_on_its_key_is_suspected() {
    for (key, max_age_ms, is_suspected) in [("t", 5_500, true), ("t", 4_500, false), ("u", 5_500, false)] {
        let mut trace = Trace::new();
        let create_other = |index: u32| change_field(create_draw("a", 3), "/key", json!(index.to_string()));
        trace.save_records(None, &Vec::from_iter((0..10_000).map(create_other)));
        trace.save_record(create_draw("a", 2));
        trace.advance_time(1_000);
        trace.commit_round(2);
        trace.advance_time(5_000);
        let sent = trace.send_write(None, &[create_bet(key, 1)]);
        trace.change_request(|request| request.max_age_us = max_age_ms * 1_000);
        trace.complete_write(sent);
        let expected = Vec::from_iter(is_suspected.then_some((Suspected, BetAfterDraw, vec![10_001])));
        assert_eq!(trace.finish_app(), expected, "{key} {max_age_ms}");
    }
}

#[test]
fn scope_is_found_beside_a_key_that_serde_json_reserves() {
    let mut trace = Trace::with_settings(json!({"scope": "/a~1b/1"}));
    let create_data = |hand| json!({"$serde_json::private::RawValue": 1, "a/b": [0, hand]});
    trace.save_record(change_field(create_draw("a", 2), "/data", create_data("first")));
    trace.save_records(None, &["other", "first"].map(|hand| create_bet("t", create_data(hand))));
    assert_eq!(trace.exit_app(), [(Proven, BetAfterDraw, vec![0, 2])]);
}

/// An overloaded gateway reads every request late. Comparing each with the pending draws of its keys would take minutes.
#[test]
fn late_requests_on_a_key_with_thousands_of_pending_draws_take_linear_time() {
    let mut trace = Trace::new();
    trace.save_records(None, &Vec::from_iter((0..8_000).map(|index| create_draw(&index.to_string(), 9))));
    let request = Request { max_age_us: 300_000, ..trace.create_write(None, &create_bets(&[1; 100])) };
    let mut checker = wildgate_findings::Checker::new(trace.settings.clone(), 1);
    let mut measure_entries = |trace: &mut Trace| {
        let start_time = std::time::Instant::now();
        trace.entries.drain(..).for_each(|entry| checker.push_entry(entry));
        checker.advance_watermark(trace.now_us);
        start_time.elapsed()
    };
    measure_entries(&mut trace);
    (0..2_000).for_each(|_| _ = trace.send_request(request.clone()));
    let duration = measure_entries(&mut trace);
    assert!(duration.as_secs() < 5, "duration is {duration:?}");
}

#[test]
fn key_with_few_draws_and_endless_bets_takes_bounded_memory_and_keeps_every_finding() {
    let mut trace = Trace::new();
    let mut request = trace.create_write(None, &create_bets(&[1; 2_000]));
    request.write.iter_mut().flat_map(|write| &mut write.records).for_each(|record| record.text = None);
    let mut checker = wildgate_findings::Checker::new(trace.settings.clone(), 1);
    for round in 2..102 {
        trace.save_record(create_draw(&round.to_string(), round));
        trace.advance_time(100);
        let sent = trace.send_request(request.clone());
        trace.complete_write(sent);
        trace.advance_time(2_900);
        trace.commit_round(round);
        trace.entries.drain(..).for_each(|entry| checker.push_entry(entry));
        checker.advance_watermark(trace.now_us);
    }
    // The only kept bet of the last draw turns out to be timely, and the late one behind it is not kept.
    trace.save_record(create_draw("last", 102));
    trace.advance_time(100);
    trace.save_records(Some("timely"), &create_bets(&[2]));
    trace.save_records(None, &create_bets(&[3]));
    trace.send_write(Some("timely"), &create_bets(&[2]));
    trace.change_request(|request| (request.min_age_us, request.max_age_us) = (200_000, 200_000));
    trace.entries.drain(..).for_each(|entry| checker.push_entry(entry));
    checker.advance_watermark(trace.now_us);
    assert!(checker.count_retained_items() < 100_000, "the count is {}", checker.count_retained_items());
    assert_eq!(checker.list_findings(None, true).0.suspected_counts, [(BetAfterDraw, 101)].into());
}

/// All refused writes share one record, so an expiry removes some ids of its hash and keeps another.
#[test]
fn refused_bet_explains_an_equal_one_until_its_own_write_expires() {
    for (is_retried, level) in [(false, Proven), (true, Suspected)] {
        let mut trace = Trace::new();
        trace.has_periodic_rounds = false;
        trace.refuse_records(Some("bet"), &create_bets(&[0]));
        (1..=2_000).for_each(|amount| trace.refuse_records(None, &create_bets(&[0, amount])));
        trace.advance_time(40_000);
        is_retried.then(|| trace.refuse_records(Some("bet"), &create_bets(&[0])));
        trace.advance_time(30_000);
        trace.save_record(create_draw("a", 2));
        trace.advance_time(100);
        trace.save_records(Some("new key"), &create_bets(&[0]));
        assert_eq!(trace.exit_app(), list_late_bet(Some(level)), "is_retried={is_retried}");
    }
}

#[test]
fn refusals_retain_nothing_once_their_writes_are_saved_or_have_expired() {
    let writes = Vec::from_iter((1..=2_000).map(|amount| (amount.to_string(), create_bets(&[0, amount]))));
    let count_items = |is_refused: bool, is_saved: bool, duration_ms| {
        let mut trace = Trace::new();
        trace.operation = Some("stake");
        for (key, records) in &writes {
            is_refused.then(|| trace.refuse_records(Some(key), records));
            is_saved.then(|| trace.save_records(Some(key), records));
        }
        trace.advance_time(duration_ms);
        trace.add_entry(Node::Supervisor, Event::AppExit);
        let mut checker = wildgate_findings::Checker::new(trace.settings.clone(), 1);
        trace.entries.drain(..).for_each(|entry| checker.push_entry(entry));
        checker.advance_watermark(trace.now_us);
        checker.count_retained_items()
    };
    assert!(count_items(true, false, 50_000) > 2 * writes.len());
    assert_eq!(count_items(true, false, 70_000), count_items(false, false, 70_000));
    assert_eq!(count_items(true, true, 3_000), count_items(false, true, 3_000));
}
