"""Findings on machines whose clocks differ, or that restart."""

import time

import pytest

from harness.clocks import build_clock_environment, set_clock_offset
from harness.conditions import require_setup, wait_until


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
    if is_adopted:
        cluster.adopt_gateway(cluster.machines[2])
    else:
        restart_machine(cluster, 0)

    def detect_redraw():
        cluster.save_draw(next(draw_ids))
        return any(finding["positions"][0] == position for finding in get_findings(cluster)["findings"])

    assert wait_until(detect_redraw, 30), f"no finding names the draw at {position=}"


def test_coordinator_loss_drops_findings(start_cluster):
    cluster = start_cluster(4, validator_count=4)
    cluster.retry_write().require_body()
    restart_machine(cluster, 1)
    assert cluster.run_command("findings").returncode == 0
    cluster.get_json("/v1/records", role="validators", index=1)
    require_setup(wait_until(lambda: get_findings(cluster)["findings"], 30), "no finding was listed")
    restart_machine(cluster, 1)
    assert cluster.run_command("findings").returncode == 3
