use proptest::prelude::*;
use serde_json::{Value, json};
use wildgate_findings::FindingName::*;
use wildgate_findings::{
    FaultEffect, FaultSpan, LossCause, Observation, ReadCursor, ReadFilter, Refusal, RefusedRequest,
};
use wildgate_payload::LabelFilter;
use wildgate_types::{Height, Peer, ValidatorIndex};

use crate::network::*;

fn create_bets(amounts: &[u32]) -> Vec<Value> {
    amounts.iter().map(|amount| create_bet("t", *amount)).collect()
}

fn lose_first_bets(amounts: &[u32]) -> Network {
    let mut network = Network::new();
    network.lose_records("first", &create_bets(amounts));
    network
}

#[test]
fn lost_write_is_resolved_by_a_retry_or_by_a_read_of_that_write() {
    let list_findings = |resolve: &dyn Fn(&mut Network)| {
        let mut network = lose_first_bets(&[1, 2]);
        network.save_record(create_bet("u", 3));
        resolve(&mut network);
        network.finish_app()
    };
    let (abandoned, validator) = ([(AbandonedWrite, vec![0, 1])], Peer::Validator(ValidatorIndex(2)));
    assert_eq!(list_findings(&|network| network.answer_retry("first")), []);
    assert_eq!(list_findings(&|network| network.answer_retry("other")), abandoned);
    for node in [GATEWAY, OTHER_GATEWAY, validator] {
        assert_eq!(list_findings(&|network| _ = network.read_page(node, None, 1, false)), []);
        assert_eq!(list_findings(&|network| _ = network.read_page(node, Some("t"), 0, false)), []);
        assert_eq!(list_findings(&|network| _ = network.read_page(node, None, 2, false)), abandoned);
        assert_eq!(list_findings(&|network| _ = network.read_page(node, Some("u"), 0, false)), abandoned);
        assert_eq!(list_findings(&|network| _ = network.read_page(node, None, 0, true)), abandoned);
    }
    // Keys are scoped to a gateway.
    let answer = Observation::RetryAnswered { key_hash: hash_key("first") };
    assert_eq!(
        list_findings(&|network| network.get_observer(OTHER_GATEWAY).record_observation(answer.clone(), 0)),
        abandoned
    );
}

#[test]
fn late_retry_or_read_withdraws_the_finding() {
    let resolutions: [fn(&Network); 2] =
        [|network| network.answer_retry("first"), |network| network.read_back(0)];
    for resolve in resolutions {
        let mut network = lose_first_bets(&[1]);
        network.advance_time(300_000);
        assert_eq!(network.exit_app(), [(AbandonedWrite, vec![0])]);
        resolve(&network);
        network.advance_time(300_000);
        assert_eq!(network.exit_app(), []);
    }
}

#[test]
fn write_that_is_still_being_retried_is_not_abandoned() {
    let mut network = lose_first_bets(&[1]);
    for pause_ms in [1_000, 2_000, 4_000, 8_000] {
        network.advance_time(pause_ms);
        let (list, _) = network.list_findings(None, true);
        // An exit leaves open whether the app would have retried.
        assert_eq!((list.unchecked_request_count, summarize_list(list)), (1, vec![]));
        assert_eq!(network.list_findings(None, false), (Default::default(), true));
        network.observe(Observation::RetryLost {
            attempt: network.create_attempt("first", 0),
            was_withheld: false,
        });
    }
    network.observe(Observation::RetryWithheld { key_hash: hash_key("first") });
    network.advance_time(29_000);
    let (list, _) = network.list_findings(None, true);
    assert_eq!((list.unchecked_request_count, summarize_list(list)), (1, vec![]));
    network.observe(Observation::RetryLost {
        attempt: network.create_attempt("first", 29_000),
        was_withheld: true,
    });
    network.advance_time(25_000);
    assert_eq!(network.exit_app(), [(AbandonedWrite, vec![0])]);
}

#[test]
fn retry_that_is_answered_before_the_first_attempt_ends_resolves_it() {
    let mut network = Network::new();
    network.answer_retry("first");
    network.advance_time(20_000);
    network.lose_records("first", &create_bets(&[1]));
    assert_eq!(network.finish_app(), []);
}

#[test]
fn timeout_is_abandoned_and_names_only_a_fault_that_caused_it() {
    let list_faults = |wait_ms, effect, times| {
        let mut network = Network::new();
        network.faults.push(FaultSpan { id: 2, description: "other".into(), effect, times });
        network.advance_time(10_000);
        let attempt = network.create_attempt("first", wait_ms);
        let receipt = network.save_records("first", &create_bets(&[1]));
        network.observe(Observation::ReceiptLost { attempt, receipt, cause: LossCause::Disconnect });
        network.list_faults()
    };
    assert_eq!(list_faults(5_000, Some(FaultEffect::DelaysCommits), 4_000..=11_000), [Some("other".into())]);
    assert_eq!(list_faults(5_000, Some(FaultEffect::DelaysCommits), 9_900..=11_000), [None]);
    assert_eq!(list_faults(5_000, Some(FaultEffect::DelaysRounds), 0..=11_000), [None]);
    assert_eq!(list_faults(5_000, None, 0..=11_000), [None]);
    assert_eq!(list_faults(50, None, 0..=0), [], "the request was cancelled");
}

#[test]
fn duplicate_needs_every_record_again_before_a_lookup() {
    let list_findings = |lost: &[u32], copies: &[u32]| {
        let mut network = lose_first_bets(lost);
        network.save_records("second", &create_bets(copies));
        network.read_back(0);
        network.exit_app()
    };
    assert_eq!(list_findings(&[1, 2], &[2, 9, 1]), [(DuplicateWrite, vec![0, 1, 2, 4])]);
    assert_eq!(list_findings(&[1, 2], &[1]), []);
    assert_eq!(list_findings(&[1, 1], &[1]), []);

    let mut network = Network::new();
    network.save_record(create_bet("t", 1));
    network.lose_records("first", &create_bets(&[1]));
    network.read_back(1);
    network.save_record(create_bet("t", 1));
    network.advance_time(300_000);
    assert_eq!(network.exit_app(), []);
}

#[test]
fn duplicate_can_overtake_its_held_original() {
    let mut network = Network::new();
    let attempt = network.create_attempt("held", 0);
    network.save_record(create_bet("t", 1));
    let receipt = network.save_records("held", &create_bets(&[1]));
    network.observe(Observation::ReceiptLost { attempt, receipt, cause: LossCause::Fault(FAULT_ID) });
    assert_eq!(network.exit_app(), [(DuplicateWrite, vec![0, 1])]);
    let expected = [0, 1].map(|position| {
        format!(r#"{{"position":{position},"height":{},"kind":"bet","key":"t","data":1}}"#, position + 1)
    });
    assert_eq!(network.list_findings(None, true).0.findings[0].records, expected);
}

#[test]
fn stream_resolves_a_write_and_hides_no_duplicate() {
    for key in [None, Some("t")] {
        let mut network = Network::new();
        network.open_stream(key);
        network.lose_records("first", &create_bets(&[1]));
        network.lose_records("confirmed by the stream", &create_bets(&[2]));
        network.advance_time(1_000);
        network.save_record(create_bet("t", 1));
        network.close_streams();
        assert_eq!(network.finish_app(), [(DuplicateWrite, vec![0, 2])]);
    }
}

#[test]
fn polling_consumer_hides_no_duplicate_and_a_lookup_beside_it_counts() {
    for (key, has_cursor) in [(None, true), (Some("t"), true), (Some("t"), false)] {
        for (interval_ms, has_lookup) in [(0, false), (200, false), (1_000, false), (200, has_cursor)] {
            let (mut network, mut position) = (Network::new(), 0);
            let mut poll_log = |network: &mut Network, poll_count| {
                for _ in 0..poll_count {
                    let entry_end = network.read_page(GATEWAY, key, position, false);
                    position = if has_cursor { entry_end } else { 0 };
                    network.advance_time(interval_ms);
                }
            };
            network.save_record(create_bet("t", 0));
            poll_log(&mut network, 4);
            network.advance_time(1);
            network.lose_records("first", &create_bets(&[1]));
            poll_log(&mut network, 1);
            if has_lookup {
                network.read_page(GATEWAY, key, 0, false);
            }
            network.save_record(create_bet("t", 1));
            poll_log(&mut network, 3);
            let expected = if has_lookup { vec![] } else { vec![(DuplicateWrite, vec![1, 2])] };
            assert_eq!(network.exit_app(), expected, "{key:?} {has_cursor} {interval_ms}");
        }
    }
}

#[test]
fn writer_that_reads_its_key_around_each_attempt_does_not_follow_the_log() {
    let (mut network, bet) = (Network::new(), create_bet("t", 1));
    let read_key = |network: &mut Network| {
        network.advance_time(50);
        network.read_short_pages("t");
    };
    for index in 0..8 {
        read_key(&mut network);
        for _ in 0..(if index == 0 { 4 } else { 0 }) {
            network.get_observer(GATEWAY).observe_deferral(None, &[parse_record(&bet)], network.unix_ms);
            read_key(&mut network);
        }
        network.advance_time(1);
        match index % 3 {
            0 => network.lose_records(&index.to_string(), std::slice::from_ref(&bet)),
            _ => _ = network.save_record(bet.clone()),
        }
        read_key(&mut network);
    }
    assert_eq!(network.finish_app(), []);
}

#[test]
fn findings_outlive_their_gateway_and_a_crash_invents_none() {
    let mut network = lose_first_bets(&[1]);
    network.advance_time(3_000);
    network.lose_records("answered before the crash", &create_bets(&[2]));
    network.advance_time(1_000);
    network.answer_retry("answered before the crash");
    network.restart_gateway();
    network.advance_time(6_000);
    let (list, _) = network.list_findings(None, true);
    assert_eq!((list.unchecked_request_count, summarize_list(list)), (1, vec![(AbandonedWrite, vec![0])]));
    network.answer_retry("answered before the crash");
    assert_eq!(network.finish_app(), [(AbandonedWrite, vec![0])]);
}

#[test]
fn finding_has_its_request_and_is_selected_by_key() {
    let mut network = Network::with_settings(json!({"ignore_kinds": ["heartbeat"]}));
    let heartbeat = json!({"kind": "heartbeat", "key": "house", "data": 0});
    network.lose_records("only ignored", std::slice::from_ref(&heartbeat));
    let mut records = vec![heartbeat, create_bet("table/1", "é".repeat(600))];
    records.extend(create_bets(&[1, 2, 3]));
    network.lose_records("first", &records);
    assert_eq!(network.list_findings(Some("table/*"), false), (Default::default(), true));
    assert_eq!(network.list_findings(Some("table/"), false), (Default::default(), false));
    network.advance_time(1_200);
    let findings = network.list_findings(None, false).0.findings;
    assert_eq!(network.list_findings(Some("table/1"), false).0.findings, findings);
    assert_eq!(network.list_findings(Some("t"), false).0.findings, findings, "the key of a later record");
    let [finding] = &findings[..] else { panic!("{findings:?}") };
    let labels =
        [&finding.key, &finding.kind, &finding.idempotency_key, &finding.fault].map(Option::as_deref);
    assert_eq!(labels, ["table/1", "bet", "first", "selecting"].map(Some));
    assert_eq!((&finding.positions[..], finding.time_unix_ms), (&[2, 3, 4, 5][..], Some(10)));
    assert!((999..=1_000).contains(&finding.records[0].len()) && finding.records.len() == 3);
    assert_eq!(finding.records[1], r#"{"position":3,"height":2,"kind":"bet","key":"t","data":1}"#);
}

#[test]
fn list_counts_the_findings_beyond_its_limit() {
    let mut network = Network::new();
    for index in 0..311 {
        network.lose_records(&format!("first {index}"), &create_bets(&[index]));
        network.save_record(create_bet("t", index));
    }
    let (list, _) = network.list_findings(None, true);
    assert_eq!((list.findings.len(), list.finding_counts), (100, [(DuplicateWrite, 311)].into()));
}

#[test]
fn observations_that_another_inspector_took_are_unchecked_and_give_no_false_finding() {
    let mut network = lose_first_bets(&[1]);
    network.list_findings(None, false);
    let other = wildgate_findings::Inspector::new(Default::default(), 1, 2);
    let first = std::mem::replace(&mut network.inspector, other);
    network.answer_retry("first");
    assert_eq!(network.list_findings(None, false).0.unchecked_request_count, 1);
    network.inspector = first;
    let (list, _) = network.list_findings(None, true);
    // The retry that the other inspector took, and the write that it would have resolved.
    assert_eq!((list.unchecked_request_count, summarize_list(list)), (2, vec![]));
}

#[test]
fn exhausted_memory_keeps_the_earlier_findings_and_counts_the_unchecked_requests() {
    let mut network = lose_first_bets(&[1]);
    network.advance_time(2_000);
    for _ in 0..(1 << 20) + 5 {
        network.observe(Observation::RetryAnswered { key_hash: 0 });
    }
    let (list, _) = network.list_findings(None, true);
    assert_eq!((list.unchecked_request_count, summarize_list(list)), (5, vec![(AbandonedWrite, vec![0])]));
}

#[test]
fn prepared_answer_resolves_a_write_unless_it_is_cancelled() {
    let key_hash = hash_key("first");
    let prepare_answer = |start_unix_ms| Observation::AnswerPrepared { key_hash, start_unix_ms };
    let cancel_answer = |start_unix_ms| Observation::AnswerCancelled { key_hash, start_unix_ms };
    for (observations, is_abandoned) in [
        (vec![prepare_answer(20)], false),
        (vec![prepare_answer(20), cancel_answer(20), prepare_answer(20)], true),
        (vec![prepare_answer(20), prepare_answer(30), cancel_answer(20)], false),
    ] {
        let mut network = Network::new();
        network.lose_records("first", &[create_bet("t", 1)]);
        observations.iter().for_each(|observation| network.observe(observation.clone()));
        let expected = Vec::from_iter(is_abandoned.then(|| (AbandonedWrite, vec![0])));
        assert_eq!(network.finish_app(), expected, "{observations:?}");
    }
}

/// Attempt `index` has the idempotency key `index % key_count`, and the connection `index % connection_count`.
fn list_storms(
    attempt_count: u64,
    interval_ms: u64,
    retry_after_s: u32,
    key_count: u64,
    connection_count: u64,
) -> usize {
    let mut network = Network::new();
    let body = json!({"records": [create_bet("t", 1)]}).to_string();
    for index in 0..attempt_count {
        let key = index.checked_rem(key_count).map(|key| key.to_string());
        let request = RefusedRequest::Write { idempotency_key: key.as_deref(), body: body.as_bytes() };
        let (connection_id, unix_ms) = (index % connection_count, index * interval_ms);
        let refusal = Refusal {
            retry_after_s,
            fault_id: Some(FAULT_ID),
            connection_id,
            arrival_unix_ms: unix_ms,
            unix_ms,
        };
        network.get_observer(GATEWAY).observe_refusal(request, refusal);
    }
    let findings = network.list_findings(Some("t"), false).0.findings;
    assert!(findings.iter().all(|finding| finding.name == RetryStorm && finding.fault.is_some()));
    findings.len()
}

#[test]
fn storm_needs_many_repeats_of_one_client_within_retry_after() {
    assert_eq!(list_storms(9, 100, 1, 1, 9), 1);
    assert_eq!(list_storms(5_000, 1, 1, 1, 1), 1);
    assert_eq!(list_storms(51, 1, 1, 0, 1), 1);
    assert_eq!(list_storms(8, 1, 1, 1, 1), 0);
    assert_eq!(list_storms(100, 250, 1, 1, 1), 1, "a loop on a busy machine");
    assert_eq!(list_storms(100, 250, 1, 0, 1), 0, "four tasks on one connection, which all wait");
    assert_eq!(list_storms(100, 1, 0, 1, 1), 0);
    assert_eq!(list_storms(100, 1, 1, 100, 1), 0, "equal writes with different keys");
    assert_eq!(list_storms(100, 1, 1, 0, 100), 0, "equal writes of different clients");
    assert_eq!(list_storms(100, 1, 1, 1, 100), 0, "concurrent requests with one key");
    assert_eq!(list_storms(9, 1, 1, 1, 1), 1);
    assert_eq!(list_storms(108, 1, 1, 1, 108), 1, "a loop with a connection per attempt");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// The amounts are few, so most writes equal an earlier one.
    #[test]
    fn app_that_resolves_each_write_has_no_finding(
        writes in prop::collection::vec((prop::collection::vec(0u32..2, 1..3), 0..5, 0..700u64), 0..30),
        has_stream: bool,
    ) {
        let (mut network, mut cursor) = (Network::new(), 0);
        if has_stream {
            network.open_stream(None);
        }
        for (index, (amounts, resolution, pause_ms)) in writes.into_iter().enumerate() {
            let (key, start, bets) = (index.to_string(), network.count_records(), create_bets(&amounts));
            if resolution == 0 {
                network.save_records(&key, &bets);
                continue;
            }
            network.lose_records(&key, &bets);
            network.advance_time(pause_ms);
            match resolution {
                1 => network.read_back(start),
                2 => _ = network.read_page(GATEWAY, Some("t"), 0, false),
                3 => cursor = network.read_page(OTHER_GATEWAY, None, cursor, false),
                _ => {
                    network.save_record(bets[0].clone());
                    network.answer_retry(&key);
                }
            }
            prop_assert_eq!(summarize_list(network.list_findings(None, false).0), []);
        }
        prop_assert_eq!(network.finish_app(), []);
    }
}

#[test]
fn time_after_the_apps_exit_does_not_make_a_write_abandoned() {
    let mut network = lose_first_bets(&[1]);
    network.advance_time(3_000);
    network.lose_records("lost just before the exit", &create_bets(&[2]));
    network.advance_time(4_000);
    let options =
        wildgate_findings::ListOptions { key: None, is_final: true, exit_age_ms: 3_900, faults: &[] };
    let (list, _) = network.inspector.list_findings(&options, network.unix_ms);
    assert_eq!((list.unchecked_request_count, summarize_list(list)), (1, vec![(AbandonedWrite, vec![0])]));
}

#[test]
fn undecided_write_is_unchecked_only_if_its_finding_is_not_ignored() {
    for (ignored_name, expected_count) in [("abandoned_write", 0), ("duplicate_write", 1)] {
        let mut network = Network::with_settings(json!({"ignore": [ignored_name]}));
        network.lose_records("first", &create_bets(&[1]));
        network.advance_time(1_000);
        network.restart_gateway();
        network.advance_time(2_000);
        assert_eq!(network.list_findings(None, true).0.unchecked_request_count, expected_count);
    }
}

#[test]
fn lookup_outlives_any_number_of_later_reads() {
    // Without a pause, 100 reads precede the first probe.
    for pause_ms in [0, 200] {
        let mut network = lose_first_bets(&[1]);
        for _ in 0..400 {
            network.read_back(0);
            network.save_record(create_bet("t", 1));
            network.advance_time(pause_ms);
        }
        assert_eq!(network.finish_app(), [], "pause_ms={pause_ms}");
    }
}

#[test]
fn page_that_follows_the_duplicate_is_no_lookup_although_its_pass_began_earlier() {
    let read_page = |network: &Network, positions: std::ops::Range<u64>, is_at_end| {
        let (filter, entry_end) = (ReadFilter::new(&LabelFilter::new(None, None), false), positions.end);
        let cursor = ReadCursor::Page { filter, positions, entry_end, is_at_end };
        network.get_observer(GATEWAY).observe_read(cursor, network.get_moment());
    };
    let mut network = Network::new();
    network.save_records("earlier", &create_bets(&[8, 9]));
    read_page(&network, 0..1, false);
    network.lose_records("first", &create_bets(&[1]));
    network.save_record(create_bet("t", 1));
    read_page(&network, 1..4, true);
    assert_eq!(network.finish_app(), [(DuplicateWrite, vec![2, 3])]);
}

#[test]
fn polls_beside_other_writers_are_no_certain_lookup_unlike_reads_before_each_write() {
    let payout = json!({"kind": "payout", "key": "t", "data": 1});
    for (kinds, expected_count) in [(&["bet", "bet"][..], 1), (&["bet"], 0), (&["bet", "bet", "payout"], 0)] {
        let mut network = Network::new();
        for poll_index in 0..60 {
            network.read_page(GATEWAY, Some("t"), 0, false);
            for kind in kinds {
                let record = json!({"kind": kind, "key": "t", "data": [network.count_records()]});
                network.start_write("other", &record);
                network.save_record(record);
            }
            match poll_index {
                10 => network.lose_records("first", std::slice::from_ref(&payout)),
                12 => _ = network.save_record(payout.clone()),
                _ => {}
            }
            network.advance_time(200);
        }
        let (list, _) = network.list_findings(None, true);
        assert_eq!(
            (list.unchecked_request_count, summarize_list(list)),
            (expected_count, vec![]),
            "{kinds:?}"
        );
    }
}

#[test]
fn short_attempt_is_no_cancellation_after_retries_or_under_a_delaying_fault() {
    for (wait_ms, retry_count, has_fault, is_abandoned) in
        [(800, 0, false, false), (800, 0, true, true), (300, 0, true, false), (300, 3, false, true)]
    {
        let mut network = Network::new();
        let effect = has_fault.then_some(FaultEffect::DelaysCommits);
        network.faults.push(FaultSpan { id: 2, description: "pause".into(), effect, times: 0..=5_000 });
        network.advance_time(wait_ms);
        let attempt = network.create_attempt("first", wait_ms);
        for _ in 0..retry_count {
            network.advance_time(wait_ms);
            network.observe(Observation::RetryLost {
                attempt: network.create_attempt("first", wait_ms),
                was_withheld: false,
            });
        }
        let receipt = network.save_records("first", &create_bets(&[1]));
        network.observe(Observation::ReceiptLost { attempt, receipt, cause: LossCause::Disconnect });
        network.advance_time(100_000);
        let expected = Vec::from_iter(is_abandoned.then(|| (AbandonedWrite, vec![0])));
        assert_eq!(network.exit_app(), expected, "wait_ms={wait_ms} has_fault={has_fault}");
    }
}

#[test]
fn unconfirmed_read_makes_a_duplicate_unchecked_only_if_it_is_a_lookup_before_the_copy() {
    for (lookup_heights, expected_counts) in [
        (vec![None], (1, 0)),
        (vec![Some(2)], (1, 0)),
        (vec![Some(1)], (0, 1)),
        (vec![None, Some(1), Some(2), None], (0, 1)),
    ] {
        let mut network = lose_first_bets(&[1]);
        network.save_record(create_bet("t", 1));
        let filter = ReadFilter::new(&LabelFilter::new(None, None), false);
        for height in &lookup_heights {
            network.get_observer(GATEWAY).observe_unconfirmed_entries(filter, 0..1, height.map(Height), 20);
        }
        network.advance_time(5_000);
        let (list, _) = network.list_findings(None, true);
        let counts = (list.findings.len(), list.unchecked_request_count);
        assert_eq!(counts, expected_counts, "lookup_heights={lookup_heights:?}");
    }
}
