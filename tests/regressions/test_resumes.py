"""What a launch accepts as its directory, and when it is ready."""

import fcntl
import json
import os
import shutil
import subprocess
import time

import pytest

from harness.clocks import build_clock_environment
from harness.conditions import require_setup, wait_until
from harness.processes import REPOSITORY, start_process
from harness.records import build_bet

READY_TIMEOUT_S = 120


def test_peer_log_is_accepted_with_one_data_shard(network):
    network.save_values(range(5))
    network.stop_nodes()
    path = network.directory / "validators/0/chain.log"
    own_log = path.read_bytes()
    shutil.copy(network.directory / "validators/1/chain.log", path)
    assert "may be another validator's" in network.launch_nodes().stderr

    # Its own log is accepted even after another has replaced it.
    path.unlink()
    network.assert_launch()
    network.stop_nodes()
    path.write_bytes(own_log)
    network.assert_launch()
    assert network.read_values() == list(range(5))


def test_down_reports_running_old_release_stopped(create_network):
    """Release 0.1.0 holds `supervisor.lock`, and writes its pid there."""
    network = create_network()
    shutil.copytree(REPOSITORY / "crates/cli/tests/fixtures/version-1/data", network.directory)
    with (network.directory / "supervisor.lock").open("w") as file:
        print(os.getpid(), end="", file=file, flush=True)
        fcntl.flock(file, fcntl.LOCK_EX)
        with start_process(*network.build_command("down")) as command:
            assert not wait_until(lambda: command.poll() == 0, 2), "`down` succeeded while the lock was held"
            fcntl.flock(file, fcntl.LOCK_UN)
            assert command.wait() == 0


def test_copy_refuses_stored_launch_rollback(start_network, create_network):
    """Releases up to 0.2.0 accepted a rollback beside `f` hostile validators."""
    network = start_network('[[faults]]\ntype = "hostile"\nvalidators = [1]\nbehaviors = ["censor"]')
    network.save_values([0])
    network.stop_nodes()
    settings = json.loads((path := network.directory / "settings.json").read_text())
    settings["scenario"]["faults"].append({"type": "crash", "disk": "rollback", "validators": [0], "duration": "1s"})
    path.write_text(json.dumps(settings))
    copy = create_network("copy")
    copy.assert_launch("--from", network.directory)
    assert copy.read_values() == [0]


def test_single_host_reports_ready_early(create_cluster):
    cluster = create_cluster(1, has_namespaces=False)
    cluster.init_network("validators = 10")
    for _ in range(3):
        cluster.start_machines(cluster.machines)
        assert cluster.write_records().status == 200
        cluster.machines[0].kill_processes()


def build_injection_prefix(path, system_call, effect):
    """A command prefix that applies `effect` to each `system_call` on `path`."""
    prefix = ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-P", path]
    return [*prefix, "-e", f"trace={system_call}", "-e", f"inject={system_call}:{effect}"]


@pytest.mark.needs("strace")
def test_index_retries_keep_launch_waiting(tmp_path, network, create_network):
    network.save_records(key="bet-1")
    network.stop_nodes()
    path = network.directory / "gateways/0/idempotency.index"
    (clock_path := tmp_path / "clock").write_text("+0 x10\n")
    variables = build_clock_environment(clock_path) | {"FAKETIME_DONT_FAKE_MONOTONIC": "0"}
    prefix = [*build_injection_prefix(path, "pwrite64", "error=EIO"), "env", *map("=".join, variables.items())]
    failing = create_network(network.directory, prefix=prefix)
    with start_process(*failing.build_command("up"), stderr=subprocess.PIPE) as launcher:
        has_ended = wait_until(lambda: launcher.poll() is not None, 60)
        network.stop_nodes()
        assert has_ended, "`up` still waits after five times its timeout"
        assert "cannot access the idempotency index" in launcher.stderr.read()


@pytest.mark.needs("strace")
def test_slow_replay_exceeds_ready_timeout(start_network, create_network):
    """Each read of one log takes 4 s. Faster clocks would also multiply the latency of strace."""
    network = start_network("epoch_length = 4")
    for _ in range(8):
        network.save_records([build_bet(os.urandom(500_000).hex())])
    network.stop_nodes()
    prefix = build_injection_prefix(network.directory / "validators/0/chain.log", "read", "delay_enter=4s")
    slow, start_time = create_network(network.directory, prefix=prefix), time.monotonic()
    with start_process(*slow.build_command("up", "--json")) as launcher:
        descriptor_line = launcher.stdout.readline()
        duration_s = time.monotonic() - start_time
        network.stop_nodes()
        assert descriptor_line, "the network did not become ready"
    require_setup(duration_s > READY_TIMEOUT_S, f"the launch took only {duration_s:.0f} s")
