//! The disk forecast, and the metrics of disk use, responses and findings.

use serde_json::json;

use crate::harness::{TestNetwork, create_http_client, get_json, wait_until};

fn read_metric(network: &TestNetwork, url: &str, name: &str) -> Option<u64> {
    let request = create_http_client()
        .get(format!("{url}/metrics"))
        .bearer_auth(network.read_descriptor().control_token);
    let text = request.send().unwrap().error_for_status().unwrap().text().unwrap();
    text.lines().find_map(|line| line.strip_prefix(&format!("wildgate_{name} "))?.parse().ok())
}

#[test]
fn the_launch_and_the_status_say_when_the_disk_is_full_at_the_present_rate() {
    let network = TestNetwork::new();
    let output = network.run_successfully(&["up", "--detach", "--validators", "4"]);
    assert!(output.contains(" free; full in "), "{output}");
    let idle = network.get_state().disk.unwrap();
    let mut request_indexes = 0..;
    wait_until("the forecast follows the load", || {
        let data = Vec::from_iter((0..10_000).map(|_| rand::random::<u32>()));
        network.submit_records(
            &request_indexes.next().unwrap().to_string(),
            json!([{"kind": "bet", "data": data}]),
        );
        network.get_state().disk.unwrap().growth_bytes_per_s > 100_000
    });
    let loaded = network.get_state().disk.unwrap();
    assert!(loaded.used_bytes > idle.used_bytes + 500_000 && loaded.full_in_s < idle.full_in_s, "{loaded:?}");
    assert!(network.run_successfully(&["status"]).contains(" free; full in "));
    let descriptor = network.read_descriptor();
    let urls = [&descriptor.control_url, &descriptor.gateway_url, &descriptor.validators[0].url];
    let [total_bytes, gateway_bytes, validator_bytes] =
        urls.map(|url| read_metric(&network, url, "disk_used_bytes"));
    assert!(
        total_bytes > gateway_bytes.max(validator_bytes) && gateway_bytes.min(validator_bytes) > Some(50_000)
    );
}

#[test]
fn the_metrics_count_responses_by_status_and_findings_by_name() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let descriptor = network.read_descriptor();
    for _ in 0..3 {
        let request = create_http_client().post(format!("{}/v1/records", descriptor.gateway_url));
        assert_eq!(request.json(&json!({})).send().unwrap().status(), 400);
    }
    assert_eq!(read_metric(&network, &descriptor.gateway_url, "responses_total{name=\"400\"}"), Some(3));
    for key in ["first", "second"] {
        network.submit_records(key, json!([{"kind": "bet", "key": "a", "data": {}}]));
    }
    get_json(&format!("{}/v1/records?key=a", descriptor.validators[0].url));
    wait_until("the finding is counted", || {
        read_metric(&network, &descriptor.control_url, "findings_total{name=\"unverified_read\"}") >= Some(1)
    });
}
