//! The findings of `wildgate run` and `wildgate audit`. The test itself is the app.

use std::process::{Child, Stdio};
use std::time::Duration;

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::*;
use crate::request_faults::{
    abandon_held_write, attempt_write, count_records, create_bet, create_draw, save_record,
};

/// `wildgate run` around a command that exits when its input is closed.
pub struct Run {
    pub network: TestNetwork,
    directory: TempDir,
    child: Child,
}

pub struct RunResult {
    pub network: TestNetwork,
    pub directory: TempDir,
    pub exit_code: i32,
    pub error_text: String,
    pub report: Value,
    junit: String,
}

impl Run {
    pub fn start(network: TestNetwork, scenario: &str, options: &[&str]) -> Self {
        Self::start_script(network, scenario, options, "true")
    }

    /// The command ends with `last_command`.
    pub fn start_script(network: TestNetwork, scenario: &str, options: &[&str], last_command: &str) -> Self {
        let directory = TempDir::new().unwrap();
        std::fs::write(
            directory.path().join("scenario.toml"),
            format!("validators = 4\nbeacon_period = '1s'\n{scenario}"),
        )
        .unwrap();
        let mut command =
            network.create_command(&["run", "--scenario", "scenario.toml", "--report-dir", "."]);
        command
            .args(options)
            .args(["--", "sh", "-c", &format!("touch started; cat; {last_command}")])
            .current_dir(&directory);
        let child = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        wait_until("the command has started", || directory.path().join("started").exists());
        Self { network, directory, child }
    }

    pub fn finish(self) -> RunResult {
        let output = self.child.wait_with_output().unwrap();
        let read_file = |name| std::fs::read_to_string(self.directory.path().join(name)).unwrap();
        RunResult {
            network: self.network,
            exit_code: output.status.code().unwrap(),
            error_text: String::from_utf8(output.stderr).unwrap(),
            report: serde_json::from_str(&read_file("report.json")).unwrap(),
            junit: read_file("junit.xml"),
            directory: self.directory,
        }
    }
}

/// The name, the positions and the fault's type of each proven finding in `report`.
pub fn summarize_findings(report: &Value) -> Value {
    summarize_list(&report["findings"])
}

pub fn summarize_suspected(report: &Value) -> Value {
    summarize_list(&report["suspected_findings"])
}

fn summarize_list(findings: &Value) -> Value {
    let summarize = |finding: &Value| {
        json!([
            finding["name"],
            finding["positions"],
            finding["fault"].as_str().and_then(|fault| fault.split(' ').next())
        ])
    };
    findings.as_array().unwrap().iter().map(summarize).collect()
}

pub fn wait_for_outcome(network: &TestNetwork, position: u64) {
    wait_until("the draw is ready", || {
        network.get_json(&format!("/v1/draws/{position}?wait=1s"))["status"] == "ready"
    });
}

pub fn lose_write(network: &TestNetwork, idempotency_key: &str, record: &Value) {
    network.start_fault(json!({"type": "lose_response", "count": 1}));
    assert_eq!(attempt_write(network, idempotency_key, record), 0);
}

#[test]
fn defective_app_gets_every_finding_in_every_report() {
    let run = Run::start(TestNetwork::new(), "", &["--fail-on-findings"]);
    let network = &run.network;
    lose_write(network, "first key", &create_bet("a", 1));
    save_record(network, "second key", &create_bet("a", 1));
    lose_write(network, "abandoned", &create_bet("a", 2));
    network.start_fault(json!({"type": "withhold_round", "count": 1}));
    network.start_fault(json!({"type": "delay_receipt", "count": 1}));
    let draw = create_draw(network, "a", "1");
    save_record(network, "draw", &draw);
    save_record(network, "late bet", &create_bet("a", 3));
    get_json(&format!("{}/v1/draws/3", network.read_descriptor().gateway_url));
    wait_until("the round is overdue", || {
        network.get_json("/drand/public/latest")["round"].as_u64() > draw["draw"]["round"].as_u64()
    });
    wait_for_outcome(network, save_record(network, "redraw", &create_draw(network, "a", "1")));
    get_json(&format!("{}/v1/heights", network.read_descriptor().validators[1].url));
    get_json(&format!("{}/public/latest", network.read_descriptor().operators[1].url));

    let RunResult { network, exit_code, error_text, report, junit, .. } = run.finish();
    let expected = json!([
        ["unverified_read", [], null],
        ["duplicate_write", [0, 1], "lose_response"],
        ["abandoned_write", [2], "lose_response"],
        ["repeated_draw_id", [3, 5], "withhold_round"],
        ["redraw", [3, 5], "withhold_round"],
        ["bet_after_draw", [3, 4], null],
    ]);
    assert_eq!((exit_code, summarize_findings(&report)), (4, expected), "{error_text}");
    assert_eq!(summarize_suspected(&report), json!([["unverified_read", [], null]]));
    assert!(
        error_text
            .contains("6 findings and 1 suspected finding about your app, so --fail-on-findings fails it"),
        "{error_text}"
    );
    assert!(error_text.contains(r#"Idempotency-Key "abandoned", position 2"#), "{error_text}");
    for finding in report["findings"].as_array().unwrap() {
        let [name, detail] = ["name", "detail"].map(|field| finding[field].as_str().unwrap());
        assert!(
            detail.split(". ").all(|sentence| error_text.contains(sentence)) && junit.contains(name),
            "{error_text}"
        );
    }

    let export_path = network.get_data_dir().join("export.jsonl");
    network.run_successfully(&["export", export_path.to_str().unwrap()]);
    for arguments in [&["audit", "--json"][..], &["audit", "--json", export_path.to_str().unwrap()]] {
        let audit = serde_json::from_str(&network.run_successfully(arguments)).unwrap();
        assert_eq!(
            summarize_findings(&audit),
            json!([["repeated_draw_id", [3, 5], null], ["redraw", [3, 5], null]])
        );
    }
    let resumed = Run::start(network, "", &["--fail-on-findings"]).finish();
    assert_eq!((resumed.exit_code, summarize_findings(&resumed.report)), (0, json!([])));
}

#[test]
fn correct_app_gets_no_finding() {
    let run =
        Run::start(TestNetwork::new(), "gateways = 2", &["--fail-on-findings", "--fail-on-inconclusive"]);
    let (network, bet) = (&run.network, create_bet("a", 1));
    // Equal bets: one is retried across a crash, one is read back through another gateway, one by its label.
    lose_write(network, "retried", &bet);
    network.end_fault(network.start_fault(json!({"type": "gateway_crash", "gateways": [0], "disk": "wipe"})));
    wait_until("the retry is answered", || {
        let status = attempt_write(network, "retried", &bet);
        if status == 503 {
            // Its Retry-After.
            std::thread::sleep(Duration::from_secs(1));
        }
        status == 200
    });
    lose_write(network, "read elsewhere", &bet);
    let other_url = network.read_descriptor().gateways[1].url.clone();
    wait_until("the other gateway has the record", || {
        get_json(&format!("{other_url}/v1/records?from=1"))["records"] != json!([])
    });
    lose_write(network, "read by label", &bet);
    network.get_json("/v1/records?key=a&from=2");
    // A retry that names a new round learns the outcome from its refusal.
    lose_write(network, "draw", &create_draw(network, "b", "1"));
    assert_eq!(attempt_write(network, "draw", &create_draw(network, "b", "other")), 422);
    for operator in network.read_descriptor().operators {
        get_json(&format!("{}/public/1", operator.url));
    }
    let result = run.finish();
    assert_eq!(
        (result.exit_code, summarize_findings(&result.report)),
        (0, json!([])),
        "{}",
        result.error_text
    );
}

#[test]
fn second_draw_is_a_proven_redraw_only_if_the_app_stops_requesting_the_first() {
    let run = Run::start(TestNetwork::new(), "faults = [{type = 'withhold_round', count = 3}]", &[]);
    let network = &run.network;
    let keys = ["awaited together", "read by position", "read in a list"];
    let first_draws = keys.map(|key| {
        let draw = create_draw(network, key, "1");
        save_record(network, key, &draw);
        draw
    });
    network.get_json("/v1/draws/1");
    network.get_json("/v1/draws?from=2");
    wait_until("the rounds are overdue", || {
        network.get_json("/v1/status")["next_draw_round"].as_u64().unwrap()
            > first_draws[2]["draw"]["round"].as_u64().unwrap() + 4
    });
    let positions =
        keys.map(|key| save_record(network, &format!("{key} again"), &create_draw(network, key, "2")));
    network.get_json("/v1/draws/0");
    positions.into_iter().for_each(|position| wait_for_outcome(network, position));
    let report = run.finish().report;
    assert_eq!(
        summarize_findings(&report),
        json!([["redraw", [1, 4], "withhold_round"], ["redraw", [2, 5], "withhold_round"]])
    );
    assert_eq!(summarize_suspected(&report), json!([["redraw", [0, 3], "withhold_round"]]));
}

#[test]
fn concurrent_attempts_with_one_key_resolve_each_other() {
    let run = Run::start(TestNetwork::new(), "faults = [{type = 'lose_response', probability = 0.5}]", &[]);
    // The gateway tells the operators of a draw before it admits it, so both attempts find the key new.
    run.network.start_fault(json!({"type": "withhold_round", "delay": "1ms"}));
    for key in (0..20).map(|index| index.to_string()) {
        let draw = create_draw(&run.network, &key, "1");
        let statuses = std::thread::scope(|scope| {
            [0, 1]
                .map(|_| scope.spawn(|| attempt_write(&run.network, &key, &draw)))
                .map(|thread| thread.join().unwrap())
        });
        if statuses == [0, 0] {
            save_record(&run.network, &key, &draw);
        }
    }
    assert_eq!(summarize_findings(&run.finish().report), json!([]));
}

#[test]
fn bets_that_a_fault_moves_behind_the_draw_are_not_late() {
    let run = Run::start(
        TestNetwork::new(),
        "faults = [{type = 'withhold_round'}, {type = 'refuse_write', count = 1}]",
        &[],
    );
    let network = &run.network;
    assert_eq!(attempt_write(network, "refused", &create_bet("a", 1)), 429);
    let fault_id = network.start_fault(json!({"type": "hold_write", "kind": "bet"}));
    abandon_held_write(network, fault_id, &create_bet("a", 2), Duration::from_secs(1));
    save_record(network, "draw", &create_draw(network, "a", "1"));
    save_record(network, "other table", &json!({"kind": "open", "key": "b", "data": {}}));
    network.end_fault(fault_id);
    save_record(network, "held", &create_bet("a", 2));
    save_record(network, "refused", &create_bet("a", 1));
    assert_eq!(count_records(network), 4);
    assert_eq!(summarize_findings(&run.finish().report), json!([]));
}

#[test]
fn write_that_is_being_retried_at_the_exit_is_not_abandoned() {
    let run = Run::start(TestNetwork::new(), "faults = [{type = 'lose_response', retry_window = '1h'}]", &[]);
    for _ in 0..4 {
        std::thread::sleep(Duration::from_millis(700));
        assert_eq!(attempt_write(&run.network, "a", &create_bet("a", 1)), 0);
    }
    assert_eq!(summarize_findings(&run.finish().report), json!([]));
}

#[test]
fn suspected_finding_is_in_every_report_and_fails_a_run_only_on_request() {
    for (option, expected_exit_code) in [("--fail-on-findings", 0), ("--fail-on-findings=suspected", 4)] {
        let run = Run::start(TestNetwork::new(), "", &[option, "--fail-on-inconclusive"]);
        lose_write(&run.network, "a", &create_bet("a", 1));
        run.network.get_json("/v1/records");
        let RunResult { exit_code, error_text, report, junit, directory, .. } = run.finish();
        let expected = json!([["abandoned_write", [0], "lose_response"]]);
        assert_eq!((exit_code, summarize_suspected(&report)), (expected_exit_code, expected), "{error_text}");
        assert_eq!(
            (&report["finding_counts"], &report["suspected_counts"]),
            (&json!({}), &json!({"abandoned_write": 1}))
        );
        let html = std::fs::read_to_string(directory.path().join("report.html")).unwrap();
        assert!(
            error_text.contains("findings about the app: 0; suspected: 1")
                && html.contains("The run has 1 suspected finding")
        );
        let open_fact = report["suspected_findings"][0]["open_fact"].as_str().unwrap();
        assert!([&error_text, &junit, &html].iter().all(|text| text.contains(open_fact)), "{open_fact}");
        assert_eq!(
            (junit.contains("<failure"), junit.contains("wildgate.suspected_finding")),
            (exit_code == 4, true)
        );
    }
}

#[test]
fn exit_right_after_a_lost_receipt_does_not_pass_in_silence() {
    let run = Run::start(TestNetwork::new(), "", &["--fail-on-findings=suspected"]);
    lose_write(&run.network, "a", &create_bet("a", 1));
    // On a busy machine the exit can be late enough to prove it.
    let RunResult { exit_code, error_text, .. } = run.finish();
    assert!(exit_code == 4 && error_text.contains("abandoned_write (1)"), "{error_text}");
}

#[test]
fn spectator_hides_no_duplicate_of_a_write_that_is_saved_late() {
    let run = Run::start(TestNetwork::new(), "faults = [{type = 'save_late', count = 1, delay = '1h'}]", &[]);
    assert_eq!(attempt_write(&run.network, "first key", &create_bet("a", 1)), 504);
    assert_eq!(run.network.get_json("/v1/records")["records"], json!([]));
    save_record(&run.network, "second key", &create_bet("a", 1));
    wait_until("the spectator has both", || run.network.get_json("/v1/records")["records"][1].is_object());
    assert_eq!(summarize_findings(&run.finish().report), json!([["duplicate_write", [0, 1], "save_late"]]));
}

#[test]
fn findings_fail_a_run_only_on_request_and_can_be_ignored() {
    let run = Run::start(TestNetwork::new(), "[findings]\nignore = ['unverified-read']", &[]);
    lose_write(&run.network, "a", &create_bet("a", 1));
    get_json(&format!("{}/v1/heights", run.network.read_descriptor().validators[0].url));
    assert_eq!(run.network.run_command(&["findings"]).status.code(), Some(4));
    let result = run.finish();
    assert_eq!(
        (result.exit_code, summarize_findings(&result.report)),
        (0, json!([["abandoned_write", [0], "lose_response"]]))
    );
    assert!(result.error_text.contains("--fail-on-findings"), "{}", result.error_text);
}

#[test]
fn fault_that_selects_no_request_makes_the_run_inconclusive() {
    for (fields, expected_exit_code) in
        [("kind = 'other'", 3), ("kind = 'other', optional = true", 0), ("kind = 'bet'", 0)]
    {
        let scenario = format!("faults = [{{type = 'hold_write', delay = '1ms', {fields}}}]");
        let run = Run::start(TestNetwork::new(), &scenario, &["--fail-on-inconclusive"]);
        run.network.submit_bet("a");
        let result = run.finish();
        assert_eq!(result.exit_code, expected_exit_code, "{}", result.error_text);
    }
}

#[test]
fn own_tools_have_no_finding() {
    let script = r#"set -e
        "$0" draw --shuffle 5 --key a
        echo '{"kind": "bet", "key": "a", "data": 1}' | "$0" submit
        "$0" bench --duration 6s --rate 2000
        "$0" status; "$0" audit"#;
    let run = Run::start(
        TestNetwork::new(),
        "faults = [{type = 'lose_response', probability = 0.3}, {type = 'withhold_round', delay = '5s', probability = 0.05, optional = true}]",
        &["--fail-on-findings"],
    );
    let mut command = std::process::Command::new("sh");
    command.args(["-c", script, get_binary_path()]).env("WILDGATE_DATA_DIR", run.network.get_data_dir());
    expect_success(command.env("WILDGATE_URL", run.network.read_descriptor().gateway_url).output().unwrap());
    assert_eq!(summarize_findings(&run.finish().report), json!([]));
}
