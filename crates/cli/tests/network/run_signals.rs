//! `wildgate run` under the signals and the closed streams of CI runners, terminals and containers.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::process::Signal;
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use serde_json::Value;
use tempfile::TempDir;
use wildgate_control::NetworkDescriptor;

use crate::harness::*;

/// A run whose command sleeps, with its temporary data directory and its reports in `directory`.
fn start_sleeping_run(directory: &Path) -> (Child, PathBuf) {
    let script = "echo $WILDGATE_DATA_DIR; exec sleep 60";
    let mut command =
        create_command(&["run", "--validators", "4", "--report-dir", "report", "--", "sh", "-c"]);
    command.arg(script).current_dir(directory).env("TMPDIR", directory);
    let mut run = command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let data_dir = BufReader::new(run.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    (run, data_dir.into())
}

fn read_report(directory: &Path) -> Value {
    assert!(directory.join("report/junit.xml").exists() && directory.join("report/report.html").exists());
    serde_json::from_slice(&fs::read(directory.join("report/report.json")).unwrap()).unwrap()
}

#[test]
fn interrupted_run_writes_its_reports() {
    reset_hangup_signal();
    let _permit = acquire_permit();
    for (signal, is_sent_to_tree) in [(Signal::INT, false), (Signal::HUP, false), (Signal::TERM, true)] {
        let directory = TempDir::new().unwrap();
        let (mut run, data_dir) = start_sleeping_run(directory.path());
        let supervisor_pid = NetworkDescriptor::read_from(&data_dir).unwrap().supervisor_pid.unwrap();
        // Gives `run` the time to register its command with the supervisor.
        expect_success(create_command(&["status"]).env("WILDGATE_DATA_DIR", &data_dir).output().unwrap());
        send_signal(run.id(), signal);
        if is_sent_to_tree {
            send_signal(supervisor_pid, signal);
        }
        assert_eq!(run.wait().unwrap().code(), Some(128 + signal.as_raw()));
        let report = read_report(directory.path());
        assert_eq!(report["verdict"], "failed");
        assert!(report["reason"].as_str().unwrap().contains("before your command finished"), "{report}");
        assert_eq!(report["command_exit_code"], 128 + signal.as_raw());
    }
}

#[test]
fn run_whose_network_is_stopped_fails_and_writes_its_reports() {
    let (_permit, directory) = (acquire_permit(), TempDir::new().unwrap());
    let (mut run, data_dir) = start_sleeping_run(directory.path());
    expect_success(create_command(&["status"]).env("WILDGATE_DATA_DIR", &data_dir).output().unwrap());
    expect_success(create_command(&["down"]).env("WILDGATE_DATA_DIR", &data_dir).output().unwrap());
    assert!(!run.wait().unwrap().success());
    let report = read_report(directory.path());
    assert_eq!(
        ["verdict", "reason"].map(|name| &report[name]),
        ["failed", "The network was stopped before your command finished."]
    );
}

#[test]
fn unwritable_output_changes_neither_the_exit_code_nor_the_reports() {
    let _permit = acquire_permit();
    let create_closed_pipe = || Stdio::from(std::io::pipe().unwrap().1);
    let open_full_device = || Stdio::from(File::create("/dev/full").unwrap());
    for create_stream in [create_closed_pipe, open_full_device] {
        let directory = TempDir::new().unwrap();
        let mut command =
            create_command(&["run", "--json", "--validators", "4", "--report-dir", "report", "--", "true"]);
        command.current_dir(&directory).stdout(create_stream()).stderr(create_stream());
        assert_eq!(command.status().unwrap().code(), Some(0));
        assert_eq!(read_report(directory.path())["command_exit_code"], 0);
        let mut command = create_command(&["status"]);
        assert_eq!(command.current_dir(&directory).stderr(create_stream()).status().unwrap().code(), Some(1));
    }
}

#[test]
fn one_ctrl_c_reaches_the_command_once() {
    let _permit = acquire_permit();
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let mut terminal = File::from(openpt(flags).unwrap());
    unlockpt(&terminal).unwrap();
    let script = "trap 'echo interrupted' INT; echo $PPID; while :; do sleep 0.05; done";
    let mut command = Command::new("setsid");
    command.args([
        "--ctty",
        "--wait",
        "--fork",
        get_binary_path(),
        "run",
        "--validators",
        "4",
        "--",
        "sh",
        "-c",
        script,
    ]);
    command.env_remove("WILDGATE_DATA_DIR").stdin(ioctl_tiocgptpeer(&terminal, flags).unwrap());
    let mut session = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut lines = BufReader::new(session.stdout.take().unwrap()).lines().map(Result::unwrap);
    let run_pid = lines.next().unwrap().parse().unwrap();

    // While `run` is stopped, a forwarded signal cannot coalesce with the terminal's.
    send_signal(run_pid, Signal::STOP);
    terminal.write_all(b"\x03").unwrap();
    assert_eq!(lines.next().unwrap(), "interrupted");
    send_signal(run_pid, Signal::CONT);
    assert_eq!(lines.next(), None);
    assert_eq!(session.wait().unwrap().code(), Some(130));
}

#[test]
fn next_launch_removes_only_the_temporary_directories_of_killed_networks() {
    let (_permit, directory) = (acquire_permit(), TempDir::new().unwrap());
    let start_network = || {
        let arguments = ["up", "--temporary", "--exit-on-stdin-close", "--json", "--validators", "4"];
        let mut command = create_command(&arguments);
        command.env("TMPDIR", directory.path());
        let mut up = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(up.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        (up, serde_json::from_str::<NetworkDescriptor>(&line).unwrap())
    };
    let count_entries = || fs::read_dir(directory.path()).unwrap().count();
    fs::create_dir(directory.path().join("wildgate-of-the-user")).unwrap();
    let ((mut running, _), (mut killed, descriptor)) = (start_network(), start_network());
    for signal in [Signal::STOP, Signal::KILL] {
        send_signal(descriptor.supervisor_pid.unwrap(), signal);
        send_signal(killed.id(), signal);
    }
    killed.wait().unwrap();
    wait_for_exit(&descriptor.list_pids());
    assert_eq!(count_entries(), 3);

    // Stands for a killed node that is slow to exit.
    let role_dir = descriptor.validators[0].data_dir.as_ref().unwrap().parent().unwrap();
    let lock = fs::File::open(role_dir.with_file_name("supervisor.lock")).unwrap();
    lock.lock().unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_secs(3));
        drop(lock);
    });
    let (mut next, _) = start_network();
    assert!(!descriptor.validators[0].data_dir.as_ref().unwrap().exists());
    assert_eq!(count_entries(), 3);
    assert!(running.wait().unwrap().success() && next.wait().unwrap().success());
    assert_eq!(count_entries(), 1);
}

#[test]
fn as_pid_1_it_reaps_orphans_and_returns_the_exit_code() {
    let _permit = acquire_permit();
    // The orphan's directory in /proc exists until PID 1 has reaped it.
    let script = "pid=$(sleep 0.1 >/dev/null & echo $!); for _ in $(seq 600); do test -e /proc/$pid || exit 7; sleep 0.1; done";
    let Some(mut command) = create_pid_namespace_command() else { return };
    let status =
        command.args([get_binary_path(), "run", "--validators", "4", "--", "sh", "-c", script]).output();
    assert_eq!(status.unwrap().status.code(), Some(7));

    let mut command = create_pid_namespace_command().unwrap();
    expect_failure(command.args([get_binary_path(), "up", "--detach"]).output().unwrap(), "omit --detach");
}

#[test]
fn as_pid_1_it_stops_the_network_on_sigterm() {
    let network = TestNetwork::new();
    let Some(mut command) = create_pid_namespace_command() else { return };
    command.args([get_binary_path(), "up", "--validators", "4", "--data-dir"]).arg(network.get_data_dir());
    let mut unshare = command.stdout(Stdio::piped()).spawn().unwrap();
    unshare.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", unshare.id())).unwrap();
    send_signal(children.trim().parse().unwrap(), Signal::TERM);
    assert!(unshare.wait().unwrap().success());
    assert_eq!(network.read_descriptor().supervisor_pid, None);
}
