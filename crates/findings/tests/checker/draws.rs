//! `repeated_draw_id`, `redraw`, `abandoned_draw`, `unsafe_draw_retry` and `needless_allow_late`.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use wildgate_findings::FindingName::*;
use wildgate_findings::{Checker, HistoryStorage};
use wildgate_trace::*;

use crate::trace::*;

/// Its round is due at 3 s.
pub fn save_first_draw() -> Trace {
    let mut trace = Trace::new();
    trace.save_record(create_draw("a", 2));
    trace
}

fn repeat_overdue_draw() -> Trace {
    let mut trace = save_first_draw();
    trace.wait_for_draw(0, 10_000);
    trace.save_record(create_draw("b", 6));
    trace
}

fn list_redraw(level: Level) -> Summary {
    vec![(level, Redraw, vec![0, 1])]
}

#[test]
fn draw_id_is_repeated_only_within_one_key_at_any_time() {
    for (pause_ms, record_count) in [(0, 2), (300_000, 1)] {
        let mut trace = save_first_draw();
        trace.commit_round(2);
        trace.advance_time(pause_ms);
        trace.save_record(change_field(create_draw("a", 3), "/key", json!("u")));
        trace.save_record(create_draw("a", 3));
        assert_eq!(trace.exit_app(), [(Proven, RepeatedDrawId, vec![0, 2])]);
        assert_eq!(trace.list_findings(None, true).0.findings[0].records.len(), record_count);
    }
}

#[test]
fn replayed_receipt_is_no_second_draw() {
    let mut trace = Trace::new();
    let receipt = trace.save_records(Some("draw"), &[create_draw("a", 2)]);
    trace.commit_round(2);
    trace.finish_app();
    trace.answer_retry("draw", &[create_draw("a", 2)], receipt);
    trace.save_record(create_bet("t", 1));
    assert_eq!(trace.finish_app(), []);
}

#[test]
fn redraw_needs_an_overdue_draw_of_the_same_shape() {
    let list_findings = |wait_ms, is_ready, second: Value| {
        let mut trace = save_first_draw();
        trace.wait_for_draw(0, wait_ms);
        if is_ready {
            trace.commit_round(2);
            trace.read_outcome(0);
        }
        trace.save_record(second);
        trace.finish_app()
    };
    let second = create_draw("b", 6);
    assert_eq!(list_findings(10_000, false, second.clone()), list_redraw(Proven));
    assert_eq!(
        list_findings(10_000, false, change_field(second.clone(), "/data", json!({"attempt": 2}))),
        list_redraw(Proven)
    );
    assert_eq!(list_findings(10_000, true, second.clone()), [], "the first was ready");
    assert_eq!(list_findings(4_000, false, second.clone()), [], "the first had the usual lag");
    assert_eq!(
        list_findings(10_000, false, change_field(second, "/draw/count", json!(3))),
        [(Suspected, AbandonedDraw, vec![0])]
    );
}

#[test]
fn concurrent_on_demand_draws_are_no_redraw() {
    for (pause_ms, expected) in [(1_100, vec![]), (2_001, list_redraw(Proven))] {
        let mut trace = Trace::new();
        trace.has_periodic_rounds = false;
        trace.save_record(create_draw("a", 1));
        trace.advance_time(pause_ms);
        trace.save_record(create_draw("b", 2));
        assert_eq!(trace.finish_app(), expected);
    }
}

#[test]
fn later_request_for_the_first_draw_leaves_a_redraw_suspected() {
    let requests: [fn(&mut Trace); 4] = [
        |trace| trace.wait_for_draw(0, 10),
        |trace| trace.serve_read("/v1/draws?key=t", 0..2, &[0, 1]),
        |trace| trace.serve_read("/v1/proofs/0", 0..1, &[]),
        |trace| _ = trace.send_read("/v1/draws/0?wait=60s"),
    ];
    for request_draw in requests {
        let mut trace = repeat_overdue_draw();
        assert_eq!(trace.list_findings(None, false), (Default::default(), true));
        trace.advance_time(2_500);
        assert_eq!(trace.list_live(), list_redraw(Proven));
        trace.node = OTHER_GATEWAY;
        request_draw(&mut trace);
        assert_eq!(trace.finish_app(), list_redraw(Suspected));
    }
}

#[test]
fn wait_that_outlives_its_timeout_leaves_a_redraw_suspected_unlike_a_late_disconnect() {
    for (delay_ms, delivery, level) in [
        (100, Delivery::Lost, Proven),
        (5_000, Delivery::Lost, Suspected),
        (100, Delivery::Unknown, Suspected),
    ] {
        let mut trace = save_first_draw();
        let wait = trace.send_read("/v1/draws/0?wait=60s");
        trace.advance_time(10_000);
        trace.save_record(create_draw("b", 6));
        trace.advance_time(delay_ms);
        trace.end_request(wait, Response { delivery, ..Response::default() });
        assert_eq!(trace.finish_app(), list_redraw(level), "delay_ms={delay_ms} {delivery:?}");
    }
}

#[test]
fn operation_decides_a_redraw_that_a_test_waits_for() {
    for (operation, expected) in [("hand 1", list_redraw(Proven)), ("hand 2", vec![])] {
        let mut trace = Trace::new();
        trace.operation = Some("hand 1");
        trace.save_record(create_draw("a", 2));
        trace.wait_for_draw(0, 10_000);
        trace.operation = Some(operation);
        trace.save_record(create_draw("b", 6));
        trace.operation = None;
        trace.read_outcome(0);
        assert_eq!(trace.finish_app(), expected);
    }
}

#[test]
fn request_for_the_value_of_the_first_draw_leaves_a_redraw_suspected() {
    for (target, is_awaited, level) in [
        ("/drand/public/2", false, Suspected),
        ("/drand/public/2", true, Suspected),
        ("/drand/public/6", false, Proven),
        ("/v1/heights", false, Suspected),
        ("/v1/heights", true, Proven),
    ] {
        let mut trace = save_first_draw();
        is_awaited.then(|| trace.wait_for_draw(0, 1_000));
        trace.serve_round("/drand/public/latest", 1);
        let request_value = |trace: &mut Trace, target| {
            let sent = trace.send_read(target);
            trace.end_request(sent, Response { status: Some(404), ..Response::default() });
        };
        request_value(&mut trace, "/drand/public/2");
        trace.advance_time(10_000);
        trace.save_record(create_draw("b", 6));
        trace.advance_time(100);
        request_value(&mut trace, target);
        assert_eq!(trace.finish_app(), list_redraw(level), "{target} {is_awaited}");
    }
}

#[test]
fn exit_proves_a_redraw_only_after_the_second_outcome() {
    let mut trace = repeat_overdue_draw();
    assert_eq!(trace.exit_app(), list_redraw(Suspected));
    trace.read_outcome(1);
    assert_eq!(trace.exit_app(), list_redraw(Proven));
}

#[test]
fn draws_with_different_data_that_nobody_awaits_are_only_suspected() {
    let mut trace = save_first_draw();
    trace.advance_time(10_000);
    trace.save_record(change_field(create_draw("b", 6), "/data", json!({"box": 2})));
    assert_eq!(trace.finish_app(), list_redraw(Suspected));
}

#[test]
fn awaited_draw_hides_no_redraw_of_another_one() {
    let mut trace = save_first_draw();
    trace.send_read("/v1/draws/0?wait=60s");
    trace.save_record(create_draw("abandoned", 2));
    trace.wait_for_draw(1, 9_000);
    trace.save_record(create_draw("repeated", 6));
    assert_eq!(trace.finish_app(), [(Proven, Redraw, vec![1, 2])]);
}

#[test]
fn draw_that_is_given_up_after_an_earlier_successor_is_redrawn() {
    let mut trace = repeat_overdue_draw();
    trace.read_outcome(1);
    trace.wait_for_draw(0, 10_000);
    trace.save_record(create_draw("c", 9));
    assert_eq!(trace.finish_app(), [(Proven, Redraw, vec![0, 2])]);
}

#[test]
fn draw_is_not_pending_once_a_gateway_has_served_its_round() {
    for (round, expected) in
        [(2, vec![]), (1, vec![(Proven, Redraw, vec![0, 2]), (Proven, BetAfterDraw, vec![0, 1])])]
    {
        let mut trace = save_first_draw();
        trace.advance_time(10_000);
        trace.serve_round("/drand/public/latest", round);
        trace.save_record(create_bet("t", 1));
        trace.save_record(create_draw("b", 6));
        assert_eq!(trace.finish_app(), expected);
    }
}

#[test]
fn pause_of_a_gateway_or_a_retry_after_is_no_pause_of_the_app() {
    let delays: [fn(&mut Trace); 4] = [
        |trace| trace.add_gap(GATEWAY, GapCause::Pause, 700),
        |trace| trace.add_gap(GATEWAY, GapCause::Pause, 10_000),
        |trace| trace.add_gap(GATEWAY, GapCause::Crash, 10_000),
        |trace| {
            let sent = trace.send_read("/v1/draws/0");
            trace.refuse_request(sent, 3);
        },
    ];
    for (index, delay_app) in delays.into_iter().enumerate() {
        let mut trace = repeat_overdue_draw();
        delay_app(&mut trace);
        trace.advance_time(1_900);
        assert_eq!(trace.exit_app(), list_redraw(Suspected), "index={index}");
        trace.wait_for_draw(0, 10);
        assert_eq!(trace.finish_app(), list_redraw(Suspected), "index={index}");
    }
}

#[test]
fn step_of_the_wall_clock_is_no_pause_of_the_app() {
    for unix_ms in [0, 3_600_000] {
        let mut trace = repeat_overdue_draw();
        trace.add_entry(Node::Supervisor, Event::Clock { unix_ms });
        assert_eq!(trace.list_live(), []);
        trace.wait_for_draw(0, 10);
        assert_eq!(trace.finish_app(), list_redraw(Suspected));
    }
}

#[test]
fn refused_draw_is_checked_as_of_its_first_attempt() {
    for (key, level) in [("second", Proven), ("new key", Suspected)] {
        let mut trace = save_first_draw();
        trace.wait_for_draw(0, 10_000);
        trace.refuse_records(Some("second"), &[create_draw("b", 6)]);
        trace.advance_time(500);
        trace.commit_round(2);
        trace.advance_time(500);
        trace.node = OTHER_GATEWAY;
        trace.save_records(Some(key), &[create_draw("b", 7)]);
        assert_eq!(trace.finish_app(), list_redraw(level));
    }
}

#[test]
fn overdue_draw_is_abandoned_until_the_app_has_its_outcome() {
    let mut trace = save_first_draw();
    trace.start_fault("stall", FaultEffect::DelaysRounds);
    trace.wait_for_draw(0, 4_000);
    assert_eq!(trace.exit_app(), [], "it was not overdue");
    trace.wait_for_draw(0, 6_000);
    assert_eq!(trace.list_live(), []);
    trace.commit_round(2);
    assert_eq!(trace.finish_app(), [(Suspected, AbandonedDraw, vec![0])]);
    assert_eq!(trace.list_findings(None, false).0.suspected_findings[0].fault.as_deref(), Some("stall"));
    trace.read_outcome(0);
    assert_eq!(trace.finish_app(), []);
}

#[test]
fn settings_narrow_the_findings() {
    let list_findings = |settings| {
        let mut trace = Trace::with_settings(settings);
        trace.save_record(change_field(create_draw("a", 2), "/data", json!({"hand": "a"})));
        trace.wait_for_draw(0, 10_000);
        let bets = [json!({"hand": "a"}), json!({"hand": "b"}), json!({"game": {"id": "a"}})];
        trace.save_records(None, &bets.map(|data| create_bet("t", data)));
        trace.save_record(change_field(create_draw("b", 6), "/data", json!({"hand": "b"})));
        Vec::from_iter(
            trace
                .finish_app()
                .into_iter()
                .filter(|(level, ..)| *level == Proven)
                .map(|(_, name, positions)| (name, positions)),
        )
    };
    assert_eq!(list_findings(json!({})), [(Redraw, vec![0, 4]), (BetAfterDraw, vec![0, 1, 2, 3])]);
    assert_eq!(list_findings(json!({"scope": "/hand"})), [(BetAfterDraw, vec![0, 1])]);
    assert_eq!(list_findings(json!({"scope": ["/hand", "/game/id"]})), [(BetAfterDraw, vec![0, 1, 3])]);
    assert_eq!(list_findings(json!({"scope": null, "ignore_kinds": ["bet"]})), [(Redraw, vec![0, 4])]);
    assert_eq!(list_findings(json!({"ignore_kinds": ["spin"]})), []);
    assert_eq!(list_findings(json!({"bet_kinds": ["wager"], "ignore": ["Redraw"]})), []);
}

fn send_draw(trace: &mut Trace, round: u64, allows_late: bool) -> Sent {
    let sent = trace.send_write(Some("draw"), &[create_draw("a", round)]);
    trace.change_request(|request| request.target = format!("/v1/records?allow_late={allows_late}").into());
    sent
}

fn refuse_due_round(trace: &mut Trace, sent: Sent) {
    trace.end_request(
        sent,
        Response { status: Some(422), code: Some("round_due".into()), ..Response::default() },
    );
}

#[test]
fn draw_with_an_unknown_outcome_gets_a_later_round_only_after_a_resend_with_allow_late() {
    for (resend, expected) in [(Some(true), None), (Some(false), Some(Proven)), (None, Some(Suspected))] {
        let mut trace = Trace::new();
        let sent = send_draw(&mut trace, 2, false);
        trace.advance_time(5_000);
        trace.disconnect_request(sent);
        if let Some(allows_late) = resend {
            let sent = send_draw(&mut trace, 2, allows_late);
            refuse_due_round(&mut trace, sent);
        }
        let sent = send_draw(&mut trace, 4, false);
        trace.complete_write(sent);
        assert_eq!(
            trace.finish_app(),
            Vec::from_iter(expected.map(|level| (level, UnsafeDrawRetry, vec![0]))),
            "{resend:?}"
        );
    }
}

#[test]
fn later_round_after_a_refused_first_attempt_is_correct() {
    let mut trace = Trace::new();
    let sent = send_draw(&mut trace, 1, false);
    refuse_due_round(&mut trace, sent);
    let sent = send_draw(&mut trace, 2, false);
    trace.complete_write(sent);
    assert_eq!(trace.finish_app(), []);
}

#[test]
fn allow_late_belongs_on_a_resend_and_not_on_a_first_attempt() {
    for (flags, expected) in [
        (&[false, true][..], None),
        (&[false, false], Some(UnsafeDrawRetry)),
        (&[true], Some(NeedlessAllowLate)),
        (&[false], None),
    ] {
        let mut trace = Trace::new();
        let mut sent = send_draw(&mut trace, 2, flags[0]);
        let receipt = trace.commit_write(sent);
        if let Some(allows_late) = flags.get(1) {
            trace.lose_response(sent, receipt);
            sent = send_draw(&mut trace, 2, *allows_late);
        }
        trace.answer_request(sent, Some(Receipt { is_replay: flags.len() > 1, ..receipt }));
        assert_eq!(
            trace.finish_app(),
            Vec::from_iter(expected.map(|name| (Suspected, name, vec![0]))),
            "{flags:?}"
        );
    }
}

/// `Trace::list_findings` compares the findings of encoded records with those of whole requests.
#[test]
fn encoding_the_records_of_random_batches_changes_no_finding() {
    let mut names = BTreeSet::new();
    for seed in 0..300 {
        let (mut trace, mut random) = (Trace::new(), ChaCha8Rng::seed_from_u64(seed));
        let key_count = random.random_range(3..60);
        for _ in 0..30 {
            let round = (trace.now_us - START_US) / 3_000_000 + 1;
            let [start, end] = [(); 2].map(|()| random.random_range(0..=trace.record_count));
            match random.random_range(0..9) {
                0..3 => {
                    let records = Vec::from_iter((0..random.random_range(1..14)).map(|_| {
                        let key = random.random_range(0..key_count).to_string();
                        let id = random.random_range(0..20).to_string();
                        let draw = create_draw(&id, round + u64::from(random.random_bool(0.9)));
                        if random.random_bool(0.2) {
                            create_bet(&key, 1)
                        } else {
                            change_field(draw, "/key", json!(key))
                        }
                    }));
                    trace.save_records(None, &records);
                }
                3 => trace.commit_round(random.random_range(1..=round)),
                4 => trace.serve_read(
                    "/v1/draws",
                    0..trace.record_count,
                    &Vec::from_iter(start..trace.record_count),
                ),
                5 => {
                    let target = ["/v1/draws", "/v1/draws?key=1"][random.random_range(0..2)];
                    trace.serve_read(target, start.min(end)..end, &[])
                }
                6 if random.random() => trace.wait_for_draw(start, 3_000),
                6 => trace.serve_round("/public/latest", round),
                _ => trace.advance_time(
                    random.random_range(0..4_000) * if random.random_bool(0.05) { 30 } else { 1 },
                ),
            }
        }
        trace.list_live();
        names.extend(trace.finish_app().into_iter().map(|(_, name, _)| name));
    }
    assert_eq!(names, [RepeatedDrawId, Redraw, BetAfterDraw, AbandonedDraw].into());
}

#[test]
fn key_with_overlapping_hands_under_load_has_one_suspected_finding_and_its_ids_are_still_checked() {
    let mut trace = Trace::new();
    let create_other = |index: u32| change_field(create_draw("a", 3), "/key", json!(index.to_string()));
    trace.save_records(None, &Vec::from_iter((0..10_000).map(create_other)));
    for hand in 0..1_000 {
        trace.save_record(create_draw(&hand.to_string(), 3));
        trace.advance_time(1);
        trace.save_record(create_bet("t", hand));
    }
    trace.save_record(create_draw("999", 3));
    let mut findings = trace.finish_app();
    findings.sort_by_key(|(_, _, positions)| positions[0]);
    assert_eq!(findings, [(Suspected, Redraw, vec![10_004]), (Proven, RepeatedDrawId, vec![11_998, 12_000])]);
}

#[test]
fn page_with_a_key_prefix_does_not_show_that_the_draws_of_other_keys_are_ready() {
    let mut trace = Trace::new();
    trace.save_record(create_draw("a", 2));
    trace.serve_read("/v1/draws?key_prefix=other", 0..1, &[]);
    trace.advance_time(500);
    trace.save_record(create_bet("t", 1));
    assert_eq!(trace.exit_app(), [(Proven, BetAfterDraw, vec![0, 1])]);
}

#[test]
fn bounded_history_stops_growing_and_suspects_what_it_can_no_longer_prove() {
    check_long_history(HistoryStorage { directory: None, max_bytes: Some(20 << 20) }, 1_500_000);
}

#[test]
fn history_in_files_takes_bounded_memory_and_forgets_nothing() {
    let directory = tempfile::tempdir().unwrap();
    check_long_history(
        HistoryStorage { directory: Some(directory.path().to_owned()), max_bytes: None },
        120_000,
    );
}

fn check_long_history(storage: HistoryStorage, max_item_count: usize) {
    const WRITE_RECORD_COUNT: u64 = 10_000;
    let mut trace = Trace::new();
    trace.has_periodic_rounds = false;
    let mut checker = Checker::new(trace.settings.clone(), 1).with_history_storage(storage.clone());
    let mut check_entries = |trace: &mut Trace| {
        trace.entries.drain(..).for_each(|entry| checker.push_entry(entry));
        checker.advance_watermark(trace.now_us);
        (checker.count_history_items(), summarize_list(&checker.list_findings(None, true).0))
    };
    let save_late_bet = |trace: &mut Trace, key: &str, round| {
        let draw = change_field(create_draw(&format!("late {round}"), round), "/key", json!(key));
        let position = trace.save_records(None, &[draw]).first_position;
        trace.advance_time(100);
        trace.save_records(None, &[create_bet(key, round)]);
        trace.advance_time(100);
        trace.commit_round(round);
        vec![position, position + 1]
    };
    trace.save_records(None, &[create_draw("a", 1)]);
    let early_positions = save_late_bet(&mut trace, "early", 1);
    for round in 2..150 {
        let mut request = trace.create_write(None, &[create_draw("a", round)]);
        let records = &mut request.write.as_mut().unwrap().records;
        let template = RecordSummary { text: None, ..records.remove(0) };
        let keys = (0..WRITE_RECORD_COUNT).map(|index| format!("{round}/{index}"));
        records.extend(keys.map(|key| RecordSummary { key: Some(key.into()), ..template.clone() }));
        let sent = trace.send_request(request);
        trace.complete_write(sent);
        trace.commit_round(round);
        trace.advance_time(2_000);
        let (item_count, _) = check_entries(&mut trace);
        assert!(item_count < max_item_count, "item_count is {item_count} at round {round}");
    }
    let [forgotten_positions, new_positions] =
        [("t", 150), ("new", 151)].map(|(key, round)| save_late_bet(&mut trace, key, round));
    let repeated_draw = change_field(create_draw("a", 152), "/key", json!("105/0"));
    let repeated_position = trace.save_records(None, &[repeated_draw]).first_position;
    trace.save_records(None, &[change_field(create_draw("a", 152), "/key", json!("2/0"))]);
    let mut expected = vec![
        (Proven, BetAfterDraw, early_positions),
        (Proven, RepeatedDrawId, vec![3 + 103 * WRITE_RECORD_COUNT, repeated_position]),
        (Proven, BetAfterDraw, new_positions),
        // Its key has had an earlier draw.
        (Suspected, BetAfterDraw, forgotten_positions),
    ];
    let findings = check_entries(&mut trace).1;
    let old_findings = summarize_list(&checker.list_findings(Some("2/0"), true).0);
    match (storage.max_bytes, &old_findings[..]) {
        (Some(_), [forgotten_ids @ (Suspected, RepeatedDrawId, _)]) => {
            expected.insert(3, forgotten_ids.clone())
        }
        (None, _) => expected.insert(1, (Proven, RepeatedDrawId, vec![3, repeated_position + 1])),
        _ => panic!("old_findings={old_findings:?}"),
    }
    assert_eq!(findings, expected);
}

#[test]
fn one_finding_stands_for_the_needless_allow_late_of_further_keys() {
    let mut trace = Trace::new();
    let create_other = |index: u32| change_field(create_draw("a", 3), "/key", json!(index.to_string()));
    trace.save_records(None, &Vec::from_iter((0..10_000).map(create_other)));
    trace.change_request(|request| request.target = "/v1/records?allow_late=true".into());
    assert_eq!(trace.list_findings(None, true).0.suspected_counts, [(NeedlessAllowLate, 8_193)].into());
    assert_eq!(
        summarize_list(&trace.list_findings(Some("9999"), true).0),
        [(Suspected, NeedlessAllowLate, vec![])]
    );
}

#[test]
fn two_timely_draws_of_one_operation_are_only_suspected_if_both_are_used() {
    for (is_first_used, level) in [(true, Suspected), (false, Proven)] {
        let mut trace = Trace::new();
        (trace.has_periodic_rounds, trace.operation) = (false, Some("deal"));
        trace.save_record(create_draw("a", 1));
        trace.save_record(create_draw("b", 2));
        (u64::from(!is_first_used)..2).for_each(|position| trace.read_outcome(position));
        assert_eq!(trace.finish_app(), list_redraw(level));
    }
}
