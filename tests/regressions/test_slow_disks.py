"""Validators whose fsyncs are slow."""

import json
import time

import pytest

from harness.conditions import require_setup
from harness.processes import start_process

SDK_ATTEMPT_TIMEOUT_S = 10


@pytest.mark.needs("strace")
def test_probes_on_slow_disks_depose_honest_leaders(stack, create_network):
    """Each fsync of a log takes 0.5 s, and a recovery whose first leader commits takes under 8 s."""
    prefix = ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null"]
    prefix += ["-e", "trace=fdatasync,io_setup", "-e", "inject=fdatasync:delay_exit=500ms"]
    # Without asynchronous IO, the followers call `fdatasync` too.
    prefix += ["-e", "inject=io_setup:error=ENOSYS"]
    network = create_network()
    launcher = stack.enter_context(start_process(*prefix, *network.build_command("up", "--json", "--validators", 4)))
    stack.callback(network.stop_nodes)
    require_setup(descriptor_line := launcher.stdout.readline(), "the network did not become ready")
    network.descriptor = json.loads(descriptor_line)
    for _ in range(6):
        network.inject_fault("crash", validators=[0, 1])
        network.write_records(timeout_s=4)
        start_time = time.monotonic()
        network.heal_faults().require_body()
        network.retry_write(timeout_s=120).require_body()
        duration_s = time.monotonic() - start_time
        assert duration_s < SDK_ATTEMPT_TIMEOUT_S, f"a recovery outlasts an attempt: {duration_s:.1f} s"


@pytest.mark.needs("strace")
def test_vote_waits_for_its_offloaded_fsync(stack, create_network):
    """Of 16 validators, a quorum includes followers, and a commit takes two of their votes in a row."""
    delay_s = 0.2
    prefix = ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null"]
    prefix += ["-e", "trace=io_getevents", "-e", f"inject=io_getevents:delay_enter={delay_s}s"]
    network = create_network()
    launcher = stack.enter_context(start_process(*prefix, *network.build_command("up", "--json", "--validators", 16)))
    stack.callback(network.stop_nodes)
    require_setup(descriptor_line := launcher.stdout.readline(), "the network did not become ready")
    network.descriptor = json.loads(descriptor_line)
    for _ in range(3):
        start_time = time.monotonic()
        network.retry_write(timeout_s=120).require_body()
        duration_s = time.monotonic() - start_time
        assert duration_s >= 2 * delay_s, f"a receipt took {duration_s:.2f} s, and each fsync {delay_s} s"


@pytest.mark.needs("strace")
@pytest.mark.parametrize("system_call", ["io_submit", "io_getevents", "io_destroy"])
def test_network_commits_if_a_sandbox_denies_asynchronous_io(stack, create_network, system_call):
    """Of 16 validators, a quorum includes followers."""
    prefix = ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null"]
    prefix += ["-e", f"trace={system_call}", "-e", f"inject={system_call}:error=EPERM"]
    network = create_network()
    launcher = stack.enter_context(start_process(*prefix, *network.build_command("up", "--json", "--validators", 16)))
    stack.callback(network.stop_nodes)
    descriptor_line = launcher.stdout.readline()
    assert descriptor_line, "the network did not become ready"
    network.descriptor = json.loads(descriptor_line)
    network.retry_write().require_body()
    assert network.call_control("/v1/machine/failure-logs").require_body() == []
