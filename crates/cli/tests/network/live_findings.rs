//! The findings of a running network, beside other traffic. The test itself is the app.

use std::io::Read;
use std::time::Duration;

use reqwest::blocking::Response;
use serde_json::{Value, json};

use crate::findings::{lose_write, summarize_findings, summarize_suspected, wait_for_outcome};
use crate::harness::*;
use crate::request_faults::{attempt_write, create_bet, create_draw, post_record, save_record};

/// Longer than the time in which the app may still retry, or may still wait for a draw.
const DECISION_TIME: Duration = Duration::from_millis(2_100);

fn list_findings(network: &TestNetwork, options: &[&str]) -> Value {
    let output = network.run_command(&[&["findings", "--json"], options].concat());
    let list: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(if list["findings"] == json!([]) { 0 } else { 4 }), "{list}");
    list
}

fn read_control(network: &TestNetwork, path: &str) -> Response {
    let descriptor = network.read_descriptor();
    create_http_client()
        .get(descriptor.control_url + path)
        .bearer_auth(descriptor.control_token)
        .send()
        .unwrap()
}

#[test]
fn consumers_the_dashboard_and_other_reads_hide_no_finding() {
    let network = &TestNetwork::start(&["--validators", "4"]);
    let descriptor = network.read_descriptor();
    let mut stream = create_http_client()
        .get(format!("{}/v1/records/stream?key=a", descriptor.gateway_url))
        .send()
        .unwrap();
    lose_write(network, "first key", &create_bet("a", 1));
    stream.read_exact(&mut [0]).unwrap();
    lose_write(network, "abandoned", &create_bet("b/1", 2));
    assert!(read_control(network, "/dashboard/gateway/records?from=0").text().unwrap().contains("b/1"));
    network.get_json("/v1/records?key=a");
    save_record(network, "second key", &create_bet("a", 1));
    for validator in &descriptor.validators {
        get_json(&format!("{}/v1/records?from=2", validator.url));
    }
    // A crash counts from the gateway's last heartbeat, so the wipe below must not follow the time for a retry closely.
    std::thread::sleep(DECISION_TIME);
    // It reads the whole log back.
    network.run_successfully(&["bench", "--duration", "1s", "--rate", "200", "--readers"]);
    let list = list_findings(network, &[]);
    assert_eq!(summarize_findings(&list), json!([["abandoned_write", [1], "lose_response"]]));
    // The consumer's page may be the writer's lookup.
    assert_eq!(summarize_suspected(&list), json!([["duplicate_write", [0, 2], "lose_response"]]));

    let finding = &list["findings"][0];
    assert_eq!(["key", "kind", "idempotency_key"].map(|name| &finding[name]), ["b/1", "bet", "abandoned"]);
    let record: Value = serde_json::from_str(finding["records"][0].as_str().unwrap()).unwrap();
    assert_eq!((&record["position"], &record["data"]), (&json!(1), &json!({"amount": 2})));
    assert!(finding["time_unix_ms"].as_u64().unwrap().abs_diff(wildgate_node::get_unix_time_ms()) < 60_000);
    assert_eq!(list_findings(network, &["--key", "b/*"])["findings"], json!([finding]));
    assert_eq!(list_findings(network, &["--key", "b/"])["findings"], json!([]));
    assert_eq!(read_control(network, "/v1/findings?keys=a").status(), 400);

    network.end_fault(network.start_fault(json!({"type": "gateway_crash", "gateways": [0], "disk": "wipe"})));
    network.wait_until_settled();
    assert_eq!(list_findings(network, &[]), list);
    get_json(&format!("{}/v1/records?key=b/1", descriptor.validators[0].url));
    let names = summarize_findings(&list_findings(network, &["--key", "b/1"]));
    assert_eq!(names, json!([["unverified_read", [0], null]]));

    let mut list = list_findings(network, &[]);
    list["format_version"] = 2.into();
    network.run_successfully(&["down"]);
    let stored = std::fs::read(network.get_data_dir().join("logs/observations/findings.json")).unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&stored).unwrap(), list);
}

#[test]
fn reads_through_a_trusting_gateway_leave_their_writes_suspected() {
    let network = &TestNetwork::start_scenario("validators = 4\ntrusted_validator = 1");
    for key in ["page", "stream", "unread"] {
        lose_write(network, key, &create_bet(key, 1));
    }
    wait_until("the page has the record", || {
        network.get_json("/v1/records?key=page")["records"] != json!([])
    });
    for key in ["stream", "unread&from=3"] {
        let url = format!("{}/v1/records/stream?key={key}", network.read_descriptor().gateway_url);
        let mut stream = create_http_client().get(url).send().unwrap();
        if key == "stream" {
            stream.read_exact(&mut [0]).unwrap();
        }
    }
    let expected = json!([["abandoned_write", [2], "lose_response"]]);
    let list = list_findings(network, &[]);
    assert_eq!(
        (summarize_findings(&list), &list["suspected_counts"]),
        (expected, &json!({"abandoned_write": 2}))
    );
}

#[test]
fn late_bet_is_found_at_once_on_a_resumed_network() {
    let network = &TestNetwork::start(&["--validators", "4"]);
    network.run_successfully(&["down"]);
    network.run_successfully(&["up", "--detach"]);
    network.start_fault(json!({"type": "withhold_round"}));
    network.start_fault(json!({"type": "delay_receipt", "count": 1}));
    save_record(network, "draw", &create_draw(network, "a", "1"));
    save_record(network, "late bet", &create_bet("a", 1));
    assert_eq!(list_findings(network, &[])["finding_counts"], json!({"bet_after_draw": 1}));
}

#[test]
fn requests_to_another_gateway_count() {
    let network =
        &TestNetwork::start_scenario("validators = 4\ngateways = 3\nfaults = [{type = 'withhold_round'}]");
    let other_url = network.read_descriptor().gateways[2].url.clone();
    let save_elsewhere =
        |key, record| assert_eq!(post_record(&other_url, key, &record, TIMEOUT).unwrap().status(), 200);
    lose_write(network, "bet", &create_bet("a", 1));
    save_elsewhere("other key", create_bet("a", 1));
    save_record(network, "draw", &create_draw(network, "b", "1"));
    wait_until("the other gateway has the draw", || {
        get_json(&format!("{other_url}/v1/draws"))["draws"] != json!([])
    });
    std::thread::sleep(Duration::from_millis(500));
    save_elsewhere("late bet", create_bet("b", 1));
    let names = list_findings(network, &[])["finding_counts"].take();
    assert_eq!(names, json!({"duplicate_write": 1, "bet_after_draw": 1}));
}

#[test]
fn loot_boxes_and_a_scheduled_lottery_give_no_finding() {
    let network = &TestNetwork::start(&["--validators", "4"]);
    let mut lottery = create_draw(network, "lottery", "weekly");
    lottery["draw"]["round"] = json!(lottery["draw"]["round"].as_u64().unwrap() + 1_000);
    save_record(network, "lottery", &lottery);
    save_record(network, "ticket", &create_bet("lottery", 1));

    let fault_id = network.start_fault(json!({"type": "withhold_round", "count": 1}));
    let first = create_draw(network, "player", "box-1");
    let position = save_record(network, "box-1", &first);
    std::thread::scope(|scope| {
        scope.spawn(|| wait_for_outcome(network, position));
        wait_until("the round is overdue", || {
            network.get_json("/drand/public/latest")["round"].as_u64() > first["draw"]["round"].as_u64()
        });
        wait_for_outcome(network, save_record(network, "box-2", &create_draw(network, "player", "box-2")));
        network.end_fault(fault_id);
    });
    std::thread::sleep(DECISION_TIME);
    assert_eq!(list_findings(network, &[])["findings"], json!([]));
}

#[test]
fn tight_loop_is_a_retry_storm_and_equal_requests_of_many_clients_are_not() {
    let scenario = "validators = 4\nfindings.ignore_kinds = ['heartbeat']";
    let network = &TestNetwork::start_scenario(scenario);
    network.start_fault(json!({"type": "refuse_write", "retry_after": "60s"}));
    network.start_fault(json!({"type": "refuse_read", "retry_after": "60s"}));
    let url = network.read_descriptor().gateway_url;
    let heartbeat = json!({"kind": "heartbeat", "data": 1});
    for index in 0..110 {
        for (key, record) in [
            ("storm", create_bet("a", 1)),
            (&index.to_string(), create_bet("b", 1)),
            ("ignored", heartbeat.clone()),
        ] {
            assert_eq!(attempt_write(network, key, &record), 429);
        }
        assert_eq!(create_http_client().get(format!("{url}/v1/records?key=b")).send().unwrap().status(), 503);
        // For 100 ms after the first refusal, attempts on other connections count as concurrent duplicates.
        if index == 0 {
            std::thread::sleep(Duration::from_millis(100));
        }
        if index == 59 {
            let suspected = summarize_suspected(&list_findings(network, &[]));
            assert_eq!(suspected, json!([["retry_storm", [], "refuse_write"]]));
        }
    }
    let list = list_findings(network, &[]);
    assert_eq!(summarize_findings(&list), json!([["retry_storm", [], "refuse_write"]]));
    assert_eq!(["key", "idempotency_key"].map(|name| &list["findings"][0][name]), ["a", "storm"]);

    let connection = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    for index in 0..501 {
        if index == 200 {
            let suspected = summarize_suspected(&list_findings(network, &["--key", "c"]));
            assert_eq!(suspected, json!([["retry_storm", [], "refuse_read"]]));
        }
        assert!(
            connection
                .get(format!("{url}/v1/records?key=c"))
                .send()
                .unwrap()
                .text()
                .unwrap()
                .contains("refuse_read")
        );
    }
    assert_eq!(
        summarize_findings(&list_findings(network, &["--key", "c"])),
        json!([["retry_storm", [], "refuse_read"]])
    );
}

#[test]
fn findings_need_no_answer_from_a_gateway() {
    let network = &TestNetwork::start(&["--validators", "4"]);
    for key in ["first key", "second key"] {
        save_record(network, key, &create_draw(network, "a", "1"));
    }
    stop_process(network.read_descriptor().gateways[0].pid.unwrap());
    let list = list_findings(network, &[]);
    network.run_successfully(&["down"]);
    let stored = std::fs::read(network.get_data_dir().join("logs/observations/findings.json")).unwrap();
    for list in [list, serde_json::from_slice(&stored).unwrap()] {
        assert_eq!(
            (&list["finding_counts"], &list["unchecked_request_count"]),
            (&json!({"repeated_draw_id": 1}), &json!(0))
        );
    }
}

#[test]
fn request_for_findings_does_not_overtake_the_preceding_read() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let (descriptor, client) = (network.read_descriptor(), create_http_client());
    for index in 0..100 {
        let read_url = format!("{}/v1/records?key={index}", descriptor.validators[index % 4].url);
        client.get(read_url).send().unwrap().error_for_status().unwrap();
        let request = client.get(format!("{}/v1/findings?key={index}&final=true", descriptor.control_url));
        let list = request.bearer_auth(&descriptor.control_token).send().unwrap().json().unwrap();
        assert_eq!(summarize_findings(&list), json!([["unverified_read", [0], null]]), "read {index}");
    }
}
