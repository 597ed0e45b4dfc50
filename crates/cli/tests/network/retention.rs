//! `retain` on real processes: the size, the reads, the retries, the draws and the audit, also under crashes.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use serde_json::{Value, json};
use wildgate_control::DataDir;
use wildgate_control::retention::RetentionIndex;
use wildgate_directory::disk_space::measure_directory;
use wildgate_storage::list_segment_files;

use crate::harness::{
    TestNetwork, create_http_client, expect_failure, get_json, send_signal, wait_for_exit, wait_until,
};

const RETAIN_BYTES: u64 = 20 << 20;
const SCENARIO: &str = "validators = 4\ndata_shards = 2\nepoch_length = 8\nretain = \"20MiB\"\n";
const SHORT_WINDOW: &str = "retry_window = \"1s\"\n";
/// Hex digits, which compress to half.
const DATA_BYTES: usize = 48 << 10;

/// The record at `position`, and the key of its request.
fn create_record(position: u64) -> Value {
    let mut rng = rand::rngs::SmallRng::seed_from_u64(position);
    let data: String = (0..DATA_BYTES / 16).map(|_| format!("{:016x}", rng.random::<u64>())).collect();
    json!({"kind": "bet", "key": format!("bet/{position}"), "data": data})
}

fn post_record(url: &str, position: u64) -> reqwest::blocking::RequestBuilder {
    let request = create_http_client().post(format!("{url}/v1/records"));
    request.header("Idempotency-Key", position).json(&json!({"records": [create_record(position)]}))
}

/// The only writer, so a request that is saved twice or lost shifts all later positions.
struct Writer {
    position: Arc<AtomicU64>,
    is_stopped: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Writer {
    /// It waits near the size, because the audit has the lowest priority and the test's size is only seconds of writes.
    fn start(network: &TestNetwork) -> Self {
        Self::start_with_limit(network, RETAIN_BYTES * 13 / 16)
    }

    /// It writes only while the data directory has at most `max_bytes`.
    fn start_with_limit(network: &TestNetwork, max_bytes: u64) -> Self {
        let data_dir = network.get_data_dir().to_owned();
        let position =
            Arc::new(AtomicU64::new(network.get_json("/v1/status")["record_count"].as_u64().unwrap()));
        let (url, is_stopped) = (network.read_descriptor().gateway_url, Arc::<AtomicBool>::default());
        let (next_position, should_stop) = (position.clone(), is_stopped.clone());
        let thread = std::thread::spawn(move || {
            while !should_stop.load(Ordering::Relaxed) {
                if measure_directory(&data_dir) > max_bytes {
                    std::thread::sleep(Duration::from_millis(50));
                    continue;
                }
                let position = next_position.load(Ordering::Relaxed);
                let response =
                    post_record(&url, position).send().and_then(|response| response.error_for_status());
                match response.and_then(|response| response.json::<Value>()) {
                    Ok(receipt) => {
                        assert_eq!(receipt["first_position"], position);
                        next_position.store(position + 1, Ordering::Relaxed);
                    }
                    Err(_) => std::thread::sleep(Duration::from_millis(50)),
                }
            }
        });
        Self { position, is_stopped, thread: Some(thread) }
    }

    fn wait_for_progress(&self) {
        let expected = self.position.load(Ordering::Relaxed) + 10;
        wait_until("further records are saved", || self.position.load(Ordering::Relaxed) >= expected);
    }

    /// Returns the record count.
    fn stop_writes(mut self) -> u64 {
        self.wait_for_progress();
        self.is_stopped.store(true, Ordering::Relaxed);
        self.thread.take().unwrap().join().unwrap();
        self.position.load(Ordering::Relaxed)
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }
}

fn read_index(network: &TestNetwork) -> RetentionIndex {
    RetentionIndex::read_from(&DataDir::new(network.get_data_dir()).unwrap()).unwrap()
}

fn get_first_position(url: &str) -> u64 {
    get_json(&format!("{url}/v1/status"))["first_position"].as_u64().unwrap()
}

/// Returns once further heights are removed.
#[track_caller]
fn wait_for_removal(network: &TestNetwork) {
    let height = read_index(network).get_audited_height();
    wait_until("further heights are removed", || read_index(network).get_audited_height() > height);
}

/// Returns once the gateway has removed records. Asserts the size meanwhile.
#[track_caller]
fn wait_for_removed_copy(network: &TestNetwork) {
    let url = network.read_descriptor().gateway_url;
    while get_first_position(&url) == 0 {
        let height = read_index(network).get_audited_height();
        wait_until("further history is removed", || {
            assert!(measure_directory(network.get_data_dir()) <= RETAIN_BYTES);
            read_index(network).get_audited_height() > height || get_first_position(&url) > 0
        });
    }
}

/// Keeps the floors where they are until the result is dropped.
fn hold_floors(network: &TestNetwork) -> impl Drop + use<> {
    let lock = RetentionIndex::block_changes(&DataDir::new(network.get_data_dir()).unwrap()).unwrap();
    let (index, descriptor) = (read_index(network), network.read_descriptor());
    for url in [&descriptor.gateway_url, &descriptor.validators[0].url] {
        let height = index.get_removed_height().0;
        wait_until("the node has its floors", || {
            height == 0 || send_read(&format!("{url}/v1/heights?from={height}")).0 == 410
        });
    }
    Box::new(lock)
}

fn send_read(url: &str) -> (u16, Value) {
    let response = create_http_client().get(url).send().unwrap();
    (response.status().as_u16(), response.json().unwrap())
}

/// Asserts that the node serves exactly `positions`.
#[track_caller]
fn check_records(url: &str, positions: Range<u64>) {
    let mut position = positions.start;
    while position < positions.end {
        let page = get_json(&format!("{url}/v1/records?from={position}"));
        assert!(page["records"][0].is_object(), "{url} lacks position {position}");
        for record in page["records"].as_array().unwrap() {
            assert!(
                record["position"] == position && record["data"] == create_record(position)["data"],
                "{position}"
            );
            position += 1;
        }
    }
    assert_eq!(position, positions.end);
    let Some(removed) = positions.start.checked_sub(1) else { return };
    for path in [
        "records?from=",
        "records/stream?from=",
        "records?kind=none&from=",
        "records?order=desc&from=",
        "draws?from=",
        "draws/",
        "proofs/",
    ] {
        let (status, problem) = send_read(&format!("{url}/v1/{path}{removed}"));
        assert_eq!((status, &problem["first_position"]), (410, &json!(positions.start)), "{path}: {problem}");
    }
}

#[track_caller]
fn run_audit(network: &TestNetwork, record_count: u64) -> Value {
    let report: Value = serde_json::from_str(&network.run_successfully(&["audit", "--json"])).unwrap();
    assert_eq!(report["record_count"], record_count);
    report
}

#[test]
fn the_directory_stays_within_its_size_and_copies_of_it_start_at_the_retained_position() {
    let network = TestNetwork::start_scenario(&format!("{SCENARIO}{SHORT_WINDOW}"));
    let (writer, descriptor) = (Writer::start(&network), network.read_descriptor());
    let url = &descriptor.gateway_url;
    wait_for_removed_copy(&network);
    let (record_count, _floors) = (writer.stop_writes(), hold_floors(&network));

    let first_position = get_first_position(url);
    check_records(url, first_position..record_count);
    let validator_url = &descriptor.validators[0].url;
    assert_eq!(get_first_position(validator_url), first_position);
    network.wait_until_settled();
    wait_until("the validator has every record", || {
        get_json(&format!("{validator_url}/v1/status"))["record_count"] == record_count
    });
    check_records(validator_url, get_first_position(validator_url)..record_count);
    let page = network.get_json(&format!("/v1/records?order=desc&from={}", first_position + 1));
    assert_eq!(
        (page["records"].as_array().unwrap().len(), &page["next_position"]),
        (2, &json!(first_position - 1))
    );
    let page = network.get_json(&format!("/v1/records?key=bet/{}&from={first_position}", record_count - 1));
    assert_eq!(page["records"][0]["position"], record_count - 1);
    assert_eq!(send_read(&format!("{url}/v1/records?key=bet/0&order=desc")).0, 410);
    assert_eq!(
        post_record(url, first_position).send().unwrap().json::<Value>().unwrap()["first_position"],
        first_position
    );
    assert_eq!(network.get_json("/v1/status")["retry_window_s"], 1);
    assert!(network.run_successfully(&["status"]).contains("a retry is exactly-once for 1 s"));
    let problem: Value =
        post_record(url, u64::MAX).header("Wildgate-Retry-Age", 1_001).send().unwrap().json().unwrap();
    assert_eq!(problem["code"], "retry_window_expired");
    let report = run_audit(&network, record_count);
    assert_eq!(report["promises"][6]["detail"], format!("{record_count} idempotency keys, none saved twice"));

    let directory = tempfile::tempdir().unwrap();
    let [snapshot, export] =
        ["snapshot", "export"].map(|name| directory.path().join(name).display().to_string());
    network.run_successfully(&["snapshot", &snapshot]);
    network.run_successfully(&["down"]);
    network.run_successfully(&["export", &export]);
    let report: Value =
        serde_json::from_str(&network.run_successfully(&["audit", "--json", &export])).unwrap();
    assert_eq!(report["record_count"], record_count - first_position);
    for source in [&snapshot, network.get_data_dir().to_str().unwrap()] {
        let restored = TestNetwork::with_permit(None);
        restored.run_successfully(&["up", "--detach", "--from", source, "--retain", "1GB"]);
        check_records(&restored.read_descriptor().gateway_url, first_position..record_count);
        run_audit(&restored, Writer::start_with_limit(&restored, u64::MAX).stop_writes());
    }
}

#[test]
fn crashes_wipes_and_kills_during_removal_lose_no_retained_record_and_save_no_key_twice() {
    // Each outage must fit in the window, because the writer retries without a limit.
    let network = TestNetwork::start_scenario(&format!("{SCENARIO}retry_window = \"3s\""));
    let writer = Writer::start(&network);
    let crashed_id = network.start_fault(json!({"type": "crash", "validators": [3]}));
    wait_for_removal(&network);
    wait_until("blocks are removed", || read_index(&network).get_removed_height().0 > 0);
    // Its log ends below the retained height.
    network.end_fault(crashed_id);
    network.wait_until_settled();
    for fault in [
        json!({"type": "crash", "validators": "all"}),
        json!({"type": "gateway_crash", "gateways": [0]}),
        json!({"type": "crash", "validators": [1], "disk": "wipe"}),
        json!({"type": "gateway_crash", "gateways": [0], "disk": "wipe"}),
    ] {
        wait_for_removal(&network);
        network.end_fault(network.start_fault(fault));
        writer.wait_for_progress();
        network.wait_until_settled();
    }
    wait_for_removal(&network);
    let pids = network.read_descriptor().list_pids();
    send_signal(network.read_descriptor().supervisor_pid.unwrap(), Signal::KILL);
    wait_for_exit(&pids);
    network.run_successfully(&["up", "--detach"]);
    wait_for_removal(&network);
    let (record_count, _floors) = (writer.stop_writes(), hold_floors(&network));
    let url = network.read_descriptor().gateway_url;
    check_records(&url, get_first_position(&url)..record_count);
    let position = network.get_state().retention.unwrap().first_shard_position;
    assert_eq!(
        post_record(&url, position).send().unwrap().json::<Value>().unwrap()["first_position"],
        position
    );
    run_audit(&network, record_count);
}

#[test]
fn a_validator_that_falls_behind_the_retained_height_joins_again_without_a_failure() {
    let network = TestNetwork::start_scenario(&format!("{SCENARIO}{SHORT_WINDOW}"));
    let fault_id = network.start_fault(json!({"type": "partition", "validators": [3]}));
    let has_logged = |name: &str, text| {
        std::fs::read_to_string(network.get_data_dir().join("logs").join(name)).unwrap().contains(text)
    };
    let writer = Writer::start(&network);
    wait_for_removed_copy(&network);
    wait_until("the validator is restarted", || has_logged("supervisor.log", "below the retained height"));
    network.end_fault(fault_id);
    wait_until("the validator has joined", || has_logged("validator-3.log", "joined from a checkpoint"));
    network.wait_until_settled();
    assert_eq!(network.get_state().validators[3].failure, None);
    run_audit(&network, writer.stop_writes());
}

#[test]
fn a_draw_that_is_pending_at_its_removal_resolves_later() {
    let network = TestNetwork::start_scenario(&format!("{SCENARIO}{SHORT_WINDOW}beacon_period = \"1s\""));
    let round = network.get_json("/v1/status")["next_draw_round"].as_u64().unwrap() + 2;
    network.start_fault(json!({"type": "beacon_stall", "operators": [0, 1, 2]}));
    let draw = json!({"id": "hand-1", "round": round, "type": "shuffle", "size": 5, "count": 5});
    network.submit_records("draw", json!([{"kind": "deal", "data": 0, "draw": draw}]));
    let writer = Writer::start(&network);
    wait_for_removed_copy(&network);
    network.end_fault(network.start_fault(json!({"type": "gateway_crash", "gateways": [0], "disk": "wipe"})));
    let record_count = writer.stop_writes();
    assert_eq!(network.get_json("/v1/draws/0")["status"], "pending");
    assert_eq!(run_audit(&network, record_count)["draws"]["pending_count"], 1);
    network.run_successfully(&["heal"]);
    assert_eq!(network.get_json("/v1/draws/0?wait=50s")["outcome"].as_array().unwrap().len(), 5);
    let writer = Writer::start(&network);
    wait_for_removal(&network);
    let draws = &run_audit(&network, writer.stop_writes())["draws"];
    assert_eq!([&draws["count"], &draws["pending_count"]], [1, 0]);
}

#[test]
fn the_retry_window_takes_precedence_over_the_size_and_the_status_says_so() {
    let network = TestNetwork::start_scenario(&format!("{SCENARIO}retry_window = \"1h\""));
    let writer = Writer::start_with_limit(&network, u64::MAX);
    wait_until("the size is exceeded", || {
        network.run_successfully(&["status"]).contains("within the retry window of 3600 s")
    });
    check_records(&network.read_descriptor().gateway_url, 0..writer.stop_writes());
    assert_eq!(read_index(&network).get_audited_height().0, 0);
}

#[test]
fn history_that_fails_its_audit_is_not_removed() {
    let network = TestNetwork::start_scenario(&format!("{SCENARIO}{SHORT_WINDOW}"));
    let _writer = Writer::start_with_limit(&network, u64::MAX);
    let count_segments = |node| list_segment_files(&network.get_data_dir().join(node)).unwrap().len();
    let nodes = ["gateways/0", "validators/0", "validators/1", "validators/2", "validators/3"];
    wait_until("every node has sealed segments", || nodes.iter().all(|node| count_segments(node) >= 2));
    network.run_script("rm */*/0000000001-*.data");
    wait_until("the size is exceeded", || {
        network.run_successfully(&["status"]).contains("the audit before the removal has failed")
    });
    assert_eq!(read_index(&network).get_audited_height().0, 0);
    assert_eq!(network.run_command(&["audit"]).status.code(), Some(1));
}

#[test]
fn run_and_bench_cover_the_records_that_were_removed() {
    let (network, scenario) = (TestNetwork::new(), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(
        &scenario,
        format!(
            "{SCENARIO}retry_window = \"5s\"\nbeacon_period = \"1s\"\n[tuning]\nsegment_size = \"64KiB\""
        ),
    )
    .unwrap();
    let scenario = scenario.path().to_str().unwrap();
    network.run_successfully(&["up", "--detach", "--scenario", scenario]);
    // It counts toward the size, so history is removed as soon as the retry window allows.
    std::fs::write(network.get_data_dir().join("logs/padding"), vec![1; RETAIN_BYTES as usize]).unwrap();
    let report =
        network.run_successfully(&["bench", "--workload", "game", "--rate", "1000", "--duration", "15s"]);
    assert!(report.contains("; log read at ") && !report.contains("log read at 0 "), "{report}");
    assert!(get_first_position(&network.read_descriptor().gateway_url) > 0);
    network.run_successfully(&["down"]);

    // `next_draw_round` is due in 2 to 3 s, so only the third round before it is always due.
    let script = r#"round=$(($(curl -s $WILDGATE_URL/v1/status | sed 's/.*"next_draw_round":\([0-9]*\).*/\1/') - 3))
        curl -sf "$WILDGATE_URL/v1/records?allow_late=true" -H 'Content-Type: application/json' -d '{"records": [{"kind": "deal",
            "data": 0, "draw": {"id": "late", "round": '$round', "type": "shuffle", "size": 2, "count": 2}}]}' > receipt
        position=$(sed 's/.*"first_position":\([0-9]*\).*/\1/' receipt)
        until curl -s "$WILDGATE_URL/v1/records?from=$position" | grep -q '"status":410'; do
            curl -sf $WILDGATE_URL/v1/records -H 'Content-Type: application/json' \
                -d '{"records": [{"kind": "bet", "data": "'$(od -An -N8000 -tx8 /dev/urandom | tr -d ' \n')'"}]}' > /dev/null
        done"#;
    let directory = tempfile::tempdir().unwrap();
    let mut command = network.create_command(&[
        "run",
        "--report-dir",
        "report",
        "--",
        "timeout",
        "50",
        "sh",
        "-ec",
        script,
    ]);
    let output = command.current_dir(&directory).output().unwrap();
    let report: Value =
        serde_json::from_slice(&std::fs::read(directory.path().join("report/report.json")).unwrap()).unwrap();
    assert_eq!(report["late_draw_count"], 1, "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn a_size_that_is_too_small_and_several_machines_are_refused() {
    let network = TestNetwork::new();
    let run_up = |arguments: &[&str]| network.run_command(&[&["up", "--detach"], arguments].concat());
    expect_failure(run_up(&["--retain", "100MB"]), "expected at least 210.0 MiB");
    expect_failure(run_up(&["--retain", "much"]), "--retain");
    let mut command =
        network.create_command(&["up", "--retain", "1GB", "--machines", "2", "--rendezvous", "127.0.0.1:1"]);
    expect_failure(
        command.env("WILDGATE_JOIN_TOKEN", "0123456789abcdef0123456789abcdef").output().unwrap(),
        "needs a network on one machine",
    );
    expect_failure(
        network.run_command(&["init", "--hosts", "127.0.0.1,127.0.0.2", "--retain", "1GB"]),
        "needs a network on one machine",
    );
}
