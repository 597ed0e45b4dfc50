//! The faults that select requests, as a plain HTTP client sees them.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use reqwest::blocking::Response;
use serde_json::{Value, json};

use crate::harness::*;

pub fn create_bet(key: &str, amount: u64) -> Value {
    json!({"kind": "bet", "key": key, "data": {"amount": amount}})
}

pub fn create_draw(network: &TestNetwork, key: &str, id: &str) -> Value {
    let round = &network.get_json("/v1/status")["next_draw_round"];
    json!({"kind": "spin", "key": key, "data": {},
           "draw": {"id": id, "round": round, "type": "integers", "min": 0, "max": 36, "count": 1}})
}

/// One attempt on a connection of its own.
pub fn post_record(
    url: &str,
    idempotency_key: &str,
    record: &Value,
    timeout: Duration,
) -> reqwest::Result<Response> {
    let request =
        create_http_client().post(format!("{url}/v1/records")).header("Idempotency-Key", idempotency_key);
    request.json(&json!({"records": [record]})).timeout(timeout).send()
}

/// The status of one attempt; 0 if there is no response.
pub fn attempt_write(network: &TestNetwork, idempotency_key: &str, record: &Value) -> u16 {
    let response = post_record(&network.read_descriptor().gateway_url, idempotency_key, record, TIMEOUT);
    response.map_or(0, |response| response.status().as_u16())
}

pub fn save_record(network: &TestNetwork, idempotency_key: &str, record: &Value) -> u64 {
    network.submit_records(idempotency_key, json!([record]))["first_position"].as_u64().unwrap()
}

pub fn count_records(network: &TestNetwork) -> u64 {
    network.get_json("/v1/status")["record_count"].as_u64().unwrap()
}

pub fn wait_for_requests(network: &TestNetwork, fault_id: u64, count: u64) {
    wait_until("the fault has selected its requests", || {
        network
            .get_state()
            .faults
            .iter()
            .any(|record| record.id == fault_id && record.request_count == Some(count))
    });
}

/// Writes one attempt to a new connection, and returns that.
fn send_write(network: &TestNetwork, idempotency_key: &str, record: &Value) -> TcpStream {
    let (url, body) = (network.read_descriptor().gateway_url, json!({"records": [record]}).to_string());
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    let headers =
        format!("Host: localhost\r\nIdempotency-Key: {idempotency_key}\r\nContent-Length: {}", body.len());
    stream.write_all(format!("POST /v1/records HTTP/1.1\r\n{headers}\r\n\r\n{body}").as_bytes()).unwrap();
    stream
}

/// Waits until the fault has selected its one write, and disconnects after `timeout` without a response.
pub fn abandon_held_write(network: &TestNetwork, fault_id: u64, record: &Value, timeout: Duration) {
    let mut stream = send_write(network, "held", record);
    wait_for_requests(network, fault_id, 1);
    stream.set_read_timeout(Some(timeout)).unwrap();
    assert_eq!(stream.read(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
}

fn wait_until_faults_end(network: &TestNetwork) {
    wait_until("no fault is in force", || network.get_state().faults.is_empty());
}

fn get_draw_status(network: &TestNetwork, position: u64, wait: &str) -> Value {
    network.get_json(&format!("/v1/draws/{position}?wait={wait}"))["status"].take()
}

#[test]
fn lost_response_is_saved_once_and_spares_other_keys() {
    let network = TestNetwork::start(&["--validators", "4"]);
    for (mode, expected_status) in [("reset", 0), ("504", 504)] {
        let (bet, count) = (create_bet("table/1", 5), count_records(&network));
        network.run_successfully(&[
            "fault",
            "lose-response",
            "--mode",
            mode,
            "--key",
            "table/*",
            "--count",
            "1",
        ]);
        assert_eq!(attempt_write(&network, &format!("lobby {mode}"), &create_bet("lobby", 5)), 200);
        assert_eq!(attempt_write(&network, "malformed", &json!({"kind": "bet", "key": "table/1"})), 400);
        assert_eq!(attempt_write(&network, mode, &bet), expected_status);
        assert_eq!(count_records(&network), count + 2);
        assert_eq!(save_record(&network, mode, &bet), count + 1);
        assert_eq!(attempt_write(&network, &format!("next {mode}"), &bet), 200);
        wait_until_faults_end(&network);
    }
}

#[test]
fn lost_response_resets_retries_until_the_window_or_the_fault_ends() {
    let (network, bet) = (TestNetwork::start(&["--validators", "4"]), create_bet("a", 1));
    let fault_id = network.start_fault(json!({"type": "lose_response", "retry_window": "1h", "count": 1}));
    for _ in 0..3 {
        let mut stream = send_write(&network, "a", &bet);
        assert_eq!(stream.read(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::ConnectionReset);
    }
    network.end_fault(fault_id);
    assert_eq!(save_record(&network, "a", &bet), 0);

    network.start_fault(json!({"type": "lose_response", "retry_window": "300ms"}));
    assert_eq!(attempt_write(&network, "b", &bet), 0);
    wait_until("a retry gets the receipt", || attempt_write(&network, "b", &bet) == 200);
    assert_eq!(count_records(&network), 2);
}

#[test]
fn hanging_response_ends_with_504_when_the_fault_ends() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let fault_id = network.start_fault(json!({"type": "lose_response", "mode": "hang"}));
    std::thread::scope(|scope| {
        let attempt = scope.spawn(|| attempt_write(&network, "a", &create_bet("a", 1)));
        wait_until("the write is saved", || count_records(&network) == 1);
        assert!(!attempt.is_finished());
        network.end_fault(fault_id);
        assert_eq!(attempt.join().unwrap(), 504);
    });
}

#[test]
fn refused_writes_are_not_saved_and_the_count_covers_all_gateways() {
    let network = TestNetwork::start_scenario(
        "validators = 4\ngateways = 2\nfaults = [{type = 'refuse_write', kind = 'bet', count = 2}]",
    );
    let (bet, gateways) = (create_bet("a", 1), network.read_descriptor().gateways);
    for gateway in &gateways {
        let response = post_record(&gateway.url, "a", &bet, TIMEOUT).unwrap();
        assert_eq!(
            (response.status().as_u16(), response.headers()["retry-after"].as_bytes()),
            (429, &b"1"[..])
        );
    }
    wait_until_faults_end(&network);
    assert_eq!(save_record(&network, "a", &bet), 0);
    network.start_fault(json!({"type": "refuse_write", "status": 503}));
    assert_eq!([attempt_write(&network, "b", &bet), attempt_write(&network, "a", &bet)], [503, 200]);
}

#[test]
fn a_gateway_learns_without_a_heal_that_the_gateways_have_reached_the_count() {
    const COUNT: usize = 1_000;
    let network = TestNetwork::start_scenario("validators = 4\ngateways = 2");
    network.start_fault(json!({"type": "refuse_write", "count": COUNT}));
    let (client, gateways) = (create_http_client(), network.read_descriptor().gateways);
    let post_bet = |gateway_index: usize| {
        let request = client.post(format!("{}/v1/records", gateways[gateway_index].url));
        request.json(&json!({"records": [create_bet("a", 1)]})).send().unwrap().status()
    };
    assert!((1..COUNT).all(|_| post_bet(0) == 429));
    assert_eq!([1, 1, 0].map(|gateway_index| post_bet(gateway_index).as_u16()), [429, 200, 200]);
}

#[test]
fn held_write_is_overtaken_and_outlives_its_client() {
    let (network, bet) = (TestNetwork::start(&["--validators", "4"]), create_bet("slow", 1));
    let fault_id = network.start_fault(json!({"type": "hold_write", "key": "slow", "count": 1}));
    for _ in 0..2 {
        abandon_held_write(&network, fault_id, &bet, Duration::from_millis(500));
        wait_for_requests(&network, fault_id, 1);
    }
    assert_eq!(save_record(&network, "later", &create_bet("slow", 2)), 0);
    network.end_fault(fault_id);
    wait_until("the held write is saved", || count_records(&network) == 2);
    assert_eq!(save_record(&network, "held", &bet), 1);

    network.start_fault(json!({"type": "hold_write", "delay": "400ms", "count": 1}));
    let start_time = std::time::Instant::now();
    assert_eq!(save_record(&network, "delayed", &bet), 2);
    assert!(start_time.elapsed() >= Duration::from_millis(400));
    wait_until_faults_end(&network);
}

#[test]
fn stream_is_closed_between_events() {
    let network = TestNetwork::start(&["--validators", "4"]);
    network.submit_records("a", (0..5).map(|amount| create_bet("a", amount)).collect());
    let open_stream = |from| {
        let url = format!("{}/v1/records/stream?from={from}", network.read_descriptor().gateway_url);
        create_http_client().get(url).send().unwrap()
    };
    let list_ids = |stream: Response| -> Vec<String> {
        let text = stream.text().unwrap();
        assert!(text.is_empty() || text.ends_with("\n\n"), "{text}");
        text.lines().filter_map(|line| line.strip_prefix("id: ")).map(String::from).collect()
    };
    let idle_stream = open_stream(5);
    network.start_fault(json!({"type": "break_stream", "after_events": 0, "count": 1}));
    assert_eq!(list_ids(idle_stream), [""; 0]);
    network.start_fault(json!({"type": "break_stream", "after_events": 2, "count": 2}));
    assert_eq!([list_ids(open_stream(0)), list_ids(open_stream(2))], [["0", "1"], ["2", "3"]]);
    wait_until_faults_end(&network);
}

#[test]
fn withheld_round_delays_only_its_draws() {
    for mode in ["periodic", "on_demand"] {
        let network = TestNetwork::start_scenario(&format!(
            "validators = 4\nbeacon_period = '1s'\nbeacon_mode = '{mode}'"
        ));
        let fault_id = network.start_fault(json!({"type": "withhold_round", "key": "a", "count": 1}));
        let draw = create_draw(&network, "a", "1");
        let (position, round) = (save_record(&network, "a", &draw), &draw["draw"]["round"]);
        wait_until("a later round is next", || network.get_json("/v1/status")["next_draw_round"] != *round);
        let later_position = save_record(&network, "b", &create_draw(&network, "b", "2"));
        assert_eq!(get_draw_status(&network, later_position, "50s"), "ready");
        assert_eq!(get_draw_status(&network, position, "1s"), "pending");
        let operator_url = format!("{}/public/{round}", network.read_descriptor().operators[0].url);
        assert_eq!(create_http_client().get(operator_url).send().unwrap().status(), 404);
        network.end_fault(fault_id);
        assert_eq!(get_draw_status(&network, position, "50s"), "ready");

        network.start_fault(json!({"type": "withhold_round", "delay": "4s"}));
        let start_time = std::time::Instant::now();
        let position = save_record(&network, "c", &create_draw(&network, "c", "3"));
        assert_eq!(get_draw_status(&network, position, "50s"), "ready");
        assert!(start_time.elapsed() >= Duration::from_secs(4));
    }
}

#[test]
fn leaked_round_is_public_once_its_draw_is_saved() {
    for mode in ["periodic", "on_demand"] {
        let network = TestNetwork::start_scenario(&format!(
            "validators = 4\nbeacon_period = '1h'\nbeacon_mode = '{mode}'"
        ));
        let (draw, operator_url) =
            (create_draw(&network, "a", "1"), network.read_descriptor().operators[2].url.clone());
        let round = &draw["draw"]["round"];
        let selection = create_http_client()
            .post(format!("{operator_url}/v1/selected-rounds"))
            .header("wildgate-control-token", network.read_descriptor().control_token);
        assert_eq!(selection.json(&json!({"fault_id": 1, "rounds": [round]})).send().unwrap().status(), 409);
        network.start_fault(json!({"type": "leak_round", "count": 1}));
        let position = save_record(&network, "a", &draw);
        wait_until_faults_end(&network);
        assert_eq!(get_json(&format!("{operator_url}/public/{round}"))["round"], *round);
        assert_eq!(get_json(&format!("{operator_url}/public/latest"))["round"], *round);
        let (wait, expected) = if mode == "periodic" { ("0s", "pending") } else { ("50s", "ready") };
        assert_eq!(get_draw_status(&network, position, wait), expected);
    }
}

#[test]
fn duration_can_run_from_the_first_use_of_the_beacon() {
    let network = TestNetwork::start_scenario(
        "validators = 4\nfaults = [{type = 'beacon_stall', duration = '1ms', duration_from = 'beacon_request'}]",
    );
    network.submit_bet("a");
    // The timeline has read the heights by now, and is not the app.
    std::thread::sleep(Duration::from_millis(1_500));
    assert_eq!(network.get_state().faults.len(), 1);
    assert_eq!(network.get_json("/v1/heights?from=1")["heights"][0]["beacon"]["status"], "missing");
    wait_until_faults_end(&network);
}
