//! Commands reach only the network of their directory, and change no file that is not theirs.

use std::ffi::OsStr;
use std::fs;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::json;
use tempfile::TempDir;

use crate::harness::*;

const UP_SMALL: [&str; 4] = ["up", "--detach", "--validators", "4"];

fn copy_network(network: &TestNetwork) -> TestNetwork {
    let copy = TestNetwork::with_permit(None);
    let mut command = Command::new("cp");
    expect_success(
        command.arg("-a").arg(network.get_data_dir().join(".")).arg(copy.get_data_dir()).output().unwrap(),
    );
    copy
}

fn write_user_file(path: &Path) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, "of the user").unwrap();
}

#[test]
fn new_network_replaces_no_file_of_the_user() {
    let names = ["genesis.json", "history.json", "network.json", "settings.json", "supervisor.pid"];
    for name in names.into_iter().chain(["keys/validator-0.json", "logs/gateway-0.log", "operators/list.txt"])
    {
        let network = TestNetwork::with_permit(None);
        write_user_file(&network.get_data_dir().join(name));
        expect_failure(network.run_command(&UP_SMALL), name.trim_end_matches("/list.txt"));
        assert_eq!(fs::read_dir(network.get_data_dir()).unwrap().count(), 1, "{name}");
        assert_eq!(fs::read_to_string(network.get_data_dir().join(name)).unwrap(), "of the user");
    }
    let network = TestNetwork::new();
    let paths =
        ["notes.txt", "keys/deploy.pem", "logs/app.log"].map(|name| network.get_data_dir().join(name));
    paths.iter().for_each(|path| write_user_file(path));
    network.run_successfully(&UP_SMALL);
    assert!(paths.iter().all(|path| fs::read_to_string(path).unwrap() == "of the user"));
}

#[test]
fn path_that_is_not_utf8_is_refused() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join(OsStr::from_bytes(b"caf\xe9"));
    fs::create_dir(&path).unwrap();
    for arguments in [
        &UP_SMALL[..],
        &["init", "--json", "--hosts", "localhost"],
        &["run", "--", "true"],
        &["run", "--from", "seeded", "--", "true"],
        &["status"],
    ] {
        let output = create_command(arguments).current_dir(&path).env("TMPDIR", &path).output().unwrap();
        assert_eq!(output.status.code(), Some(1));
        expect_failure(output, "is not UTF-8");
    }
}

#[test]
fn parents_of_a_new_data_directory_are_synced() {
    let (_permit, directory) = (acquire_permit(), TempDir::new().unwrap());
    let trace_path = directory.path().join("trace");
    let mut command = Command::new("strace");
    command.args(["-f", "-y", "-e", "trace=fsync", "-o"]).arg(&trace_path);
    command.args([
        get_binary_path(),
        "run",
        "--validators",
        "4",
        "--data-dir",
        "parent/network",
        "--",
        "true",
    ]);
    let Ok(output) = command.current_dir(&directory).output() else {
        return crate::harness::report_skip("strace is not installed");
    };
    expect_success(output);
    let (trace, root) = (fs::read_to_string(trace_path).unwrap(), directory.path().canonicalize().unwrap());
    for parent in [root.join("parent"), root] {
        assert!(trace.contains(&format!("<{}>", parent.display())), "{parent:?} was not synced");
    }
}

#[test]
fn copy_of_a_running_directory_does_not_control_the_original() {
    let network = TestNetwork::start(&UP_SMALL[2..]);
    network.submit_bet("first");
    let copy = copy_network(&network);
    for arguments in
        [&["status"][..], &["heal"], &["fault", "pause", "--validators", "0"], &["submit"], &["tail"]]
    {
        expect_failure(
            copy.run_command(arguments),
            "it is a copy of the directory of a running network; restore it with `wildgate up --from`",
        );
    }
    copy.run_successfully(&["down"]);
    expect_failure(copy.run_command(&["up", "--detach"]), "cannot be proven complete");
    let (source, copy) = (copy, TestNetwork::with_permit(None));
    copy.run_successfully(&["up", "--detach", "--from", source.get_data_dir().to_str().unwrap()]);
    assert_eq!(copy.submit_bet("of-the-copy")["first_position"], 1);
    assert_eq!(network.submit_bet("of-the-original")["first_position"], 1);
    assert!(network.get_state().faults.is_empty());
}

#[test]
fn commands_for_a_killed_network_do_not_reach_the_copy_on_its_ports() {
    let network = TestNetwork::start(&UP_SMALL[2..]);
    network.run_successfully(&["down"]);
    let copy = copy_network(&network);
    network.run_successfully(&["up", "--detach"]);
    let descriptor = network.read_descriptor();
    send_signal(descriptor.supervisor_pid.unwrap(), Signal::KILL);
    wait_for_exit(&descriptor.list_pids());
    copy.run_successfully(&["up", "--detach"]);
    let control_url = copy.read_descriptor().control_url;
    // Another test may have taken the port in between, and its network must refuse as well.
    for arguments in [&["status"][..], &["fault", "pause", "--validators", "0"], &["submit"]] {
        let is_same_port = control_url == descriptor.control_url;
        expect_failure(network.run_command(arguments), if is_same_port { "another one is" } else { "" });
    }
    let request = create_http_client().post(copy.read_descriptor().gateway_url + "/v1/records");
    let request = request.header("Wildgate-Instance", descriptor.instance_id.unwrap());
    assert_eq!(request.json(&json!({"records": [{"kind": "bet", "data": 1}]})).send().unwrap().status(), 421);
    assert_eq!(copy.submit_bet("first")["first_position"], 0);
}

#[test]
fn down_in_another_pid_namespace_stops_the_network_and_no_other_process() {
    let network = TestNetwork::new();
    let Some(mut command) = create_pid_namespace_command() else { return };
    command.args([get_binary_path(), "up", "--validators", "4", "--data-dir"]).arg(network.get_data_dir());
    let mut up = command.stdout(Stdio::piped()).spawn().unwrap();
    up.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let script =
        r#"for _ in $(seq 12); do sleep 60 & done; "$0" down --data-dir "$1" >&2 && jobs -rp | wc -l"#;
    let mut command = create_pid_namespace_command().unwrap();
    let output =
        command.args(["bash", "-c", script, get_binary_path()]).arg(network.get_data_dir()).output().unwrap();
    assert_eq!(expect_success(output).trim(), "12");
    assert!(up.wait().unwrap().success());
}

#[test]
fn export_replaces_no_file_of_a_network_and_streams_to_standard_output() {
    let network = TestNetwork::start(&UP_SMALL[2..]);
    network.submit_bet("first");
    network.run_successfully(&["down"]);
    let (other, directory) = (copy_network(&network), TempDir::new().unwrap());
    let link = directory.path().join("link");
    std::os::unix::fs::symlink(network.get_data_dir().join("validators/0"), &link).unwrap();
    let own_paths = ["validators/0/chain.log", "genesis.json", "keys/gateway-0.json"]
        .map(|name| network.get_data_dir().join(name));
    for path in
        own_paths.into_iter().chain([other.get_data_dir().join("history.json"), link.join("chain.log")])
    {
        let contents = fs::read(&path).unwrap();
        expect_failure(network.run_command(&["export", path.to_str().unwrap()]), "belongs to a network");
        assert_eq!(fs::read(&path).unwrap(), contents);
    }

    let mut command = network.create_command(&["export", "-"]);
    let mut export =
        command.current_dir(&directory).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let audit = create_command(&["audit", "-"]).stdin(export.stdout.take().unwrap()).output().unwrap();
    assert!(expect_success(audit).contains("audit passed: 1 record "));
    assert!(export.wait().unwrap().success() && !directory.path().join("-").exists());
}

#[test]
fn from_starts_independent_copies_with_other_faults() {
    let source = TestNetwork::start(&["--validators", "7", "--hostile", "2", "--beacon-mode", "on_demand"]);
    let (receipt, source_dir) = (source.submit_bet("first"), source.get_data_dir().to_str().unwrap());
    let list_hostile = |network: &TestNetwork| -> Vec<_> {
        network
            .get_state()
            .validators
            .iter()
            .filter(|node| !node.behaviors.is_empty())
            .map(|node| node.index)
            .collect()
    };
    let hostile_indexes = list_hostile(&source);
    let [healthy, hostile] = [(); 2].map(|()| TestNetwork::with_permit(None));
    let up_from = ["up", "--detach", "--from", source_dir];
    expect_failure(healthy.run_command(&up_from), "is running");
    source.run_successfully(&["down"]);
    let read_source_log = || fs::read(source.get_data_dir().join("validators/0/chain.log")).unwrap();
    let source_log = read_source_log();

    expect_failure(healthy.run_command(&[&up_from[..], &["--validators", "4"]].concat()), "validators = 4");
    expect_failure(
        healthy.run_command(&[&up_from[..], &["--beacon-mode", "periodic"]].concat()),
        "beacon_mode",
    );
    healthy.run_successfully(&[&up_from[..], &["--scenario", "healthy"]].concat());
    hostile.run_successfully(&[&up_from[..], &["--scenario", "hostile", "--seed", "1"]].concat());
    assert_eq!((list_hostile(&healthy), list_hostile(&hostile)), (Vec::new(), hostile_indexes));
    for copy in [&healthy, &hostile] {
        assert_eq!(copy.submit_bet("first"), receipt);
        assert_eq!(copy.submit_bet("second")["first_position"], 1);
        copy.run_successfully(&["audit"]);
    }
    expect_failure(healthy.run_command(&up_from), "already has a network");
    let arguments = [
        "run",
        "--from",
        source_dir,
        "--scenario",
        "chaos",
        "--",
        get_binary_path(),
        "tail",
        "--from",
        "0",
        "--no-follow",
    ];
    assert_eq!(expect_success(create_command(&arguments).output().unwrap()).lines().count(), 1);
    assert!(read_source_log() == source_log);
}
