//! The cost of readers: their memory on a gateway, and their requests on a validator.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::{Value, json};

use crate::harness::{TIMEOUT, TestNetwork, create_http_client, get_json, wait_until};

const RECORD_COUNT: usize = 8_000;

fn submit_large_log(network: &TestNetwork) {
    let records: Value =
        (0..RECORD_COUNT / 8).map(|_| json!({"kind": "bet", "data": "x".repeat(1_000)})).collect();
    (0..8).for_each(|index| _ = network.submit_records(&index.to_string(), records.clone()));
}

fn read_peak_memory_mib(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
}

/// Returns once the node has started a response, of which the client then reads nothing more.
fn open_stalled_reader(url: &str, path: &str) -> TcpStream {
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    write!(stream, "GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
    let mut start = [0; 1_000];
    stream.read_exact(&mut start).unwrap();
    assert!(start.starts_with(b"HTTP/1.1 200"));
    stream
}

#[test]
fn stalled_readers_take_bounded_memory_and_block_no_other_client() {
    let network = TestNetwork::start(&["--validators", "4"]);
    submit_large_log(&network);
    let descriptor = network.read_descriptor();
    for (node, max_growth_mib) in [(&descriptor.gateways[0], 250), (&descriptor.validators[0], 80)] {
        wait_until("the node has the records", || {
            get_json(&format!("{}/v1/status", node.url))["record_count"].as_u64() >= Some(RECORD_COUNT as u64)
        });
        let initial_mib = read_peak_memory_mib(node.pid.unwrap());
        let paths = ["/v1/records?limit=10000", "/v1/records/stream"].into_iter().cycle();
        let _readers: Vec<_> = paths.take(400).map(|path| open_stalled_reader(&node.url, path)).collect();
        network.submit_bet(&node.url);
        assert_eq!(get_json(&format!("{}/v1/records?from=7", node.url))["records"][0]["position"], 7);
        let growth_mib = read_peak_memory_mib(node.pid.unwrap()) - initial_mib;
        assert!(growth_mib < max_growth_mib, "{} grew by {growth_mib} MiB", node.url);
    }
}

#[test]
fn validator_asks_its_peers_for_shards_only_without_a_gateway() {
    let network = TestNetwork::start(&["--validators", "10"]);
    for key in ["first", "second"] {
        network.submit_bet(key);
    }
    let (url, records) =
        (network.read_descriptor().validators.remove(0).url, network.get_json("/v1/records"));
    let has_asked_peers = || {
        let metrics = create_http_client().get(format!("{url}/metrics")).send().unwrap().text().unwrap();
        metrics.contains("shard_request")
    };
    wait_until("the validator has the records", || get_json(&format!("{url}/v1/records")) == records);
    assert!(!has_asked_peers());
    network.start_fault(json!({"type": "gateway_crash"}));
    assert_eq!(get_json(&format!("{url}/v1/records")), records);
    assert!(has_asked_peers());
}
