//! `wildgate audit` and `wildgate export` on real networks.

use std::fs;
use std::path::Path;
use std::process::Output;
use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::{Value, json};
use wildgate_audit::AuditReport;

use crate::beacon::{submit_draw, wait_for_draw};
use crate::harness::{TestNetwork, create_command};

const SCENARIO: &str = "validators = 7\ndata_shards = 2\nbeacon_period = \"1s\"\n";

fn run_audit(network: &TestNetwork, arguments: &[&str]) -> AuditReport {
    serde_json::from_str(&network.run_successfully(&[&["audit", "--json"], arguments].concat())).unwrap()
}

#[track_caller]
fn expect_exit_code(output: &Output, exit_code: i32, expected_text: &str) {
    let text = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(exit_code) && text.contains(expected_text),
        "{}: {text}",
        output.status
    );
}

fn read_lines(path: &Path) -> Vec<Value> {
    fs::read_to_string(path).unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn a_stopped_network_is_audited_and_exported_without_the_gateway_copy() {
    let network = TestNetwork::start_scenario(SCENARIO);
    network.start_fault(
        json!({"type": "hostile", "validators": [0, 1], "behaviors": ["withhold_data", "equivocate"]}),
    );
    network.submit_bet("first");
    let draw = wait_for_draw(&network, &submit_draw(&network));
    let height = network.get_json("/v1/heights?from=5&limit=1")["heights"][0].take();
    network.run_successfully(&["down"]);
    fs::remove_dir_all(network.get_data_dir().join("gateways")).unwrap();

    let path = network.get_data_dir().join("export.jsonl");
    let file = path.to_str().unwrap();
    network.run_successfully(&["export", file]);
    let (expected, actual) = (run_audit(&network, &[]), run_audit(&network, &[file]));
    assert_eq!((expected.record_count, expected.draws.count), (2, 1));
    assert_eq!((actual.committed_height, actual.draws), (expected.committed_height, expected.draws));
    let lines = read_lines(&path);
    assert_eq!(
        (&lines[6]["summary"]["hash"], &lines[6]["summary"]["beacon"]),
        (&height["hash"], &height["beacon"])
    );
    assert_eq!(lines.last().unwrap()["draw"]["beacon_height"], draw["beacon_height"]);

    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text.replace(r#"\"first\""#, r#"\"other\""#)).unwrap();
    expect_exit_code(&network.run_command(&["audit", file]), 1, "the record at position 0 is altered");

    fs::write(&path, &text).unwrap();
    (0..6).for_each(|index| {
        fs::remove_dir_all(network.get_data_dir().join(format!("validators/{index}"))).unwrap()
    });
    expect_exit_code(&network.run_command(&["export", file]), 1, "is lost");
    assert_eq!(fs::read_to_string(&path).unwrap(), text);
}

#[test]
fn an_audit_under_load_covers_every_earlier_receipt() {
    let network = TestNetwork::start_scenario(SCENARIO);
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let indexes = (0..10_000).take_while(|_| !is_finished.load(Ordering::Relaxed));
            indexes.for_each(|index| _ = network.submit_bet(&format!("load-{index}")));
        });
        let audit_after_receipt =
            |index| (network.submit_bet(&format!("bet-{index}")), network.run_command(&["audit", "--json"]));
        let results: Vec<_> = (0..10).map(audit_after_receipt).collect();
        is_finished.store(true, Ordering::Relaxed);
        for (receipt, output) in results {
            expect_exit_code(&output, 0, "passed");
            let report: AuditReport = serde_json::from_slice(&output.stdout).unwrap();
            assert!(report.record_count > receipt["first_position"].as_u64().unwrap(), "{receipt}: {report}");
        }
    });
}

#[test]
fn validators_without_local_directories_are_audited_over_the_network() {
    let network = TestNetwork::start_scenario(SCENARIO);
    network.start_fault(
        json!({"type": "hostile", "validators": [0], "behaviors": ["withhold_data", "lie_to_clients"]}),
    );
    network.start_fault(json!({"type": "crash", "validators": [1]}));
    (0..20).for_each(|index| _ = network.submit_bet(&format!("bet-{index}")));

    // The directory of a machine that hosts no validator.
    let (machine, mut descriptor) = (tempfile::tempdir().unwrap(), network.read_descriptor());
    descriptor.validators.iter_mut().for_each(|validator| validator.data_dir = None);
    let directory = machine.path();
    fs::create_dir_all(directory.join("keys")).unwrap();
    fs::write(directory.join("network.json"), json!(descriptor).to_string()).unwrap();
    for name in ["genesis.json", "keys/gateway-4.json"] {
        fs::copy(network.get_data_dir().join(name), directory.join(name)).unwrap();
    }
    let arguments = ["--data-dir", directory.to_str().unwrap()];
    let report = run_audit(&network, &arguments);
    assert_eq!(report.record_count, 20);
    assert!(report.notes.contains(&"validator 1 did not report its height".to_owned()), "{report}");
}

#[test]
fn what_cannot_be_checked_exits_with_code_2() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("records.jsonl"), "{\"kind\": \"bet\", \"data\": 1}\n").unwrap();
    for (arguments, expected_text) in [
        (&["audit"][..], "no network in .wildgate"),
        (&["audit", "absent.jsonl"], "cannot audit absent.jsonl"),
        (&["audit", "records.jsonl"], "not the header of a Wildgate export"),
        (&["export", "export.jsonl"], "no network in .wildgate"),
        (&["export", "."], "not a regular file"),
    ] {
        let output = create_command(arguments).current_dir(directory.path()).output().unwrap();
        expect_exit_code(&output, 2, expected_text);
    }
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
}

#[test]
fn gateway_writes_the_proof_of_its_last_receipt_when_the_network_stops() {
    let network = TestNetwork::start_scenario(SCENARIO);
    let descriptor = network.read_descriptor();
    let height = network.submit_bet("last")["height"].as_u64().unwrap();
    network.run_successfully(&["down"]);
    let directory = descriptor.gateways[0].data_dir.as_ref().unwrap();
    let log = wildgate_storage::LogReader::open(directory, descriptor.network_id).unwrap();
    assert!(log.get_committed_height().0 >= height, "the receipt has height {height}");
}
