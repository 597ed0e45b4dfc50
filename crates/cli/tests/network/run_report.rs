//! `wildgate run --report-dir`.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Output, Stdio};

use serde_json::{Value, json};
use wildgate_control::NetworkDescriptor;

use crate::harness::{
    acquire_permit, create_command, create_http_client, expect_failure, expect_success, get_binary_path,
};

/// Runs `script` with the binary as `$0`. Returns the run's output and its report.
fn run_script(directory: &Path, scenario: &str, script: &str) -> (Output, Value) {
    run_script_with_options(directory, scenario, script, &[])
}

fn run_script_with_options(
    directory: &Path,
    scenario: &str,
    script: &str,
    extra_options: &[&str],
) -> (Output, Value) {
    let _permit = acquire_permit();
    std::fs::write(directory.join("my scenario.toml"), scenario).unwrap();
    let options = ["run", "--scenario", "my scenario.toml", "--validators", "4", "--report-dir", "report"];
    let command = ["--", "sh", "-c", script, get_binary_path()];
    let output =
        create_command(&options).args(extra_options).args(command).current_dir(directory).output().unwrap();
    let report = std::fs::read(directory.join("report/report.json")).unwrap_or_else(|_| panic!("{output:?}"));
    (output, serde_json::from_slice(&report).unwrap())
}

#[test]
fn passed_run_reports_its_records_latency_and_hostile_actions() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = "[[faults]]\ntype = 'hostile'\nvalidators = [2]\nbehaviors = ['silent']";
    let script = r#"echo '{"kind": "bet", "data": 1}' | "$0" submit && sleep 2"#;
    let (output, report) = run_script(directory.path(), scenario, script);
    expect_success(output);
    assert_eq!((&report["verdict"], &report["record_count"]), (&json!("passed"), &json!(1)), "{report}");
    assert!(report["samples"].as_array().unwrap().iter().any(|sample| sample["latency_p99_ms"].is_number()));
    assert_eq!(report["hostile_validators"][0]["index"], 2);
    assert!(report["hostile_validators"][0]["action_counts"]["silent"].as_u64() > Some(0), "{report}");

    let words = shlex::split(report["repeat_command"].as_str().unwrap()).unwrap();
    let seed = report["seed"].to_string();
    let options = [
        "--scenario",
        "my scenario.toml",
        "--validators",
        "4",
        "--report-dir",
        "report/repeated-run",
        "--seed",
        &seed,
    ];
    assert_eq!((&words[2..10], words[13].as_str()), (&options.map(String::from)[..], script));
}

#[test]
fn scheduled_fault_that_never_fired_makes_the_run_inconclusive() {
    let directory = tempfile::tempdir().unwrap();
    let (output, report) =
        run_script(directory.path(), "[[faults]]\nat = '1h'\ntype = 'beacon_stall'", "true");
    let log = String::from_utf8_lossy(&output.stderr).into_owned();
    assert!(log.lines().last().unwrap().contains("run inconclusive") && !log.contains("token"), "{log}");
    expect_success(output);
    assert_eq!(
        ["verdict", "reason"].map(|name| &report[name]),
        ["inconclusive", "Your command exited with 0, but saved no record."]
    );
    assert!(
        std::fs::read_to_string(directory.path().join("report/junit.xml")).unwrap().contains("never fired")
    );
}

#[test]
fn fail_on_inconclusive_changes_only_the_exit_code_of_an_inconclusive_run() {
    let directory = tempfile::tempdir().unwrap();
    let unfired = "[[faults]]\nat = '1h'\ntype = 'beacon_stall'";
    let submit = r#"echo '{"kind": "bet", "data": 1}' | "$0" submit"#;
    for (scenario, script, expected_code) in
        [(unfired, submit, 3), (unfired, "exit 7", 7), ("seed = 7", submit, 0)]
    {
        let (output, _) =
            run_script_with_options(directory.path(), scenario, script, &["--fail-on-inconclusive"]);
        assert_eq!(output.status.code(), Some(expected_code), "{output:?}");
    }
}

#[test]
fn node_that_exits_without_a_fault_makes_the_run_inconclusive() {
    let directory = tempfile::tempdir().unwrap();
    // The first "pid" in network.json is that of gateway 0.
    let script = r#"kill -KILL $(grep -m 1 '"pid"' "$WILDGATE_DATA_DIR/network.json" | tr -dc 0-9) &&
        for _ in $(seq 600); do "$0" status | grep -q '1 failed' && break; sleep 0.1; done"#;
    let (_, report) = run_script(directory.path(), "seed = 7", script);
    let check = report["checks"].as_array().unwrap().iter().find(|check| check["kind"] == "process");
    assert_eq!((&check.unwrap()["name"], &report["verdict"]), (&json!("gateway 0"), &json!("inconclusive")));
}

#[test]
fn aborted_run_leaves_no_report_of_an_earlier_run() {
    let directory = tempfile::tempdir().unwrap();
    let stale_path = directory.path().join("report.json");
    std::fs::write(&stale_path, r#"{"verdict": "passed"}"#).unwrap();
    let arguments = ["run", "--scenario", "missing.toml", "--report-dir", ".", "--", "true"];
    expect_failure(create_command(&arguments).current_dir(&directory).output().unwrap(), "missing.toml");
    assert!(!stale_path.exists());
}

#[test]
fn failed_command_keeps_its_exit_code_and_gets_a_report() {
    let directory = tempfile::tempdir().unwrap();
    let (output, report) = run_script(directory.path(), "seed = 7", "exit 3");
    assert_eq!((output.status.code(), &report["verdict"]), (Some(3), &json!("failed")));
}

#[test]
fn unusable_report_directory_is_refused_before_the_command_runs() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let output = create_command(&["run", "--report-dir", file.path().to_str().unwrap(), "--", "echo", "ran"])
        .output()
        .unwrap();
    assert!(output.stdout.is_empty());
    expect_failure(output, "--report-dir");
}

#[test]
fn repeat_command_keeps_the_report_of_the_failure() {
    let directory = tempfile::tempdir().unwrap();
    let (_, report) =
        run_script(directory.path(), "seed = 7", "test -e has_run || { touch has_run; exit 1; }");
    let words = shlex::split(report["repeat_command"].as_str().unwrap()).unwrap();
    let _permit = acquire_permit();
    expect_success(create_command(&[]).args(&words[1..]).current_dir(&directory).output().unwrap());
    for (path, expected_code) in [("report/report.json", 1), ("report/repeated-run/report.json", 0)] {
        let report: Value =
            serde_json::from_slice(&std::fs::read(directory.path().join(path)).unwrap()).unwrap();
        assert_eq!(report["command_exit_code"], expected_code, "{path}");
    }
}

#[test]
fn command_that_cannot_be_started_is_not_said_to_have_exited() {
    let (_permit, directory) = (acquire_permit(), tempfile::tempdir().unwrap());
    std::fs::write(directory.path().join("notes.txt"), "").unwrap();
    for (program, expected_code, cause) in
        [("./absent", 127, "No such file"), ("./notes.txt", 126, "Permission denied")]
    {
        let mut command = create_command(&["run", "--validators", "4", "--json", "--", program]);
        let output = command.current_dir(&directory).output().unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(output.status.code(), Some(expected_code));
        assert_eq!(report["reason"], "Your command could not be started.");
        expect_failure(output, &format!("the command was not started: cannot run {program}: {cause}"));
    }
}

#[test]
fn failed_run_lists_the_selected_requests_unless_a_failed_test_has_shown_them() {
    let (_permit, directory) = (acquire_permit(), tempfile::tempdir().unwrap());
    let scenario = "[[faults]]\ntype = 'refuse_write'\ncount = 1";
    std::fs::write(directory.path().join("scenario.toml"), scenario).unwrap();
    // The script waits for the end of its input, before which the test reports a result as a test runner does.
    let script = r#"echo '{"kind": "bet", "key": "a", "data": 1}' | "$0" submit >&2
        echo "$WILDGATE_DATA_DIR"; cat; exit 1"#;
    for is_failed in [false, true] {
        let mut command = create_command(&["run", "--validators", "4", "--scenario", "scenario.toml"]);
        command.args(["--", "sh", "-c", script, get_binary_path()]).current_dir(&directory);
        let mut run =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let data_dir = BufReader::new(run.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
        let descriptor = NetworkDescriptor::read_from(Path::new(&data_dir)).unwrap();
        let test = json!({"name": "bets", "keys": ["a"], "duration_ms": 3_600_000, "is_failed": is_failed});
        let request = create_http_client().post(descriptor.control_url + "/v1/tests").json(&test);
        let answer: Value = request.bearer_auth(descriptor.control_token).send().unwrap().json().unwrap();
        let diagnostics = answer["diagnostics"].as_str().unwrap_or_default();

        let errors = String::from_utf8(run.wait_with_output().unwrap().stderr).unwrap();
        let counts = [diagnostics, &errors].map(|text| text.matches("Idempotency-Key").count());
        assert_eq!(counts, [usize::from(is_failed), usize::from(!is_failed)], "{diagnostics}\n{errors}");
    }
}
