"""Exit codes, reports, signals, descriptors and temporary directories of `run`, `up` and `bench`."""

import contextlib
import fcntl
import json
import os
import pty
import re
import select
import shutil
import signal
import socket
import subprocess
import sys
import termios
import time

import pytest

import wildgate
from harness.conditions import require_setup, wait_until
from harness.connections import parse_address
from harness.disks import mount_fuse
from harness.processes import BINARY, is_running, kill_at_exit, run_process, send_signal, start_process
from harness.records import build_bet

RUN_COMMAND = [BINARY, "run", "--validators", 4, "--"]


@pytest.fixture
def terminal(stack):
    descriptors = pty.openpty()
    for descriptor in descriptors:
        stack.callback(os.close, descriptor)
    return descriptors[1]


@pytest.mark.parametrize("exit_code", [0, 7])
def test_cleaned_report_directory_fails_run(tmp_path, start_run, exit_code):
    run = start_run(options=["--report-dir", "build/reports/wildgate"])
    shutil.rmtree(tmp_path / "build", ignore_errors=True)
    run.save_records()
    run.exit_app(exit_code)

    assert run.process.returncode == exit_code
    assert (tmp_path / "build/reports/wildgate/report.json").exists()
    assert run.error_path.read_text().splitlines()[-1].startswith("wildgate: run ")


def test_earlier_node_logs_stay_in_report(tmp_path, start_run):
    run = start_run(options=["--report-dir", "report"])
    run.save_records()
    pid = run.get_pid("validators", 1)
    os.kill(pid, signal.SIGKILL)
    require_setup(wait_until(lambda: run.get_state()["validators"][1].get("pid") != pid, 60), "no exit was noticed")
    run.finish_run()
    require_setup(list(tmp_path.glob("report/node-logs/*")), "the first report has no node-logs")

    run = start_run(options=["--report-dir", "report"])
    run.save_records()
    run.finish_run()
    assert list(tmp_path.glob("report/node-logs/*")) == []


@pytest.mark.needs("root", "bindfs")
def test_passed_run_exits_with_1_on_fuse(stack, tmp_path, monkeypatch):
    """libfuse keeps an unlinked open file as a hidden entry of its directory, as NFS does."""
    (tmp_path / "source").mkdir()
    monkeypatch.setenv("TMPDIR", str(mount_fuse(stack, tmp_path / "mount", "bindfs", tmp_path / "source")))
    result = run_process(*RUN_COMMAND, BINARY, "submit", input_text=json.dumps(build_bet(1)))
    require_setup("wildgate: run passed" in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


def test_pytest_plugin_aborts_session(tmp_path):
    (tmp_path / "test_game.py").write_text("""
import socket

def test_payout(monkeypatch):
    def refuse_socket(*arguments, **options):
        raise RuntimeError("a unit test must not open a socket")

    monkeypatch.setattr(socket, "socket", refuse_socket)
    assert 2 * 35 == 72

def test_bet(wildgate_client):
    wildgate_client.submit_records([{"kind": "bet", "data": {}}])
""")
    command = [sys.executable, "-m", "pytest", "-q", "-p", "wildgate.pytest_plugin"]
    result = run_process(*RUN_COMMAND, *command, cwd=tmp_path, env=os.environ | {"PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"})
    assert "INTERNALERROR" not in result.stdout
    assert "1 failed, 1 passed" in result.stdout


def test_bench_fails_on_first_draw():
    options = ["--workload", "draws", "--rate", 20, "--duration", "3s", "--drain-timeout", "60s"]
    result = run_process(BINARY, "bench", "--validators", 4, "--scenario", "app-suite", *options, timeout_s=200)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("stop_signal", [None, signal.SIGTERM, signal.SIGKILL])
def test_descendants_outlive_run(stack, stop_signal):
    """One server is in its own process group, which `timeout` creates, and the other in its own session."""
    source = """import subprocess, time
group_leader = subprocess.Popen(["timeout", "60", "sleep", "60"])
session_leader = subprocess.Popen(["sleep", "60"], start_new_session=True)
time.sleep(0.3)
print(group_leader.pid, session_leader.pid, flush=True)
input()"""
    run = stack.enter_context(start_process(*RUN_COMMAND, sys.executable, "-c", source))
    pids = list(map(int, require_setup(run.stdout.readline(), "the command did not start").split()))
    for pid in pids:
        stack.enter_context(kill_at_exit(pid))
    if stop_signal:
        run.send_signal(stop_signal)
    else:
        print(file=run.stdin, flush=True)
    run.wait(30)

    assert wait_until(lambda: not any(map(is_running, pids)), 3)
    assert select.select([run.stdout], [], [], 2)[0], "a descendant still has the standard output open"
    assert os.read(run.stdout.fileno(), 1) == b""


def test_group_signal_reaches_command_twice(terminal):
    source = """import signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
print("ready", flush=True)
signal.sigwait([signal.SIGTERM])
print(2 if signal.sigtimedwait([signal.SIGTERM], 0.4) else 1, flush=True)"""
    for _ in range(20):
        with start_process(*RUN_COMMAND, sys.executable, "-c", source, stdin=terminal, start_new_session=True) as run:
            run.stdout.readline()
            time.sleep(0.1)
            os.killpg(run.pid, signal.SIGTERM)
            assert int(run.communicate(timeout=20)[0]) == 1


def test_run_hangs_when_command_configures_terminal(terminal):
    def set_controlling_terminal():
        fcntl.ioctl(1, termios.TIOCSCTTY, 0)

    streams = {"stdin": subprocess.DEVNULL, "stdout": terminal}
    command = [*RUN_COMMAND, "sh", "-c", "stty -echo </dev/tty"]
    with start_process(*command, **streams, start_new_session=True, preexec_fn=set_controlling_terminal) as run:
        wait_until(lambda: run.poll() is not None, 20)
        assert run.returncode == 0


def create_tmpdir(monkeypatch, directory):
    """A launch removes earlier launches' directories from its TMPDIR, so each launch needs its own."""
    directory.mkdir()
    monkeypatch.setenv("TMPDIR", str(directory))


def test_cancelled_launch_leaves_directory(tmp_path, monkeypatch):
    for index in range(15):
        create_tmpdir(monkeypatch, tmp_path / str(index))
        with start_process(BINARY, "run", "--", "sleep", 60):
            has_keys = wait_until(lambda index=index: list(tmp_path.glob(f"{index}/*/keys/*")), 30, 0.0005)
            require_setup(has_keys, "the supervisor wrote no key")
    assert wait_until(lambda: not list(tmp_path.glob("*/*")), 5), list(tmp_path.glob("*/*"))


def test_start_timeout_leaves_temporary_directory(tmp_path, monkeypatch):
    for timeout_ms in [*range(5, 40), *range(40, 201, 10)]:
        create_tmpdir(monkeypatch, tmp_path / str(timeout_ms))
        with contextlib.suppress(TimeoutError):
            wildgate.Network.start(timeout_s=timeout_ms / 1000).close()
        time.sleep(0.3)
    time.sleep(3)
    assert list(tmp_path.glob("*/*")) == []


def test_accepted_descriptor_limit_hangs_control_api(create_network):
    network = create_network(prefix=["prlimit", "--nofile=100"])
    options = network.write_scenario("validators = 4\ngateways = 60")
    refusal = network.launch_nodes(*options).stderr
    limit = require_setup(re.search(r"need at least (\d+)", refusal), f"`up` named no limit: {refusal}")[1]
    network.prefix = ["prlimit", f"--nofile={limit}"]
    network.start_nodes(*options)
    time.sleep(4)

    for arguments in ["status"], ["fault", "crash", "--validators", 1], ["heal"]:
        network.assert_command(*arguments)


def test_detached_network_keeps_inherited_descriptors(tmp_path, start_network):
    network = start_network(prefix=["flock", tmp_path / "lock"])
    network.prefix = ()
    assert run_process("flock", "--timeout", 10, tmp_path / "lock", "true").returncode == 0


def test_nohup_does_not_protect_network(create_network):
    network = create_network()
    with start_process("nohup", *network.build_command("up", "--json", "--validators", 4)) as launcher:
        network.descriptor = json.loads(launcher.stdout.readline())
        launcher.send_signal(signal.SIGHUP)
        time.sleep(2)
        assert launcher.poll() is None
        assert network.write_records().status == 200


def test_nonblocking_standard_input_fails(stack, create_network):
    reader, writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    stack.callback(os.close, writer)
    command = create_network().build_command("up", "--exit-on-stdin-close", "--validators", 4)
    with start_process(*command, stdin=reader) as launcher:
        os.close(reader)
        launcher.stdout.readline()
        time.sleep(1)
        assert launcher.poll() is None


def test_nonblocking_standard_streams_fail(network):
    network.save_records([build_bet("x" * 200)] * 5_000)
    reader, writer = os.pipe()
    os.set_blocking(writer, False)
    command = network.build_command("tail", "--from", 0, "--no-follow")
    with os.fdopen(reader) as output, start_process(*command, stdout=writer):
        os.close(writer)
        time.sleep(1)
        assert len(output.readlines()) == 5_000


@pytest.mark.parametrize(("subcommand", "user_command"), [("up", []), ("run", ["--", "sleep", 600])])
def test_interrupted_launch_keeps_directory_locked(create_network, subcommand, user_command):
    """SIGSTOP delays the supervisor as a slow disk would."""
    network = create_network()

    def read_supervisor_pid():
        with contextlib.suppress(FileNotFoundError, ValueError):
            return int((network.directory / "supervisor.pid").read_text())

    with start_process(*network.build_command(subcommand, "--validators", 16), *user_command) as launcher:
        pid = require_setup(wait_until(read_supervisor_pid, 60, 0.001), "no supervisor has locked the directory")
        with kill_at_exit(pid):
            send_signal([pid], signal.SIGSTOP)
            launcher.terminate()
            assert not wait_until(lambda: launcher.poll() is not None, 3), "the supervisor outlives its launcher"
            send_signal([pid], signal.SIGCONT)
            launcher.wait(150)
            network.assert_launch("--validators", 16)


def test_only_a_detached_network_leaves_the_session_of_its_launcher(network):
    """Under autogroup scheduling, the followers of a network in its own session starve the app."""
    script = (
        "import json, os; path = os.path.join(os.environ['WILDGATE_DATA_DIR'], 'network.json');"
        "pid = json.load(open(path))['validators'][0]['pid'];"
        "print('same', os.getsid(pid) == os.getsid(0), os.getpgid(pid) == os.getpgid(os.getppid()))"
    )
    assert "same True False" in run_process(*RUN_COMMAND, sys.executable, "-c", script).stdout
    assert os.getsid(network.get_pid("validators")) != os.getsid(0)


@pytest.mark.open_bug("a port is still bound", is_intermittent=True)
def test_ports_of_a_killed_network_are_free_once_its_lock_is(network):
    """`down`, `join` and the next launch take the free lock for the end of the nodes."""
    for _ in range(20):
        addresses = [parse_address(node["url"]) for node in network.descriptor["validators"]]
        with (network.directory / "supervisor.lock").open() as lock_file:
            send_signal([network.descriptor["supervisor_pid"]], signal.SIGKILL)
            fcntl.flock(lock_file, fcntl.LOCK_SH)
            for address in addresses:
                with socket.socket() as probe:
                    probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                    try:
                        probe.bind(address)
                    except OSError as error:
                        raise AssertionError(f"a port is still bound: {address}") from error
        network.start_nodes()
