//! The beacon under each fault of one, two and three operators, with real processes.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::harness::{TestNetwork, create_http_client, get_json, wait_until};

/// Short periods and epochs, so that a value ages out and an epoch ends within seconds.
const SCENARIO: &str = "seed = 5\nvalidators = 4\nepoch_length = 4\nbeacon_period = \"1s\"\n";
const EPOCH_LENGTH: u64 = 4;

fn read_heights(url: &str) -> Vec<Value> {
    let mut heights: Vec<Value> = Vec::new();
    loop {
        let Value::Array(page) =
            get_json(&format!("{url}/v1/heights?from={}&limit=1000", heights.len()))["heights"].take()
        else {
            panic!("{url} returned no heights");
        };
        if page.is_empty() {
            return heights;
        }
        heights.extend(page);
    }
}

fn get_next_draw_round(network: &TestNetwork) -> u64 {
    network.get_json("/v1/status")["next_draw_round"].as_u64().unwrap()
}

/// Writes records, which also shows that ordering continues, until a new height meets `condition`.
#[track_caller]
fn write_until(network: &TestNetwork, description: &str, condition: impl Fn(&Value) -> bool) {
    wait_until(description, || {
        let key = format!("bet-{}", network.get_json("/v1/status")["record_count"]);
        let height = &network.submit_bet(&key)["height"];
        condition(&network.get_json(&format!("/v1/heights?from={height}&limit=1"))["heights"][0])
    });
}

fn write_until_rotation(network: &TestNetwork) {
    write_until(network, "the beacon is missing and leaders rotate", |height| {
        height["beacon"]["status"] == "missing" && height["leader_source"] == "rotation"
    });
}

/// Waits for a value that was not yet due at the call.
fn write_until_new_value(network: &TestNetwork) {
    let first_round = get_next_draw_round(network);
    write_until(network, "a new value shows and seeds the leaders", |height| {
        height["beacon"]["round"].as_u64() >= Some(first_round) && height["leader_source"] == "beacon"
    });
}

/// Returns the draw's path; `None` if `round` has fallen due first, as it can on a loaded machine.
fn attempt_draw(network: &TestNetwork, round: u64) -> Option<String> {
    let draw = json!({"id": "hand", "round": round, "type": "shuffle", "size": 52, "count": 5});
    let request = create_http_client().post(network.read_descriptor().gateway_url + "/v1/records");
    let response =
        request.json(&json!({"records": [{"kind": "card_draw", "data": {}, "draw": draw}]})).send().unwrap();
    let (status, receipt) = (response.status(), response.json::<Value>().unwrap());
    assert!(status == 200 || status == 422, "{receipt}");
    (status == 200).then(|| format!("/v1/draws/{}", receipt["first_position"]))
}

/// Returns the draw's path.
pub fn submit_draw(network: &TestNetwork) -> String {
    let mut path = None;
    wait_until("a draw is saved", || {
        path = attempt_draw(network, get_next_draw_round(network));
        path.is_some()
    });
    path.unwrap()
}

/// Returns the path of a draw whose receipt arrived over 0.5 s before its periodic round was due. The gateway reads its
/// clock before it sends a receipt, so no such draw may be late. After a slower commit, the next names a later round.
pub fn submit_timely_draw(network: &TestNetwork) -> String {
    let chain_info = network.get_json("/drand/info");
    let [genesis_ms, period_ms] =
        ["genesis_time", "period"].map(|name| 1_000 * chain_info[name].as_u64().unwrap());
    let (mut path, mut extra_round_count) = (None, 0);
    wait_until("a draw is saved in time", || {
        let round = get_next_draw_round(network) + extra_round_count;
        extra_round_count += 1;
        let due_ms = genesis_ms + (round - 1) * period_ms;
        path = attempt_draw(network, round).filter(|_| wildgate_node::get_unix_time_ms() + 500 < due_ms);
        path.is_some()
    });
    path.unwrap()
}

pub fn wait_for_draw(network: &TestNetwork, path: &str) -> Value {
    wait_until("the draw is ready", || network.get_json(&format!("{path}?wait=1s"))["status"] == "ready");
    network.get_json(path)
}

/// Waits until the draw's round is several periods overdue, and asserts that it is still pending.
fn expect_pending_draw(network: &TestNetwork, path: &str) {
    let round = network.get_json(path)["round"].as_u64().unwrap();
    wait_until("the round is overdue", || get_next_draw_round(network) >= round + 6);
    let draw = network.get_json(path);
    assert_eq!((&draw["status"], &draw["outcome"]), (&json!("pending"), &Value::Null));
}

/// Every honest validator shows the gateway's states and leaders, which follow the rules; the audit passes.
fn check_history(network: &TestNetwork) {
    network.wait_until_settled();
    let descriptor = network.read_descriptor();
    let remove_signer_count = |mut height: Value| {
        height["signer_count"].take();
        height
    };
    let expected: Vec<_> =
        read_heights(&descriptor.gateway_url).into_iter().map(remove_signer_count).collect();
    for validator in descriptor.validators.iter().filter(|validator| validator.behaviors.is_empty()) {
        wait_until("the validator has caught up", || read_heights(&validator.url).len() >= expected.len());
        let actual = read_heights(&validator.url).into_iter().map(remove_signer_count);
        assert_eq!(
            actual.take(expected.len()).collect::<Vec<_>>(),
            expected,
            "validator {}",
            validator.index
        );
    }
    for height in &expected {
        let epoch_start = &expected[(height["view"]["epoch"].as_u64().unwrap() * EPOCH_LENGTH) as usize];
        assert_eq!(
            height["leader_source"] == "rotation",
            epoch_start["beacon"]["status"] == "missing",
            "{height}"
        );
    }
    network.run_successfully(&["audit"]);
}

fn read_operator_counters(network: &TestNetwork, index: usize) -> BTreeMap<String, u64> {
    network.get_state().operators.swap_remove(index).report.counters
}

#[track_caller]
fn wait_for_counter(network: &TestNetwork, index: usize, name: &str) {
    wait_until(name, || read_operator_counters(network, index).contains_key(&format!("operator.{name}")));
}

#[test]
fn an_outage_shows_missing_rotates_leaders_and_delays_draws_until_it_ends() {
    let network = TestNetwork::start_scenario(SCENARIO);
    write_until_new_value(&network);
    for (operators, release_backlog) in [(json!([0, 1, 2]), true), (json!([0, 2]), false)] {
        network.start_fault(
            json!({"type": "beacon_stall", "operators": operators, "release_backlog": release_backlog}),
        );
        let draw_path = submit_timely_draw(&network);
        write_until_rotation(&network);
        expect_pending_draw(&network, &draw_path);
        network.run_successfully(&["heal"]);
        assert_eq!(wait_for_draw(&network, &draw_path)["late"], false);
        write_until_new_value(&network);
    }
    check_history(&network);
}

#[test]
fn a_pending_draw_resolves_after_a_restart_of_every_process() {
    let network = TestNetwork::start_scenario(SCENARIO);
    network.start_fault(json!({"type": "beacon_stall", "operators": [0, 1, 2], "release_backlog": false}));
    let draw_path = submit_draw(&network);
    expect_pending_draw(&network, &draw_path);
    network.run_successfully(&["down"]);
    std::fs::remove_dir_all(network.get_data_dir().join("gateways")).unwrap();
    network.run_successfully(&["up", "--detach"]);
    wait_for_draw(&network, &draw_path);
    check_history(&network);
}

#[test]
fn no_fault_of_one_operator_stops_values_or_draws() {
    let network = TestNetwork::start_scenario(SCENARIO);
    for (index, mut fault, counter) in [
        (0, json!({"type": "beacon_stall"}), "stalled_requests"),
        (1, json!({"type": "beacon_delay", "delay": "2s", "jitter": "1s"}), "delayed_attestations"),
        (2, json!({"type": "beacon_drift", "offset": "-1h"}), "early_rounds"),
        (0, json!({"type": "beacon_equivocation"}), "false_attestations"),
    ] {
        fault["operators"] = json!([index]);
        network.start_fault(fault);
        let draw_path = submit_draw(&network);
        write_until_new_value(&network);
        wait_for_draw(&network, &draw_path);
        wait_for_counter(&network, index, counter);
        network.run_successfully(&["heal"]);
    }
    check_history(&network);
}

#[test]
fn late_operators_make_heights_show_missing_but_still_resolve_draws() {
    let network = TestNetwork::start_scenario(SCENARIO);
    for fault in [
        json!({"type": "beacon_delay", "operators": [0, 1, 2], "delay": "3s", "jitter": "500ms"}),
        json!({"type": "beacon_drift", "operators": [1, 2], "offset": "3s", "drift_ms_per_s": 10}),
    ] {
        network.start_fault(fault);
        wait_for_draw(&network, &submit_draw(&network));
        write_until_rotation(&network);
        network.run_successfully(&["heal"]);
        write_until_new_value(&network);
    }
    check_history(&network);
}

#[test]
fn honest_leaders_commit_no_round_early_when_all_operators_are_an_hour_ahead() {
    let fault = "[[faults]]\ntype = \"beacon_drift\"\noperators = [0, 1, 2]\noffset = \"-1h\"\n";
    let network = TestNetwork::start_scenario(&format!("{SCENARIO}{fault}"));
    let latest_url = network.read_descriptor().operators[0].url.clone() + "/public/latest";
    wait_for_counter(&network, 0, "attestations");
    assert!(get_json(&latest_url)["round"].as_u64().unwrap() > get_next_draw_round(&network) + 3_000);
    let path = submit_timely_draw(&network);
    let height = network.get_json("/v1/records")["records"][0]["height"].as_u64().unwrap();
    let draw = wait_for_draw(&network, &path);
    // The operators have published its round, but no leader has committed that before the draw.
    assert!(draw["late"] == true && draw["beacon_height"].as_u64() > Some(height), "{draw}");
    network.run_successfully(&["heal"]);
    write_until_new_value(&network);
    check_history(&network);
}

#[test]
fn colluding_operators_and_a_forging_validator_commit_no_false_value() {
    let faults = r#"
        [[faults]]
        type = "beacon_equivocation"
        operators = [0, 1]
        colluding = true

        [[faults]]
        type = "hostile"
        validators = [1]
        behaviors = ["forge_beacon", "omit_beacon", "lie_to_clients"]
    "#;
    let network = TestNetwork::start_scenario(&format!("{SCENARIO}{faults}"));
    let draw_path = submit_draw(&network);
    write_until_new_value(&network);
    let round = &network.get_json(&draw_path)["round"];
    let (descriptor, round_path) = (network.read_descriptor(), format!("/public/{round}"));
    let [first, second, honest] =
        [0, 1, 2].map(|index| get_json(&(descriptor.operators[index].url.clone() + &round_path)));
    assert!(first == second && first != honest, "{first} {second} {honest}");
    network.run_successfully(&["heal"]);
    wait_for_draw(&network, &draw_path);
    assert_eq!(network.get_json(&format!("/drand{round_path}")), honest);
    check_history(&network);
}
