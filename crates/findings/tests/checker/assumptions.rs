//! A proven finding that a correct app can get names what it assumes, and the remedy that it names removes it.

use serde_json::{Value, json};
use wildgate_findings::FindingName::{self, *};
use wildgate_trace::*;

use crate::trace::*;

/// `run_app` gets the operations of its tasks.
fn check_remedy(
    name: FindingName,
    remedy: &str,
    settings: Option<Value>,
    run_app: impl Fn(&mut Trace, &[Option<&'static str>]),
) {
    let mut trace = Trace::new();
    run_app(&mut trace, &[None; 10]);
    trace.finish_app();
    let findings = trace.list_findings(None, true).0.findings;
    let [finding] = &findings[..] else { panic!("{findings:?}") };
    let assumption = finding.get_event().split_once(". This assumes that ").unwrap_or_default().1;
    assert!(finding.name == name && assumption.contains(remedy), "{finding:?}");

    let operations =
        ["0", "1", "2", "3", "4", "5", "6", "7", "8", "9"].map(|name| settings.is_none().then_some(name));
    let mut trace = Trace::with_settings(settings.unwrap_or(json!({})));
    run_app(&mut trace, &operations);
    assert!(trace.finish_app().iter().all(|(level, ..)| *level == Suspected), "name={name}");
}

#[test]
fn bet_on_the_next_hand_needs_a_scope() {
    check_remedy(BetAfterDraw, "scope", Some(json!({"scope": "/hand"})), |trace, _| {
        trace.save_record(change_field(create_draw("a", 2), "/data", json!({"hand": 1})));
        trace.save_record(create_bet("t", json!({"hand": 2})));
    });
}

#[test]
fn heartbeats_without_retries_need_ignore_kinds() {
    for (name, copy_count) in [(AbandonedWrite, 0), (DuplicateWrite, 1)] {
        check_remedy(name, "ignore_kinds", Some(json!({"ignore_kinds": ["heartbeat"]})), |trace, _| {
            let heartbeat = json!({"kind": "heartbeat", "key": "t", "data": {}});
            trace.lose_records(None, std::slice::from_ref(&heartbeat));
            (0..copy_count).for_each(|_| _ = trace.save_record(heartbeat.clone()));
        });
    }
}

#[test]
fn lookup_after_an_equal_record_of_another_player_needs_operations() {
    check_remedy(DuplicateWrite, "Wildgate-Operation", None, |trace, operations| {
        trace.operation = operations[0];
        trace.lose_records(Some("ana"), &create_bets(&[1]));
        trace.operation = operations[1];
        trace.save_records(Some("ben"), &create_bets(&[1]));
        trace.operation = None;
        trace.read_page("&key=t", 0);
    });
}

#[test]
fn tasks_that_share_a_key_and_give_up_need_operations() {
    check_remedy(RetryStorm, "Wildgate-Operation", None, |trace, operations| {
        for operation in operations {
            trace.operation = *operation;
            trace.refuse_records(Some("open"), &create_bets(&[1]));
            trace.advance_time(70);
        }
        trace.advance_time(300);
        trace.save_records(Some("open"), &create_bets(&[1]));
    });
}

#[test]
fn claims_of_several_instances_are_no_proven_storm() {
    for (has_own_record, has_final_answer) in [(true, false), (false, true)] {
        let mut trace = Trace::new();
        let create_claim = |index: u32| create_bets(&[if has_own_record { index % 3 } else { 0 }]);
        for index in 0..12 {
            trace.refuse_records(Some("claim"), &create_claim(index));
            trace.advance_time(340);
            trace.connection += 1;
        }
        trace.save_records(Some("claim"), &create_claim(0));
        if has_final_answer {
            let sent = trace.send_write(Some("claim"), &create_claim(1));
            trace.end_request(sent, Response { status: Some(422), ..Response::default() });
        }
        assert_eq!(trace.finish_app(), [(Suspected, RetryStorm, vec![])], "has_own_record={has_own_record}");
    }
}

#[test]
fn operation_repeats_a_write_only_with_its_kind_and_key_and_without_its_retry() {
    for (key, is_retried, expected) in [
        ("wallet", true, vec![]),
        ("wallet", false, vec![(Proven, AbandonedWrite, vec![0])]),
        ("t", true, vec![(Suspected, DuplicateWrite, vec![0, 1])]),
        ("t", false, vec![(Proven, DuplicateWrite, vec![0, 1])]),
    ] {
        let mut trace = Trace::new();
        trace.operation = Some("stake");
        let receipt = trace.lose_records(Some("first"), &[create_bet(key, 1)]);
        trace.save_record(create_bet("t", 2));
        is_retried.then(|| trace.answer_retry("first", &[create_bet(key, 1)], receipt));
        assert_eq!(trace.finish_app(), expected, "{key} {is_retried}");
    }
}

#[test]
fn equal_draws_whose_outcomes_come_from_an_export_need_operations() {
    check_remedy(Redraw, "Wildgate-Operation", None, |trace, operations| {
        trace.operation = operations[0];
        trace.save_record(create_draw("a", 2));
        trace.advance_time(10_000);
        trace.operation = operations[1];
        trace.save_record(create_draw("b", 6));
    });
}
