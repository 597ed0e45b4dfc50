//! `key`, `key_prefix`, `kind` and `order` on pages of records, pages of draws and the stream.

use std::io::{BufRead, BufReader};

use serde_json::{Value, json};

use crate::harness::{TestNetwork, create_http_client, get_json, wait_until};

const KEYS: [&str; 3] = ["table/7", "table/70", "é \"&=\\"];
const REQUEST_COUNT: usize = 12;
const RECORDS_PER_REQUEST: usize = 5;

/// Every fourth record has no key, and every fifth is a draw.
fn build_record(position: usize) -> Value {
    let key = KEYS.get(position % 4);
    if !position.is_multiple_of(5) {
        return json!({"kind": "bet", "key": key, "data": {"key": KEYS[0]}});
    }
    let draw = json!({"id": "a", "round": 1_000_000, "type": "shuffle", "size": 52, "count": 5});
    json!({"kind": "deal", "key": key, "data": null, "draw": draw})
}

/// Follows `next_position` up to the first empty page.
fn read_positions(url: &str, name: &str, filter: &[(&str, &str)]) -> Vec<u64> {
    let (mut positions, mut from) = (Vec::new(), 0);
    loop {
        let request = create_http_client().get(format!("{url}/v1/{name}?from={from}&limit=4")).query(filter);
        let page: Value = request.send().unwrap().error_for_status().unwrap().json().unwrap();
        from = page["next_position"].as_u64().unwrap();
        let entries = page[name].as_array().unwrap();
        if entries.is_empty() {
            assert_eq!(from as usize, REQUEST_COUNT * RECORDS_PER_REQUEST);
            return positions;
        }
        positions.extend(entries.iter().map(|entry| entry["position"].as_u64().unwrap()));
    }
}

/// Follows `next_position` up to the page without one.
fn read_descending_positions(url: &str, name: &str, filter: &[(&str, &str)]) -> Vec<u64> {
    let (mut positions, mut from) = (Vec::new(), String::new());
    loop {
        let request =
            create_http_client().get(format!("{url}/v1/{name}?order=desc&limit=4{from}")).query(filter);
        let page: Value = request.send().unwrap().error_for_status().unwrap().json().unwrap();
        positions
            .extend(page[name].as_array().unwrap().iter().map(|entry| entry["position"].as_u64().unwrap()));
        let Some(position) = page.get("next_position") else { return positions };
        from = format!("&from={position}");
    }
}

fn check_filters(url: &str) {
    let key_filters = KEYS.iter().chain(&["table", ""]).map(|&key| vec![("key", key)]);
    let prefixes =
        KEYS.iter().chain(&["", "table/", "é \"", "able/"]).map(|&prefix| vec![("key_prefix", prefix)]);
    let pairs = [vec![("kind", "bet"), ("key", KEYS[1])], vec![("kind", "bet"), ("key_prefix", "table/")]];
    for filter in key_filters.chain(prefixes).chain([vec![("kind", "deal")]]).chain(pairs) {
        for name in ["records", "draws"] {
            let is_match = |&position: &u64| {
                let record = build_record(position as usize);
                filter.iter().all(|&(field, value)| match field {
                    "key_prefix" => record["key"].as_str().is_some_and(|key| key.starts_with(value)),
                    _ => record[field] == value,
                }) && (name == "records" || record["draw"].is_object())
            };
            let expected: Vec<_> =
                (0..(REQUEST_COUNT * RECORDS_PER_REQUEST) as u64).filter(is_match).collect();
            assert_eq!(read_positions(url, name, &filter), expected, "{url} {name} {filter:?}");
            let reversed = Vec::from_iter(expected.into_iter().rev());
            assert_eq!(read_descending_positions(url, name, &filter), reversed, "{url} {name} {filter:?}");
        }
    }
}

#[test]
fn pages_have_exactly_the_matching_records_on_every_node() {
    let network = TestNetwork::start_scenario("validators = 4\ngateways = 3");
    for first_position in (0..REQUEST_COUNT).map(|index| index * RECORDS_PER_REQUEST) {
        let records = (first_position..first_position + RECORDS_PER_REQUEST).map(build_record).collect();
        network.submit_records(&first_position.to_string(), records);
    }
    let descriptor = network.read_descriptor();
    for node in descriptor.gateways.iter().chain(&descriptor.validators[..1]) {
        wait_until("the node has the records", || {
            get_json(&format!("{}/v1/status", node.url))["record_count"]
                == REQUEST_COUNT * RECORDS_PER_REQUEST
        });
        check_filters(&node.url);
    }
    network.end_fault(network.start_fault(json!({"type": "gateway_crash", "gateways": [0], "disk": "wipe"})));
    network.wait_until_settled();
    check_filters(&descriptor.gateway_url);
    assert!(network.get_json("/v1/records").get("next_position").is_none());
    assert_eq!(
        read_descending_positions(&descriptor.gateway_url, "draws", &[]),
        Vec::from_iter((0..12).rev().map(|index| 5 * index))
    );
}

#[test]
fn stream_resumes_and_follows_with_its_filter() {
    let network = TestNetwork::start(&["--validators", "4"]);
    network.submit_records("old", (0..10).map(build_record).collect());
    let request = create_http_client().get(network.read_descriptor().gateway_url + "/v1/records/stream");
    let open_stream =
        |filter| request.try_clone().unwrap().query(&[filter]).header("Last-Event-ID", "0").send();
    let responses = [("key", KEYS[0]), ("key_prefix", KEYS[0])].map(open_stream);
    network.submit_records("unmatched", (10..12).map(build_record).collect());
    network.submit_records("new", (12..14).map(build_record).collect());
    for (response, expected) in responses.into_iter().zip([&[4, 8, 12][..], &[1, 4, 5, 8, 9, 12, 13]]) {
        let lines = BufReader::new(response.unwrap()).lines().map(Result::unwrap);
        let ids = lines.filter_map(|line| line.strip_prefix("id: ")?.parse::<u64>().ok());
        assert_eq!(Vec::from_iter(ids.take(expected.len())), expected);
    }
}
