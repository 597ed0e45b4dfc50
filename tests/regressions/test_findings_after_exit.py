"""Findings on requests that follow a report of the app's exit."""

import json
import signal
import time

import pytest

from harness.clocks import build_clock_environment, set_clock_offset
from harness.conditions import require_setup, wait_until
from harness.processes import send_signal


def test_slow_inquiry_hides_abandoned_write_after_final_query(network):
    """The stop delays the inquiry that collects the lost write for longer than that write followed the exit."""
    network.inject_fault("lose_response", count=1)
    network.call_control("/v1/findings?final=true").require_body()
    time.sleep(0.1)
    require_setup(network.write_records(key="bet").status == 0, "the write got a response")
    send_signal([network.get_pid()], signal.SIGSTOP)
    time.sleep(3)
    send_signal([network.get_pid()], signal.SIGCONT)
    is_listed = wait_until(lambda: network.call_control("/v1/findings").require_body()["findings"], 30)
    require_setup(is_listed, "the write was not listed as abandoned")
    network.stop_nodes()
    [path] = network.directory.rglob("findings.json")
    assert json.loads(path.read_text())["finding_counts"] == {"abandoned_write": 1}


def test_clock_step_gives_abandoned_write(start_network, tmp_path):
    """The step has no effect if a periodic inspection collects the lost write before the final query."""
    clock_path = tmp_path / "clock"
    set_clock_offset(clock_path, 0)
    network = start_network(environment=build_clock_environment(clock_path))
    network.lose_receipt()
    set_clock_offset(clock_path, -5)
    network.call_control("/v1/findings?final=true").require_body()
    set_clock_offset(clock_path, 0)
    wait_until(lambda: network.call_control("/v1/findings").require_body()["findings"], 30)
    network.stop_nodes()
    [path] = network.directory.rglob("findings.json")
    finding_counts = json.loads(path.read_text())["finding_counts"]
    assert finding_counts == {}, "a write that the app may still retry has a finding"


@pytest.mark.open_bug("a write that the app may still retry has a finding", is_intermittent=True)
def test_forward_step_gives_abandoned_write(start_network, tmp_path):
    """It passes if the gateway answers the final query's inquiries too late."""
    clock_path = tmp_path / "clock"
    set_clock_offset(clock_path, 0)
    network = start_network(environment=build_clock_environment(clock_path))
    network.lose_receipt()
    set_clock_offset(clock_path, 5)
    finding_counts = network.call_control("/v1/findings?final=true").require_body()["finding_counts"]
    assert finding_counts == {}, "a write that the app may still retry has a finding"
