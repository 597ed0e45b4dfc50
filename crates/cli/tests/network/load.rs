//! Writers that keep a network under load, and the check of their receipts against every copy of the log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use reqwest::blocking::Client;
use serde_json::{Value, json};

use crate::harness::{TIMEOUT, TestNetwork, create_http_client, get_json, wait_until};

pub const WRITER_COUNT: usize = 8;
const RECORDS_PER_REQUEST: usize = 20;
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The receipts by idempotency key.
pub type Receipts = BTreeMap<String, Value>;

#[derive(Default)]
struct LoadState {
    receipts: Mutex<Receipts>,
    is_stopped: AtomicBool,
    /// Ends the retries too, when a test has failed.
    is_aborted: AtomicBool,
}

/// Closed-loop writers. Each retries a request with its key until it has the receipt.
pub struct Load {
    state: Arc<LoadState>,
    writers: Vec<JoinHandle<()>>,
}

pub fn create_records(idempotency_key: &str) -> Value {
    let create_record = |index| json!({"kind": "bet", "data": {"request": idempotency_key, "index": index}});
    (0..RECORDS_PER_REQUEST).map(create_record).collect()
}

/// Returns `None` if the outcome allows a retry.
fn post_records(client: &Client, url: &str, idempotency_key: &str) -> Option<Value> {
    let body = json!({"records": create_records(idempotency_key)});
    let response = client.post(url).header("Idempotency-Key", idempotency_key).json(&body).send().ok()?;
    match response.status().as_u16() {
        200 => response.json().ok(),
        429 | 503 | 504 => None,
        status => panic!("request {idempotency_key}: status {status}: {:?}", response.text()),
    }
}

fn run_writer(state: &LoadState, url: &str, writer_index: usize) {
    let (client, mut sequence) = (create_http_client(), 0);
    let mut deadline = Instant::now() + 2 * TIMEOUT;
    while !state.is_aborted.load(Ordering::Relaxed) {
        let key = format!("writer-{writer_index}-{sequence}");
        let Some(receipt) = post_records(&client, url, &key) else {
            assert!(Instant::now() < deadline, "request {key} has no receipt");
            thread::sleep(RETRY_DELAY);
            continue;
        };
        state.receipts.lock().insert(key, receipt);
        if state.is_stopped.load(Ordering::Relaxed) {
            return;
        }
        (sequence, deadline) = (sequence + 1, Instant::now() + 2 * TIMEOUT);
    }
}

impl Load {
    /// Returns once the network has saved some of the load.
    pub fn start(network: &TestNetwork) -> Self {
        let state = Arc::new(LoadState::default());
        let spawn_writer = |writer_index| {
            let (state, url) = (state.clone(), network.read_descriptor().gateway_url + "/v1/records");
            thread::spawn(move || run_writer(&state, &url, writer_index))
        };
        let load = Self { writers: (0..WRITER_COUNT).map(spawn_writer).collect(), state };
        load.wait_for_progress();
        load
    }

    pub fn get_receipts(&self) -> Receipts {
        self.state.receipts.lock().clone()
    }

    pub fn count_receipts(&self) -> usize {
        self.state.receipts.lock().len()
    }

    /// Waits for several rounds of requests that were all sent after this call.
    #[track_caller]
    pub fn wait_for_progress(&self) {
        let expected_count = self.count_receipts() + 6 * WRITER_COUNT;
        wait_until("further requests are saved", || self.count_receipts() >= expected_count);
    }

    /// Waits until every request that was sent has its receipt.
    pub fn stop_writers(mut self) -> Receipts {
        self.state.is_stopped.store(true, Ordering::Relaxed);
        self.writers.drain(..).for_each(|writer| writer.join().unwrap());
        self.get_receipts()
    }

    /// Abandons the requests whose outcome is unknown.
    pub fn abort_writers(self) -> Receipts {
        self.state.is_aborted.store(true, Ordering::Relaxed);
        self.stop_writers()
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.state.is_aborted.store(true, Ordering::Relaxed);
    }
}

/// All elements of the paged route `/v1/{name}`, up to `max_count`.
fn read_pages(url: &str, name: &str, max_count: usize) -> Vec<Value> {
    let mut elements = Vec::new();
    while elements.len() < max_count {
        let mut page = get_json(&format!("{url}/v1/{name}?from={}&limit=1000", elements.len()));
        match page[name].as_array_mut().unwrap() {
            page if page.is_empty() => break,
            page => elements.append(page),
        }
    }
    elements.truncate(max_count);
    elements
}

/// Asserts that the node at `url` has the records of each receipt at its position and height.
#[track_caller]
pub fn check_receipts(url: &str, receipts: &Receipts) {
    let get_first_position = |receipt: &Value| receipt["first_position"].as_u64().unwrap() as usize;
    // Under load, a slow reader would never reach the end of the log.
    let last_position = receipts.values().map(get_first_position).max().unwrap_or(0);
    let log = read_pages(url, "records", last_position + RECORDS_PER_REQUEST);
    for (key, receipt) in receipts {
        for (position, expected) in
            (get_first_position(receipt)..).zip(create_records(key).as_array().unwrap())
        {
            let record =
                log.get(position).unwrap_or_else(|| panic!("{url} lacks position {position} of {key}"));
            assert_eq!(
                (&record["data"], &record["height"]),
                (&expected["data"], &receipt["height"]),
                "{url}"
            );
        }
    }
}

/// Ends all faults. Asserts that the gateway and every honest validator hold exactly the records of
/// `receipts` in the same blocks, and that the audit passes.
#[track_caller]
pub fn check_network(network: &TestNetwork, receipts: &Receipts) {
    network.run_successfully(&["heal"]);
    network.wait_until_settled();
    let (descriptor, status) = (network.read_descriptor(), network.get_json("/v1/status"));
    assert_eq!(status["record_count"], receipts.len() * RECORDS_PER_REQUEST);
    check_receipts(&descriptor.gateway_url, receipts);
    let height = status["committed_height"].as_u64().unwrap();
    let read_heights = |url: &str| {
        let mut heights = read_pages(url, "heights", height as usize + 1);
        heights.iter_mut().for_each(|summary| summary["signer_count"] = Value::Null);
        heights
    };
    let expected_heights = read_heights(&descriptor.gateway_url);
    for validator in descriptor.validators.iter().filter(|validator| validator.behaviors.is_empty()) {
        let status_url = format!("{}/v1/status", validator.url);
        wait_until("the validator has caught up", || {
            get_json(&status_url)["committed_height"].as_u64() >= Some(height)
        });
        assert_eq!(read_heights(&validator.url), expected_heights, "{}", validator.url);
        check_receipts(&validator.url, receipts);
    }
    network.run_successfully(&["audit"]);
}
