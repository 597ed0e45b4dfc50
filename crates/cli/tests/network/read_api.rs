//! The `GET` routes, on a gateway and on a validator.

use std::io::{BufRead, BufReader};

use serde_json::{Value, json};
use wildgate_sdk::{Genesis, Problem, RecordProof, verify_record_proof};

use crate::harness::{TestNetwork, create_http_client, get_json, wait_until};

fn build_bets(count: u64, data: &str) -> Value {
    (0..count).map(|index| json!({"kind": "bet", "data": [index, data]})).collect()
}

#[test]
fn pages_are_bounded_and_equal_on_the_gateway_and_a_validator() {
    let network = TestNetwork::start(&["--validators", "4"]);
    network.submit_records("small", build_bets(5, ""));
    let height = network.submit_records("large", build_bets(8, &"x".repeat(500_000)))["height"].clone();
    let descriptor = network.read_descriptor();
    let validator_url = &descriptor.validators[1].url;
    wait_until("the validator has the records", || {
        get_json(&format!("{validator_url}/v1/status"))["record_count"] == 13
    });

    let count_records = |query: &str| {
        let page = network.get_json(&format!("/v1/records?{query}"));
        assert!(page == get_json(&format!("{validator_url}/v1/records?{query}")), "{query}");
        page["records"].as_array().unwrap().len()
    };
    assert_eq!(count_records("from=3&limit=3"), 3);
    assert!((6..13).contains(&count_records("limit=1000")));
    assert_eq!(count_records("from=13"), 0);
    assert_eq!(count_records("from=9223372036854775807"), 0);
    assert_eq!(network.get_json("/v1/records?from=2&limit=1")["records"][0]["data"], json!([2, ""]),);

    let heights = network.get_json("/v1/heights");
    assert_eq!(heights["heights"][0]["hash"], json!(descriptor.network_id));
    let summary = &heights["heights"][height.as_u64().unwrap() as usize];
    assert_eq!(
        [&summary["height"], &summary["first_position"], &summary["record_count"]],
        [&height, &json!(5), &json!(8)]
    );
}

#[test]
fn errors_name_the_parameter_and_its_value() {
    let network = TestNetwork::start(&["--validators", "4"]);
    network.submit_bet("bet");
    for (path, status, text) in [
        ("/v1/records?from=-1", 400, "from is \"-1\""),
        ("/v1/heights?limit=0", 400, "limit is 0"),
        ("/v1/draws?form=3", 400, "\"form\""),
        ("/v1/draws/0?wait=soon", 400, "wait is \"soon\""),
        ("/v1/draws/0", 404, "has no draw"),
        ("/v1/proofs/1", 404, "position 1"),
        ("/drand/public/999999", 404, "round 999999"),
    ] {
        let response = create_http_client().get(network.read_descriptor().gateway_url + path).send().unwrap();
        assert_eq!(response.headers()["content-type"], "application/problem+json", "{path}");
        let problem: Problem = response.json().unwrap();
        assert!(problem.status == status && problem.detail.contains(text), "{path}: {problem}");
    }
}

#[test]
fn a_foreign_page_cannot_write() {
    let network = TestNetwork::start(&["--validators", "4"]);
    for (name, value) in [("Origin", "https://other.example"), ("Host", "other.example")] {
        let request = create_http_client().post(network.read_descriptor().gateway_url + "/v1/records");
        let response =
            request.header(name, value).json(&json!({"records": build_bets(1, "")})).send().unwrap();
        assert_eq!(response.status(), 403);
    }
    assert_eq!(network.submit_bet("bet")["first_position"], 0);
}

#[test]
fn a_stream_resumes_and_is_not_delayed_by_a_stalled_reader() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let url = network.read_descriptor().gateway_url + "/v1/records/stream?from=0";
    let _stalled = create_http_client().get(&url).send().unwrap();
    network.submit_records("large", build_bets(24, &"x".repeat(500_000)));

    let response = create_http_client().get(&url).header("Last-Event-ID", 22).send().unwrap();
    let mut ids = BufReader::new(response).lines().map(Result::unwrap).filter(|line| line.starts_with("id:"));
    assert_eq!(ids.next().unwrap(), "id: 23");
    network.submit_bet("lone");
    assert_eq!(ids.next().unwrap(), "id: 24");
}

#[test]
fn a_proof_verifies_offline_unless_a_field_is_altered() {
    let network = TestNetwork::start(&["--validators", "4"]);
    network.submit_bet("first");
    network.submit_records("bets", build_bets(7, "é"));
    let genesis: Genesis = serde_json::from_value(network.get_json("/v1/genesis")).unwrap();
    let proof: RecordProof = serde_json::from_value(network.get_json("/v1/proofs/5")).unwrap();
    drop(network);

    assert_eq!(proof.record, r#"{"kind":"bet","data":[4,"é"]}"#);
    verify_record_proof(&genesis, &proof).unwrap();
    let alterations: [fn(&mut RecordProof); 8] = [
        |proof| proof.format_version += 1,
        |proof| proof.network_id.0[0] ^= 1,
        |proof| proof.position.0 += 1,
        |proof| proof.height.0 += 1,
        |proof| proof.record = proof.record.replace('4', "5"),
        |proof| proof.path.reverse(),
        |proof| proof.segment[30] ^= 1,
        |proof| *proof.segment.last_mut().unwrap() ^= 1,
    ];
    for (index, alter_proof) in alterations.iter().enumerate() {
        let mut altered = proof.clone();
        alter_proof(&mut altered);
        assert!(verify_record_proof(&genesis, &altered).is_err(), "alteration {index}");
    }
}

#[test]
fn drand_routes_have_the_chain_hash_prefix_and_every_past_round() {
    let network = TestNetwork::start_scenario("validators = 4\nbeacon_period = \"1s\"");
    let get_next_round = || network.get_json("/v1/status")["next_draw_round"].as_u64().unwrap();
    let stall = network.start_fault(json!({"type": "beacon_stall", "release_backlog": false}));
    let last_round = get_next_round() + 2;
    wait_until("several rounds are skipped", || get_next_round() > last_round + 2);
    network.end_fault(stall);
    let descriptor = network.read_descriptor();
    let urls = [descriptor.gateway_url + "/drand", descriptor.operators[0].url.clone()];
    let chain_hash = get_json(&format!("{}/info", urls[0]))["hash"].as_str().unwrap().to_owned();
    for url in &urls {
        assert_eq!(get_json(&format!("{url}/chains")), json!([chain_hash]));
        assert_eq!(get_json(&format!("{url}/{chain_hash}/info"))["hash"], chain_hash);
        wait_until("a later round is served", || {
            let response =
                create_http_client().get(format!("{url}/{chain_hash}/public/latest")).send().unwrap();
            response.json::<Value>().unwrap()["round"].as_u64() > Some(last_round)
        });
        let other_chain = create_http_client().get(format!("{url}/{}/info", "0".repeat(64))).send().unwrap();
        assert_eq!(other_chain.status(), 404);
    }
    for round in 1..=last_round {
        let [from_gateway, from_operator] =
            urls.each_ref().map(|url| get_json(&format!("{url}/{chain_hash}/public/{round}")));
        assert_eq!(from_gateway, from_operator);
    }
}
