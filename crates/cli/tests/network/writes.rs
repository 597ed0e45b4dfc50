//! `POST /v1/records`: each status, the limits, and retries on a running gateway.

use std::io::Write as _;
use std::net::TcpStream;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use serde_json::{Value, json};
use wildgate_control::NetworkDescriptor;
use wildgate_types::limits::{MAX_RECORD_BYTES, MAX_REQUEST_BYTES};
use wildgate_types::{ProducerId, encode_value, hash_parts};

use crate::harness::{TestNetwork, create_http_client, get_json, wait_until};

pub struct WriteResponse {
    pub status: u16,
    pub has_retry_after: bool,
    pub body: Value,
}

impl WriteResponse {
    #[track_caller]
    pub fn expect_problem(&self, expected_status: u16, expected_text: &str) {
        let is_named = self.body["detail"].as_str().is_some_and(|detail| detail.contains(expected_text));
        assert!(self.status == expected_status && is_named, "{}: {}", self.status, self.body);
        assert_eq!(self.has_retry_after, matches!(expected_status, 429 | 503));
    }
}

/// One attempt; an error is a lost connection.
pub fn post_body(url: &str, idempotency_key: &str, body: impl ToString) -> reqwest::Result<WriteResponse> {
    let request =
        create_http_client().post(format!("{url}/v1/records")).header("Idempotency-Key", idempotency_key);
    let response = request.body(body.to_string()).send()?;
    let (status, has_retry_after) =
        (response.status().as_u16(), response.headers().contains_key("retry-after"));
    Ok(WriteResponse { status, has_retry_after, body: response.json()? })
}

/// The request that `TestNetwork::submit_bet` sends.
pub fn build_bet_body(idempotency_key: &str) -> Value {
    json!({"records": [{"kind": "bet", "data": {"id": idempotency_key}}]})
}

pub fn build_draw_records(round: u64) -> Value {
    let draw = json!({"id": "hand-1", "round": round, "type": "shuffle", "size": 52, "count": 5});
    json!([{"kind": "card_draw", "data": {}, "draw": draw}])
}

/// A body of exactly `byte_count` bytes, whose records have at most `record_bytes` and compress poorly.
fn build_large_body(byte_count: usize, record_bytes: usize) -> String {
    let mut state = byte_count as u64;
    let mut generate_character = || {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        char::from(b'#' + (state >> 33) as u8 % 57)
    };
    let mut body = r#"{"records":["#.to_owned();
    while body.len() < byte_count - 1 {
        let data_bytes = record_bytes.min(byte_count - 2 - body.len()) - r#"{"kind":"b","data":""}"#.len();
        body += r#"{"kind":"b","data":""#;
        body.extend(std::iter::repeat_with(&mut generate_character).take(data_bytes));
        body += r#""},"#;
    }
    body.pop();
    body + "]}"
}

#[test]
fn refuses_invalid_requests_and_saves_none_of_their_records() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let url = network.read_descriptor().gateway_url;
    let post = |key: &str, body: String| post_body(&url, key, body).unwrap();
    post("a", "{".into()).expect_problem(400, "request body");
    post("a", r#"{"records": []}"#.into()).expect_problem(400, "records");
    post("a", r#"{"records": [{"kind": "b", "data": 1}, {"kind": 7, "data": 1}]}"#.into())
        .expect_problem(400, "records[1]");
    post("", build_bet_body("a").to_string()).expect_problem(400, "Idempotency-Key");
    post(&"k".repeat(256), build_bet_body("a").to_string()).expect_problem(400, "256 bytes");
    post("a", build_large_body(MAX_RECORD_BYTES + 100, MAX_RECORD_BYTES + 1))
        .expect_problem(413, "records[0]");
    post("a", build_large_body(MAX_REQUEST_BYTES + 1, MAX_RECORD_BYTES)).expect_problem(413, "request body");
    post("a", json!({"records": build_draw_records(1)}).to_string()).expect_problem(422, "draw.round");
    // A refused request does not use up its key.
    assert_eq!(network.submit_bet("a")["first_position"], 0);
    post("a", build_bet_body("b").to_string()).expect_problem(422, "other records");
    assert_eq!(network.get_json("/v1/status")["record_count"], 1);
}

#[test]
fn saves_a_request_at_both_size_limits() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let body = build_large_body(MAX_REQUEST_BYTES, MAX_RECORD_BYTES);
    assert_eq!(body.len(), MAX_REQUEST_BYTES);
    let response = post_body(&network.read_descriptor().gateway_url, "a", &body).unwrap();
    assert_eq!((response.status, &response.body["record_count"]), (200, &json!(16)), "{}", response.body);
    let expected: Value = serde_json::from_str(&body).unwrap();
    assert!(network.get_json("/v1/records?from=15")["records"][0]["data"] == expected["records"][15]["data"]);
}

#[test]
fn concurrent_duplicates_share_one_write_that_every_later_read_sees() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let url = network.read_descriptor().gateway_url;
    let write_and_read = |index: usize| {
        let key = format!("key-{index}");
        let receipt = post_body(&url, &key, build_bet_body(&key)).unwrap().body;
        let record =
            &get_json(&format!("{url}/v1/records?from={}&limit=1", receipt["first_position"]))["records"][0];
        assert_eq!((&record["data"]["id"], &record["height"]), (&json!(key), &receipt["height"]));
    };
    std::thread::scope(|scope| (0..8).for_each(|_| _ = scope.spawn(|| (0..20).for_each(write_and_read))));
    assert_eq!(network.get_json("/v1/status")["record_count"], 20);
}

#[test]
fn retry_of_a_saved_draw_gets_its_receipt_after_the_round_is_due() {
    let network = TestNetwork::start_scenario("validators = 4\nbeacon_period = \"1s\"");
    let (url, mut records) = (network.read_descriptor().gateway_url, Value::Null);
    // On a loaded machine the round can fall due first; that write is refused.
    wait_until("the draw is saved", || {
        records = build_draw_records(network.get_json("/v1/status")["next_draw_round"].as_u64().unwrap());
        post_body(&url, "a", json!({"records": records})).unwrap().status == 200
    });
    let receipt = network.submit_records("a", records.clone());
    wait_until("the draw is ready", || network.get_json("/v1/draws/0")["status"] == "ready");
    assert_eq!(network.submit_records("a", records.clone()), receipt);
    let response = post_body(&url, "b", json!({"records": records}));
    response.unwrap().expect_problem(422, "already due");
}

/// Sends the lookup of a forwarding gateway, because each public request with a queued key waits for its commit.
fn is_key_known(descriptor: &NetworkDescriptor, idempotency_key: &str) -> bool {
    const LOOKUP_VARIANT: u8 = 2;
    let key_hash: [u8; 16] = *hash_parts(&[idempotency_key.as_bytes()]).0.first_chunk().unwrap();
    let request = create_http_client()
        .post(format!("{}/internal/writes", descriptor.gateway_url))
        .header("Wildgate-Control-Token", &descriptor.control_token)
        .body(encode_value(&(ProducerId(0), LOOKUP_VARIANT, key_hash, [0_u8; 16])));
    let line: Value = request.send().unwrap().error_for_status().unwrap().json().unwrap();
    line[1]["Found"][0] == "Known"
}

/// Sends a write that cannot be saved yet, and closes the connection. Returns whether it was admitted.
fn abandon_write(network: &TestNetwork, idempotency_key: &str, body: &str) -> bool {
    let descriptor = network.read_descriptor();
    let url = &descriptor.gateway_url;
    let address = url.trim_start_matches("http://");
    let mut stream = TcpStream::connect(address).unwrap();
    let headers =
        format!("Host: {address}\r\nIdempotency-Key: {idempotency_key}\r\nContent-Length: {}", body.len());
    write!(stream, "POST /v1/records HTTP/1.1\r\n{headers}\r\n\r\n{body}").unwrap();
    stream.set_nonblocking(true).unwrap();
    let mut is_admitted = false;
    wait_until("the gateway has admitted or refused the write", || {
        is_admitted = is_key_known(&descriptor, idempotency_key);
        is_admitted || stream.peek(&mut [0]).is_ok()
    });
    is_admitted
}

#[test]
fn write_without_a_quorum_times_out_and_is_saved_once_afterwards() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let url = network.read_descriptor().gateway_url;
    network.start_fault(json!({"type": "pause", "validators": [0, 1]}));
    assert!(abandon_write(&network, "a", &build_bet_body("a").to_string()));
    post_body(&url, "a", build_bet_body("a")).unwrap().expect_problem(504, "same Idempotency-Key");
    network.run_successfully(&["heal"]);
    assert_eq!(
        [network.submit_bet("a"), network.submit_bet("b")].map(|receipt| receipt["first_position"].clone()),
        [0, 1]
    );
}

#[test]
fn full_queue_answers_429_and_never_saves_the_refused_write() {
    const MAX_REQUEST_COUNT: usize = 200;
    let network = TestNetwork::start(&["--validators", "4"]);
    let url = network.read_descriptor().gateway_url;
    let body = json!({"records": vec![json!({"kind": "b", "data": "x".repeat(1_000_000)}); 16]}).to_string();
    let save_write = || post_body(&url, "saved", &body).unwrap();
    assert_eq!(save_write().status, 200);
    network.start_fault(json!({"type": "pause", "validators": [0, 1]}));
    let refused_index =
        (0..MAX_REQUEST_COUNT).find(|index| !abandon_write(&network, &index.to_string(), &body)).unwrap();
    post_body(&url, &refused_index.to_string(), &body).unwrap().expect_problem(429, "write queue");
    assert_eq!(save_write().status, 200, "a retry of a saved key needs no space in the queue");
    network.run_successfully(&["heal"]);
    let record_count = network.submit_bet("last")["first_position"].as_u64().unwrap() - 16;
    assert!((24 * 16..=16 * refused_index as u64).contains(&record_count), "record_count is {record_count}");
}

#[test]
fn draw_type_has_any_letter_case_and_is_stored_in_lowercase() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let draw = json!({"id": "roll", "round": 1_000_000, "type": "Integers", "min": 1, "max": 6, "count": 2});
    network.submit_records("a", json!([{"kind": "roll", "data": null, "draw": draw}]));
    assert_eq!(network.get_json("/v1/records")["records"][0]["draw"]["type"], "integers");
}

#[test]
fn compressed_body_and_reserved_kind_are_refused_by_name() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let url = network.read_descriptor().gateway_url;
    let request = create_http_client().post(format!("{url}/v1/records")).header("Content-Encoding", "gzip");
    let response = request.body(vec![0x1f, 0x8b, 8, 0]).send().unwrap();
    assert_eq!(response.status(), 400);
    assert!(response.text().unwrap().contains("Content-Encoding"));
    let body = json!({"records": [{"kind": "wildgate.undecodable", "data": null}]});
    post_body(&url, "a", body).unwrap().expect_problem(400, "reserved");
}

#[test]
fn clients_that_time_out_and_reconnect_during_an_outage_are_each_saved_once() {
    const CLIENT_COUNT: usize = 32;
    const WRITES_PER_CLIENT: usize = 20;
    let network = TestNetwork::start(&["--validators", "4"]);
    let url = format!("{}/v1/records", network.read_descriptor().gateway_url);
    let (client, timeout_count) = (create_http_client(), AtomicUsize::new(0));
    let save_write = |index: usize| {
        let body = json!({"records": [{"kind": "bet", "data": index}]}).to_string();
        // The timeout grows, so that a busy machine gets the receipt too.
        let receipt = (1..200).find_map(|attempt_count| {
            let request = client.post(&url).header("Idempotency-Key", index).body(body.clone());
            let response = request.timeout(Duration::from_millis(10 * attempt_count)).send();
            let receipt = response.and_then(|response| response.error_for_status().unwrap().json::<Value>());
            receipt.inspect_err(|_| _ = timeout_count.fetch_add(1, Ordering::Relaxed)).ok()
        });
        (receipt.unwrap()["first_position"].as_u64().unwrap(), index as u64)
    };
    let fault_id = network.start_fault(json!({"type": "pause", "validators": [0, 1]}));
    let mut receipts: Vec<_> = std::thread::scope(|scope| {
        let start_client = |client_index| {
            let indexes = client_index * WRITES_PER_CLIENT..(client_index + 1) * WRITES_PER_CLIENT;
            scope.spawn(move || indexes.map(save_write).collect::<Vec<_>>())
        };
        let clients: Vec<_> = (0..CLIENT_COUNT).map(start_client).collect();
        wait_until("clients retry", || timeout_count.load(Ordering::Relaxed) >= 10 * CLIENT_COUNT);
        network.end_fault(fault_id);
        clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
    });
    receipts.sort_unstable();
    let page = network.get_json("/v1/records?limit=1000");
    let read_record =
        |record: &Value| (record["position"].as_u64().unwrap(), record["data"].as_u64().unwrap());
    assert_eq!(page["records"].as_array().unwrap().iter().map(read_record).collect::<Vec<_>>(), receipts);
}
