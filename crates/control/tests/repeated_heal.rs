//! The control client, which the Rust SDK uses, repeats a heal on the machines that have not confirmed it.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::mpsc;

use serde_json::json;
use wildgate_control::ControlClient;
use wildgate_types::Digest;

/// Serves machines `a`, `b` and `c` under path prefixes. Returns their client, and the target of each `DELETE`.
fn start_machines() -> (ControlClient, mpsc::Receiver<String>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let machines = ["a", "b", "c"].map(|host| json!({"host": host, "control_url": format!("{url}/{host}")}));
    let descriptor = json!({
        "format_version": 1, "network_id": Digest::default(), "seed": 0, "beacon_lag": 4,
        "control_url": format!("{url}/a"), "control_token": "token", "dashboard_url": url, "gateway_url": url,
        "gateways": [], "validators": [], "operators": [], "machines": machines,
    });
    let client = ControlClient::new(&serde_json::from_str(&descriptor.to_string()).unwrap()).unwrap();
    let (sender, targets) = mpsc::channel();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().map(Result::unwrap) {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let head: String = lines.take_while(|line| !line.is_empty()).collect();
            let mut body = descriptor.to_string();
            if let Some(rest) = head.strip_prefix("DELETE ") {
                sender.send(rest.split(' ').next().unwrap().to_owned()).unwrap();
                body = json!({"unreachable_machines": ["b", "c"]}).to_string();
            }
            _ = write!(stream, "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        }
    });
    (client, targets)
}

#[tokio::test]
async fn the_repeats_of_one_heal_share_a_new_request_id() {
    let (client, targets) = start_machines();
    let mut request_ids = Vec::new();
    for _ in 0..2 {
        client.heal_network().await.unwrap();
        let mut targets: Vec<_> = targets.try_iter().collect();
        targets.sort();
        let request_id: u32 = targets[1].rsplit('=').next().unwrap().parse().unwrap();
        let format_repeat = |host| format!("/{host}/v1/faults?repeated=true&request_id={request_id}");
        let first_target = format!("/a/v1/faults?request_id={request_id}");
        assert_eq!(targets, [first_target, format_repeat("b"), format_repeat("c")]);
        request_ids.push(request_id);
    }
    assert_ne!(request_ids[0], request_ids[1]);
}
