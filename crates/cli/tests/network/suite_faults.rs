//! What a suite of tests on one network needs: faults for each key, on reads and draws too, and their attribution.

use std::io::{BufRead, BufReader, Read};

use reqwest::Method;
use reqwest::blocking::Response;
use serde_json::{Value, json};

use crate::beacon::{submit_draw, submit_timely_draw, wait_for_draw};
use crate::harness::*;
use crate::request_faults::{
    attempt_write, create_bet, create_draw, post_record, save_record, wait_for_requests,
};

fn send_read(network: &TestNetwork, path: &str) -> Response {
    create_http_client().get(network.read_descriptor().gateway_url + path).send().unwrap()
}

fn send_control_request(network: &TestNetwork, method: Method, path: &str, body: &Value) -> Response {
    let descriptor = network.read_descriptor();
    let request = create_http_client().request(method, descriptor.control_url + path);
    request.bearer_auth(descriptor.control_token).json(body).send().unwrap()
}

fn list_faults(network: &TestNetwork, method: Method, path: &str, body: &Value) -> Value {
    send_control_request(network, method, path, body).json::<Value>().unwrap()["faults"].take()
}

fn list_fields(entries: &Value, name: &str) -> Value {
    entries.as_array().unwrap().iter().map(|entry| entry[name].clone()).collect()
}

#[test]
fn app_suite_faults_a_later_write_that_depends_on_its_seed() {
    let find_last_faulted_write = |seed: &str| {
        let network = TestNetwork::start(&["--validators", "4", "--scenario", "app-suite", "--seed", seed]);
        let is_faulted = |index: &u64| {
            let is_saved = || attempt_write(&network, &index.to_string(), &create_bet("a", *index)) == 200;
            let was_saved_at_once = is_saved();
            wait_until("the write is saved", is_saved);
            !was_saved_at_once
        };
        Vec::from_iter((0..9).filter(is_faulted)).pop().unwrap()
    };
    let indexes = ["1", "2", "3"].map(find_last_faulted_write);
    assert!(indexes.iter().any(|index| *index != indexes[0]), "{indexes:?}");
}

#[test]
fn each_key_meets_the_fault_and_a_refusal_lasts_for_its_window() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let fault = json!({"type": "refuse_write", "retry_after": "7s", "retry_window": "1h", "per_key": true, "count": 1});
    let fault_id = network.start_fault(fault);
    for key in ["a", "b"] {
        let response =
            post_record(&network.read_descriptor().gateway_url, key, &create_bet(key, 1), TIMEOUT).unwrap();
        assert_eq!(
            (response.status().as_u16(), response.headers()["retry-after"].as_bytes()),
            (429, &b"7"[..])
        );
        assert_eq!(attempt_write(&network, &format!("{key} again"), &create_bet(key, 1)), 429);
        assert_eq!(attempt_write(&network, &format!("{key} other"), &create_bet(key, 2)), 200);
    }
    assert_eq!(
        list_fields(&list_faults(&network, Method::GET, "/v1/faults", &json!({})), "request_count"),
        json!([2])
    );
    network.end_fault(fault_id);
    assert_eq!(attempt_write(&network, "a", &create_bet("a", 1)), 200);
}

#[test]
fn injected_fault_takes_a_request_before_any_of_the_scenario() {
    let network = TestNetwork::start_scenario(
        "validators = 4\nfaults = [{type = 'refuse_write', count = 1}, {type = 'lose_response', count = 1}]",
    );
    network.start_fault(json!({"type": "lose_response", "mode": "504", "key": "a", "count": 1}));
    let statuses = ["a", "b", "c", "d"].map(|key| attempt_write(&network, key, &create_bet(key, 1)));
    assert_eq!(statuses, [504, 429, 0, 200]);
}

#[test]
fn each_filter_is_refused_once_and_the_control_api_is_not() {
    let network =
        TestNetwork::start(&["--validators", "4", "--beacon-mode", "on_demand", "--allow-forced-draws"]);
    save_record(&network, "a", &create_draw(&network, "a", "1"));
    let fault_id = network.start_fault(json!({"type": "refuse_read", "per_key": true, "count": 1}));
    network.run_successfully(&["force-draw", "--key", "b", "--outcome", "1"]);
    let paths = [
        "records?key=a",
        "records?key=b",
        "records?key=a&kind=spin",
        "draws?key=a",
        "draws/0",
        "heights",
        "status",
    ];
    for path in paths.into_iter().chain(["records/stream?key=a"]).map(|path| format!("/v1/{path}")) {
        let response = send_read(&network, &path);
        assert_eq!(
            (response.status().as_u16(), response.headers()["retry-after"].as_bytes()),
            (503, &b"1"[..]),
            "{path}"
        );
        assert_eq!(send_read(&network, &path).status(), 200, "{path}");
    }
    assert_eq!(send_read(&network, "/v1/records?key=a&from=1").status(), 200);
    let requests =
        list_faults(&network, Method::GET, "/v1/faults", &json!({}))[0]["selected_requests"].take();
    assert_eq!(list_fields(&requests, "key"), json!(["a", "b", "a", "a", "a", null, null, "a"]));

    network.end_fault(fault_id);
    network.start_fault(json!({"type": "refuse_read", "key": "a*"}));
    let statuses =
        ["/v1/draws/0", "/v1/records?key=b", "/v1/records"].map(|path| send_read(&network, path).status());
    assert_eq!(statuses, [503, 200, 200]);
}

#[test]
fn page_is_shortened_only_if_more_entries_exist() {
    let network = TestNetwork::start(&["--validators", "4"]);
    network.submit_records("a", ["a", "b", "a", "a"].map(|key| create_bet(key, 1)).into());
    let list_positions =
        |query| list_fields(&network.get_json(&format!("/v1/records?{query}"))["records"], "position");
    network.start_fault(json!({"type": "shorten_page", "limit": 2, "count": 2}));
    assert_eq!([list_positions("key=b"), list_positions("limit=2")], [json!([1]), json!([0, 1])]);
    assert_eq!(send_read(&network, "/v1/records?limit=9&limit=9").status(), 400);
    let page = network.get_json("/v1/records?key=a&limit=100");
    assert_eq!(
        (list_fields(&page["records"], "position"), &page["next_position"]),
        (json!([0, 2]), &json!(3))
    );
    assert_eq!([list_positions("from=0"), list_positions("from=0")], [json!([0, 1]), json!([0, 1, 2, 3])]);

    network.start_fault(json!({"type": "shorten_page"}));
    assert_eq!(list_fields(&network.get_json("/v1/heights")["heights"], "height"), json!([0]));
}

#[test]
fn split_events_keep_their_bytes_and_a_break_can_wait_for_an_event() {
    let network = TestNetwork::start(&["--validators", "4"]);
    network.submit_records("a", (0..3).map(|amount| create_bet("é", amount)).collect());
    network.start_fault(json!({"type": "break_stream", "after_events": 2, "wait_for_event": true}));
    let read_pieces = |mut stream: Response| {
        let read_piece = || {
            let mut buffer = [0; 4_096];
            let length = stream.read(&mut buffer).unwrap();
            (length > 0).then(|| buffer[..length].to_vec())
        };
        std::iter::from_fn(read_piece).collect::<Vec<_>>()
    };
    let whole = read_pieces(send_read(&network, "/v1/records/stream")).concat();
    assert_eq!(String::from_utf8_lossy(&whole).matches("id: ").count(), 2);
    network.start_fault(json!({"type": "split_event"}));
    let pieces = read_pieces(send_read(&network, "/v1/records/stream"));
    assert_eq!(pieces.concat(), whole);
    assert!(
        pieces.len() >= 3 && pieces.iter().any(|piece| std::str::from_utf8(piece).is_err()),
        "{pieces:?}"
    );

    let stream = send_read(&network, "/v1/records/stream?from=1");
    let get_break_count =
        || list_faults(&network, Method::GET, "/v1/faults", &json!({}))[0]["request_count"].take();
    assert_eq!(get_break_count(), 2);
    network.submit_bet("b");
    assert_eq!(String::from_utf8(read_pieces(stream).concat()).unwrap().matches("id: ").count(), 2);
    assert_eq!(get_break_count(), 3);
}

#[test]
fn draw_that_a_fault_delayed_keeps_no_later_round_open() {
    for fault_type in ["refuse_write", "hold_write"] {
        let network = &TestNetwork::start(&["--validators", "4", "--beacon-mode", "on_demand"]);
        let fault_id = network.start_fault(json!({"type": fault_type, "key": "delayed"}));
        let delayed = create_draw(network, "delayed", "1");
        std::thread::scope(|scope| {
            let first_attempt = scope.spawn(|| attempt_write(network, "delayed", &delayed));
            wait_for_requests(network, fault_id, 1);
            let position = save_record(network, "first", &create_draw(network, "a", "1"));
            wait_until("the round is closed", || {
                network.get_json(&format!("/v1/draws/{position}?wait=1s"))["status"] == "ready"
            });
            std::thread::sleep(std::time::Duration::from_millis(500));
            network.end_fault(fault_id);
            assert_ne!(first_attempt.join().unwrap(), 200);
        });
        assert_eq!(attempt_write(network, "delayed", &delayed), 422);
        // Without a grace period, a draw closes its round before it is saved.
        let (second, third) = (create_draw(network, "a", "2"), create_draw(network, "a", "3"));
        save_record(network, "second", &second);
        assert_eq!(attempt_write(network, "third", &third), 422, "{fault_type}");
    }
}

#[test]
fn stream_faults_on_a_trusting_gateway_lose_no_event() {
    let network = TestNetwork::start_scenario("validators = 4\ntrusted_validator = 1");
    let create_record = |_| json!({"kind": "bet", "data": "x".repeat(20_000)});
    network.submit_records("a", (0..100).map(create_record).collect());
    network.start_fault(json!({"type": "break_stream", "after_events": 90}));
    let mut lines = BufReader::new(send_read(&network, "/v1/records/stream")).lines().map(Result::unwrap);
    for position in 0..90 {
        assert_eq!(lines.next(), Some(format!("id: {position}")));
        assert!(lines.next().unwrap().ends_with("x\"}") && lines.next().unwrap().is_empty());
    }
    assert_eq!(lines.next(), None);
}

#[test]
fn event_source_is_told_the_retry_after_of_a_refusal() {
    let network = TestNetwork::start(&["--validators", "4"]);
    network.start_fault(json!({"type": "refuse_read", "retry_after": "90s"}));
    let request = create_http_client().get(network.read_descriptor().gateway_url + "/v1/records/stream");
    let text = request.header("accept", "text/event-stream").send().unwrap().text().unwrap();
    assert!(text.ends_with("retry: 90000\n\n"), "{text}");
}

#[test]
fn expired_round_refuses_its_draw_or_makes_it_late() {
    for mode in ["periodic", "on_demand"] {
        let network = TestNetwork::start_scenario(&format!(
            "validators = 4\nbeacon_period = '1s'\nbeacon_mode = '{mode}'"
        ));
        let is_late = |position| network.get_json(&format!("/v1/draws/{position}?wait=50s"))["late"].take();
        network.start_fault(json!({"type": "expire_round", "count": 1}));
        let draw = create_draw(&network, "a", "1");
        let response = post_record(&network.read_descriptor().gateway_url, "a", &draw, TIMEOUT).unwrap();
        assert_eq!(response.json::<Value>().unwrap()["code"], "round_due");

        network.start_fault(json!({"type": "expire_round", "mode": "late", "count": 1}));
        assert_eq!(attempt_write(&network, "a", &draw), 422);
        assert_eq!(is_late(save_record(&network, "a", &create_draw(&network, "a", "1"))), true);
        let submit_unselected = if mode == "periodic" { submit_timely_draw } else { submit_draw };
        assert_eq!(wait_for_draw(&network, &submit_unselected(&network))["late"], false);

        network.start_fault(json!({"type": "expire_round", "mode": "late"}));
        network.start_fault(json!({"type": "withhold_round"}));
        let position = save_record(&network, "c", &create_draw(&network, "c", "3"));
        assert_eq!(network.get_json(&format!("/v1/draws/{position}?wait=1s"))["status"], "pending");
    }
}

#[test]
fn selected_requests_outlast_their_fault_and_name_their_test() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let fault_id = network.start_fault(json!({"type": "hold_write", "delay": "1ms", "kind": "bet"}));
    for index in 0..101 {
        let records = json!([{"kind": "note", "data": 1}, create_bet(&format!("table/{index}"), 1)]);
        network.submit_records(&format!("write {index}"), records);
    }
    network.end_fault(fault_id);

    let test = json!({"name": "pays out", "keys": ["table/1", "table/100*"], "duration_ms": 600_000});
    let own_requests = list_faults(&network, Method::POST, "/v1/tests", &test)[0]["selected_requests"].take();
    assert_eq!(list_fields(&own_requests, "position"), json!([3, 201]));
    let mut requests =
        list_faults(&network, Method::GET, "/v1/timeline", &json!({}))[0]["selected_requests"].take();
    assert_eq!(requests.as_array().unwrap().len(), 100);
    assert!(requests[1].as_object_mut().unwrap().remove("time_unix_ms").unwrap().is_u64());
    let expected = json!({"key": "table/1", "kind": "bet", "idempotency_key": "write 1", "position": 3, "test": "pays out"});
    assert_eq!((&requests[1], &requests[2]["test"]), (&expected, &Value::Null));

    let response =
        send_control_request(&network, Method::POST, "/v1/tests", &json!({"name": "a", "duration_ms": 1}));
    assert_eq!(response.status(), 400);
    assert!(response.text().unwrap().contains("missing field `keys`"));
}
