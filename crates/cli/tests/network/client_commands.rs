//! `wildgate submit`, `tail`, `draw` and `status`.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::Value;

use crate::harness::{TestNetwork, expect_failure, expect_success};

fn submit_text(network: &TestNetwork, text: &str) -> std::process::Output {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    network.run_command(&["submit", file.path().to_str().unwrap()])
}

#[test]
fn submit_saves_a_file_in_order_and_tail_prints_it() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let lines: String = (0..20_000)
        .map(|index| format!("{{\"kind\":\"bet\",\"data\":{}}}\r\n\r\n", u64::MAX - index))
        .collect();
    expect_failure(
        submit_text(&network, &format!("{lines}{{\"kind\":\"bet\"}}")),
        "line 40001: field `data` is missing",
    );
    let summary = expect_success(submit_text(&network, &format!("\u{feff}{lines}")));
    assert_eq!(summary, "saved 20000 records at positions 0 to 19999\n");

    let output = network.run_successfully(&["tail", "--from", "0", "--no-follow"]);
    let values =
        output.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()["data"].as_u64().unwrap());
    assert!(values.eq((0..20_000).map(|index| u64::MAX - index)));

    let mut tail = network.create_command(&["tail", "--from", "0"]).stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(tail.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(tail.wait().unwrap().success(), "a closed pipe is not an error");
}

#[test]
fn tail_prints_only_the_selected_records() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let labels = [("bet", "a"), ("fold", "a"), ("bet", "a")].into_iter().chain([("bet", "b"); 20]);
    let lines: String =
        labels.map(|(kind, key)| format!("{{\"kind\":\"{kind}\",\"key\":\"{key}\",\"data\":0}}\n")).collect();
    expect_success(submit_text(&network, &lines));
    let list_positions = |options: &[&str]| -> Vec<u64> {
        let output = network.run_successfully(&[&["tail"], options].concat());
        output
            .lines()
            .map(|line| serde_json::from_str::<Value>(line).unwrap()["position"].as_u64().unwrap())
            .collect()
    };
    assert_eq!(list_positions(&["--key", "a", "--no-follow"]), [0, 1, 2]);
    assert_eq!(list_positions(&["--key", "a", "--kind", "bet", "--limit", "2"]), [0, 2]);
    assert_eq!(list_positions(&["--kind", "bet", "--from", "1", "--limit", "2", "--no-follow"]), [2, 3]);
    assert!(list_positions(&["--key", "c", "--no-follow"]).is_empty());
}

#[test]
fn a_replayed_draw_has_the_same_outcome() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let output = network.run_successfully(&["draw", "--shuffle", "52", "--count", "5", "--json"]);
    assert_eq!(serde_json::from_str::<Value>(&output).unwrap()["outcome"].as_array().unwrap().len(), 5);
    assert_eq!(network.run_successfully(&["draw", "0", "--json"]), output);
    expect_failure(network.run_command(&["draw", "--shuffle", "4", "--count", "5"]), "draw.count is 5");
}

#[test]
fn a_draw_without_a_receipt_is_repeated_as_its_error_says() {
    let network = TestNetwork::start(&["--validators", "4"]);
    network.run_successfully(&["fault", "pause", "--validators", "0,1"]);
    let output = network.run_command(&["draw", "--shuffle", "52", "--wait", "0s"]);
    let error = String::from_utf8(output.stderr).unwrap();
    let retry_arguments: Vec<_> = error.split('`').nth(1).expect(&error).split(' ').collect();
    assert_eq!(retry_arguments[1], "--round", "{error}");
    network.run_successfully(&["heal"]);

    let output = network.run_successfully(&[&["draw", "--shuffle", "52"], &retry_arguments[..]].concat());
    assert!(output.contains(&format!("(position 0, round {}", retry_arguments[2])), "{output}");
    assert_eq!(network.run_successfully(&["draw", "--shuffle", "52", retry_arguments[0]]), output);
}

#[test]
fn command_with_a_url_waits_for_a_restarting_gateway() {
    let network = TestNetwork::start(&["--validators", "4"]);
    network.run_successfully(&["fault", "gateway_crash", "--duration", "4s"]);
    network.run_successfully(&["tail", "--no-follow", "--url", &network.read_descriptor().gateway_url]);
}

#[test]
fn status_shows_at_least_the_height_of_each_receipt() {
    let network = TestNetwork::start(&["--validators", "4"]);
    for index in 0..10 {
        let receipt_height = network.submit_bet(&index.to_string())["height"].as_u64().unwrap();
        let height = network.get_state().committed_height.0;
        assert!(height >= receipt_height, "status shows height {height} after a receipt at {receipt_height}");
    }
}
