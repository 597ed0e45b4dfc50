//! Addresses, host names and tokens, as a container uses them.

use std::net::{TcpListener, TcpStream};
use std::process::{Output, Stdio};

use serde_json::json;
use wildgate_control::NetworkDescriptor;

use crate::harness::*;

fn get_port(url: &str) -> &str {
    url.rsplit_once(':').unwrap().1
}

fn get_status_for_host(url: &str, host: &str) -> u16 {
    create_http_client().get(url).header("Host", host).send().unwrap().status().as_u16()
}

fn post_record(gateway_url: &str, token: &str) -> u16 {
    let request = create_http_client().post(format!("{gateway_url}/v1/records")).bearer_auth(token);
    request.json(&json!({"records": [{"kind": "bet", "data": 1}]})).send().unwrap().status().as_u16()
}

/// An address of its own, so that no other test can take the network's ports while it is stopped.
fn create_listen_address(index: u8) -> String {
    let [_, _, high, low] = std::process::id().to_be_bytes();
    format!("127.{}.{low}.{}", high.max(1), 250 + index)
}

#[test]
fn resumed_network_keeps_its_addresses_where_it_can() {
    let network = TestNetwork::start(&["--validators", "4", "--listen", &create_listen_address(0)]);
    let before = network.read_descriptor();
    let gateway_address = before.gateway_url.trim_start_matches("http://");
    // The gateway closes this connection first, which leaves its port in TIME_WAIT.
    let connection = TcpStream::connect(gateway_address).unwrap();
    network.submit_bet("first");
    network.run_successfully(&["down"]);
    drop(connection);
    network.run_successfully(&["up", "--detach"]);
    let after = network.read_descriptor();
    assert_eq!(
        (&after.gateway_url, &after.dashboard_url, &after.instance_id),
        (&before.gateway_url, &before.dashboard_url, &before.instance_id)
    );

    network.run_successfully(&["down"]);
    let listener = TcpListener::bind(gateway_address).unwrap();
    let up_on_port = ["up", "--detach", "--port", get_port(gateway_address)];
    expect_failure(network.run_command(&up_on_port), "cannot listen on");
    network.run_successfully(&["up", "--detach"]);
    assert_ne!(network.read_descriptor().gateway_url, before.gateway_url);
    assert_eq!(network.read_descriptor().control_url, before.control_url);

    network.run_successfully(&["down"]);
    drop(listener);
    network.run_successfully(&[&up_on_port[..], &["--control-port", get_port(&before.control_url)]].concat());
    assert_eq!(network.read_descriptor().gateway_url, before.gateway_url);
}

#[test]
fn scenario_and_option_add_host_names() {
    let network = TestNetwork::start_scenario("validators = 4\nallowed_hosts = ['Wildgate']");
    network.run_successfully(&["down"]);
    expect_failure(network.run_command(&["up", "--allowed-host", "testnet:80"]), "without a port");
    network.run_successfully(&["up", "--detach", "--allowed-host", "testnet"]);
    let descriptor = network.read_descriptor();
    for url in [descriptor.gateway_url + "/readyz", descriptor.control_url] {
        let statuses = ["wildgate", "testnet:8080", "other"].map(|host| get_status_for_host(&url, host));
        assert_eq!(statuses, [200, 200, 403]);
    }
}

#[test]
fn writes_need_the_token_off_loopback() {
    let network = TestNetwork::start(&["--validators", "4", "--listen", "0.0.0.0"]);
    let NetworkDescriptor { gateway_url, write_token, control_token, validators, .. } =
        network.read_descriptor();
    let gateway_url = gateway_url.replace("127.0.0.1", "127.0.0.2");
    assert_eq!(post_record(&gateway_url, &control_token), 401);
    assert_eq!(post_record(&gateway_url, &write_token.unwrap()), 200);
    assert!(validators[0].url.starts_with("http://127.0.0.1:"));
}

#[test]
fn commands_work_with_tokens_from_the_environment_and_no_directory() {
    let (network, control_token) = (TestNetwork::new(), "control+token&1");
    let start_network = |control_token| {
        let mut command =
            network.create_command(&["up", "--detach", "--validators", "4", "--listen", "0.0.0.0"]);
        command.env("WILDGATE_CONTROL_TOKEN", control_token).env("WILDGATE_WRITE_TOKEN", "write-token\n");
        command.output().unwrap()
    };
    expect_failure(start_network("two words"), "character 4 of WILDGATE_CONTROL_TOKEN is U+0020");
    expect_success(start_network(control_token));
    let descriptor = network.read_descriptor();
    assert!(descriptor.dashboard_url.ends_with("#token=control%2Btoken%261"));
    assert_eq!(post_record(&descriptor.gateway_url, "write-token"), 200);

    let control_url = descriptor.control_url.replace("127.0.0.1", "127.0.0.2");
    let run_remotely = |token: &str, arguments: &[&str]| -> Output {
        let mut command = create_command(arguments);
        command.env("WILDGATE_CONTROL_URL", &control_url).env("WILDGATE_CONTROL_TOKEN", token);
        command.env("WILDGATE_WRITE_TOKEN", "write-token").stdin(Stdio::null()).output().unwrap()
    };
    expect_failure(run_remotely("write-token", &["status"]), "Authorization");
    assert!(expect_success(run_remotely(control_token, &["status"])).contains(&control_url));
    expect_success(run_remotely(control_token, &["fault", "pause", "--validators", "0"]));
    assert_eq!(network.get_state().faults.len(), 1);
    let records = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&records, r#"{"kind": "bet", "data": 2}"#).unwrap();
    let records_path = records.path().to_str().unwrap();
    expect_success(run_remotely(control_token, &["submit", records_path]));
    expect_success(run_remotely("", &["submit", records_path, "--url", &descriptor.gateway_url]));
    assert_eq!(network.get_json("/v1/status")["record_count"], 3);

    let request = create_http_client().get(format!("{control_url}/v1/descriptor")).bearer_auth(control_token);
    let remote: NetworkDescriptor = request.send().unwrap().json().unwrap();
    assert_eq!(remote.gateway_url, descriptor.gateway_url.replace("127.0.0.1", "127.0.0.2"));
}

#[test]
fn every_401_names_the_bearer_scheme() {
    let network = TestNetwork::new();
    let mut up = network.create_command(&["up", "--detach", "--validators", "4"]);
    expect_success(up.env("WILDGATE_WRITE_TOKEN", "write-token-of-the-test").output().unwrap());
    let NetworkDescriptor { gateway_url, control_url, write_token, .. } = network.read_descriptor();
    for (url, token) in [
        (format!("{gateway_url}/v1/records"), "wrong"),
        (format!("{gateway_url}/v1/rounds"), write_token.as_deref().unwrap()),
        (format!("{control_url}/v1/faults"), "wrong"),
    ] {
        let response = create_http_client().post(&url).bearer_auth(token).send().unwrap();
        assert_eq!(response.status(), 401, "{url}");
        assert_eq!(response.headers()["www-authenticate"], "Bearer", "{url}");
    }
}

#[test]
fn commands_take_the_published_gateway_from_the_environment() {
    let network = TestNetwork::start(&["--validators", "4"]);
    let NetworkDescriptor { gateway_url, control_url, control_token, .. } = network.read_descriptor();
    let run_draw = |url: &str| {
        let mut command =
            create_command(&["draw", "--min", "1", "--max", "6", "--control-url", &control_url]);
        command.env("WILDGATE_CONTROL_TOKEN", &control_token).env("WILDGATE_URL", url).output().unwrap()
    };
    expect_failure(run_draw(&control_url), &format!("gateway is not at {control_url}"));
    expect_success(run_draw(&gateway_url.replace("127.0.0.1", "localhost")));
}
