"""A draw on a known value is late although the operators answer late, lose a file or come from an earlier release."""

import json
import shutil
import signal
import time

import pytest

from harness.clocks import advance_clock, build_clock_environment, set_clock_offset
from harness.conditions import wait_until
from harness.draws import assert_late_draw, assert_timely_draw, get_log_path, wait_for_public_round
from harness.processes import REPOSITORY, send_signal
from harness.records import build_draw


@pytest.fixture
def clock_path(tmp_path):
    set_clock_offset(tmp_path / "clock", 0)
    return tmp_path / "clock"


def is_flagged(network, receipt):
    return network.get_draw(receipt["first_position"])["late"]


@pytest.mark.parametrize("pause_s", [0, 30])
def test_delayed_operator_answer_clears_late_flag(start_network, clock_path, pause_s):
    """The clock steps back by 20 s, and the operators answer on the draw after `pause_s`."""
    network = start_network(environment=build_clock_environment(clock_path))
    pause_id = network.inject_fault("pause", validators=[0, 1])
    time.sleep(24)
    public_round = network.get_json("/public/latest", role="operators")["round"]
    set_clock_offset(clock_path, -20)
    network.restart_gateway()
    operator_pids = [network.get_pid("operators", index) for index in range(3)]
    network.end_fault(pause_id)
    network.wait_for_gateway()
    send_signal(operator_pids, signal.SIGSTOP)
    try:
        response = network.write_records([build_draw("known", public_round)])
        if response.status == 422:
            response = network.write_records([build_draw("known", public_round)], query="?allow_late=true")
        time.sleep(pause_s)
    finally:
        send_signal(operator_pids, signal.SIGCONT)
    assert_late_draw(network, response.require_body())


@pytest.mark.parametrize("damage", ["deleted", "overwritten"])
def test_deleted_operator_files_clear_late_flag(start_network, clock_path, damage):
    """Operators 0 and 1 alone publish a round that the chain lacks. Then the clock returns, and 1 answers last."""
    network = start_network('beacon_period = "5m"', environment=build_clock_environment(clock_path))
    network.inject_fault("crash", validators="all")
    network.inject_fault("beacon_stall", operators=[2])
    advance_clock(network, clock_path, 300)
    wait_for_public_round(network, 2)
    network.kill_nodes()
    for path in (network.directory / "operators/0").iterdir():
        path.unlink() if damage == "deleted" else path.write_text("damaged\n")
    set_clock_offset(clock_path, 0)
    network.start_nodes()
    pids = [network.get_pid("operators", 1)]
    send_signal(pids, signal.SIGSTOP)
    receipt = network.save_records([build_draw("known", 2)], query="?allow_late=true")
    wait_until(lambda: is_flagged(network, receipt), 5)
    send_signal(pids, signal.SIGCONT)
    assert wait_until(lambda: is_flagged(network, receipt), 30), "a draw on a known value is not late"


def test_early_round_of_release_0_4_0_flags_draw(create_network):
    """The fixture's early round is due by now, so the test moves it to the future."""
    network = create_network()
    shutil.copytree(REPOSITORY / "crates/cli/tests/fixtures/release-0.4.0/two-gateways/data", network.directory)
    parameters = json.loads((network.directory / "genesis.json").read_text())["parameters"]
    early_round = int(time.time()) - parameters["beacon_genesis_time_s"] + 86_400
    for path in network.directory.glob("operators/*/early-rounds.json"):
        content = json.loads(path.read_text())
        content["rounds"][0]["first_round"] = content["rounds"][0]["published"]["round"] = early_round
        path.write_text(json.dumps(content))

    for launch_index in range(2):
        network.start_nodes()
        receipt = network.save_records([build_draw(f"known-{launch_index}", early_round)])
        assert wait_until(lambda receipt=receipt: is_flagged(network, receipt), 30), "a known draw is not late"
        timely_round = network.get_status()["next_draw_round"] + 2
        assert_timely_draw(network, network.save_records([build_draw(f"timely-{launch_index}", timely_round)]))
        network.stop_nodes()
        paths = set(network.directory.glob("operators/*/*")) - set(network.directory.glob("*/*/early-rounds-*.jsonl"))
        assert paths == {get_log_path(network, index) for index in range(3)}
