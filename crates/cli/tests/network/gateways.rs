//! Gateways that crash, lose their disk, share a network, or trust a validator.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt as _;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use serde_json::{Value, json};
use wildgate_control::NodeState;

use crate::beacon::submit_draw;
use crate::harness::{
    TestNetwork, acquire_exclusive_permit, create_http_client, expect_success, get_binary_path, get_json,
    wait_until,
};
use crate::writes::{build_bet_body, post_body};

/// Retries through crashes, as an app would.
fn save_bet(url: &str, idempotency_key: &str) -> Value {
    let mut receipt = None;
    wait_until("the write has a receipt", || {
        let Ok(response) = post_body(url, idempotency_key, build_bet_body(idempotency_key)) else {
            return false;
        };
        assert!(matches!(response.status, 200 | 503 | 504), "{}", response.body);
        receipt = (response.status == 200).then_some(response.body);
        receipt.is_some()
    });
    receipt.unwrap()
}

fn read_all_records(url: &str) -> Vec<Value> {
    let mut records = Vec::new();
    loop {
        let page = get_json(&format!("{url}/v1/records?from={}&limit=1000", records.len()));
        match page["records"].as_array().unwrap().as_slice() {
            [] => return records,
            page => records.extend_from_slice(page),
        }
    }
}

/// Asserts that the log is exactly `receipts`, and that the gateway repeats each of them.
fn check_receipts(url: &str, receipts: &BTreeMap<String, Value>) {
    let records = read_all_records(url);
    assert_eq!(records.len(), receipts.len());
    for (key, receipt) in receipts {
        let record = &records[receipt["first_position"].as_u64().unwrap() as usize];
        assert_eq!((&record["data"]["id"], &record["height"]), (&json!(key), &receipt["height"]));
        assert_eq!(&save_bet(url, key), receipt);
    }
}

fn crash_gateway(network: &TestNetwork, disk: &str) {
    network.start_fault(json!({"type": "gateway_crash", "gateways": [0], "disk": disk}));
}

fn restart_gateway(network: &TestNetwork) {
    network.run_successfully(&["heal"]);
    network.wait_until_settled();
}

#[test]
fn writes_in_flight_are_saved_once_across_crashes_with_any_disk() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let url = network.read_descriptor().gateway_url;
    let (is_done, write_count) = (AtomicBool::new(false), AtomicUsize::new(0));
    let write_bets = || {
        let mut receipts = Vec::new();
        while !is_done.load(Ordering::Relaxed) {
            let key = format!("key-{}", write_count.fetch_add(1, Ordering::Relaxed));
            receipts.push((key.clone(), save_bet(&url, &key)));
        }
        receipts
    };
    let receipts = std::thread::scope(|scope| {
        let writers: Vec<_> = (0..8).map(|_| scope.spawn(write_bets)).collect();
        for disk in ["keep", "wipe", "rollback", "wipe", "keep"] {
            let expected_count = write_count.load(Ordering::Relaxed) + 80;
            wait_until("more writes are saved", || write_count.load(Ordering::Relaxed) >= expected_count);
            crash_gateway(&network, disk);
            restart_gateway(&network);
        }
        is_done.store(true, Ordering::Relaxed);
        writers.into_iter().flat_map(|writer| writer.join().unwrap()).collect()
    });
    check_receipts(&url, &receipts);
}

/// The new process knows no committed block, so its first fence repeats a number that is taken.
#[test]
fn wiped_gateway_with_a_stale_view_saves_a_retry_once() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let url = network.read_descriptor().gateway_url;
    let receipts = BTreeMap::from([("a".to_owned(), network.submit_bet("a"))]);
    network.start_fault(json!({"type": "pause", "validators": "all"}));
    network
        .start_fault(json!({"type": "gateway_crash", "gateways": [0], "disk": "wipe", "duration": "100ms"}));
    wait_until("the new process answers", || post_body(&url, "a", build_bet_body("a")).is_ok());
    post_body(&url, "a", build_bet_body("a")).unwrap().expect_problem(503, "not ready");
    restart_gateway(&network);
    check_receipts(&url, &receipts);
}

/// Overwrites bytes near the start and in the middle of every file under `path`.
fn corrupt_files(path: &Path) {
    if let Ok(entries) = path.read_dir() {
        return entries.for_each(|entry| corrupt_files(&entry.unwrap().path()));
    }
    let file = std::fs::File::options().write(true).open(path).unwrap();
    let byte_count = file.metadata().unwrap().len();
    for offset in [200, byte_count / 2].into_iter().filter(|offset| offset + 8 <= byte_count) {
        file.write_all_at(&[0x5a; 8], offset).unwrap();
    }
}

#[test]
fn gateway_rebuilds_a_corrupt_directory() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let gateway = network.read_descriptor().gateways.remove(0);
    let receipts =
        (0..30).map(|index| index.to_string()).map(|key| (key.clone(), network.submit_bet(&key))).collect();
    crash_gateway(&network, "keep");
    corrupt_files(&gateway.data_dir.unwrap());
    restart_gateway(&network);
    check_receipts(&gateway.url, &receipts);
}

#[test]
fn two_gateways_have_one_set_of_keys_and_one_log() {
    let network = TestNetwork::start_scenario("validators = 4\ngateways = 2");
    let urls: Vec<_> = network.read_descriptor().gateways.into_iter().map(|gateway| gateway.url).collect();
    std::thread::scope(|scope| {
        for url in &urls {
            scope.spawn(|| (0..20).for_each(|index| _ = save_bet(url, &index.to_string())));
        }
    });
    for url in &urls {
        assert_eq!(get_json(&format!("{url}/v1/status"))["record_count"], 20);
    }
    assert_eq!(read_all_records(&urls[0]), read_all_records(&urls[1]));
}

#[test]
fn restarted_gateway_submits_the_old_round_of_a_pending_draw() {
    let network = TestNetwork::start_scenario("validators = 4\nbeacon_period = \"1s\"");
    let get_next_round = || network.get_json("/v1/status")["next_draw_round"].as_u64().unwrap();
    // Without a backlog no validator ever receives the round, so only the gateway can supply it.
    network.start_fault(json!({"type": "beacon_stall", "operators": [0, 1, 2], "release_backlog": false}));
    let round = network.get_json(&submit_draw(&network))["round"].as_u64().unwrap();
    wait_until("the round is old", || get_next_round() > round + 5);
    assert_eq!(network.get_json("/v1/draws/0")["status"], "pending");
    crash_gateway(&network, "keep");
    restart_gateway(&network);
    wait_until("the draw is ready", || network.get_json("/v1/draws/0")["status"] == "ready");
    assert_eq!(network.get_json(&format!("/drand/public/{round}"))["round"], round);
}

#[test]
fn trusting_gateway_works_until_its_validator_lies() {
    let network = TestNetwork::start_scenario("validators = 4\ntrusted_validator = 1");
    let descriptor = network.read_descriptor();
    let receipts =
        (0..20).map(|index| index.to_string()).map(|key| (key.clone(), network.submit_bet(&key))).collect();
    check_receipts(&descriptor.gateway_url, &receipts);

    let honest_records = read_all_records(&descriptor.gateway_url);
    network.start_fault(json!({"type": "hostile", "validators": [1], "behaviors": ["lie_to_clients"]}));
    network.submit_bet("never saved");
    wait_until("the gateway shows a false log", || {
        read_all_records(&descriptor.gateway_url) != honest_records
    });
    network.run_successfully(&["heal"]);
    assert_eq!(network.submit_bet("saved")["first_position"], 20);
}

/// A file size limit of 0 makes every write of the gateway fail, as a full disk does.
#[test]
fn gateway_with_a_full_disk_refuses_writes_with_the_cause_and_recovers() {
    let network = TestNetwork::new();
    // An ignored SIGXFSZ is inherited, and turns the limit into an error instead of a kill.
    let mut command = Command::new("sh");
    command.args(["-c", "trap '' XFSZ; exec \"$@\"", "sh", get_binary_path()]);
    command.args(["up", "--detach", "--validators", "4", "--data-dir"]).arg(network.get_data_dir());
    expect_success(command.output().unwrap());
    let gateway = network.read_descriptor().gateways.remove(0);
    let limit_file_size = |current| {
        let limit = Rlimit { current, ..getrlimit(Resource::Fsize) };
        prlimit(Pid::from_raw(gateway.pid.unwrap() as i32), Resource::Fsize, limit).unwrap();
    };
    let mut receipts = BTreeMap::from([("a".to_owned(), network.submit_bet("a"))]);

    limit_file_size(Some(0));
    wait_until("a write is refused with the cause", || {
        let key = receipts.len().to_string();
        let response = post_body(&gateway.url, &key, build_bet_body(&key)).unwrap();
        receipts.extend((response.status == 200).then(|| (key, response.body.clone())));
        response.status == 503 && response.body.to_string().contains("File too large")
    });
    assert_eq!(create_http_client().get(format!("{}/readyz", gateway.url)).send().unwrap().status(), 503);
    assert_eq!(read_all_records(&gateway.url).len(), receipts.len());

    limit_file_size(getrlimit(Resource::Fsize).current);
    receipts.insert("b".to_owned(), save_bet(&gateway.url, "b"));
    check_receipts(&gateway.url, &receipts);
}

#[test]
fn restarted_gateway_serves_no_stale_answer_and_keeps_an_event_source_alive() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let url = network.read_descriptor().gateway_url;
    network.submit_bet("a");
    network.start_fault(json!({"type": "pause", "validators": "all"}));
    network.start_fault(json!({"type": "gateway_crash", "disk": "wipe", "duration": "100ms"}));
    let send_read =
        |path, accept| create_http_client().get(format!("{url}{path}")).header("accept", accept).send();
    wait_until("the new process answers", || send_read("/metrics", "*/*").is_ok());
    for path in ["/v1/status", "/v1/records", "/v1/records/stream", "/drand/public/latest", "/drand/public/1"]
    {
        assert_eq!(send_read(path, "*/*").unwrap().status(), 503, "{path}");
    }
    let stream = send_read("/v1/records/stream", "text/event-stream").unwrap();
    assert!(stream.status() == 200 && stream.headers()["content-type"] == "text/event-stream");
    assert!(stream.text().unwrap().ends_with("retry: 1000\n\n"));
    restart_gateway(&network);
    assert_eq!(network.get_json("/v1/status")["record_count"], 1);
}

#[test]
fn key_index_of_another_network_or_gateway_gives_no_false_receipt_and_hides_none() {
    let network = TestNetwork::start_scenario("validators = 4\ngateways = 2");
    let other = TestNetwork::with_permit(None);
    other.run_successfully(&["up", "--detach", "--validators", "4"]);
    let [own, sibling, foreign] = [(&network, 0), (&network, 1), (&other, 0)]
        .map(|(network, index)| network.read_descriptor().gateways.remove(index));
    let own_path = own.data_dir.unwrap().join("idempotency.index");
    let first_receipt = save_bet(&own.url, "first");
    for (key, source) in [("sibling", sibling), ("foreign", foreign)] {
        let source_receipt = save_bet(&source.url, key);
        let source_path = source.data_dir.unwrap().join("idempotency.index");
        let saved_size = source_path.metadata().unwrap().len();
        wait_until("the key is indexed", || source_path.metadata().unwrap().len() > saved_size + 128);
        crash_gateway(&network, "keep");
        std::fs::copy(&source_path, &own_path).unwrap();
        restart_gateway(&network);
        let record_count = network.get_json("/v1/status")["record_count"].clone();
        let expected = if key == "sibling" { &source_receipt["first_position"] } else { &record_count };
        assert_eq!(&save_bet(&own.url, key)["first_position"], expected, "{key}");
        assert_eq!(save_bet(&own.url, "first"), first_receipt);
    }
}

#[test]
fn sixty_gateways_save_writes_and_submit_an_omitted_round_about_once() {
    let scenario = "validators = 4\ngateways = 60\nbeacon_period = \"1s\"";
    let network = TestNetwork::start_scenario_with_permit(scenario, acquire_exclusive_permit());
    // The rounds of the stall reach the chain only through the gateways.
    let stall = network.start_fault(json!({"type": "beacon_stall", "release_backlog": false}));
    let draw_path = submit_draw(&network);
    let round = network.get_json(&draw_path)["round"].as_u64().unwrap();
    let urls: Vec<_> = network.read_descriptor().gateways.into_iter().map(|gateway| gateway.url).collect();
    std::thread::scope(|scope| urls.iter().for_each(|url| _ = scope.spawn(|| save_bet(url, url))));
    for url in &urls {
        // Reading the draw makes the gateway request its round.
        wait_until("the gateway has every record", || read_all_records(url).len() == 61);
    }
    wait_until("the round is old", || {
        network.get_json("/v1/status")["next_draw_round"].as_u64() > Some(round + 3)
    });
    network.end_fault(stall);
    wait_until("the draw is ready", || get_json(&format!("{}{draw_path}", urls[59]))["status"] == "ready");
    let count_entries = |node: &NodeState| node.report.counters["beacon_entries_submitted"];
    let count_submitters =
        || network.get_state().gateways.iter().filter(|node| count_entries(node) > 0).count();
    wait_until("the submission is reported", || count_submitters() > 0);
    assert!(count_submitters() < 10);
}
