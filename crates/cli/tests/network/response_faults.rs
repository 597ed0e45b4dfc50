//! The faults that drop, delay or truncate a response, and the fields that select one request.

use std::io::Read;
use std::time::{Duration, Instant};

use reqwest::blocking::Response;
use serde_json::{Value, json};

use crate::fault_control::call_control;
use crate::harness::*;
use crate::request_faults::*;

fn start_network() -> TestNetwork {
    TestNetwork::start(&["--validators", "4", "--beacon-mode", "on_demand", "--seed", "1"])
}

fn send_read(network: &TestNetwork, path: &str) -> Response {
    create_http_client().get(network.read_descriptor().gateway_url + path).send().unwrap()
}

fn list_amounts(network: &TestNetwork) -> Vec<Value> {
    let page = network.get_json("/v1/records");
    page["records"].as_array().unwrap().iter().map(|record| record["data"]["amount"].clone()).collect()
}

/// The bytes before the failure of a response whose status is 200.
fn read_truncated_body(mut response: Response) -> String {
    let (length, mut body) = (response.content_length().unwrap(), Vec::new());
    assert_eq!(response.status(), 200);
    assert!(response.read_to_end(&mut body).is_err());
    assert!((body.len() as u64) < length);
    String::from_utf8(body).unwrap()
}

#[test]
fn dropped_request_is_reset_and_not_saved() {
    let (network, bet) = (start_network(), create_bet("a", 1));
    network.start_fault(json!({"type": "drop_request", "count": 1}));
    assert_eq!(attempt_write(&network, "a", &bet), 0);
    assert_eq!(save_record(&network, "b", &create_bet("a", 2)), 0);
    assert_eq!(save_record(&network, "a", &bet), 1);
}

#[test]
fn retry_of_a_saved_write_is_refused_once() {
    let (network, bet) = (start_network(), create_bet("a", 1));
    network.start_fault(json!({"type": "lose_response", "status": 503, "count": 1}));
    assert_eq!([(); 3].map(|()| attempt_write(&network, "a", &bet)), [0, 503, 200]);
    assert_eq!(list_amounts(&network), [1]);
}

#[test]
fn late_save_follows_the_retry_or_the_next_write_on_its_key_or_the_delay() {
    let network = start_network();
    let send_selected_write = |idempotency_key: &str, amount, delay: &str| {
        network.start_fault(json!({"type": "save_late", "count": 1, "delay": delay}));
        assert_eq!(attempt_write(&network, idempotency_key, &create_bet("a", amount)), 504);
    };
    send_selected_write("retried", 2, "1h");
    save_record(&network, "other key", &create_bet("b", 1));
    assert_eq!(list_amounts(&network), [1]);
    assert_eq!(save_record(&network, "retried", &create_bet("a", 2)), 1);

    send_selected_write("overtaken", 4, "1h");
    assert_eq!(save_record(&network, "same key", &create_bet("a", 3)), 2);
    wait_until("the overtaken write is saved", || count_records(&network) == 4);

    send_selected_write("abandoned", 5, "200ms");
    wait_until("the abandoned write is saved", || count_records(&network) == 5);
    assert_eq!(list_amounts(&network), [1, 2, 3, 4, 5]);
}

#[test]
fn delayed_receipt_follows_the_commit_and_precedes_the_outcome() {
    let network = start_network();
    let fault_id = network.start_fault(json!({"type": "delay_receipt", "delay": "1h", "count": 1}));
    std::thread::scope(|scope| {
        let attempt = scope.spawn(|| attempt_write(&network, "a", &create_draw(&network, "a", "first")));
        wait_for_requests(&network, fault_id, 1);
        assert_eq!(network.get_json("/v1/draws/0?wait=1s")["status"], "pending");
        assert!(!attempt.is_finished());
        network.end_fault(fault_id);
        assert_eq!(attempt.join().unwrap(), 200);
    });

    network.start_fault(json!({"type": "delay_receipt", "delay": "300ms", "count": 1}));
    let start_time = Instant::now();
    assert_eq!(save_record(&network, "b", &create_draw(&network, "a", "second")), 1);
    assert!(start_time.elapsed() >= Duration::from_millis(300));
    let draw = network.get_json("/v1/draws/1?wait=30s");
    assert!(start_time.elapsed() >= Duration::from_millis(600));
    assert_eq!((&draw["status"], &draw["late"]), (&json!("ready"), &json!(false)));
}

#[test]
fn truncated_receipt_page_and_stream_are_prefixes_of_the_true_ones() {
    let (network, bet) = (start_network(), create_bet("a", 1));
    network.start_fault(json!({"type": "truncate_response", "per_key": true, "count": 1, "after_events": 1}));
    let response = post_record(&network.read_descriptor().gateway_url, "a", &bet, TIMEOUT).unwrap();
    let prefix = read_truncated_body(response);
    let response = post_record(&network.read_descriptor().gateway_url, "a", &bet, TIMEOUT).unwrap();
    assert!(response.text().unwrap().starts_with(&prefix));
    assert_eq!(save_record(&network, "b", &bet), 1);

    let prefix = read_truncated_body(send_read(&network, "/v1/records"));
    assert!(send_read(&network, "/v1/records").text().unwrap().starts_with(&prefix));

    let prefix = send_read(&network, "/v1/records/stream").text().unwrap();
    let events = &prefix[prefix.find("id:").unwrap()..];
    assert!(events.matches("\n\n").count() == 1 && !events.ends_with("\n\n"), "{prefix}");
    let mut whole = vec![0; prefix.len() + 1];
    send_read(&network, "/v1/records/stream").read_exact(&mut whole).unwrap();
    assert!(whole.starts_with(prefix.as_bytes()));
}

#[test]
fn stalled_stream_continues_without_a_gap() {
    let network = start_network();
    network.submit_records("a", json!([create_bet("a", 1), create_bet("a", 2), create_bet("a", 3)]));
    let fault_id = network.start_fault(json!({"type": "stall_stream", "after_events": 1, "count": 1}));
    let mut stream = send_read(&network, "/v1/records/stream");
    let mut read_event_id = move || {
        let mut event = Vec::new();
        while !(event.ends_with(b"\n\n") && event.windows(3).any(|window| window == b"id:")) {
            stream.by_ref().take(1).read_to_end(&mut event).unwrap();
        }
        String::from_utf8(event).unwrap().split_once("id: ").unwrap().1[..1].to_owned()
    };
    assert_eq!(read_event_id(), "0");
    let reader = std::thread::spawn(move || [read_event_id(), read_event_id(), read_event_id()]);
    save_record(&network, "b", &create_bet("a", 4));
    wait_for_requests(&network, fault_id, 1);
    save_record(&network, "c", &create_bet("a", 5));
    assert!(!reader.is_finished());
    network.end_fault(fault_id);
    assert_eq!(reader.join().unwrap(), ["1", "2", "3"]);
}

#[test]
fn skip_and_client_select_one_request_of_one_instance() {
    let network = start_network();
    for fault_type in ["refuse_write", "refuse_read"] {
        network.start_fault(json!({"type": fault_type, "client": "dealer-*", "skip": 1, "count": 1}));
    }
    let (client, url) = (create_http_client(), network.read_descriptor().gateway_url + "/v1/records");
    let get_statuses = |name: &str| {
        let write = client.post(&url).json(&json!({"records": [create_bet("a", 1)]}));
        [write, client.get(&url)]
            .map(|request| request.header("Wildgate-Client", name).send().unwrap().status().as_u16())
    };
    assert_eq!(
        ["lobby", "dealer-1", "lobby", "dealer-2", "dealer-1"].map(get_statuses),
        [[200, 200], [200, 200], [200, 200], [429, 503], [200, 200]]
    );
}

#[test]
fn faults_on_nodes_start_at_their_writes_which_wait_for_them() {
    let network = TestNetwork::start_scenario(
        "validators = 4\nfaults = [{type = 'gateway_crash', at_write = 2, duration = '100ms'},\
         {type = 'pause', validators = 'leader', at_write = 3}, {type = 'beacon_stall', at_write = 9}]",
    );
    let (bet, has_pause) = (create_bet("a", 1), || {
        network
            .get_state()
            .faults
            .iter()
            .any(|record| record.fault.get_type() == wildgate_scenario::FaultType::Pause)
    });
    assert_eq!([attempt_write(&network, "first", &bet), attempt_write(&network, "second", &bet)], [200, 0]);
    let readiness_url = network.read_descriptor().gateway_url + "/readyz";
    wait_until("the gateway has restarted", || {
        create_http_client().get(&readiness_url).send().is_ok_and(|response| response.status() == 200)
    });
    assert!(!has_pause());
    assert_eq!(save_record(&network, "third", &bet), 1);
    assert!(has_pause());
    let (_, timeline) = call_control(&network, reqwest::Method::GET, "/v1/timeline", json!(null));
    let reasons = timeline["unfired_faults"].as_array().unwrap().iter().map(|fault| fault["reason"].clone());
    assert_eq!(Vec::from_iter(reasons), ["the app sent fewer than 9 writes"]);
}
