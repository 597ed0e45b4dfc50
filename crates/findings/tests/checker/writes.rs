//! `duplicate_write` and `abandoned_write`.

use serde_json::json;
use wildgate_findings::FindingName::*;
use wildgate_trace::*;

use crate::trace::*;

fn lose_first_bets(amounts: &[u32]) -> (Trace, Receipt) {
    let mut trace = Trace::new();
    let receipt = trace.lose_records(Some("first"), &create_bets(amounts));
    (trace, receipt)
}

fn list_abandoned(level: Level) -> Summary {
    vec![(level, AbandonedWrite, vec![0])]
}

#[test]
fn retry_on_any_gateway_resolves_a_lost_write_at_any_time() {
    for (node, key, expected) in [
        (GATEWAY, "first", vec![]),
        (OTHER_GATEWAY, "first", vec![]),
        (GATEWAY, "other", list_abandoned(Proven)),
    ] {
        let (mut trace, receipt) = lose_first_bets(&[1]);
        assert_eq!(trace.finish_app(), list_abandoned(Proven));
        trace.node = node;
        trace.answer_retry(key, &create_bets(&[1]), receipt);
        assert_eq!(trace.finish_app(), expected, "{node} {key}");
    }
}

#[test]
fn refusal_of_a_reused_key_resolves_its_write() {
    let (mut trace, receipt) = lose_first_bets(&[1]);
    let sent = trace.send_write(Some("first"), &create_bets(&[2]));
    let (code, receipt) =
        (Some("idempotency_key_reused".into()), Some(Receipt { is_replay: true, ..receipt }));
    trace.end_request(sent, Response { status: Some(422), code, receipt, ..Response::default() });
    assert_eq!(trace.finish_app(), []);
}

#[test]
fn read_that_may_be_the_tests_leaves_an_abandoned_write_suspected() {
    for (target, positions, level) in [
        ("/v1/records?from=1", 1..3, Suspected),
        ("/v1/records?key=t", 0..3, Suspected),
        ("/v1/proofs/1", 1..2, Suspected),
        ("/v1/records?from=2", 2..3, Proven),
        ("/v1/records?key=u", 0..3, Proven),
        ("/v1/records?kind=chat", 0..3, Proven),
        ("/v1/draws", 0..3, Proven),
    ] {
        let (mut trace, _) = lose_first_bets(&[1, 2]);
        trace.save_record(create_bet("u", 3));
        trace.node = OTHER_GATEWAY;
        trace.serve_read(target, positions, &[]);
        assert_eq!(trace.finish_app(), [(level, AbandonedWrite, vec![0, 1])], "{target}");
    }
}

#[test]
fn only_a_read_with_its_operation_is_certainly_the_writers_lookup() {
    for (operation, expected) in [
        (Some("bet"), vec![]),
        (Some("recovery"), list_abandoned(Suspected)),
        (None, list_abandoned(Suspected)),
    ] {
        let mut trace = Trace::new();
        trace.operation = Some("bet");
        trace.lose_records(Some("first"), &create_bets(&[1]));
        trace.operation = operation;
        trace.read_page("", 0);
        assert_eq!(trace.finish_app(), expected, "{operation:?}");
    }
}

#[test]
fn write_that_is_still_being_retried_is_only_suspected() {
    let (mut trace, receipt) = lose_first_bets(&[1]);
    assert_eq!(trace.list_findings(None, false), (Default::default(), true));
    for pause_ms in [1_000, 2_000, 4_000, 8_000] {
        trace.advance_time(pause_ms);
        assert_eq!(trace.exit_app(), list_abandoned(Suspected));
        let sent = trace.send_write(Some("first"), &create_bets(&[1]));
        trace.advance_time(29_000);
        assert_eq!(trace.list_findings(None, false), (Default::default(), true));
        trace.lose_response(sent, Receipt { is_replay: true, ..receipt });
    }
    trace.advance_time(23_000);
    assert_eq!(trace.list_live(), list_abandoned(Suspected));
    trace.advance_time(2_000);
    assert!(!trace.list_findings(None, false).1);
    assert_eq!(trace.list_live(), list_abandoned(Proven));
}

#[test]
fn retry_after_is_no_pause_of_the_app() {
    let (mut trace, _) = lose_first_bets(&[1]);
    let sent = trace.send_write(Some("first"), &create_bets(&[1]));
    trace.refuse_request(sent, 5);
    trace.advance_time(6_000);
    assert_eq!(trace.exit_app(), list_abandoned(Suspected));
    assert_eq!(trace.finish_app(), list_abandoned(Proven));
}

#[test]
fn retry_that_is_answered_before_the_first_attempt_ends_resolves_it() {
    let mut trace = Trace::new();
    let sent = trace.send_write(Some("first"), &create_bets(&[1]));
    let receipt = trace.commit_write(sent);
    trace.answer_retry("first", &create_bets(&[1]), receipt);
    trace.advance_time(20_000);
    trace.lose_response(sent, receipt);
    assert_eq!(trace.finish_app(), []);
}

#[test]
fn attempt_that_a_paused_gateway_reads_after_its_retry_is_not_lost() {
    let mut trace = Trace::new();
    trace.node = OTHER_GATEWAY;
    let receipt = trace.save_records(Some("first"), &create_bets(&[1]));
    trace.node = GATEWAY;
    let sent = trace.send_write(Some("first"), &create_bets(&[1]));
    trace.change_request(|request| request.max_age_us = 5_000_000);
    trace.disconnect_request(sent);
    trace.report_saved(sent, Receipt { is_replay: true, ..receipt });
    assert_eq!(trace.finish_app(), []);
}

#[test]
fn timeout_is_abandoned_unlike_a_cancellation_and_names_only_a_fault_that_caused_it() {
    for (wait_ms, attempt_count, effect, expected) in [
        (5_000, 1, FaultEffect::DelaysCommits, vec![Some("other".into())]),
        (5_000, 1, FaultEffect::DelaysRounds, vec![None]),
        (800, 1, FaultEffect::DelaysCommits, vec![Some("other".into())]),
        (800, 1, FaultEffect::DelaysRounds, vec![]),
        (300, 1, FaultEffect::DelaysCommits, vec![]),
        (300, 4, FaultEffect::DelaysRounds, vec![None]),
    ] {
        let mut trace = Trace::new();
        trace.start_fault("other", effect);
        let attempts = Vec::from_iter((0..attempt_count).map(|_| {
            let sent = trace.send_write(Some("first"), &create_bets(&[1]));
            trace.advance_time(wait_ms);
            trace.disconnect_request(sent);
            sent
        }));
        let receipt = trace.commit_write(attempts[0]);
        trace.report_saved(attempts[0], receipt);
        assert_eq!(trace.list_faults(), expected, "wait_ms={wait_ms} {effect:?}");
    }
}

#[test]
fn brief_attempt_is_a_cancellation_although_a_fault_holds_it() {
    for (wait_ms, expected) in [(300, vec![]), (500, list_abandoned(Proven))] {
        let mut trace = Trace::new();
        let sent = trace.send_write(Some("first"), &create_bets(&[1]));
        trace.advance_time(wait_ms);
        trace.end_request(
            sent,
            Response { delivery: Delivery::Lost, fault: Some(FAULT_ID), ..Response::default() },
        );
        let receipt = trace.commit_write(sent);
        trace.report_saved(sent, receipt);
        assert_eq!(trace.finish_app(), expected);
    }
}

#[test]
fn brief_attempt_is_a_cancellation_although_a_fault_delays_its_receipt() {
    // After the delay, only another fault can have ended the attempt with a receipt.
    for (wait_ms, expected) in [(50, vec![]), (101, list_abandoned(Proven))] {
        let mut trace = Trace::new();
        let sent = trace.send_write(Some("first"), &create_bets(&[1]));
        let receipt = trace.commit_write(sent);
        trace.add_entry(GATEWAY, Event::Saved { request: sent.1, receipt, receipt_delay_ms: 100 });
        trace.advance_time(wait_ms);
        trace.lose_response(sent, receipt);
        assert_eq!(trace.finish_app(), expected, "wait_ms={wait_ms}");
    }
}

#[test]
fn duplicate_needs_every_record_again() {
    let list_findings = |lost: &[u32], copies: &[u32]| {
        let (mut trace, _) = lose_first_bets(lost);
        trace.node = OTHER_GATEWAY;
        trace.save_records(Some("second"), &create_bets(copies));
        trace.read_page("", 0);
        trace.finish_app()
    };
    assert_eq!(list_findings(&[1, 2], &[2, 9, 1]), [(Proven, DuplicateWrite, vec![0, 1, 2, 4])]);
    assert_eq!(list_findings(&[1, 2], &[1]), [(Suspected, AbandonedWrite, vec![0, 1])]);
    assert_eq!(list_findings(&[1, 1], &[1]), [(Suspected, AbandonedWrite, vec![0, 1])]);
}

#[test]
fn equal_record_is_no_duplicate_if_the_write_gets_its_receipt_or_after_a_minute() {
    let (mut trace, receipt) = lose_first_bets(&[1]);
    trace.save_record(create_bet("t", 1));
    assert_eq!(trace.list_findings(None, false), (Default::default(), true));
    assert_eq!(trace.exit_app(), [(Proven, DuplicateWrite, vec![0, 1])]);
    trace.answer_retry("first", &create_bets(&[1]), receipt);
    assert_eq!(trace.finish_app(), []);

    let (mut trace, _) = lose_first_bets(&[1]);
    trace.advance_time(61_000);
    trace.save_record(create_bet("t", 1));
    assert_eq!(trace.finish_app(), list_abandoned(Proven));
}

#[test]
fn each_lost_attempt_without_a_key_is_a_duplicate() {
    let mut trace = Trace::new();
    (0..3).for_each(|_| _ = trace.lose_records(None, &create_bets(&[1])));
    trace.save_records(None, &create_bets(&[1]));
    let expected = [0, 1, 2].map(|position| (Proven, DuplicateWrite, vec![position, position + 1]));
    assert_eq!(trace.finish_app(), expected);
}

#[test]
fn page_in_between_leaves_a_duplicate_suspected_unlike_a_stream() {
    for (has_page, level) in [(true, Suspected), (false, Proven)] {
        let mut trace = Trace::new();
        let stream = trace.send_read("/v1/records/stream");
        trace.lose_records(Some("first"), &create_bets(&[1]));
        trace.serve_events(stream, 0..1);
        if has_page {
            trace.read_page("&key=t", 0);
        }
        trace.save_record(create_bet("t", 1));
        assert_eq!(trace.finish_app(), [(level, DuplicateWrite, vec![0, 1])]);
    }
}

#[test]
fn operation_decides_a_duplicate_beside_a_spectator() {
    for (operation, data, expected) in [
        ("payout", 1, (Proven, DuplicateWrite, vec![0, 1])),
        ("payout", 2, (Proven, DuplicateWrite, vec![0, 1])),
        ("other payout", 1, (Suspected, AbandonedWrite, vec![0])),
    ] {
        let mut trace = Trace::new();
        trace.operation = Some("payout");
        trace.lose_records(Some("first"), &create_bets(&[1]));
        trace.operation = None;
        trace.read_page("", 0);
        trace.operation = Some(operation);
        trace.save_record(create_bet("t", data));
        assert_eq!(trace.finish_app(), [expected]);
    }
}

/// As with `save_late` or `hold_write`.
#[test]
fn duplicate_can_overtake_its_original_beside_a_spectator() {
    let mut trace = Trace::new();
    let sent = trace.send_write(Some("held"), &create_bets(&[1]));
    trace.end_request(sent, Response { status: Some(504), fault: Some(FAULT_ID), ..Response::default() });
    trace.read_page("", 0);
    trace.save_record(create_bet("t", 1));
    trace.advance_time(300_000);
    trace.read_page("", 0);
    let receipt = trace.commit_write(sent);
    trace.report_saved(sent, receipt);
    trace.read_page("", 0);
    assert_eq!(trace.exit_app(), [(Proven, DuplicateWrite, vec![0, 1])]);
    let expected = [0, 1].map(|position| {
        format!(r#"{{"position":{position},"height":{},"kind":"bet","key":"t","data":1}}"#, position + 1)
    });
    assert_eq!(trace.list_findings(None, true).0.findings[0].records, expected);
}

#[test]
fn heartbeats_are_only_suspected() {
    for (earlier_count, later_count, name) in
        [(1, 0, AbandonedWrite), (1, 1, DuplicateWrite), (0, 2, DuplicateWrite)]
    {
        let (mut trace, heartbeat) = (Trace::new(), json!({"kind": "heartbeat", "data": 0}));
        for index in 0..=earlier_count + later_count {
            match index == earlier_count {
                true => trace.lose_records(None, std::slice::from_ref(&heartbeat)),
                false => trace.save_record(heartbeat.clone()),
            };
            trace.advance_time(1_000);
        }
        let findings = trace.finish_app();
        assert!(matches!(&findings[..], [(Suspected, other, _)] if *other == name), "{findings:?}");
    }
}

#[test]
fn write_that_another_with_its_kind_and_key_may_replace_is_only_suspected() {
    for (kind, other_key, operation, level) in [
        ("heartbeat", "house", None, Suspected),
        ("heartbeat", "other", None, Proven),
        ("heartbeat", "house", Some("beat"), Proven),
        ("bet", "house", None, Proven),
    ] {
        for lost_index in 0..2 {
            let mut trace = Trace::new();
            for index in 0..2 {
                let create_record = |key| json!({"kind": kind, "key": key, "data": index});
                trace.operation = operation.filter(|_| index == lost_index);
                match index == lost_index {
                    true => trace.lose_records(None, &[create_record("house")]),
                    false => trace.save_record(create_record(other_key)),
                };
                trace.advance_time(1_000);
            }
            let expected = [(level, AbandonedWrite, vec![lost_index])];
            assert_eq!(trace.finish_app(), expected, "{kind} {other_key} {operation:?}");
        }
    }
}

#[test]
fn copy_of_a_replaceable_record_is_a_duplicate_but_not_abandoned() {
    for (is_concurrent, level) in [(false, Proven), (true, Suspected)] {
        let (mut trace, create_payout) = (Trace::new(), |data| json!({"kind": "payout", "data": data}));
        trace.save_record(create_payout(0));
        let sent = trace.send_write(None, &[create_payout(1)]);
        let receipt = trace.commit_write(sent);
        trace.advance_time(2_000);
        is_concurrent.then(|| trace.save_record(create_payout(1)));
        trace.disconnect_request(sent);
        trace.report_saved(sent, receipt);
        (!is_concurrent).then(|| trace.save_record(create_payout(1)));
        assert_eq!(trace.finish_app(), [(level, DuplicateWrite, vec![1, 2])]);
    }
}

#[test]
fn equal_record_before_a_crash_or_a_timeout_is_only_suspected() {
    for (is_crash, is_concurrent, level) in
        [(true, true, Suspected), (false, true, Suspected), (true, false, Proven), (false, false, Proven)]
    {
        let mut trace = Trace::new();
        let sent = trace.send_write(Some("first"), &create_bets(&[1]));
        let receipt = trace.commit_write(sent);
        trace.node = OTHER_GATEWAY;
        trace.advance_time(2_000);
        if is_concurrent {
            trace.save_record(create_bet("t", 1));
        }
        if is_crash {
            trace.start_gap(GATEWAY, GapCause::Crash)
        } else {
            trace.disconnect_request(sent)
        }
        if !is_concurrent {
            trace.save_record(create_bet("t", 1));
        }
        if is_crash {
            trace.report_batch(sent, receipt)
        } else {
            trace.report_saved(sent, receipt)
        }
        trace.add_entry(GATEWAY, Event::GapEnd { cause: GapCause::Crash });
        trace.read_page("", 0);
        assert_eq!(trace.finish_app(), [(level, DuplicateWrite, vec![0, 1])], "is_crash={is_crash}");
    }
}

#[test]
fn write_in_flight_at_a_crash_is_judged_if_it_was_saved() {
    for (is_saved, is_read, expected) in [
        (true, false, list_abandoned(Proven)),
        (true, true, list_abandoned(Suspected)),
        (false, false, vec![]),
    ] {
        let mut trace = Trace::new();
        let sent = trace.send_write(Some("first"), &create_bets(&[1]));
        let receipt = trace.commit_write(sent);
        trace.start_fault("crash", FaultEffect::CrashesGateway);
        trace.start_gap(GATEWAY, GapCause::Crash);
        assert_eq!(trace.exit_app(), [(Suspected, AbandonedWrite, vec![])]);
        trace.node = OTHER_GATEWAY;
        for _ in 0..20 {
            trace.serve_read("/v1/records", u64::from(!is_read)..2, &[]);
            trace.advance_time(5_000);
        }
        if is_saved {
            trace.report_batch(sent, receipt);
        }
        trace.add_entry(GATEWAY, Event::GapEnd { cause: GapCause::Crash });
        assert_eq!(trace.finish_app(), expected);
        assert!(trace.list_faults().iter().all(|fault| fault.as_deref() == Some("crash")));
    }
}

#[test]
fn equal_write_with_a_receipt_does_not_locate_an_interrupted_one() {
    let mut trace = Trace::new();
    let [_, answered] = ["first", "second"].map(|key| trace.send_write(Some(key), &create_bets(&[1])));
    let receipt = trace.complete_write(answered);
    trace.start_gap(GATEWAY, GapCause::Crash);
    trace.report_batch(answered, receipt);
    trace.add_entry(GATEWAY, Event::GapEnd { cause: GapCause::Crash });
    assert_eq!(trace.finish_app(), []);
}

#[test]
fn outage_leaves_an_abandoned_write_suspected_while_a_backoff_may_last() {
    for cause in [GapCause::Crash, GapCause::Pause] {
        let (mut trace, _) = lose_first_bets(&[1]);
        trace.add_gap(GATEWAY, cause, 15_000);
        trace.advance_time(20_000);
        assert_eq!(trace.exit_app(), list_abandoned(Suspected));
        assert_eq!(trace.finish_app(), list_abandoned(Proven));
    }
    let (mut trace, _) = lose_first_bets(&[1]);
    trace.advance_time(3_000);
    trace.start_gap(GATEWAY, GapCause::Crash);
    assert_eq!(trace.exit_app(), list_abandoned(Proven), "the app had given up before the crash");
}

#[test]
fn outage_hides_no_retry_once_the_gateway_refuses_them() {
    let (mut trace, _) = lose_first_bets(&[1]);
    trace.start_gap(GATEWAY, GapCause::Crash);
    assert_eq!(trace.finish_app(), list_abandoned(Suspected));
    trace.refuse_records(Some("other"), &create_bets(&[2]));
    assert_eq!(trace.finish_app(), list_abandoned(Proven));
}

#[test]
fn silent_gateway_may_have_answered_a_retry() {
    let (mut trace, _) = lose_first_bets(&[1]);
    trace.advance_time(3_000);
    trace.start_gap(OTHER_GATEWAY, GapCause::Pause);
    assert_eq!(trace.finish_app(), list_abandoned(Suspected));
    trace.add_entry(OTHER_GATEWAY, Event::GapEnd { cause: GapCause::Pause });
    assert_eq!(trace.exit_app(), list_abandoned(Proven));
}

#[test]
fn receipt_after_a_half_close_leaves_both_findings_suspected() {
    for (has_copy, expected) in
        [(false, list_abandoned(Suspected)), (true, vec![(Suspected, DuplicateWrite, vec![0, 1])])]
    {
        let mut trace = Trace::new();
        let sent = trace.send_write(Some("first"), &create_bets(&[1]));
        trace.advance_time(2_000);
        trace.end_request(sent, Response { delivery: Delivery::Unknown, ..Response::default() });
        let receipt = trace.commit_write(sent);
        trace.report_saved(sent, receipt);
        if has_copy {
            trace.save_record(create_bet("t", 1));
        }
        assert_eq!(trace.finish_app(), expected);
    }
}

#[test]
fn stream_that_may_be_closed_leaves_an_abandoned_write_suspected() {
    for (delivery, level) in
        [(Delivery::Sent, Suspected), (Delivery::Unknown, Suspected), (Delivery::Lost, Proven)]
    {
        let mut trace = Trace::new();
        let (_, request) = trace.send_read("/v1/records/stream");
        trace.lose_records(Some("first"), &create_bets(&[1]));
        trace.add_entry(GATEWAY, Event::Events { request, positions: 0..1, delivery });
        assert_eq!(trace.finish_app(), list_abandoned(level));
    }
}

#[test]
fn retry_that_is_open_when_its_machine_is_lost_leaves_a_duplicate_suspected() {
    for (cause, level, unchecked_count) in
        [(GapCause::LostEntries, Suspected, 1), (GapCause::Crash, Proven, 0)]
    {
        let (mut trace, _) = lose_first_bets(&[1]);
        trace.send_write(Some("first"), &create_bets(&[1]));
        trace.start_gap(GATEWAY, cause);
        trace.node = OTHER_GATEWAY;
        trace.save_record(create_bet("t", 1));
        assert_eq!(trace.finish_app(), [(level, DuplicateWrite, vec![0, 1])]);
        assert_eq!(trace.list_findings(Some("other"), true).0.unchecked_request_count, unchecked_count);
    }
}

#[test]
fn time_after_the_apps_exit_does_not_make_a_write_abandoned() {
    let (mut trace, _) = lose_first_bets(&[1]);
    trace.add_entry(Node::Supervisor, Event::AppExit);
    assert_eq!(trace.finish_app(), list_abandoned(Suspected));
    trace.save_record(create_bet("u", 2));
    assert_eq!(trace.finish_app(), list_abandoned(Proven), "the app had not exited");
}

#[test]
fn failure_of_its_test_while_the_app_may_retry_leaves_a_write_suspected() {
    for (failed_key, delay_ms, level) in [("t", 100, Suspected), ("t", 1_300, Proven), ("other", 100, Proven)]
    {
        let (mut trace, _) = lose_first_bets(&[1]);
        trace.advance_time(delay_ms);
        for key in ["t", "other"] {
            let (keys, is_failed) = (vec![key.into()], key == failed_key);
            trace.add_entry(
                Node::Supervisor,
                Event::Test { name: key.into(), keys, duration_ms: 5_000, is_failed },
            );
        }
        trace.advance_time(5_000);
        assert_eq!(trace.finish_app(), list_abandoned(level), "failed_key={failed_key}, delay_ms={delay_ms}");
    }
}

#[test]
fn step_of_the_wall_clock_changes_no_verdict_on_a_write() {
    for unix_ms in [0, 3_600_000] {
        let (mut trace, _) = lose_first_bets(&[1]);
        trace.add_entry(Node::Supervisor, Event::Clock { unix_ms });
        trace.advance_time(1_000);
        assert_eq!(trace.list_live(), []);
        assert_eq!(trace.finish_app(), list_abandoned(Proven));
        assert_eq!(trace.list_findings(None, true).0.findings[0].time_unix_ms, Some(5_000));
    }
}

#[test]
fn finding_has_its_requests_and_is_selected_by_key() {
    let mut trace = Trace::with_settings(json!({"ignore_kinds": ["heartbeat"]}));
    let heartbeat = json!({"kind": "heartbeat", "key": "house", "data": 0});
    trace.lose_records(Some("only ignored"), std::slice::from_ref(&heartbeat));
    let mut records = vec![heartbeat, create_bet("table/1", "é".repeat(600))];
    records.extend(create_bets(&[1, 2, 3]));
    trace.advance_time(10);
    trace.lose_records(Some("first"), &records);
    assert_eq!(trace.list_findings(Some("table/*"), false), (Default::default(), true));
    assert_eq!(trace.list_findings(Some("table/"), false), (Default::default(), false));
    let expected_requests = [3, 1].map(|age| trace.entries[trace.entries.len() - age].clone());
    trace.add_entry(
        Node::Supervisor,
        Event::Test {
            name: "test_bet".into(),
            keys: vec!["table/*".into()],
            duration_ms: 5,
            is_failed: false,
        },
    );
    trace.advance_time(1_200);
    let findings = trace.list_findings(None, false).0.findings;
    assert_eq!(trace.list_findings(Some("table/1"), false).0.findings, findings);
    assert_eq!(trace.list_findings(Some("t"), false).0.findings, findings, "the key of a later record");
    let [finding] = &findings[..] else { panic!("{findings:?}") };
    let labels = [&finding.key, &finding.kind, &finding.idempotency_key, &finding.fault, &finding.test]
        .map(Option::as_deref);
    assert_eq!(labels, ["table/1", "bet", "first", "selecting", "test_bet"].map(Some));
    assert_eq!((&finding.positions[..], finding.time_unix_ms), (&[2, 3, 4, 5][..], Some(5_010)));
    assert!((999..=1_000).contains(&finding.records[0].len()) && finding.records.len() == 3);
    assert_eq!(finding.records[1], r#"{"position":3,"height":2,"kind":"bet","key":"t","data":1}"#);
    assert_eq!(finding.requests, expected_requests);
}

#[test]
fn list_counts_the_findings_beyond_its_limit() {
    let mut trace = Trace::new();
    for index in 0..311 {
        trace.lose_records(None, &create_bets(&[index]));
        trace.save_record(create_bet("t", index));
    }
    let (list, _) = trace.list_findings(None, true);
    assert_eq!((list.findings.len(), list.finding_counts), (100, [(DuplicateWrite, 311)].into()));
}
