//! What commands inherit from their parent: descriptors, their flags and limits, and ignored signals.

use std::io::{BufRead, BufReader, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use serde_json::json;

use crate::harness::*;

/// The test's end, and the non-blocking end for a command.
fn create_nonblocking_stream() -> (UnixStream, OwnedFd) {
    let (stream, child_stream) = UnixStream::pair().unwrap();
    child_stream.set_nonblocking(true).unwrap();
    (stream, child_stream.into())
}

/// Transfers single bytes, so that the command finds its input empty and its output full.
fn run_on_nonblocking_streams(network: &TestNetwork, arguments: &[&str], input_text: &str) -> String {
    let [(mut input, child_input), (mut output, child_output)] =
        [(); 2].map(|()| create_nonblocking_stream());
    let child = network
        .create_command(arguments)
        .stdin(child_input)
        .stdout(child_output)
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    input_text.bytes().for_each(|byte| input.write_all(&[byte]).unwrap());
    drop(input);
    let (mut bytes, mut byte) = (Vec::new(), [0]);
    while output.read(&mut byte).unwrap() == 1 {
        bytes.extend(byte);
    }
    expect_success(child.wait_with_output().unwrap());
    String::from_utf8(bytes).unwrap()
}

#[test]
fn commands_wait_for_nonblocking_streams() {
    let (network, (input, child_input)) = (TestNetwork::new(), create_nonblocking_stream());
    let mut command = network.create_command(&["up", "--validators", "4", "--json", "--exit-on-stdin-close"]);
    let mut up = command.stdin(child_input).stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(up.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let records = format!("{}\n", json!({"kind": "bet", "data": "x".repeat(1_000)})).repeat(400);
    run_on_nonblocking_streams(&network, &["submit"], &records);
    let lines = run_on_nonblocking_streams(&network, &["tail", "--from", "0", "--no-follow"], "");
    assert_eq!(lines.lines().count(), 400);
    let export = run_on_nonblocking_streams(&network, &["export", "-"], "");
    assert!(run_on_nonblocking_streams(&network, &["audit", "-"], &export).contains("400 records"));
    drop(input);
    assert!(up.wait().unwrap().success());
}

#[test]
fn detached_network_holds_no_descriptor_of_its_launcher() {
    let network = TestNetwork::new();
    network.run_script(r#""$0" up --detach --validators 4 7>inherited"#);
    for pid in network.read_descriptor().list_pids() {
        let entries = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap();
        let mut targets = entries.flat_map(|entry| entry?.path().read_link());
        assert!(!targets.any(|target| target.ends_with("inherited")));
    }
}

#[test]
fn run_and_its_command_survive_an_ignored_sighup() {
    let command = r#"sh -c 'kill -HUP $(cut -d" " -f4 /proc/$PPID/stat) $PPID $$ && "$0" status' "$0""#;
    TestNetwork::new().run_script(&format!(r#"trap '' HUP; "$0" run --validators 4 -- {command}"#));
}
