//! What only a validator's own HTTP port shows: its evidence, its metrics, its readiness and its lies.

use serde_json::{Value, json};

use crate::harness::{TestNetwork, create_http_client, get_json, wait_until};
use crate::load::Load;

fn get_validator_url(network: &TestNetwork, index: usize) -> String {
    network.read_descriptor().validators.swap_remove(index).url
}

fn get_text(url: &str) -> (u16, String) {
    let response = create_http_client().get(url).send().unwrap();
    (response.status().as_u16(), response.text().unwrap())
}

#[test]
fn evidence_of_equivocation_is_served_and_survives_a_restart() {
    let network = TestNetwork::start_scenario("validators = 4\nepoch_length = 4");
    network.start_fault(json!({"type": "hostile", "validators": [3], "behaviors": ["equivocate"]}));
    let load = Load::start(&network);
    let urls = [0, 1, 2].map(|index| get_validator_url(&network, index));
    let read_evidence = || -> Vec<Value> {
        let read_entries =
            |url| get_json(&format!("{url}/v1/evidence"))["evidence"].as_array().unwrap().clone();
        urls.iter().flat_map(read_entries).collect()
    };
    wait_until("an honest validator has evidence", || !read_evidence().is_empty());
    load.stop_writers();
    let evidence = read_evidence();
    assert!(evidence.iter().all(|entry| entry["validator"] == 3), "{evidence:?}");

    network.end_fault(network.start_fault(json!({"type": "crash", "validators": [0, 1, 2]})));
    let restored_evidence = read_evidence();
    assert!(evidence.iter().all(|entry| restored_evidence.contains(entry)));
}

#[test]
fn only_a_lying_validator_forges_receipts_and_reads() {
    let network = TestNetwork::start(&["--validators", "4"]);
    network.start_fault(json!({"type": "hostile", "validators": [3], "behaviors": ["lie_to_clients"]}));
    network.submit_bet("first");
    let [honest_url, lying_url] = [0, 3].map(|index| get_validator_url(&network, index) + "/v1/records");
    for url in [&honest_url, &lying_url] {
        wait_until("the validator has the record", || get_json(url)["records"] != json!([]));
    }
    assert_eq!(get_json(&honest_url), network.get_json("/v1/records"));
    assert_ne!(get_json(&lying_url), network.get_json("/v1/records"));

    let body = json!({"records": [{"kind": "bet", "data": {}}]});
    let post_record = |url: &str| create_http_client().post(url).json(&body).send().unwrap();
    assert_eq!(post_record(&honest_url).status(), 405);
    assert_eq!(post_record(&lying_url).json::<Value>().unwrap()["first_position"], 1);
    assert_eq!(network.submit_bet("second")["first_position"], 1);
    let (_, metrics) = get_text(&(get_validator_url(&network, 3) + "/metrics"));
    for name in ["behavior_total{name=\"lie_to_clients\"}", "bytes_sent_total", "blocks_committed_total"] {
        assert!(metrics.contains(&format!("wildgate_{name} ")), "{name} is not in:\n{metrics}");
    }
    let has_vote_delay = |index| {
        let (_, metrics) = get_text(&(get_validator_url(&network, index) + "/metrics"));
        let value = metrics.lines().find_map(|line| line.strip_prefix("wildgate_vote_delay_microseconds "));
        value.is_some_and(|value| value != "0")
    };
    wait_until("a follower has measured its vote delay", || (0..3).any(has_vote_delay));
}

#[test]
fn a_restarted_validator_refuses_reads_until_it_has_reached_a_quorum() {
    let network = TestNetwork::start(&["--validators", "4"]);
    network.submit_bet("first");
    network.start_fault(json!({"type": "partition", "validators": [0]}));
    network.end_fault(network.start_fault(json!({"type": "crash", "validators": [0]})));
    network.submit_bet("second");
    let url = get_validator_url(&network, 0);
    for path in ["/readyz", "/v1/records", "/v1/heights"] {
        let (status, body) = get_text(&format!("{url}{path}"));
        assert!(status == 503 && body.contains("quorum"), "{path}: {status}: {body}");
    }
    network.run_successfully(&["heal"]);
    wait_until("the validator is ready", || get_text(&format!("{url}/readyz")).0 == 200);
    wait_until("the validator has both records", || {
        get_json(&format!("{url}/v1/records?from=1")) == network.get_json("/v1/records?from=1")
    });
}
