"""Draws on rounds that drifting operators have published before their due times."""

import signal
import time

import pytest

from harness.conditions import require_setup, wait_until
from harness.processes import send_signal
from harness.records import build_draw


def assert_late_draw(network, receipt):
    draw = network.get_draw(receipt["first_position"], wait_s=45)
    require_setup(draw["status"] == "ready", f"the draw is {draw}")
    assert draw["late"], "a draw on a known value is not late"


def test_restarted_signer_leaves_known_draw_timely(start_network):
    """Operator 1 computes early rounds from queued partials of operator 0, which has been killed meanwhile."""
    network = start_network('beacon_period = "1s"')
    pids = [network.get_pid("operators", 1)]
    for index, duration in enumerate(["4s", "60s"]):
        network.inject_fault("beacon_drift", operators=[index], offset="-30s", duration=duration)
    time.sleep(2)
    send_signal(pids, signal.SIGSTOP)
    time.sleep(2.5)
    send_signal([network.get_pid("operators", 0)], signal.SIGKILL)
    time.sleep(3)
    send_signal(pids, signal.SIGCONT)
    time.sleep(1)
    round_number = network.get_json("/public/latest", role="operators", index=1)["round"]
    require_setup(round_number > network.get_status()["next_draw_round"] + 10, "no round is early")
    network.heal_faults().require_body()
    time.sleep(2)
    send_signal(pids, signal.SIGSTOP)
    receipt = network.save_records([build_draw("known", round_number)])
    time.sleep(3)
    send_signal(pids, signal.SIGCONT)
    assert_late_draw(network, receipt)


@pytest.mark.parametrize(
    "has_gateway_restart",
    [False, pytest.param(True, marks=pytest.mark.open_bug("a draw on a known value is not late"))],
)
def test_absent_operator_leaves_known_draw_timely(start_network, has_gateway_restart):
    """Only operator 1 answers until the round is due, and operator 2 has missed the announcement."""
    network = start_network('beacon_period = "1s"')
    pids = [network.get_pid("operators", index) for index in range(3)]
    network.inject_fault("beacon_drift", operators=[0, 1], offset="-600s", duration="6s")
    send_signal(pids[2:], signal.SIGSTOP)
    round_number = network.get_status()["next_draw_round"] + 18
    path = f"/public/{round_number}"
    is_public = wait_until(lambda: network.call_node(path, role="operators", index=1).status == 200, 6)
    require_setup(is_public, "the round is not public")
    time.sleep(7)
    send_signal(pids[:1], signal.SIGKILL)
    receipt = network.save_records([build_draw("known", round_number)])
    is_due = wait_until(lambda: network.get_status()["next_draw_round"] > round_number + 7, 60)
    if has_gateway_restart:
        network.restart_gateway()
        network.wait_for_gateway()
    send_signal(pids[2:], signal.SIGCONT)
    require_setup(is_due, "the round is not due")
    assert_late_draw(network, receipt)


@pytest.mark.open_bug("a timely draw is late")
def test_single_drift_flags_unleaked_rounds(start_network):
    """Operator 0 is paused, so the gateway needs the reply of the drifting one."""
    network = start_network('beacon_period = "1s"')
    network.inject_fault("leak_round", key="leak")
    round_number = network.get_status()["next_draw_round"] + 600
    network.save_records([build_draw("lottery", round_number, "leak")])
    path = f"/public/{round_number}"
    is_public = wait_until(lambda: network.call_node(path, role="operators", index=2).status == 200, 20)
    require_setup(is_public, "the round has not leaked")
    network.heal_faults().require_body()
    network.inject_fault("beacon_drift", operators=[2], offset="-1h")
    pids = [network.get_pid("operators", 0)]
    send_signal(pids, signal.SIGSTOP)
    time.sleep(1)
    draw = network.get_draw(network.save_draw("timely"), wait_s=30)
    send_signal(pids, signal.SIGCONT)
    require_setup(draw["status"] == "ready", f"the draw is {draw}")
    assert not draw["late"], "a timely draw is late"


@pytest.mark.open_bug("the selected draw is late")
def test_operator_restart_flags_selected_draw(start_network):
    """Directories at the paths of two operators' readings keep the draw from getting its cutoff before the resume."""
    network = start_network('beacon_period = "1s"')
    directories = [network.directory / f"operators/{index}" for index in range(3)]
    for directory in directories[1:]:
        (directory / "readings.json").mkdir(parents=True)
    network.inject_fault("leak_round", key="leak")
    receipt = network.save_records([build_draw("selected", network.get_status()["next_draw_round"] + 30, "leak")])
    paths = [directories[0] / "readings.json", *(directory / "early-rounds.json" for directory in directories)]
    require_setup(wait_until(lambda: all(path.exists() for path in paths), 20), "no round leaked")
    network.stop_nodes()
    for directory in directories[1:]:
        (directory / "readings.json").rmdir()
    network.start_nodes()
    draw = network.get_draw(receipt["first_position"], wait_s=60)
    require_setup(draw["status"] == "ready", f"the draw is {draw}")
    assert not draw["late"], "the selected draw is late"
