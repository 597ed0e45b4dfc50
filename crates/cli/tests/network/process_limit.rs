//! Launches that reach the limit on processes and threads, for which `RLIMIT_NPROC` stands.

use std::os::unix::fs::chown;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use tempfile::TempDir;

use crate::beacon::{submit_timely_draw, wait_for_draw};
use crate::harness::{TestNetwork, acquire_permit, expect_success, get_binary_path, report_skip};

#[test]
fn every_process_limit_gives_a_network_or_an_error_that_names_the_limit() {
    if !rustix::process::geteuid().is_root() {
        return report_skip("only root can run as a user that has no other process");
    }
    let (_permit, directory) = (acquire_permit(), TempDir::new().unwrap());
    let (binary, user_id) = (directory.path().join("wildgate"), 60_000 + std::process::id() % 5_000);
    // A child process writes the copy, or one that another test forks could keep it open for writing.
    assert!(Command::new("cp").arg(get_binary_path()).arg(&binary).status().unwrap().success());
    chown(directory.path(), Some(user_id), None).unwrap();
    let (mut failure_count, mut has_run) = (0, false);
    for limit in (1..24).chain((24..64).step_by(5)).chain([4_096]) {
        let mut command = Command::new("prlimit");
        command.arg(format!("--nproc={limit}")).arg(&binary).args(["run", "--validators=4", "--", "true"]);
        command.env_clear().env("TMPDIR", directory.path()).env("PATH", "/usr/bin:/bin");
        command.current_dir(directory.path()).uid(user_id).gid(user_id).stdin(Stdio::null());
        let output = command.output().unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        has_run = output.status.success();
        if has_run {
            break;
        }
        failure_count += 1;
        let is_explained = error.contains("Resource temporarily unavailable") && error.contains("ulimit -u");
        assert!(is_explained && !error.contains("panicked"), "limit {limit}: {error}");
        assert!(!error.contains("; see /"), "limit {limit}: {error}");
    }
    assert!(has_run && failure_count > 8, "{failure_count} launches failed; has_run is {has_run}");
}

#[test]
fn a_ready_network_changes_leaders_and_resolves_draws_without_a_further_thread() {
    if !rustix::process::geteuid().is_root() {
        return report_skip("only root can run as another user");
    }
    let (network, directory, user_id) = (TestNetwork::new(), TempDir::new().unwrap(), 59_999);
    let binary = directory.path().join("wildgate");
    expect_success(Command::new("cp").arg(get_binary_path()).arg(&binary).output().unwrap());
    for path in [directory.path(), network.get_data_dir()] {
        chown(path, Some(user_id), None).unwrap();
    }
    let run_as_user = |command: &mut Command| {
        expect_success(command.current_dir(directory.path()).uid(user_id).gid(user_id).output().unwrap())
    };
    run_as_user(
        Command::new(&binary)
            .args(["up", "--detach", "--validators=7", "--data-dir"])
            .arg(network.get_data_dir()),
    );
    let descriptor = network.read_descriptor();
    for node in descriptor.validators.iter().chain(&descriptor.gateways).chain(&descriptor.operators) {
        run_as_user(
            Command::new("prlimit").args([format!("--pid={}", node.pid.unwrap()), "--nproc=1".to_owned()]),
        );
    }
    for index in 0..40 {
        network.submit_bet(&index.to_string());
    }
    wait_for_draw(&network, &submit_timely_draw(&network));
    assert_eq!(network.get_json("/v1/proofs/0")["position"], 0);
    network.wait_until_settled();
}
