"""Draws on rounds that drifting operators have published before their due times."""

import signal
import time

from harness.conditions import require_setup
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
    draw = network.get_draw(receipt["first_position"], wait_s=45)
    require_setup(draw["status"] == "ready", f"the draw is {draw}")
    assert draw["late"], "a draw on a known value is not late"
