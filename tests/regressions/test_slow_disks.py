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
    prefix += ["-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_exit=500ms"]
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
