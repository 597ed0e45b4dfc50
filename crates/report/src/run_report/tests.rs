use proptest::prelude::*;
use serde_json::{Value, json};
use wildgate_control::timeline::Outage;
use wildgate_directives::RequestAction;
use wildgate_findings::{Finding, FindingName};
use wildgate_scenario::{Effect, UnfiredFault};

use super::Verdict::{Failed, Inconclusive, Passed};
use super::*;
use crate::fixtures::{create_fault, create_request_fault, create_state, create_timeline};

fn create_input(command_exit_code: i32, promise_verdict: Verdict, has_fired: bool) -> RunInput {
    let mut timeline = create_timeline(4);
    let mut record = create_fault(Effect::Pause, 0..1, 1_000);
    record.scheduled_ms = Some(1_000);
    if has_fired {
        timeline.faults.push(record);
    } else {
        timeline.unfired_faults.push(UnfiredFault {
            fault: record.fault,
            reason: "late".into(),
            is_cancelled: false,
        });
    }
    let checks = vec![Check::new(CheckKind::Promise, "durability", promise_verdict, "detail")];
    RunInput { command_exit_code, timeline, checks, ..Default::default() }
}

fn create_findings(text: &str, count: u64) -> FindingList {
    let mut list = FindingList::default();
    for index in 0..count {
        let [fault, key, test] = [(); 3].map(|()| Some(text.to_owned()));
        let finding = Finding::new(FindingName::Redraw, [5 + index, 9 + index], text);
        list.add_finding(Finding { fault, key, test, records: vec![text.to_owned()], ..finding });
    }
    list
}

/// The JSON, the XML and the HTML.
fn write_and_read_files(state: &NetworkState, input: RunInput) -> [String; 3] {
    let directory = tempfile::tempdir().unwrap();
    RunReport::new(state, input).write_files(directory.path()).unwrap();
    FILE_NAMES.map(|name| std::fs::read_to_string(directory.path().join(name)).unwrap())
}

#[test]
fn run_has_the_verdict_and_the_reason_of_its_most_severe_check() {
    for (exit_code, promise_verdict, has_fired, verdict, reason) in [
        (0, Passed, true, Passed, "Your command passed"),
        (0, Passed, false, Inconclusive, "A fault never fired"),
        (0, Inconclusive, false, Inconclusive, "The audit could not check a promise: durability."),
        (3, Failed, false, Failed, "The network broke a promise: durability."),
        (3, Passed, false, Failed, "Your command failed; the network kept every promise."),
        (3, Inconclusive, true, Failed, "Your command failed."),
    ] {
        let report = RunReport::new(&create_state(4), create_input(exit_code, promise_verdict, has_fired));
        assert!(report.verdict == verdict && report.reason.starts_with(reason), "{report:?}");
    }
}

#[test]
fn files_list_findings_hostile_actions_draws_and_unfired_faults() {
    let mut state = create_state(4);
    state.validators[1].past_behaviors = vec![Behavior::Silent, Behavior::Censor];
    state.validators[1].report.counters.insert("behavior.censor".to_owned(), 4);
    let input = RunInput {
        findings: create_findings("a second draw", 1),
        forced_draw_count: Some(2),
        late_draw_count: Some(1),
        late_draws: vec![LateDraw {
            position: wildgate_types::Position(8_812),
            round: wildgate_types::Round(3),
        }],
        ..create_input(0, Failed, false)
    };
    let [json, xml, html] = write_and_read_files(&state, input.clone());
    let report: Value = serde_json::from_str(&json).unwrap();
    assert_eq!(
        report["hostile_validators"],
        json!([{"index": 1, "action_counts": {"silent": 0, "censor": 4}}])
    );
    assert_eq!(report["findings"][0]["positions"], json!([5, 9]));
    for expected in
        [r#"tests="4""#, r#"failures="1""#, r#"errors="1""#, "<skipped", "Provoked by a second draw"]
    {
        assert!(xml.contains(expected), "{expected} is not in {xml}");
    }
    let mut remainder = html.split_once("<body").unwrap().1;
    for expected in
        ["broke a promise", "never fired", "a second draw", "Forced draws", ">8812<", "Leaves the app"]
    {
        remainder =
            remainder.split_once(expected).unwrap_or_else(|| panic!("{expected} is out of order: {html}")).1;
    }
    let [_, xml, _] = write_and_read_files(&state, RunInput { failure_level: FailureLevel::Proven, ..input });
    assert!(xml.contains(r#"failures="2""#), "{xml}");
}

#[test]
fn json_keeps_the_documented_fields_of_version_1() {
    let [json, ..] = write_and_read_files(&create_state(4), create_input(0, Passed, false));
    let report: Value = serde_json::from_str(&json).unwrap();
    for (prefix, names) in [
        (
            "",
            "verdict command_exit_code repeat_command network_id seed validator_count duration_ms record_count",
        ),
        ("", "hostile_validators late_draw_count late_draws"),
        ("/checks/0", "kind name verdict detail"),
        ("/faults/0", "fault_type description scheduled_ms start_ms end_ms unfired_reason is_cancelled"),
        ("/samples/0", "start_ms end_ms record_count height_count latency_p50_ms latency_p99_ms"),
        ("/samples/0", "epoch_change_count view_timeout_count missing_beacon_height_count"),
    ] {
        names
            .split(' ')
            .for_each(|name| assert!(report.pointer(&format!("{prefix}/{name}")).is_some(), "{name}"));
    }
    assert_eq!((&report["format_version"], &report["faults"][0]["fault_type"]), (&json!(1), &json!("pause")));
}

#[test]
fn records_that_no_gateway_reported_are_counted_and_earlier_ones_are_not() {
    let mut input = RunInput { log_record_count: 108, ..create_input(0, Passed, true) };
    input.timeline.earlier_record_count = Some(100);
    input.timeline.samples[0].record_count = 5;
    let cause = OutageCause::GatewayUnavailable { indexes: [0].into() };
    input.timeline.outages.push(Outage { cause, start_ms: 1_500, end_ms: None });
    let report = RunReport::new(&create_state(4), input);
    assert_eq!((report.record_count, report.history.samples[1].record_count), (8, 3));
}

#[test]
fn reason_states_why_the_run_did_not_pass() {
    let passed = create_input(0, Passed, true);
    let interrupted =
        RunInput { interruption: Some(Interruption::Signal(15)), ..create_input(143, Inconclusive, false) };
    let unchecked = FindingList { unchecked_request_count: 3, ..FindingList::default() };
    for (input, verdict, reason) in [
        (interrupted, Failed, "Signal 15 interrupted the run before your command finished."),
        (
            RunInput { findings: unchecked, ..passed.clone() },
            Inconclusive,
            "The run could not check all requests",
        ),
        (
            RunInput { findings: create_findings("a", 311), failure_level: FailureLevel::Proven, ..passed },
            Failed,
            "The run has 311 findings about your app, so --fail-on-findings fails it.",
        ),
    ] {
        let report = RunReport::new(&create_state(4), input);
        assert!(report.verdict == verdict && report.reason.starts_with(reason), "{}", report.reason);
    }
}

#[test]
fn files_group_findings_and_name_the_tests_of_selected_requests() {
    let mut input =
        RunInput { findings: create_findings("test_refund", 311), ..create_input(0, Passed, true) };
    let mut record = create_request_fault(RequestAction::LeakRound, &[1_500]);
    record.selected_requests[0].test = Some("test_payout".into());
    input.timeline.faults.push(record);
    let [json, xml, html] = write_and_read_files(&create_state(4), input);
    let report: Value = serde_json::from_str(&json).unwrap();
    assert_eq!(
        (&report["finding_counts"], &report["findings"][99]["test"]),
        (&json!({"redraw": 311}), &json!("test_refund"))
    );
    assert_eq!([xml.matches("wildgate.finding").count(), html.matches(">redraw<").count()], [1, 1]);
    for text in [xml, html] {
        for expected in ["311 findings", "test_refund", "test_payout"] {
            assert!(text.contains(expected), "{expected} is not in {text}");
        }
    }
}

#[test]
fn page_counts_attempts_and_claims_no_count_for_a_gateway_that_was_down() {
    let render_page = |failed_count, has_outage: bool| {
        let mut input = create_input(0, Passed, true);
        input.timeline.samples[0].failed_write_counts.insert("504".into(), failed_count);
        let cause = OutageCause::GatewayUnavailable { indexes: [0].into() };
        input.timeline.outages.extend(has_outage.then_some(Outage { cause, start_ms: 1_000, end_ms: None }));
        html::render_report(&RunReport::new(&create_state(4), input))
    };
    assert!(render_page(49, false).contains("49 attempts to write ended without a receipt"));
    assert!(render_page(49, true).contains(">at least 49<"));
    let page = render_page(0, true);
    assert!(page.contains(">unknown<") && page.contains("A gateway accepted no write for 3 s."), "{page}");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn user_text_leaves_every_file_well_formed(
        text in "([\\x00-\\x1f\\x7f-\\x9f\u{fffe}\u{ffff}<>&\"']|\\PC|</pre><script>|]]>|\\x1b\\[31m){1,12}",
    ) {
        let mut input = create_input(1, Failed, true);
        input.repeat_command = text.clone();
        input.checks.push(Check::new(CheckKind::Process, &text, Failed, &text));
        input.findings = create_findings(&text, 2);
        let [json, xml, html] = write_and_read_files(&create_state(4), input);
        prop_assert_eq!(&serde_json::from_str::<Value>(&json)?["repeat_command"], &json!(text));
        let document = roxmltree::Document::parse(&xml)?;
        prop_assert_eq!(document.descendants().filter(|node| node.has_tag_name("testcase")).count(), 5);
        let is_forbidden = |character: char| character == '\u{ffff}' || character.is_control() && !character.is_ascii_whitespace();
        prop_assert!(!html.contains("<script") && !html.contains(is_forbidden));
    }
}
