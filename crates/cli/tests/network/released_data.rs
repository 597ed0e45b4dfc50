//! What each release stored opens whole, passes its audit, is served unchanged and takes new writes.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use wildgate_sdk::{Genesis, RecordProof, verify_record_proof};

use crate::beacon::{submit_draw, wait_for_draw};
use crate::harness::{TestNetwork, create_command, create_http_client, expect_success, get_json, wait_until};
use crate::segments::open_log;

/// The fixtures of 0.1.0 and 0.2.0, named for their format versions, and those of 0.3.0 and 0.4.0.
const RELEASES: [&str; 4] = ["version-1", "version-2", "release-0.3.0", "release-0.4.0"];
/// One workload on two gateways, after `down` and after a SIGKILL of every process.
const TWO_GATEWAY_FIXTURES: [&str; 2] = ["release-0.4.0/two-gateways", "release-0.4.0/killed"];

fn get_fixture_path(release: &str, name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(release).join(name)
}

fn read_fixture<T: DeserializeOwned>(release: &str, name: &str) -> T {
    serde_json::from_slice(&fs::read(get_fixture_path(release, name)).unwrap()).unwrap()
}

fn copy_network(release: &str) -> TestNetwork {
    let (network, mut command) = (TestNetwork::new(), Command::new("cp"));
    command.arg("-R").arg(get_fixture_path(release, "data/.")).arg(network.get_data_dir());
    expect_success(command.output().unwrap());
    network
}

/// `actual` may have further fields, and further elements at the end of an array.
#[track_caller]
fn expect_superset(actual: &Value, expected: &Value, pointer: &str) {
    match expected {
        Value::Object(fields) => {
            for (name, field) in fields {
                expect_superset(&actual[name], field, &format!("{pointer}/{name}"));
            }
        }
        Value::Array(elements) => {
            for (index, element) in elements.iter().enumerate() {
                expect_superset(&actual[index], element, &format!("{pointer}/{index}"));
            }
        }
        _ => assert_eq!(actual, expected, "{pointer}"),
    }
}

#[track_caller]
fn expect_stored_totals(release: &str, audit_output: &str) {
    let (report, responses): (Value, Value) =
        (serde_json::from_str(audit_output).unwrap(), read_fixture(release, "responses.json"));
    for name in [
        "verdict",
        "network_id",
        "committed_height",
        "record_count",
        "batch_count",
        "beacon_round_count",
        "missing_height_count",
        "draws",
    ] {
        expect_superset(&report[name], &responses["audit"][name], name);
    }
}

fn check_stored_responses(release: &str, network: &TestNetwork) {
    let (responses, descriptor): (Value, _) =
        (read_fixture(release, "responses.json"), network.read_descriptor());
    for url in [&descriptor.gateway_url, &descriptor.validators[0].url] {
        for name in ["records", "heights"] {
            expect_superset(&get_json(&format!("{url}/v1/{name}"))[name], &responses[name], name);
        }
        for (index, expected) in responses["draws"].as_array().unwrap()[..2].iter().enumerate() {
            expect_superset(&get_json(&format!("{url}/v1/draws"))["draws"][index], expected, "draws");
        }
    }
    for (validator, expected) in descriptor.validators.iter().zip(responses["evidence"].as_array().unwrap()) {
        expect_superset(&get_json(&format!("{}/v1/evidence", validator.url)), expected, "evidence");
    }
    // The first write has an escape sequence, which `Value` does not preserve.
    for write in &responses["writes"].as_array().unwrap()[1..] {
        let receipt =
            network.submit_records(write["idempotency_key"].as_str().unwrap(), write["records"].clone());
        expect_superset(&receipt, &write["receipt"], "receipt");
    }
}

fn check_resumed_network(release: &str, network: &TestNetwork) {
    expect_stored_totals(release, &network.run_successfully(&["audit", "--json"]));
    network.run_successfully(&["up", "--detach"]);
    let history = fs::read(network.get_data_dir().join("history.json")).unwrap();
    // Earlier releases refuse this version, and would truncate the logs without it.
    assert_eq!(serde_json::from_slice::<Value>(&history).unwrap()["format_version"], 4);
    network.wait_until_settled();
    check_stored_responses(release, network);

    assert_eq!(network.submit_bet("new")["first_position"], 22);
    wait_for_draw(network, &submit_draw(network));
    assert_eq!(wait_for_draw(network, "/v1/draws/17")["late"], false);
    for position in [3, 22] {
        let proof = serde_json::from_value(network.get_json(&format!("/v1/proofs/{position}"))).unwrap();
        verify_record_proof(&read_fixture(release, "data/genesis.json"), &proof).unwrap();
    }

    network.run_successfully(&["down"]);
    let export_path = network.get_data_dir().join("export.jsonl");
    network.run_successfully(&["export", export_path.to_str().unwrap()]);
    let report = network.run_successfully(&["audit", "--json", export_path.to_str().unwrap()]);
    assert_eq!(serde_json::from_str::<Value>(&report).unwrap()["record_count"], 24);
}

#[test]
fn a_data_directory_resumes() {
    for release in RELEASES {
        check_resumed_network(release, &copy_network(release));
    }
}

#[test]
fn a_data_directory_is_sealed_and_then_resumes_from_its_checkpoints() {
    for release in RELEASES {
        let (network, mut settings) =
            (copy_network(release), read_fixture::<Value>(release, "data/settings.json"));
        settings["scenario"]["tuning"]["segment_size"] = json!("64KiB");
        fs::write(network.get_data_dir().join("settings.json"), settings.to_string()).unwrap();
        let stored_height = open_log(&network, "validators/0").get_committed_height();
        check_resumed_network(release, &network);
        network.run_successfully(&["up", "--detach"]);
        let mut request_indexes = 0..;
        wait_until("all stored heights are sealed", || {
            network.submit_bet(&format!("filler-{}", request_indexes.next().unwrap()));
            ["validators/0", "gateways/0"]
                .iter()
                .all(|node| open_log(&network, node).get_sealed_height() > stored_height)
        });
        network.run_successfully(&["down"]);
        network.run_successfully(&["up", "--detach"]);
        network.wait_until_settled();
        check_stored_responses(release, &network);
        network.run_successfully(&["audit"]);
    }
}

#[test]
fn a_data_directory_resumes_without_the_gateway_copy() {
    for release in RELEASES {
        let network = copy_network(release);
        fs::remove_dir_all(network.get_data_dir().join("gateways")).unwrap();
        check_resumed_network(release, &network);
    }
}

#[test]
fn a_data_directory_gives_the_same_export() {
    for release in RELEASES.into_iter().chain(TWO_GATEWAY_FIXTURES) {
        let network = copy_network(release);
        let export_path = network.get_data_dir().join("export.jsonl");
        network.run_successfully(&["export", export_path.to_str().unwrap()]);
        let [actual, expected] = [export_path, get_fixture_path(release, "export.jsonl")]
            .map(|path| fs::read_to_string(path).unwrap());
        actual.lines().zip(expected.lines()).for_each(|(actual, expected)| assert_eq!(actual, expected));
        assert_eq!(actual.len(), expected.len());
    }
}

#[test]
fn an_export_passes_its_audit() {
    for release in RELEASES.into_iter().chain(TWO_GATEWAY_FIXTURES) {
        let output =
            create_command(&["audit", "--json"]).arg(get_fixture_path(release, "export.jsonl")).output();
        expect_stored_totals(release, &expect_success(output.unwrap()));
    }
}

#[test]
fn a_record_proof_verifies() {
    for release in RELEASES {
        let (genesis, proof): (Genesis, RecordProof) =
            (read_fixture(release, "data/genesis.json"), read_fixture(release, "proof.json"));
        verify_record_proof(&genesis, &proof).unwrap();
    }
}

#[test]
fn a_scenario_with_every_key_resumes_with_and_without_its_file() {
    for release in RELEASES[..2].iter().map(|release| format!("{release}/every-key")) {
        let (network, file) = (copy_network(&release), get_fixture_path(&release, "scenario.toml"));
        for (position, options) in [(1, vec!["--scenario", file.to_str().unwrap()]), (2, Vec::new())] {
            network.run_successfully(&[vec!["up", "--detach"], options].concat());
            expect_superset(&network.get_json("/v1/draws/0"), &read_fixture(&release, "draw.json"), "draw");
            assert_eq!(network.submit_bet(&format!("bet-{position}"))["first_position"], position);
            network.run_successfully(&["down"]);
        }
        let (copy, source) = (TestNetwork::with_permit(None), network.get_data_dir().to_str().unwrap());
        copy.run_successfully(&["up", "--detach", "--from", source]);
        assert_eq!(copy.get_json("/v1/status")["record_count"], 3);
        copy.run_successfully(&["audit"]);
    }
}

#[test]
fn a_batch_that_was_stored_as_placeholders_reads_whole() {
    let release = "release-0.3.0/reserved-key";
    // `Value` cannot hold the reserved key.
    let parse_json =
        |text: &str| -> Value { serde_json::from_str(&text.replace("$serde_json", "serde_json")).unwrap() };
    let network = copy_network(release);
    let responses = parse_json(&fs::read_to_string(get_fixture_path(release, "responses.json")).unwrap());
    let export_path = network.get_data_dir().join("export.jsonl");
    let report = network.run_successfully(&["export", export_path.to_str().unwrap()]);
    assert!(report.contains("positions 7 and 11 have one idempotency key"), "{report}");
    network.run_successfully(&["audit", export_path.to_str().unwrap()]);

    network.run_successfully(&["up", "--detach"]);
    network.wait_until_settled();
    let descriptor = network.read_descriptor();
    for node in descriptor.gateways.iter().chain(&descriptor.validators) {
        for name in ["records", "draws"] {
            let response = create_http_client().get(format!("{}/v1/{name}", node.url)).send().unwrap();
            expect_superset(&parse_json(&response.text().unwrap())[name], &responses[name], name);
        }
    }
    let tail = network.run_successfully(&["tail", "--from=0", "--no-follow"]);
    expect_superset(&tail.lines().map(parse_json).collect(), &responses["records"], "tail");
    for write in
        responses["writes"].as_array().unwrap().iter().filter(|write| write["idempotency_key"] != "trigger")
    {
        let receipt =
            network.submit_records(write["idempotency_key"].as_str().unwrap(), write["records"].clone());
        expect_superset(&receipt, &write["receipt"], "receipt");
    }
    let proof = serde_json::from_value(network.get_json("/v1/proofs/8")).unwrap();
    verify_record_proof(&read_fixture(release, "data/genesis.json"), &proof).unwrap();
}

/// Repeats each stored write on the gateway that saved it.
fn check_stored_receipts(network: &TestNetwork, writes: &Value) {
    let gateways = network.read_descriptor().gateways;
    for write in writes.as_array().unwrap() {
        let (gateway, key) = (write["gateway"].as_u64().unwrap(), write["idempotency_key"].as_str().unwrap());
        let request = create_http_client().post(format!("{}/v1/records", gateways[gateway as usize].url));
        let request = request.header("Idempotency-Key", key).json(&json!({"records": write["records"]}));
        let receipt: Value = request.send().unwrap().json().unwrap();
        expect_superset(&receipt, &write["receipt"], &format!("{key} on gateway {gateway}: {receipt}"));
    }
}

fn check_resumed_gateways(fixture: &str, network: &TestNetwork) {
    const PENDING_DRAW_INDEX: usize = 6;
    let responses: Value = read_fixture(fixture, "responses.json");
    let stored_draws = responses["draws"].as_array().unwrap();
    network.run_successfully(&["up", "--detach"]);
    network.wait_until_settled();
    let descriptor = network.read_descriptor();
    for node in descriptor.gateways.iter().chain(&descriptor.validators) {
        wait_until("the node serves every stored record", || {
            get_json(&format!("{}/v1/status", node.url))["record_count"] == 19
        });
        for (name, expected) in [
            ("records", responses["records"].clone()),
            ("heights", responses["heights"].clone()),
            ("draws", Value::from(&stored_draws[..PENDING_DRAW_INDEX])),
        ] {
            expect_superset(&get_json(&format!("{}/v1/{name}?limit=1000", node.url))[name], &expected, name);
        }
    }
    check_stored_receipts(network, &responses["writes"]);
    let pending_path = format!("/v1/draws/{}", stored_draws[PENDING_DRAW_INDEX]["position"]);
    assert_eq!(wait_for_draw(network, &pending_path)["late"], false);
    assert_eq!(network.submit_bet("new")["first_position"], 19);

    let round = network.get_json("/v1/status")["next_draw_round"].clone();
    let draw = json!({"id": "new", "round": round, "type": "shuffle", "size": 52, "count": 5});
    let request = create_http_client().post(descriptor.gateway_url + "/v1/records?allow_late=true");
    let record = json!({"kind": "card_draw", "key": "table/12", "data": {}, "draw": draw});
    request.json(&json!({"records": [record]})).send().unwrap().error_for_status().unwrap();
    assert_eq!(wait_for_draw(network, "/v1/draws/20")["outcome"], json!([1, 2, 3, 4, 5]));

    network.run_successfully(&["down"]);
    let report: Value = serde_json::from_str(&network.run_successfully(&["audit", "--json"])).unwrap();
    assert_eq!(report["record_count"], 21);
    expect_superset(&report["draws"]["late"], &responses["audit"]["draws"]["late"], "late draws");
}

#[test]
fn two_gateways_keep_their_receipts_flags_and_instructions() {
    for fixture in TWO_GATEWAY_FIXTURES {
        let network = copy_network(fixture);
        expect_stored_totals(fixture, &network.run_successfully(&["audit", "--json"]));
        check_resumed_gateways(fixture, &network);
    }
}

#[test]
fn two_gateways_keep_their_receipts_without_their_directories() {
    for fixture in TWO_GATEWAY_FIXTURES {
        let network = copy_network(fixture);
        fs::remove_dir_all(network.get_data_dir().join("gateways")).unwrap();
        check_resumed_gateways(fixture, &network);
    }
}
