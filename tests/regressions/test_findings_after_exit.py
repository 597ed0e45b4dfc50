"""Findings on requests that follow a report of the app's exit."""

import json
import signal
import time

from harness.clocks import build_clock_environment, set_clock_offset
from harness.conditions import require_setup, wait_until
from harness.processes import send_signal
from harness.verdicts import get_verdicts


def test_slow_inquiry_hides_abandoned_write_after_final_query(network):
    """The gateway is stopped for longer than the lost write followed the exit."""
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
    assert get_verdicts(json.loads(path.read_text())) == {"suspected abandoned_write": 1}


def test_forward_step_gives_abandoned_write(start_network, tmp_path):
    clock_path = tmp_path / "clock"
    set_clock_offset(clock_path, 0)
    network = start_network(environment=build_clock_environment(clock_path))
    network.lose_receipt()
    set_clock_offset(clock_path, 5)
    assert network.list_verdicts(is_final=True) == {"suspected abandoned_write": 1}
