//! `wildgate bench`, and the ways in which it must fail.

use std::io::{BufRead, BufReader, Lines};
use std::process::{Child, ChildStderr, Stdio};
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{TestNetwork, expect_success, send_signal, wait_until};
use crate::writes::post_body;

/// Starts `bench --json` with the space-separated `options`, and returns once its load begins.
fn start_bench(network: &TestNetwork, options: &str) -> (Child, Lines<BufReader<ChildStderr>>) {
    let mut command = network.create_command(&["bench", "--json"]);
    let mut bench =
        command.args(options.split(' ')).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(bench.stderr.take().unwrap()).lines();
    assert!(progress.next().unwrap().unwrap().contains("offering"));
    (bench, progress)
}

fn read_failed_report(bench: Child) -> Value {
    let output = bench.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn bench_starts_and_stops_a_network_and_ends_with_the_summary_line() {
    let network = TestNetwork::new();
    let options = "bench --validators 4 --scenario beacon-outage --rate 1000 --duration 2s";
    let output = network.run_successfully(&options.split(' ').collect::<Vec<_>>());
    let summary = output.lines().last().unwrap();
    assert!(summary.starts_with("result=pass records=2000 unsaved=0 "), "{output}");
    assert!(summary.contains(" faults_started=0 faults_unfired=1"), "{output}");
    assert!(output.contains("NOT FIRED    beacon_stall on all operators"), "{output}");
    assert_eq!(network.read_descriptor().supervisor_pid, None);
}

#[test]
fn bench_fails_on_a_running_network_that_has_no_quorum() {
    let network = TestNetwork::start(&["--validators", "4"]);
    network.submit_bet("other-writer");
    let (bench, _progress) =
        start_bench(&network, "--rate 100 --duration 6s --drain-timeout 1s --workload random");
    network.start_fault(json!({"type": "pause", "validators": [0, 1]}));

    let report = read_failed_report(bench);
    assert_eq!(report["latency"]["max_ms"], Value::Null);
    let expected = format!("{} records have no receipt", report["latency"]["missing_count"]);
    assert_eq!(report["violations"], json!([expected]));
}

#[test]
fn bench_counts_a_deposed_leader_as_honest_unless_a_fault_covers_it() {
    // The first epoch outlasts the test, so only a timeout certificate changes the leader.
    let network = TestNetwork::start_scenario("validators = 7\nepoch_length = 10000");
    let get_leader = || network.get_json("/v1/status")["leader"].as_u64().unwrap() as usize;
    let (bench, _progress) = start_bench(&network, "--rate 100 --duration 10s --workload random");
    wait_until("the load has begun", || network.get_json("/v1/status")["record_count"].as_u64() > Some(1));

    let paused_leader = get_leader();
    let fault_id = network.start_fault(json!({"type": "pause", "validators": [paused_leader]}));
    wait_until("the paused leader is deposed", || get_leader() != paused_leader);
    let stopped_leader = get_leader();
    let pid = network.read_descriptor().validators[stopped_leader].pid.unwrap();
    send_signal(pid, Signal::STOP);
    wait_until("the stopped leader is deposed", || get_leader() != stopped_leader);
    send_signal(pid, Signal::CONT);
    network.end_fault(fault_id);

    let report: Value = serde_json::from_str(&expect_success(bench.wait_with_output().unwrap())).unwrap();
    let honest_count = report["honest_timeout_certificates"].as_u64().unwrap();
    assert!(honest_count >= 1, "{report}");
    assert_eq!(report["timeout_certificate_count"], honest_count + 1, "{report}");
}

#[test]
fn clients_that_time_out_retry_and_every_record_is_saved_once() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let options =
        "--rate 200 --duration 4s --window 1s --clients 10 --workload random --request-timeout 200ms";
    let (bench, _progress) = start_bench(&network, options);
    wait_until("the load has begun", || network.get_json("/v1/status")["record_count"].as_u64() > Some(1));
    network.start_fault(json!({"type": "pause", "validators": [0, 1], "duration": "1s"}));

    let report: Value = serde_json::from_str(&expect_success(bench.wait_with_output().unwrap())).unwrap();
    assert!(report["retry_count"].as_u64() > Some(100), "{report}");
    assert_eq!(report["window_records_per_s"].as_array().unwrap().len(), 4, "{report}");
    assert_eq!(network.get_json("/v1/status")["record_count"], 801);
}

#[test]
fn draws_on_demand_take_new_rounds_as_earlier_ones_close() {
    let network = TestNetwork::start(&["--validators", "4", "--beacon-mode", "on_demand"]);
    let get_next_round = || network.get_json("/v1/status")["next_draw_round"].as_u64().unwrap();
    let (bench, _progress) = start_bench(&network, "--rate 200 --duration 3s --workload draws");
    // Another client closes more rounds than the load has requests.
    let draw =
        json!({"id": "a", "round": get_next_round() + 100_000, "type": "shuffle", "size": 2, "count": 1});
    let body = json!({"records": [{"kind": "draw", "data": 0, "draw": draw}]});
    assert_eq!(post_body(&network.read_descriptor().gateway_url, "a", body).unwrap().status, 200);
    let first_round = get_next_round();

    expect_success(bench.wait_with_output().unwrap());
    // The periodic clock would have given two.
    assert!(get_next_round() > first_round + 3, "first_round is {first_round}");
}

#[test]
fn bench_fails_if_a_process_exits_after_the_last_receipt() {
    let network = TestNetwork::start(&["--validators", "4"]);
    // The run waits for its draws after the load, and they stay pending until the stall ends.
    let fault_id = network.start_fault(json!({"type": "beacon_stall"}));
    let (bench, mut progress) = start_bench(&network, "--rate 10 --duration 1s --workload draws");
    assert!(progress.any(|line| line.unwrap().contains("waiting for the draws")));
    send_signal(network.read_descriptor().validators[3].pid.unwrap(), Signal::KILL);
    network.end_fault(fault_id);

    let report = read_failed_report(bench);
    assert!(report["violations"][0].as_str().unwrap().starts_with("validator 3 failed"), "{report}");
}

#[test]
fn bench_reports_its_readers_and_its_own_lag() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let (bench, _progress) = start_bench(&network, "--rate 200 --duration 4s --workload random --readers");
    wait_until("the load has begun", || network.get_json("/v1/status")["record_count"].as_u64() > Some(1));
    send_signal(bench.id(), Signal::STOP);
    std::thread::sleep(Duration::from_secs(2));
    send_signal(bench.id(), Signal::CONT);

    let report: Value = serde_json::from_str(&expect_success(bench.wait_with_output().unwrap())).unwrap();
    assert_eq!(report["is_behind_schedule"], true, "{report}");
    let readers = &report["readers"];
    for count in
        [&readers["followed_count"], &readers["poll_latency"]["count"], &readers["lookup_latency"]["count"]]
    {
        assert!(count.as_u64() > Some(0), "{readers}");
    }
}

#[test]
fn a_fault_that_starts_while_bench_waits_for_its_draws_is_not_unfired() {
    // The first stall keeps the draws pending until the second has started.
    let scenario = "validators = 4\n[[faults]]\ntype = 'beacon_stall'\n\
                    [[faults]]\ntype = 'beacon_stall'\nat = '8s'\nduration = '3s'\n\
                    [[faults]]\ntype = 'beacon_stall'\nat = '1h'";
    let network = TestNetwork::start_scenario(scenario);
    let first_id = network.get_state().faults[0].id;
    let (bench, mut progress) = start_bench(&network, "--rate 10 --duration 1s --workload draws");
    assert!(progress.any(|line| line.unwrap().contains("waiting for the draws")));
    wait_until("the second stall has started", || network.get_state().faults.len() == 2);
    network.end_fault(first_id);

    let report: Value = serde_json::from_str(&expect_success(bench.wait_with_output().unwrap())).unwrap();
    assert_eq!(report["started_fault_count"], 2, "{report}");
    assert_eq!(report["unfired_faults"].as_array().unwrap().len(), 1, "{report}");
}
