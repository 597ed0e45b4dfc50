//! Late draws, rounds on demand and forced draws, with real processes.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use serde_json::{Value, json};

use crate::beacon::{submit_draw, wait_for_draw};
use crate::harness::{TestNetwork, create_http_client, expect_failure, expect_success, get_json, wait_until};

const WRITE_TOKEN: &str = "a-write-token-for-this-test";
pub const PERIODIC_SCENARIO: &str = "validators = 4\nbeacon_period = \"1s\"\n";
const ON_DEMAND_SCENARIO: &str =
    "seed = 3\nvalidators = 4\nbeacon_mode = \"On-Demand\"\nallow_forced_draws = true\ngateways = 2\n";

pub fn get_next_draw_round(network: &TestNetwork) -> u64 {
    network.get_json("/v1/status")["next_draw_round"].as_u64().unwrap()
}

pub fn build_draw(key: &str, round: u64) -> Value {
    let draw = json!({"id": "spin", "round": round, "type": "weighted", "weights": [1, 0, 5, 9], "count": 3});
    json!({"records": [{"kind": "spin", "key": key, "data": {}, "draw": draw}]})
}

/// Returns the status and the body.
fn post_json(url: &str, token: &str, body: &Value) -> (u16, Value) {
    let response = create_http_client().post(url).bearer_auth(token).json(body).send().unwrap();
    (response.status().as_u16(), response.json().unwrap())
}

pub fn post_draw(network: &TestNetwork, gateway_index: usize, query: &str, body: &Value) -> (u16, Value) {
    post_json(
        &format!("{}/v1/records{query}", network.read_descriptor().gateways[gateway_index].url),
        "",
        body,
    )
}

/// Waits until the first gateway has the draw of `receipt`, and then until it is ready.
pub fn resolve_draw(network: &TestNetwork, (status, receipt): (u16, Value)) -> Value {
    assert_eq!(status, 200, "{receipt}");
    wait_until("the draw is visible", || {
        network.get_json("/v1/status")["committed_height"].as_u64() >= receipt["height"].as_u64()
    });
    wait_for_draw(network, &format!("/v1/draws/{}", receipt["first_position"]))
}

fn make_draw(network: &TestNetwork, gateway_index: usize, key: &str) -> Value {
    resolve_draw(
        network,
        post_draw(network, gateway_index, "", &build_draw(key, get_next_draw_round(network))),
    )
}

pub fn wait_for_operator_round(network: &TestNetwork, round: u64) {
    let url = format!("{}/public/{round}", network.read_descriptor().operators[0].url);
    wait_until("the round is public", || create_http_client().get(&url).send().unwrap().status() == 200);
}

/// The draw totals of the audit, which must be the same for the export.
pub fn audit_draws(network: &TestNetwork) -> Value {
    let path = network.get_data_dir().join("export.jsonl");
    let [exported, audited] = ["export", "audit"].map(|command| {
        let report = network.run_successfully(&[command, "--json", path.to_str().unwrap()]);
        serde_json::from_str::<Value>(&report).unwrap()["draws"].take()
    });
    assert_eq!(exported, audited);
    audited
}

#[test]
fn a_draw_that_is_saved_after_its_round_became_public_is_late() {
    let network = TestNetwork::start_scenario(PERIODIC_SCENARIO);
    network.start_fault(json!({"type": "pause", "validators": [0, 1]}));
    let round = get_next_draw_round(&network);
    std::thread::scope(|scope| {
        // With `allow_late`, the result is the same if a busy machine delays the request beyond the due time.
        let write = scope.spawn(|| post_draw(&network, 0, "?allow_late=true", &build_draw("a", round)));
        wait_for_operator_round(&network, round);
        network.run_successfully(&["heal"]);
        assert_eq!(resolve_draw(&network, write.join().unwrap())["late"], true);
    });
    assert_eq!(audit_draws(&network)["late"], json!([{"position": 0, "round": round}]));
}

#[test]
fn only_a_retry_with_allow_late_saves_a_draw_on_a_public_round() {
    let network = TestNetwork::start_scenario(PERIODIC_SCENARIO);
    let round = get_next_draw_round(&network);
    network.start_fault(json!({"type": "gateway_crash", "disk": "wipe"}));
    wait_for_operator_round(&network, round);
    network.run_successfully(&["heal"]);
    network.wait_until_settled();
    let body = build_draw("a", round);
    let (status, problem) = post_draw(&network, 0, "?allow_late=false", &body);
    assert!(status == 422 && problem["detail"].as_str().unwrap().contains("allow_late=true"), "{problem}");
    assert_eq!(post_draw(&network, 0, "?allow_late=perhaps", &body).0, 400);
    assert_eq!(resolve_draw(&network, post_draw(&network, 0, "?allow_late=true", &body))["late"], true);
    // The parameter is not part of the request's identity.
    let url = network.read_descriptor().gateway_url + "/v1/records?allow_late=true";
    let request = create_http_client().post(url).header("Idempotency-Key", "b").json(&body);
    assert_eq!(
        request.send().unwrap().json::<Value>().unwrap(),
        network.submit_records("b", body["records"].clone())
    );
}

#[test]
fn the_drand_routes_serve_a_round_only_after_the_lag() {
    let network = TestNetwork::start_scenario(&format!("{PERIODIC_SCENARIO}beacon_lag = 16\n"));
    let round = get_next_draw_round(&network) + 1;
    let (_, receipt) = post_draw(&network, 0, "?allow_late=true", &build_draw("a", round));
    let url = format!("{}/drand/public/{round}", network.read_descriptor().gateway_url);
    wait_until("the round is served", || create_http_client().get(&url).send().unwrap().status() == 200);
    let height = network.get_json("/v1/status")["committed_height"].as_u64().unwrap();
    let draw = resolve_draw(&network, (200, receipt));
    assert!(height >= draw["beacon_height"].as_u64().unwrap() + 16, "height {height}: {draw}");
}

#[test]
fn on_demand_draws_have_the_same_outcomes_at_any_timing() {
    let list_draws = |fault: Option<Value>| {
        let network = TestNetwork::start_scenario(ON_DEMAND_SCENARIO);
        fault.into_iter().for_each(|fault| _ = network.start_fault(fault));
        let draws = [0, 1, 0, 1].map(|gateway_index| make_draw(&network, gateway_index, "a"));
        let totals = audit_draws(&network);
        assert_eq!((&totals["count"], &totals["late_count"]), (&json!(4), &json!(0)));
        draws.map(|mut draw| (draw["round"].take(), draw["outcome"].take()))
    };
    let expected = list_draws(None);
    assert_eq!(expected.clone().map(|(round, _)| round), [1, 2, 3, 4]);
    assert_eq!(
        list_draws(Some(json!({"type": "beacon_delay", "delay": "300ms", "jitter": "200ms"}))),
        expected
    );
    assert_eq!(
        list_draws(Some(json!({"type": "hostile", "validators": [1], "behaviors": ["omit_beacon"]}))),
        expected
    );
}

#[test]
fn an_on_demand_round_is_released_only_by_its_closure_and_survives_restarts() {
    let network = TestNetwork::start(&["--validators", "4", "--beacon-mode", "on_demand"]);
    let operator_url = network.read_descriptor().operators[0].url.clone();
    assert_eq!(create_http_client().get(operator_url + "/public/2").send().unwrap().status(), 404);
    let receipt: Value =
        serde_json::from_str(&network.run_successfully(&["advance-round", "--json"])).unwrap();
    assert_eq!((&receipt["round"], get_next_draw_round(&network)), (&json!(1), 2));
    assert_eq!(network.get_json("/drand/public/1")["round"], 1);
    network.get_json("/drand/health");
    assert_eq!(post_draw(&network, 0, "", &build_draw("a", 1)).0, 422);
    assert_eq!(
        resolve_draw(&network, post_draw(&network, 0, "?allow_late=true", &build_draw("a", 1)))["late"],
        true
    );

    network.start_fault(json!({"type": "beacon_stall", "release_backlog": false}));
    let response = post_draw(&network, 0, "", &build_draw("b", 2));
    network.run_successfully(&["down"]);
    std::fs::remove_dir_all(network.get_data_dir().join("gateways")).unwrap();
    network.run_successfully(&["up", "--detach"]);
    assert_eq!(resolve_draw(&network, response)["late"], false);
    wait_for_operator_round(&network, 1);
    assert_eq!(make_draw(&network, 0, "c")["round"], 3);
}

#[test]
fn only_the_next_draw_on_a_key_is_forced_and_only_to_a_possible_outcome() {
    let network = TestNetwork::start_scenario(ON_DEMAND_SCENARIO);
    for (key, outcome) in [("a", "2,2,2"), ("a", "[0, 3, 0]"), ("impossible", "1,1,1"), ("restart", "0,0,0")]
    {
        network.run_successfully(&["force-draw", "--key", key, "--outcome", outcome]);
    }
    let draws = [(0, "other"), (1, "a"), (0, "a"), (0, "impossible")]
        .map(|(index, key)| make_draw(&network, index, key));
    assert_eq!(draws.each_ref().map(|draw| &draw["forced"]), [false, true, false, false].each_ref());
    assert_eq!(draws[1]["outcome"], json!([0, 3, 0]));

    network.run_successfully(&["down"]);
    std::fs::remove_dir_all(network.get_data_dir().join("gateways")).unwrap();
    network.run_successfully(&["up", "--detach"]);
    assert_eq!(make_draw(&network, 0, "restart")["outcome"], json!([0, 0, 0]));
    assert_eq!(network.get_json("/v1/draws/1"), draws[1]);
    assert_eq!(audit_draws(&network)["forced_count"], 2);
}

#[test]
fn an_on_demand_round_is_released_on_the_proof_of_a_large_header() {
    let network = TestNetwork::start_scenario(ON_DEMAND_SCENARIO);
    let outcome = vec![2; 10_000];
    network.run_successfully(&["force-draw", "--key", "a", "--outcome", &json!(outcome).to_string()]);
    let mut body = build_draw("a", 1);
    body["records"][0]["draw"]["count"] = json!(outcome.len());
    assert_eq!(resolve_draw(&network, post_draw(&network, 0, "", &body))["outcome"], json!(outcome));
}

#[test]
fn forcing_takes_the_control_token_and_a_bounded_instruction() {
    let network = TestNetwork::new();
    let mut command =
        network.create_command(&["up", "--detach", "--validators", "4", "--allow-forced-draws"]);
    expect_success(command.env("WILDGATE_WRITE_TOKEN", WRITE_TOKEN).output().unwrap());
    let descriptor = network.read_descriptor();
    let instruction = json!({"key": "a", "outcome": [0]});
    for path in ["/v1/forced-draws", "/v1/rounds"] {
        assert_eq!(post_json(&(descriptor.gateway_url.clone() + path), WRITE_TOKEN, &instruction).0, 401);
    }
    let url = descriptor.control_url + "/v1/forced-draws";
    let statuses = [
        json!({"key": "a", "outcome": []}),
        json!({"key": "a", "outcome": [0], "count": 2}),
        json!({"key": "a", "outcome": vec![-1; 10_000]}),
        json!({"key": "b", "outcome": vec![0; 10_000]}),
        json!({"key": "a", "outcome": vec![0; 10_000]}),
    ]
    .map(|body| post_json(&url, &descriptor.control_token, &body).0);
    assert_eq!(statuses, [400, 400, 200, 422, 200]);
}

#[test]
fn the_test_controls_are_off_by_default() {
    let network = TestNetwork::start(&["--validators", "4"]);
    expect_failure(network.run_command(&["advance-round"]), "requires \"on_demand\"");
    expect_failure(
        network.run_command(&["force-draw", "--key", "a", "--outcome", "-1"]),
        "allow_forced_draws is false",
    );
    network.run_successfully(&["down"]);
    expect_failure(network.run_command(&["up", "--detach", "--allow-forced-draws"]), "allow_forced_draws");
}

/// Moves the wall clock of the processes that preload it 10 s back, once the file `MARKER_PATH` exists.
const CLOCK_STEP_SOURCE: &str = r#"
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec *value) {
    long status = syscall(SYS_clock_gettime, clock_id, value);
    value->tv_sec -= clock_id == CLOCK_REALTIME && !access(MARKER_PATH, F_OK) ? 10 : 0;
    return status;
}
"#;

#[test]
fn a_public_round_stays_refused_after_the_clock_steps_back() {
    let (network, directory) = (TestNetwork::new(), tempfile::tempdir().unwrap());
    let [source_path, library_path, marker_path, scenario_path] =
        ["step.c", "step.so", "marker", "scenario.toml"].map(|name| directory.path().join(name));
    std::fs::write(&source_path, CLOCK_STEP_SOURCE).unwrap();
    std::fs::write(&scenario_path, PERIODIC_SCENARIO).unwrap();
    let mut compiler = std::process::Command::new("cc");
    compiler.args(["-shared", "-fPIC", &format!("-DMARKER_PATH={marker_path:?}"), "-o"]);
    expect_success(compiler.args([&library_path, &source_path]).output().unwrap());
    let mut command = network.create_command(&["up", "--detach", "--scenario"]);
    expect_success(command.arg(scenario_path).env("LD_PRELOAD", library_path).output().unwrap());
    let round = wait_for_draw(&network, &submit_draw(&network))["round"].as_u64().unwrap();
    std::fs::write(marker_path, "").unwrap();

    let check_rounds = || {
        assert!(get_next_draw_round(&network) > round);
        for public_round in 1..=round {
            assert_eq!(
                post_draw(&network, 0, "", &build_draw("b", public_round)).0,
                422,
                "round {public_round}"
            );
        }
    };
    check_rounds();
    network.end_fault(network.start_fault(json!({"type": "gateway_crash", "disk": "wipe"})));
    network.wait_until_settled();
    check_rounds();
    assert!(network.get_json("/drand/public/latest")["round"].as_u64() >= Some(round));
}

/// The proof of a closure holds whole blocks. Many batches in a block enlarge it just as this header does.
#[test]
fn a_round_is_released_on_a_large_proof() {
    let network = TestNetwork::start_scenario(ON_DEMAND_SCENARIO);
    network.run_successfully(&["force-draw", "--key", "a", "--outcome", &vec!["3"; 500].join(",")]);
    let mut body = build_draw("a", get_next_draw_round(&network));
    body["records"][0]["draw"]["count"] = json!(500);
    let draw = resolve_draw(&network, post_draw(&network, 0, "", &body));
    assert_eq!((&draw["status"], &draw["forced"]), (&json!("ready"), &json!(true)));
}

#[test]
fn a_refused_draw_withholds_no_round() {
    for scenario in [PERIODIC_SCENARIO, ON_DEMAND_SCENARIO] {
        let network = TestNetwork::start_scenario(scenario);
        let public_round = make_draw(&network, 0, "a")["round"].as_u64().unwrap();
        network.start_fault(json!({"type": "withhold_round", "key": "b"}));
        let round = get_next_draw_round(&network);
        let (mut invalid, mut partly_public) = (build_draw("b", round), build_draw("b", round));
        invalid["records"][0]["draw"]["count"] = json!(0);
        partly_public["records"]
            .as_array_mut()
            .unwrap()
            .push(build_draw("b", public_round)["records"][0].take());
        assert_eq!([invalid, partly_public].map(|body| post_draw(&network, 0, "", &body).0), [400, 422]);
        let draw =
            resolve_draw(&network, post_draw(&network, 0, "?allow_late=true", &build_draw("a", round)));
        assert_eq!(draw["status"], "ready");
    }
}

#[test]
fn a_distant_client_saves_on_demand_draws_while_others_draw_through_any_gateway() {
    for (near_gateway_index, round_step) in [(0, 0), (1, 0), (1, 1)] {
        let network = TestNetwork::start_scenario(ON_DEMAND_SCENARIO);
        let (is_stopped, gateways) = (AtomicBool::new(false), network.read_descriptor().gateways);
        let submit_after = |gateway_index: usize, round_step, delay| {
            let url = &gateways[gateway_index].url;
            let round = get_json(&format!("{url}/v1/status"))["next_draw_round"].as_u64().unwrap();
            std::thread::sleep(delay);
            post_json(&format!("{url}/v1/records"), "", &build_draw("a", round + round_step))
        };
        let timely_count = std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| {
                    while !is_stopped.load(Ordering::Relaxed) {
                        submit_after(near_gateway_index, round_step, Duration::ZERO);
                    }
                });
            }
            let distant_client = scope.spawn(|| {
                wait_until("the others draw", || get_next_draw_round(&network) > 2);
                let answers = Vec::from_iter((0..10).map(|_| submit_after(0, 0, Duration::from_millis(500))));
                let saved = answers.into_iter().filter(|(status, _)| *status == 200);
                saved.filter(|answer| resolve_draw(&network, answer.clone())["late"] == false).count()
            });
            let result = distant_client.join();
            is_stopped.store(true, Ordering::Relaxed);
            result.unwrap()
        });
        assert!(timely_count >= 5, "{timely_count} of 10 beside clients of gateway {near_gateway_index}");
    }
}

#[test]
fn concurrent_instructions_share_blocks_and_the_size_limit() {
    let network = TestNetwork::start_scenario(ON_DEMAND_SCENARIO);
    let descriptor = network.read_descriptor();
    let (url, token) = (descriptor.control_url + "/v1/forced-draws", descriptor.control_token);
    let force_draws = |prefix: &str, call_count: usize, value_count: usize| -> Vec<_> {
        let force_draw = |index| {
            post_json(
                &url,
                &token,
                &json!({"key": format!("{prefix}{index}"), "outcome": vec![2; value_count]}),
            )
        };
        std::thread::scope(|scope| {
            let threads: Vec<_> =
                (0..call_count).map(|index| scope.spawn(move || force_draw(index))).collect();
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        })
    };
    // The calls queue up while there is no quorum.
    network.start_fault(json!({"type": "pause", "validators": [0, 1], "duration": "3s"}));
    let heights = BTreeSet::from_iter(
        force_draws("a", 40, 3).iter().map(|(_, receipt)| receipt["height"].as_u64().unwrap()),
    );
    assert!(heights.len() <= 10, "{heights:?}");
    assert_eq!(make_draw(&network, 1, "a39")["outcome"], json!([2, 2, 2]));
    // Three instructions of 40 kB fit the limit of 128 KiB.
    assert_eq!(force_draws("b", 8, 5_000).iter().filter(|(status, _)| *status == 200).count(), 3);
}

#[test]
fn a_draw_resolves_after_an_outage_although_its_gateway_has_stopped() {
    let network = TestNetwork::start_scenario(&format!("{PERIODIC_SCENARIO}gateways = 2\n"));
    let stall_id = network.start_fault(json!({"type": "beacon_stall"}));
    let round = get_next_draw_round(&network);
    let answer = post_draw(&network, 1, "?allow_late=true", &build_draw("a", round));
    wait_until("the round is old", || get_next_draw_round(&network) > round + 6);
    network.start_fault(json!({"type": "gateway_crash", "gateways": [1]}));
    network.end_fault(network.start_fault(json!({"type": "gateway_crash", "gateways": [0]})));
    wait_until("the gateway is ready", || {
        let response = create_http_client().get(network.read_descriptor().gateway_url + "/v1/status").send();
        response.and_then(|response| response.json::<Value>()).is_ok_and(|status| status["ready"] == true)
    });
    network.end_fault(stall_id);
    assert_eq!(resolve_draw(&network, answer)["round"], round);
}

#[test]
fn only_the_control_token_selects_rounds_at_an_operator() {
    let network = TestNetwork::new();
    let mut up = network.create_command(&["up", "--detach", "--validators", "4"]);
    expect_success(up.env("WILDGATE_WRITE_TOKEN", WRITE_TOKEN).output().unwrap());
    let (descriptor, fault_id) =
        (network.read_descriptor(), network.start_fault(json!({"type": "leak_round"})));
    let selection = json!({"fault_id": fault_id, "rounds": [9_000]});
    for operator in &descriptor.operators {
        let request = create_http_client().post(format!("{}/v1/selected-rounds", operator.url));
        assert_eq!(request.bearer_auth(WRITE_TOKEN).json(&selection).send().unwrap().status(), 401);
    }
    assert_eq!(
        post_json(&(descriptor.gateway_url + "/v1/records"), WRITE_TOKEN, &build_draw("a", 9_000)).0,
        200
    );
    wait_for_operator_round(&network, 9_000);
}

#[test]
fn an_operator_answers_a_request_for_a_round_that_arrived_during_its_stall() {
    let network =
        TestNetwork::start_scenario("validators = 4\nbeacon_mode = \"on_demand\"\nbeacon_period = \"20s\"\n");
    let fault_id = network.start_fault(json!({"type": "beacon_stall"}));
    // No draw names round 1, so only a request makes the operators compute it.
    assert_eq!(post_draw(&network, 0, "", &build_draw("a", 1_000)).0, 200);
    let url = network.read_descriptor().operators[0].url.clone();
    wait_until("the operator has the closure", || {
        create_http_client().get(format!("{url}/health")).send().unwrap().status() == 503
    });
    let request = std::thread::spawn(move || get_json(&format!("{url}/public/1")));
    network.submit_bet("during-the-stall");
    network.end_fault(fault_id);
    assert_eq!(request.join().unwrap()["round"], 1);
}

#[test]
fn an_instruction_forces_one_of_two_concurrent_draws_and_both_proofs_verify() {
    let network = TestNetwork::start_scenario(ON_DEMAND_SCENARIO);
    network.run_successfully(&["force-draw", "--key", "a", "--outcome", "0,2,3"]);
    network.start_fault(json!({"type": "delay", "validators": "all", "delay": "50ms"}));
    let answers = std::thread::scope(|scope| {
        let network = &network;
        let post =
            |index| scope.spawn(move || post_draw(network, index, "?allow_late=true", &build_draw("a", 1)));
        [0, 1].map(post).map(|thread| thread.join().unwrap())
    });
    let genesis = serde_json::from_value(network.get_json("/v1/genesis")).unwrap();
    let committee = wildgate_types::Committee::new(genesis).unwrap();
    for draw in answers.map(|answer| resolve_draw(&network, answer)) {
        let proof = network.get_json(&format!("/v1/proofs/{}", draw["position"]));
        serde_json::from_value::<wildgate_sdk::RecordProof>(proof)
            .unwrap()
            .verify_against(&committee)
            .unwrap();
    }
    assert_eq!(audit_draws(&network)["forced_count"], 1);
}

#[test]
fn the_control_api_accepts_the_largest_instruction() {
    let network = TestNetwork::start_scenario(ON_DEMAND_SCENARIO);
    let descriptor = network.read_descriptor();
    let body = json!({"key": "\u{1}".repeat(1_024), "outcome": vec![i64::MIN; 10_000]});
    let (status, receipt) =
        post_json(&(descriptor.control_url + "/v1/forced-draws"), &descriptor.control_token, &body);
    assert_eq!(status, 200, "{receipt}");
}
