//! `wildgate trace`, `wildgate findings --trace`, and the trace in the reports of `wildgate run`.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::{Value, json};

use crate::findings::{Run, lose_write, summarize_findings};
use crate::harness::*;
use crate::request_faults::{create_bet, create_draw, save_record};

const HOSTILE_KEY: &str = "a/<script>\u{1b}[2J\u{9b}\n";

fn report_test(network: &TestNetwork, name: &str, key: &str, is_failed: bool) {
    let descriptor = network.read_descriptor();
    let request =
        create_http_client().post(descriptor.control_url + "/v1/tests").bearer_auth(descriptor.control_token);
    let body = json!({"name": name, "keys": [key], "duration_ms": 600_000, "is_failed": is_failed});
    request.json(&body).send().unwrap().error_for_status().unwrap();
}

fn has_control_character(text: &str) -> bool {
    text.contains(|character: char| character.is_control() && character != '\n')
}

#[test]
fn trace_prints_the_requests_of_a_key_or_a_test_with_their_faults() {
    let network = &TestNetwork::start(&["--validators", "4"]);
    lose_write(network, "first key", &create_bet(HOSTILE_KEY, 1));
    save_record(network, "first key", &create_bet(HOSTILE_KEY, 1));
    let position = save_record(network, "draw", &create_draw(network, "b", "1"));
    network.get_json(&format!("/v1/draws/{position}"));
    network.get_json("/v1/records?key=b");
    report_test(network, "suite::test_bet", "a/*", false);
    report_test(network, "suite::test_draw", "b", false);

    let text = network.run_successfully(&["trace", "--key", "a/*"]);
    let lines = Vec::from_iter(text.lines());
    assert!(lines.len() == 4 && !has_control_character(&text), "{text:?}");
    for (line, expected) in lines.iter().zip([
        &[
            r#"gateway 0  POST /v1/records, 1 record, Idempotency-Key "first key" -> no response"#,
            "; saved at position 0; fault lose_response",
        ][..],
        &[r#"{"kind":"bet","key":"a/<script>\u001b[2J\u{9b}\n","data":{"amount":1}}"#],
        &["-> 200 after", "; saved earlier at position 0"],
    ]) {
        assert!(expected.iter().all(|part| line.contains(part)), "{line}");
    }
    let json_lines = network.run_successfully(&["trace", "--test", "test_draw", "--json"]);
    let entries = json_lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let targets = Vec::from_iter(entries.filter_map(|entry| entry.get("target").cloned()));
    assert_eq!(targets, ["/v1/records", "/v1/draws/1", "/v1/records?key=b"]);
    expect_failure(
        network.run_command(&["trace", "--test", "test_other"]),
        r#"no test's name contains "test_other""#,
    );
    let output = network.run_command(&["trace", "--key", "absent"]);
    assert_eq!(output.stderr, b"warning: no request in the trace has the key \"absent\"\n");
    assert_eq!(expect_success(output), "");

    let mut child =
        network.create_command(&["trace", "--follow", "--key", "b"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("GET /v1/records?key=b")));
    save_record(network, "other table", &create_bet("c", 1));
    save_record(network, "later key", &json!({"kind": "chat", "key": "b", "data": 1}));
    let line = lines.next().unwrap();
    child.kill().and_then(|()| child.wait()).unwrap();
    assert!(line.contains(r#""later key" -> 200"#), "{line}");
}

#[test]
fn report_has_a_failed_tests_requests_and_a_trace_that_gives_its_findings() {
    let run = Run::start_script(TestNetwork::new(), "", &[], "exit 9");
    lose_write(&run.network, "first key", &create_bet(HOSTILE_KEY, 1));
    save_record(&run.network, "second key", &create_bet(HOSTILE_KEY, 1));
    save_record(&run.network, "key of a passed test", &create_bet("b", 1));
    report_test(&run.network, "test_<b>", "a/*", true);
    report_test(&run.network, "test_passed", "b", false);
    let result = run.finish();
    let (network, directory) = (&result.network, result.directory.path());
    assert!(result.exit_code == 9 && !has_control_character(&result.error_text), "{:?}", result.error_text);

    let html = std::fs::read_to_string(directory.join("report.html")).unwrap();
    let section = html.split_once("Requests of failed tests").unwrap().1.split_once("</section>").unwrap().0;
    for expected in ["test_&lt;b&gt;: 2 requests", "first key", "fault lose_response", "a/&lt;script&gt;"] {
        assert!(section.contains(expected), "{expected} is not in {section}");
    }
    assert!(
        !html.contains("<script") && !html.contains("key of a passed test") && !has_control_character(&html)
    );

    let run_offline =
        |arguments: &[&str]| network.create_command(arguments).current_dir(directory).output().unwrap();
    let output = run_offline(&["findings", "--trace", "trace.jsonl", "--json"]);
    let list: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(summarize_findings(&list), json!([["duplicate_write", [0, 1], "lose_response"]]));
    assert_eq!((output.status.code(), &list["findings"]), (Some(4), &result.report["findings"]));
    assert_eq!(
        expect_success(run_offline(&["trace", "--trace", "trace.jsonl", "--test", "test_passed"]))
            .lines()
            .count(),
        2
    );

    std::fs::write(directory.join("ignore.toml"), "findings.ignore_kinds = ['bet']").unwrap();
    expect_success(run_offline(&["findings", "--trace", "trace.jsonl", "--scenario", "ignore.toml"]));
    let text = std::fs::read_to_string(directory.join("trace.jsonl")).unwrap();
    std::fs::write(directory.join("damaged.jsonl"), text.replacen('\n', "\r\n\r\n{\"time_us\":\r\n", 1))
        .unwrap();
    for command in ["findings", "trace"] {
        expect_failure(
            run_offline(&[command, "--trace", "damaged.jsonl"]),
            "cannot read damaged.jsonl: line 3: EOF",
        );
    }
}

#[test]
fn consumer_of_a_seeded_log_is_conclusive_only_if_it_reads_a_record() {
    let seeded = Run::start(TestNetwork::new(), "", &[]);
    seeded.network.submit_bet("a");
    let mut network = seeded.finish().network;
    for (path, expected_exit_code) in [("/v1/records?from=1", 3), ("/v1/records?from=0", 0)] {
        let run = Run::start(network, "", &["--fail-on-inconclusive"]);
        run.network.get_json(path);
        let result = run.finish();
        assert_eq!(result.exit_code, expected_exit_code, "{}", result.error_text);
        network = result.network;
    }
}
