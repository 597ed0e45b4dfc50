//! Faults from scenario files, the command line and the control API reach the processes.

use reqwest::Method;
use serde_json::{Value, json};
use wildgate_control::{ProcessState, Timeline};

use crate::harness::*;

pub fn call_control(network: &TestNetwork, method: Method, path: &str, body: Value) -> (u16, Value) {
    let descriptor = network.read_descriptor();
    let request = create_http_client().request(method, descriptor.control_url + path);
    let response = request.bearer_auth(descriptor.control_token).json(&body).send().unwrap();
    (response.status().as_u16(), response.json().unwrap())
}

#[test]
fn crashed_validator_closes_connections_and_returns_on_its_address() {
    let network = TestNetwork::start(&["--validators", "4"]);
    for disk in ["keep", "rollback", "wipe"] {
        let before = network.read_descriptor().validators[0].clone();
        let first_id = network.start_fault(json!({"type": "crash", "validators": [0], "disk": disk}));
        network.run_successfully(&["fault", "crash", "--validators", "0"]);
        assert_eq!(read_process_state(before.pid.unwrap()), None);
        assert_eq!(before.data_dir.unwrap().exists(), disk != "wipe");
        assert!(!create_http_client().get(format!("{}/readyz", before.url)).send().unwrap_err().is_timeout());
        network.submit_bet(disk);
        network.run_successfully(&["heal", &first_id.to_string()]);
        assert_eq!(network.read_descriptor().validators[0].pid, None);
        network.run_successfully(&["heal"]);
        assert!(network.read_descriptor().validators[0].pid.is_some());
        network.wait_until_settled();
        assert_eq!(get_json(&format!("{}/v1/status", before.url))["ready"], true);
    }
}

#[test]
fn pause_stops_the_leader_until_it_is_healed_or_its_duration_ends() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let fault_id = network.start_fault(json!({"type": "pause", "validators": "leader"}));
    let (_, timeline) = call_control(&network, Method::GET, "/v1/timeline", json!(null));
    let index = timeline["faults"][0]["targets"][0].as_u64().unwrap() as usize;
    let pid = network.read_descriptor().validators[index].pid.unwrap();
    wait_until("the leader is stopped", || read_process_state(pid) == Some('T'));
    network.submit_bet("during the pause");
    network.start_fault(json!({"type": "pause", "validators": [index], "duration": "1s"}));
    network.end_fault(fault_id);
    wait_until("the pause has ended", || {
        network.get_state().validators[index].process == ProcessState::Running
    });
    assert!(read_process_state(pid).is_some_and(|state| state != 'T'));
}

#[test]
fn scheduled_faults_repeat_and_unfired_ones_are_listed() {
    let network = TestNetwork::start_scenario(
        "validators = 4
        faults = [
            { type = 'gateway_crash', at = '100ms', duration = '100ms' },
            { type = 'delay', validators = 'all', delay = '5ms', every = '300ms', duration = '100ms' },
            { type = 'beacon_drift', at = '1h', offset = '-2s' },
        ]",
    );
    let read_timeline = || -> Timeline {
        serde_json::from_value(call_control(&network, Method::GET, "/v1/timeline", json!(null)).1).unwrap()
    };
    wait_until("the delay has repeated", || read_timeline().faults.len() >= 5);
    let timeline = read_timeline();
    assert_eq!(
        timeline
            .unfired_faults
            .iter()
            .map(|unfired| unfired.fault.get_type().to_string())
            .collect::<Vec<_>>(),
        ["beacon_drift"]
    );
    assert!(timeline.faults[0].end_unix_ms.is_some() && !timeline.samples.is_empty());
    let (status, dashboard) = call_control(&network, Method::GET, "/dashboard/state", json!(null));
    assert_eq!((status, dashboard["validators"].as_array().unwrap().len()), (200, 4));
    network.run_successfully(&["heal"]);
    network.wait_until_settled();
    assert_eq!(
        call_control(&network, Method::GET, "/dashboard/gateway/status", json!(null)).1["ready"],
        true
    );
}

#[test]
fn control_api_refuses_bad_requests_with_their_cause() {
    let network = TestNetwork::start(&["--validators", "4"]);
    for (fault, expected) in [
        (json!({"type": "crash", "validators": [4]}), "`validators` has index 4; expected 0 to 3"),
        (json!({"type": "crsh", "validators": [0]}), "did you mean `crash`?"),
        (json!({"type": "pause", "validators": [0], "duration": 5}), "duration"),
        (json!({"type": "pause", "validators": [0], "at": "5s"}), "only in a scenario file"),
        (json!({"type": "delay", "validators": [0]}), "`delay` is required"),
        (json!({"type": "hostile", "validators": "all", "behaviors": ["silent"]}), "at most 1"),
    ] {
        let (status, problem) = call_control(&network, Method::POST, "/v1/faults", fault);
        assert!(
            (400..500).contains(&status) && problem["detail"].as_str().unwrap().contains(expected),
            "{problem}"
        );
    }
    assert_eq!(call_control(&network, Method::DELETE, "/v1/faults/9", json!(null)).0, 404);
    let descriptor = network.read_descriptor();
    let create_request = |token: &str| {
        let request = create_http_client().post(format!("{}/v1/faults", descriptor.control_url));
        request.bearer_auth(token).json(&json!({"type": "crash", "validators": "all"}))
    };
    assert_eq!(create_request("wrong").send().unwrap().status(), 401);
    for (header, value) in [("Origin", "http://foreign.invalid"), ("Host", "foreign.invalid")] {
        assert_eq!(
            create_request(&descriptor.control_token).header(header, value).send().unwrap().status(),
            403
        );
    }
    assert!(network.get_state().faults.is_empty());
}
