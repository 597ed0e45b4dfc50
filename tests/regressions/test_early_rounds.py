"""Draws on rounds that drifting operators have published before their due times."""

import shutil
import signal
import time

import pytest

from harness.conditions import require_setup, wait_until
from harness.draws import (
    assert_late_draw,
    assert_timely_draw,
    block_writes,
    wait_for_public_round,
    wait_for_stored_round,
)
from harness.processes import send_signal
from harness.records import build_draw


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


@pytest.mark.parametrize("has_gateway_restart", [False, True])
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


def test_operator_restart_flags_selected_draw(start_network):
    """The slow validators do not commit the cutoff, and the gateway loses its commit times."""
    network = start_network('beacon_period = "1s"')
    network.inject_fault("leak_round", key="leak")
    network.inject_fault("delay", validators="all", delay="500ms")
    round_number = network.get_status()["next_draw_round"] + 30
    receipt = network.save_records([build_draw("selected", round_number, "leak")])
    wait_for_stored_round(network, round_number)
    network.kill_nodes()
    (network.directory / "gateways/0/clocks.bin").unlink()
    network.start_nodes()
    assert_timely_draw(network, receipt)


@pytest.mark.parametrize("omitted_names", [[], ["operators"]], ids=["whole", "without_operators"])
def test_restored_backup_ignores_stored_leak_height(tmp_path, start_network, omitted_names):
    """The operators keep their later files, but the restored chain has other blocks up to the height of the leak."""
    network = start_network('beacon_period = "1h"')
    network.stop_nodes()
    shutil.copytree(network.directory, tmp_path / "backup", ignore=shutil.ignore_patterns(*omitted_names))
    network.start_nodes()
    network.save_values(range(100))
    network.inject_fault("leak_round", key="leak")
    leak_height = network.save_records([build_draw("selected", 9, "leak")])["height"]
    wait_for_public_round(network, 9)
    network.stop_nodes()
    shutil.copytree(tmp_path / "backup", network.directory, dirs_exist_ok=True)
    network.start_nodes()
    receipt = network.save_records([build_draw("known", 9)])
    require_setup(receipt["height"] <= leak_height, f"the height is {receipt['height']}, above {leak_height}")
    assert wait_until(lambda: network.get_draw(receipt["first_position"])["late"], 30)


def test_unstored_early_round_is_public(start_network):
    network = start_network('beacon_period = "1h"')

    def is_public():
        return network.get_json("/public/latest", role="operators")["round"] == 9

    with block_writes(network, [2]):
        with block_writes(network, [1]):
            network.inject_fault("leak_round", key="leak")
            network.save_records([build_draw("selected", 9, "leak")])
            wait_for_stored_round(network, 9, [0])
            assert not wait_until(is_public, 2), "only one operator has stored a public round"
        assert wait_until(is_public, 20)


def test_later_drift_flags_saved_draw(start_network):
    """The gateway gets the replies of two operators only after the drift has published the round."""
    network = start_network('beacon_period = "1s"')
    pids = [network.get_pid("operators", index) for index in (0, 1)]
    send_signal(pids, signal.SIGSTOP)
    round_number = network.get_status()["next_draw_round"] + 20
    receipt = network.save_records([build_draw("timely", round_number)])
    crash_id = network.inject_fault("gateway_crash")
    send_signal(pids, signal.SIGCONT)
    network.inject_fault("beacon_drift", operators=[0, 1], offset="-1h")
    for offset in (0, 1):
        wait_for_public_round(network, round_number + offset)
    network.end_fault(crash_id)
    network.wait_for_gateway()
    later_receipt = network.save_records([build_draw("known", round_number + 1)], query="?allow_late=true")
    assert_late_draw(network, later_receipt)
    assert_timely_draw(network, receipt)


def test_running_drift_flags_timely_draw(start_network):
    """Two operators reply only after their clocks have reached the draw's round."""
    network = start_network('beacon_period = "1s"')
    network.inject_fault("beacon_drift", operators=[0, 1], offset="-10s")
    pids = [network.get_pid("operators", index) for index in (0, 1)]
    send_signal(pids, signal.SIGSTOP)
    round_number = network.get_status()["next_draw_round"] + 15
    receipt = network.save_records([build_draw("timely", round_number)])
    # `next_draw_round` is up to 3 rounds ahead, and the drifting clocks are 10.
    is_reached = wait_until(lambda: network.get_status()["next_draw_round"] >= round_number - 7, 30)
    send_signal(pids, signal.SIGCONT)
    require_setup(is_reached, "the drifting clocks have not reached the round")
    wait_for_public_round(network, round_number)
    assert_timely_draw(network, receipt)


@pytest.mark.parametrize("has_resume", [False, True])
def test_stale_height_flags_timely_draw(start_network, has_resume):
    """The drift passes the draws' round in an outage, and the operators then sign before they read the queries."""
    network = start_network('beacon_period = "1s"\n[[faults]]\ntype = "beacon_drift"\noffset = "-10s"')
    pids = [network.get_pid("operators", index) for index in (1, 2)]
    send_signal(pids, signal.SIGSTOP)
    receipts = []
    for _ in range(150):
        receipts.append(network.save_records([build_draw("timely", network.get_status()["next_draw_round"] + 25)]))
        time.sleep(0.2)
    if has_resume:
        network.kill_nodes()
        network.start_nodes()
    else:
        send_signal(pids, signal.SIGCONT)
    for receipt in receipts:
        assert_timely_draw(network, receipt)


@pytest.mark.parametrize("interruption", ["copy", "resume", "gateway_wipe", "pause"])
def test_drift_waits_for_idle_gateway(start_network, create_network, interruption):
    """A short drift takes effect although no gateway has a draw to ask about."""
    network = start_network('beacon_period = "1h"\ngateways = 2')
    network.save_records()
    if interruption == "pause":
        pids = [network.get_pid("operators", index) for index in range(3)]
        send_signal(pids, signal.SIGSTOP)
        time.sleep(2.5)
        send_signal(pids, signal.SIGCONT)
    else:
        network.stop_nodes()
        options = ()
        if interruption == "copy":
            options, network = ("--from", network.directory), create_network("copy")
        elif interruption == "gateway_wipe":
            shutil.rmtree(network.directory / "gateways/0")
        network.start_nodes(*options)
    network.inject_fault("beacon_drift", offset="-10h", duration="3s")
    is_published = wait_until(lambda: network.get_json("/public/latest", role="operators")["round"] > 10, 4)
    assert is_published, "the drift has published no round"


def test_absent_gateway_leaves_stale_height(start_network, create_network):
    """Gateway 0 asks only after the drift has published the round. Gateway 1 would take over much later."""
    scenario = "gateways = 2\n"
    network = start_network(scenario)
    send_signal([network.get_pid("operators", index) for index in range(3)], signal.SIGSTOP)
    round_number = network.get_status()["next_draw_round"] + 8
    receipt = network.save_records([build_draw("timely", round_number)])
    network.kill_nodes()
    crash = '[[faults]]\ntype = "gateway_crash"\ngateways = [0]'
    source_directory, network = network.directory, create_network("copy")
    network.start_nodes("--from", source_directory, *network.write_scenario(f"validators = 4\n{scenario}{crash}"))
    network.inject_fault("beacon_drift", offset="-1h")
    wait_for_public_round(network, round_number)
    network.heal_faults().require_body()
    network.wait_for_gateway()
    assert_timely_draw(network, receipt)
