//! Starting, resuming and stopping a network, and what a CI runner does to it.

use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;
use wildgate_control::{NetworkDescriptor, ProcessState};

use crate::harness::*;

const UP_SMALL: [&str; 4] = ["up", "--detach", "--validators", "4"];

#[test]
fn down_names_a_data_directory_that_does_not_exist() {
    let directory = tempfile::tempdir().unwrap();
    let output = create_command(&["down", "--data-dir", "absent"]).current_dir(directory.path()).output();
    assert_eq!(expect_success(output.unwrap()), "No network was stopped, because absent does not exist.\n");
}

#[test]
fn ready_network_takes_a_draw_and_answers_reads_without_a_retry() {
    let network = TestNetwork::start_scenario("validators = 7\n[[faults]]\ntype = 'beacon_stall'");
    let descriptor = network.read_descriptor();
    for validator in &descriptor.validators {
        assert_eq!(
            get_json(&format!("{}/v1/status", validator.url))["network_id"],
            json!(descriptor.network_id)
        );
    }
    let round = network.get_json("/v1/status")["next_draw_round"].as_u64().unwrap() + 20;
    let draw = json!({"id": "roll", "round": round, "type": "integers", "min": 1, "max": 6, "count": 1});
    let receipt = network.submit_records("roll", json!([{"kind": "card_draw", "data": {}, "draw": draw}]));
    assert_eq!(receipt["first_position"], 0);
    let key_mode =
        std::fs::metadata(network.get_data_dir().join("keys/validator-0.json")).unwrap().permissions().mode();
    assert_eq!(key_mode & 0o777, 0o600);
}

#[test]
fn resume_after_sigkill_keeps_receipts_and_the_hostile_set() {
    let network = TestNetwork::start(&["--validators", "4", "--seed", "5"]);
    network.start_fault(json!({"type": "hostile", "validators": [2], "behaviors": ["silent"]}));
    let (receipt, before) = (network.submit_bet("first"), network.read_descriptor());
    expect_failure(network.run_command(&["up", "--detach"]), "already running");
    send_signal(before.supervisor_pid.unwrap(), Signal::KILL);
    wait_for_exit(&before.list_pids());
    std::fs::remove_dir_all(before.gateways[0].data_dir.as_ref().unwrap()).unwrap();
    expect_failure(
        network.run_command(&["up", "--validators", "7"]),
        "has validators = 4, but the options require 7",
    );
    expect_failure(network.run_command(&["up", "--scenario", "hostile"]), "has hostile = 0");
    expect_failure(network.run_command(&["run", "--hostile", "65535", "--", "true"]), "for '--hostile <N>'");
    let scenario = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&scenario, "[findings]\nignore = ['redraw']").unwrap();
    let arguments = ["up", "--detach", "--scenario", scenario.path().to_str().unwrap()];
    expect_failure(network.run_command(&arguments), "has findings = null");

    network.run_successfully(&["up", "--detach", "--seed", "5"]);
    assert_eq!(network.submit_bet("first"), receipt);
    assert_eq!(network.read_descriptor().validators[2].behaviors, before.validators[2].behaviors);
    expect_failure(
        network.run_command(&["fault", "hostile", "--validators", "0", "--behaviors", "censor"]),
        "at most 1",
    );
}

#[test]
fn resume_accepts_its_own_fraction_also_as_earlier_releases_stored_it() {
    let network = TestNetwork::new();
    let launch_network = |probability: &str| {
        let path = network.get_data_dir().join("scenario.toml");
        std::fs::write(&path, format!("[[faults]]\ntype = 'refuse_write'\nprobability = {probability}"))
            .unwrap();
        network.run_successfully(&["down"]);
        network.run_command(&[&UP_SMALL[..], &["--scenario", path.to_str().unwrap()]].concat())
    };
    expect_success(launch_network("0.09090909090909091"));
    network.run_script(
        "grep 0.09090909090909091 settings.json; sed -i s/09090909091/09090909093/ settings.json",
    );
    expect_success(launch_network("0.09090909090909091"));
    expect_failure(launch_network("0.0909090909"), "the options require");
}

#[test]
fn down_stops_paused_processes_and_is_idempotent() {
    let network = TestNetwork::new();
    network.run_successfully(&["down"]);
    network.run_successfully(&UP_SMALL);
    network.run_successfully(&["fault", "pause", "--validators", "all"]);
    let pids = network.read_descriptor().list_pids();
    network.run_successfully(&["down"]);
    assert!(pids[1..].iter().all(|pid| read_process_state(*pid).is_none()));
    wait_for_exit(&pids);
    assert!(network.read_descriptor().list_pids().is_empty());
    network.run_successfully(&["down"]);
    expect_failure(network.run_command(&["status"]), "not running");
}

#[test]
fn removing_the_data_directory_stops_the_network() {
    let network = TestNetwork::start(&UP_SMALL[2..]);
    let pids = network.read_descriptor().list_pids();
    wait_until("the directory is removed", || std::fs::remove_dir_all(network.get_data_dir()).is_ok());
    wait_for_exit(&pids);
}

#[test]
fn signals_to_run_or_to_its_children_leave_nothing_behind() {
    reset_hangup_signal();
    let _permit = acquire_permit();
    let script = r#""$0" fault pause --validators 0 >&2; sleep 600 & echo "$$ $! $WILDGATE_DATA_DIR"; wait"#;
    for signal in [Signal::INT, Signal::TERM, Signal::HUP, Signal::KILL] {
        for target in ["wrapper", "command", "supervisor"] {
            let arguments = ["run", "--validators", "4", "--", "sh", "-c", script, get_binary_path()];
            let mut command = create_command(&arguments);
            let mut wrapper =
                command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
            let line = BufReader::new(wrapper.stdout.take().unwrap()).lines().next().unwrap().unwrap();
            let words: Vec<_> = line.splitn(3, ' ').collect();
            let (shell_pid, sleep_pid, data_dir) =
                (words[0].parse().unwrap(), words[1].parse().unwrap(), Path::new(words[2]));
            let network_pids = NetworkDescriptor::read_from(data_dir).unwrap().list_pids();
            let target_pid = match target {
                "wrapper" => wrapper.id(),
                "command" => shell_pid,
                _ => network_pids[0],
            };
            send_signal(target_pid, signal);
            wait_for_exit(&[&network_pids[..], &[shell_pid, sleep_pid, wrapper.id()]].concat());
            assert!(!wrapper.wait().unwrap().success(), "{signal:?} to the {target}");
            assert!(!data_dir.exists(), "{signal:?} to the {target}");
        }
    }
}

#[test]
fn foreground_up_stops_when_its_input_closes() {
    let network = TestNetwork::new();
    let mut command = network.create_command(&["up", "--validators", "4", "--json", "--exit-on-stdin-close"]);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    drop(child.stdin.take());
    assert!(child.wait().unwrap().success());
    wait_for_exit(&serde_json::from_str::<NetworkDescriptor>(&line).unwrap().list_pids());
}

#[test]
fn only_a_new_data_directory_is_ignored_by_git() {
    let network = TestNetwork::start(&["--validators", "4"]);
    assert!(!network.get_data_dir().join(".gitignore").exists());
    let new_path = network.get_data_dir().join("new");
    network.run_successfully(&[
        "run",
        "--validators",
        "4",
        "--data-dir",
        new_path.to_str().unwrap(),
        "--",
        "true",
    ]);
    assert_eq!(std::fs::read_to_string(new_path.join(".gitignore")).unwrap(), "*\n");
}

#[test]
fn run_returns_the_exit_code_of_its_command() {
    let _permit = acquire_permit();
    let run_script = |script: &str| {
        create_command(&["run", "--json", "--validators", "4", "--", "sh", "-c", script]).output().unwrap()
    };
    assert_eq!(run_script("exit 7").status.code(), Some(7));
    let output = expect_success(run_script("echo $WILDGATE_URL"));
    let (url, report) = output.split_once('\n').unwrap();
    assert!(url.starts_with("http://127.0.0.1:"), "{url}");
    let report: serde_json::Value = serde_json::from_str(report).unwrap();
    assert_eq!(report["command_exit_code"], 0);
    // The command has saved no record.
    assert_eq!(report["verdict"], "inconclusive");
}

#[test]
fn default_seed_variable_applies_only_to_a_new_network_without_a_seed() {
    let launch_network = |network: &TestNetwork, default_seed: &str, options: &[&str]| {
        let mut command =
            network.create_command(&[&["up", "--detach", "--validators", "4"], options].concat());
        command.env("WILDGATE_DEFAULT_SEED", default_seed).output().unwrap()
    };
    let (network, other) = (TestNetwork::new(), TestNetwork::with_permit(None));
    expect_failure(launch_network(&network, "-1", &[]), "WILDGATE_DEFAULT_SEED is \"-1\"");
    for default_seed in ["11", "12"] {
        expect_success(launch_network(&network, default_seed, &[]));
        assert_eq!(network.read_descriptor().seed, 11);
        network.run_successfully(&["down"]);
    }
    expect_success(launch_network(&other, "11", &["--seed", "5"]));
    assert_eq!(other.read_descriptor().seed, 5);
}

#[test]
fn twenty_networks_start_at_once_while_ports_churn() {
    let _permit = acquire_exclusive_permit();
    let is_done = std::sync::Arc::new(AtomicBool::new(false));
    let should_stop = is_done.clone();
    std::thread::spawn(move || {
        while !should_stop.load(Ordering::Relaxed) {
            let _listeners: Vec<_> = (0..200).map(|_| TcpListener::bind("127.0.0.1:0")).collect();
            std::thread::sleep(Duration::from_millis(1));
        }
    });
    let start_network = || {
        let network = TestNetwork::with_permit(None);
        network.run_successfully(&UP_SMALL);
        assert_eq!(network.submit_bet("only")["first_position"], 0);
        network
    };
    let threads: Vec<_> = (0..20).map(|_| std::thread::spawn(start_network)).collect();
    let results: Vec<_> = threads.into_iter().map(|thread| thread.join()).collect();
    is_done.store(true, Ordering::Relaxed);
    assert!(results.iter().all(Result::is_ok));
}

#[test]
fn startup_failures_name_their_cause() {
    let network = TestNetwork::new();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let arguments = ["up", "--detach", "--validators", "5", "--port", &address.port().to_string()];
    expect_failure(network.run_command(&arguments), &format!("cannot listen on {address}"));

    // The failed launch does not bind the directory to its options.
    network.run_successfully(&UP_SMALL);
    let gateway_dir = network.read_descriptor().gateways[0].data_dir.clone().unwrap();
    network.run_successfully(&["down"]);
    for path in std::fs::read_dir(gateway_dir).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_file() {
            std::fs::remove_file(&path).unwrap();
            std::fs::create_dir(&path).unwrap();
        }
    }
    expect_failure(network.run_command(&UP_SMALL), "gateway 0 failed at start-up: ");

    let settings_path = network.get_data_dir().join("settings.json");
    std::fs::write(settings_path, r#"{"format_version": 2}"#).unwrap();
    expect_failure(network.run_command(&UP_SMALL), "format_version is 2; this release reads version 1");
}

#[test]
fn low_soft_descriptor_limit_works_and_low_hard_limit_is_named() {
    let network = TestNetwork::new();
    let start_with_limit = |limit: &str| {
        let script = format!(r#"ulimit {limit} && exec "$0" up --detach --validators 64 --data-dir "$1""#);
        let mut command = Command::new("sh");
        command.args(["-c", &script, get_binary_path()]).arg(network.get_data_dir()).output().unwrap()
    };
    expect_failure(start_with_limit("-n 256"), "(ulimit -Hn) is 256; 64 validators need at least");
    expect_success(start_with_limit("-S -n 256"));
    assert_eq!(network.submit_bet("first")["first_position"], 0);
}

#[test]
fn unexpected_exit_is_reported_and_heal_restarts_the_process() {
    let network = TestNetwork::start(&UP_SMALL[2..]);
    send_signal(network.read_descriptor().validators[1].pid.unwrap(), Signal::KILL);
    wait_until("the pid is null", || network.read_descriptor().validators[1].pid.is_none());
    assert_eq!(network.get_state().validators[1].process, ProcessState::Failed);
    assert!(
        network
            .run_successfully(&["status"])
            .contains("validator 1: failed: the process exited with signal: 9")
    );
    network.run_successfully(&["heal"]);
    assert!(network.read_descriptor().validators[1].pid.is_some());
    network.wait_until_settled();
}

#[test]
fn heal_restarts_processes_that_are_still_exiting_and_continues_stopped_ones() {
    let network = TestNetwork::start(&["--validators", "16"]);
    for _ in 0..5 {
        let (descriptor, client) = (network.read_descriptor(), create_http_client());
        let pids: Vec<_> = descriptor.validators.iter().map(|node| node.pid.unwrap()).collect();
        pids[8..].iter().for_each(|pid| send_signal(*pid, Signal::STOP));
        let heal = client.delete(descriptor.control_url + "/v1/faults").bearer_auth(descriptor.control_token);
        pids[..8].iter().for_each(|pid| send_signal(*pid, Signal::KILL));
        let response = heal.send().unwrap();
        assert_eq!(response.status(), 200, "{}", response.text().unwrap());
        network.wait_until_settled();
    }
}

#[test]
fn first_launch_that_ended_before_most_validators_stored_their_state_starts_again() {
    // Without a quorum nothing commits, so the launch lasts as long as the partition.
    let (network, file) = (TestNetwork::new(), tempfile::NamedTempFile::new().unwrap());
    let scenario = "validators = 7\nfaults = [{type = 'partition', validators = [0, 1, 2], duration = '3s'}]";
    std::fs::write(&file, scenario).unwrap();
    let up = ["up", "--scenario", file.path().to_str().unwrap()];
    let mut launch = network.create_command(&up).stdin(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let get_log_path = |index| network.get_data_dir().join(format!("validators/{index}/chain.log"));
    wait_until("every validator has a log", || (0..7).all(|index| get_log_path(index).exists()));
    send_signal(launch.id(), Signal::INT);
    launch.wait().unwrap();
    // The stages of a first start: no directory, and no complete log.
    std::fs::remove_dir_all(get_log_path(0).parent().unwrap()).unwrap();
    (1..4).for_each(|index| std::fs::write(get_log_path(index), "").unwrap());
    network.run_successfully(&[&up[..], &["--detach"]].concat());
    assert_eq!(network.submit_bet("first")["first_position"], 0);
    assert!(network.get_state().lost_validators.is_empty());
}

/// The CPU time and the disk growth of `network` in the next `duration`.
fn measure_usage(network: &TestNetwork, duration: Duration) -> (Duration, u64) {
    const TICK: Duration = Duration::from_millis(10);
    let read_totals = || {
        let descriptor = network.read_descriptor();
        let stats = descriptor.list_pids().into_iter().filter_map(read_stat_fields);
        let tick_count: u32 =
            stats.flat_map(|fields| [11, 12].map(|index| fields[index].parse::<u32>().unwrap())).sum();
        let usage =
            expect_success(Command::new("du").arg("-sk").arg(network.get_data_dir()).output().unwrap());
        (TICK * tick_count, usage.split_whitespace().next().unwrap().parse::<u64>().unwrap() * 1024)
    };
    let (cpu_before, bytes_before) = read_totals();
    std::thread::sleep(duration);
    let (cpu_after, bytes_after) = read_totals();
    (cpu_after - cpu_before, bytes_after.saturating_sub(bytes_before))
}

/// The budgets are wide: they detect a busy loop or a flood of writes, on a machine of any speed.
#[test]
fn idle_network_and_network_without_quorum_stay_quiet() {
    const WINDOW: Duration = Duration::from_secs(10);
    let network = TestNetwork::start(&UP_SMALL[2..]);
    let idle_usage = measure_usage(&network, WINDOW);
    network.run_successfully(&["fault", "crash", "--validators", "0,1"]);
    for (cpu_time, byte_count) in [idle_usage, measure_usage(&network, WINDOW)] {
        assert!(cpu_time < WINDOW / 4 && byte_count < 8 << 20, "{cpu_time:?} of CPU, {byte_count} bytes");
    }
}
