//! `lag_reads`.

use std::io::{BufRead, BufReader};

use serde_json::{Value, json};
use wildgate_trace::INTERNAL_USER_AGENT;

use crate::harness::*;
use crate::request_faults::*;

/// Gateway 0 holds the write lease, and lags.
struct LaggingNetwork {
    network: TestNetwork,
    urls: Vec<String>,
}

impl LaggingNetwork {
    /// The record at position 0 is visible.
    fn start(fields: &str) -> Self {
        let scenario =
            format!("validators = 4\ngateways = 2\n[[faults]]\ntype = 'lag_reads'\ngateways = [0]\n{fields}");
        let network = TestNetwork::start_scenario(&scenario);
        save_record(&network, "own", &create_bet("a", 0));
        Self { urls: network.read_descriptor().gateways.into_iter().map(|node| node.url).collect(), network }
    }

    /// Saves `record` through gateway 1, which answers only after gateway 0 has committed it.
    fn save_remote_record(&self, record: &Value) {
        let request = create_http_client().post(format!("{}/v1/records", self.urls[1]));
        let request =
            request.header("Idempotency-Key", record.to_string()).json(&json!({"records": [record]}));
        let receipt: Value = request.send().unwrap().error_for_status().unwrap().json().unwrap();
        let status = create_http_client().get(format!("{}/v1/status", self.urls[0]));
        let status: Value = status.header("User-Agent", INTERNAL_USER_AGENT).send().unwrap().json().unwrap();
        assert!(status["committed_height"].as_u64() >= receipt["height"].as_u64());
    }

    fn list_positions(&self, query: &str) -> Vec<u64> {
        let page = self.network.get_json(&format!("/v1/records?{query}"));
        page["records"]
            .as_array()
            .unwrap()
            .iter()
            .map(|record| record["position"].as_u64().unwrap())
            .collect()
    }
}

#[test]
fn gateway_hides_remote_records_until_its_next_receipt() {
    let lagging = LaggingNetwork::start("delay = '1h'");
    let network = &lagging.network;
    lagging.save_remote_record(&create_draw(network, "a", "draw"));
    for query in ["", "key=a", "order=desc&limit=1"] {
        assert_eq!(lagging.list_positions(query), [0], "{query}");
    }
    assert_eq!(network.get_json("/v1/records?key=a&from=1"), json!({"records": [], "next_position": 1}));
    assert_eq!(network.get_json("/v1/records?key=a")["next_position"], 1);
    assert_eq!(
        create_http_client().get(format!("{}/v1/draws/1", lagging.urls[0])).send().unwrap().status(),
        404
    );
    assert_eq!(count_records(network), 1);

    let stream =
        create_http_client().get(format!("{}/v1/records/stream?from=1", lagging.urls[0])).send().unwrap();
    let reader = std::thread::spawn(|| {
        let ids = BufReader::new(stream).lines().map(Result::unwrap).filter(|line| line.starts_with("id: "));
        Vec::from_iter(ids.take(1))
    });
    lagging.save_remote_record(&create_bet("a", 2));
    assert!(!reader.is_finished());
    save_record(network, "later", &create_bet("a", 3));
    assert_eq!(lagging.list_positions(""), [0, 1, 2, 3]);
    assert_eq!(reader.join().unwrap(), ["id: 1"]);
}

#[test]
fn record_that_one_read_has_shown_stays_visible() {
    let lagging = LaggingNetwork::start("delay = '1h'\nkey = 'a'");
    for (position, other_path) in [(1, "/v1/records?key=b"), (2, "/v1/heights"), (3, "/readyz")] {
        lagging.save_remote_record(&create_bet("a", position));
        assert_eq!(lagging.list_positions("key=a&order=desc&limit=1"), [position - 1]);
        lagging.network.get_json(other_path);
        assert_eq!(lagging.list_positions("key=a&order=desc&limit=1"), [position]);
    }
}

#[test]
fn remote_record_appears_after_the_delay_or_a_restart() {
    let lagging = LaggingNetwork::start("delay = '300ms'");
    let network = &lagging.network;
    lagging.save_remote_record(&create_bet("a", 1));
    wait_until("the delay has passed", || lagging.list_positions("") == [0, 1]);

    network.start_fault(json!({"type": "lag_reads", "gateways": [0], "delay": "1h"}));
    lagging.save_remote_record(&create_bet("a", 2));
    assert_eq!(lagging.list_positions(""), [0, 1]);
    network.end_fault(network.start_fault(json!({"type": "gateway_crash", "gateways": [0], "disk": "wipe"})));
    network.wait_until_settled();
    assert_eq!(lagging.list_positions(""), [0, 1, 2]);
}
