"""Findings on machines whose clocks differ, or that pause or restart."""

import json
import signal
import time

import pytest

from harness.clocks import build_clock_environment, set_clock_offset
from harness.conditions import require_setup, wait_until
from harness.processes import send_signal
from harness.records import BET, MAX_ARRIVAL_ERROR_S


@pytest.fixture
def start_skewed_cluster(create_cluster, tmp_path):
    def start_skewed_cluster(machine_index, offset_s):
        cluster = create_cluster(4, False)
        cluster.init_network('validators = 4\nbeacon_mode = "on_demand"')
        set_clock_offset(tmp_path / "clock", offset_s)
        variables = [f"{name}={value}" for name, value in build_clock_environment(tmp_path / "clock").items()]
        cluster.machines[machine_index].prefix = ("env", *variables)
        cluster.start_machines(cluster.machines)
        cluster.wait_for_ready()
        return cluster

    return start_skewed_cluster


def get_findings(cluster):
    return cluster.call_control("/v1/findings").require_body()


def restart_machine(cluster, machine_index):
    cluster.machines[machine_index].kill_processes()
    cluster.start_machines([cluster.machines[machine_index]])
    cluster.wait_for_ready()


def test_clock_skew_hides_test_diagnostics(start_skewed_cluster):
    cluster = start_skewed_cluster(machine_index=0, offset_s=-20)
    cluster.wait_for_gateway()
    start_time = time.monotonic()
    cluster.inject_fault("lose_response", mode="504", count=1)
    require_setup(cluster.write_records(key="first").status == 504, "the first attempt did not get 504")
    cluster.save_records(key="second")
    # The added 5 s cover the delay of the report on a loaded machine.
    duration_ms = round((time.monotonic() - start_time + 5) * 1000)
    result = {"name": "test_bet", "keys": ["table"], "duration_ms": duration_ms, "is_failed": True}
    (fault,) = cluster.call_control("/v1/tests", result).require_body()["faults"]
    assert [request["test"] for request in fault["selected_requests"]] == ["test_bet"]
    require_setup(wait_until(lambda: get_findings(cluster)["findings"], 30), "no finding was listed")
    assert [finding["test"] for finding in get_findings(cluster)["findings"]] == ["test_bet"]


def test_clock_skew_hides_unverified_read(start_skewed_cluster):
    cluster = start_skewed_cluster(machine_index=3, offset_s=60)
    cluster.get_json("/v1/records", role="validators", index=3)
    assert wait_until(lambda: get_findings(cluster)["finding_counts"] == {"unverified_read": 1}, 20)


@pytest.mark.parametrize("is_adopted", [False, True])
def test_gateway_machine_restart_hides_redraw(start_cluster, is_adopted):
    cluster = start_cluster(4, 'beacon_period = "1s"', validator_count=4)
    cluster.inject_fault("beacon_stall")
    position, draw_ids = cluster.save_draw("first"), map(str, range(1000))
    cluster.wait_for_events("commit")
    if is_adopted:
        cluster.adopt_gateway(cluster.machines[2])
    else:
        restart_machine(cluster, 0)

    def detect_redraw():
        cluster.save_draw(next(draw_ids))
        findings = cluster.call_control("/v1/findings?final=true").require_body()
        return any(
            finding["positions"][0] == position for finding in findings["findings"] + findings["suspected_findings"]
        )

    assert wait_until(detect_redraw, 30), f"no finding names the draw at {position=}"
    assert "unchecked" in cluster.list_verdicts(), "the gateway's last requests may be lost"


def test_coordinator_loss_drops_findings(start_cluster):
    cluster = start_cluster(4, validator_count=4)
    cluster.retry_write().require_body()
    restart_machine(cluster, 1)
    assert cluster.run_command("findings").returncode == 0
    cluster.get_json("/v1/records", role="validators", index=1)
    require_setup(wait_until(lambda: get_findings(cluster)["findings"], 30), "no finding was listed")
    restart_machine(cluster, 1)
    assert cluster.run_command("findings").returncode == 3


def test_new_coordinator_derives_the_findings_of_the_other_machines_again(start_cluster):
    cluster = start_cluster(4, validator_count=4)
    cluster.get_json("/v1/records", role="validators", index=3)
    require_setup(cluster.list_verdicts() == {"unverified_read": 1}, "no finding was listed")
    restart_machine(cluster, 1)
    assert cluster.list_verdicts() == {"unverified_read": 1}


def test_late_bet_is_proven_on_the_gateway_of_another_machine(start_cluster):
    cluster = start_cluster(4, "gateways = 3", validator_count=4)
    for index in range(3):
        cluster.retry_write(index=index).require_body()
    cluster.inject_fault("beacon_stall")
    cluster.save_draw("spin")
    # It exceeds the error of the clocks' offset, which is half a round trip on loaded cores.
    time.sleep(5 * MAX_ARRIVAL_ERROR_S)
    cluster.save_records(index=2)
    assert cluster.list_verdicts() == {"bet_after_draw": 1}


@pytest.mark.parametrize("is_read_back", [False, True])
def test_no_response_waits_for_a_paused_machine(start_cluster, is_read_back):
    """The answer to a retry or a lookup ends a finding, but no other machine must know that first."""
    cluster = start_cluster(4, validator_count=4)
    cluster.retry_write([BET | {"key": "other"}]).require_body()
    cluster.lose_receipt(idempotency_key="bet")
    require_setup(wait_until(lambda: "abandoned_write" in cluster.list_verdicts(), 30), "no finding was listed")
    cluster.machines[3].signal_processes(signal.SIGSTOP)
    try:
        cluster.get_json("/v1/records?key=table") if is_read_back else cluster.save_records(key="bet")
        request, response = (cluster.list_events(event)[-1] for event in ("request", "response"))
        assert response["time_us"] - request["time_us"] < 900_000
        assert "abandoned_write" not in cluster.list_verdicts()
    finally:
        cluster.machines[3].signal_processes(signal.SIGCONT)


def test_entries_of_a_silent_machine_count_once_it_answers(start_cluster):
    cluster = start_cluster(4, validator_count=4)
    cluster.retry_write([BET | {"key": "other"}]).require_body()
    cluster.lose_receipt(idempotency_key="bet")
    require_setup(wait_until(lambda: "abandoned_write" in cluster.list_verdicts(), 30), "no finding was listed")
    supervisor_pid = json.loads((cluster.machines[0].directory / "network.json").read_text())["supervisor_pid"]
    cluster.descriptor["control_url"] = cluster.descriptor["machines"][1]["control_url"]
    send_signal([supervisor_pid], signal.SIGSTOP)
    try:
        cluster.save_records(key="bet")
        assert cluster.list_verdicts() == {"suspected abandoned_write": 1, "unchecked": 1}
    finally:
        send_signal([supervisor_pid], signal.SIGCONT)
    assert wait_until(lambda: not cluster.list_verdicts(), 30), cluster.list_verdicts()
