"""Request faults whose counts the controller commits. Paused supervisors stand for a controller with slow commits."""

from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from uuid import uuid4

import pytest

from harness.conditions import require_setup, wait_until
from harness.records import build_bet


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(2, "gateways = 2", validator_count=4)
    cluster.retry_write().require_body()
    return cluster


@pytest.mark.parametrize(("fault_type", "selected_status"), [("refuse_write", 429), ("refuse_read", 503)])
def test_request_beyond_the_count_does_not_wait_for_the_controller(cluster, fault_type, selected_status):
    send_request = cluster.write_records if fault_type == "refuse_write" else lambda: cluster.call_node("/v1/records")
    cluster.inject_fault(fault_type, count=3)
    with ThreadPoolExecutor(4) as executor, cluster.pause_supervisors():
        requests = [executor.submit(send_request) for _ in range(4)]
        finished, waiting = wait(requests, return_when=FIRST_COMPLETED)
    assert [request.result().status for request in finished] == [200]
    assert [request.result().status for request in waiting] == [selected_status] * 3


def test_retry_does_not_overtake_an_attempt_that_waits_for_its_turn(cluster):
    cluster.inject_fault("refuse_write", count=1, retry_window="100s")
    with ThreadPoolExecutor(2) as executor, cluster.pause_supervisors():
        attempts = [executor.submit(cluster.write_records, key="key") for _ in range(2)]
        wait(attempts, timeout=1)
    assert [attempt.result().status for attempt in attempts] == [429, 429]


def test_fault_ends_by_its_count_after_a_reboot_of_its_gateway(start_cluster):
    cluster = start_cluster(4, validator_count=4)
    gateway_machine, other_machine = cluster.machines[:2]
    cluster.inject_fault("refuse_write", key="selected", count=4)

    def count_refusals(write_count):
        return sum(
            cluster.write_records([build_bet(uuid4().hex) | {"key": "selected"}]).status == 429
            for _ in range(write_count)
        )

    require_setup(count_refusals(2) == 2, "a write was not refused")
    gateway_machine.kill_processes()
    cluster.start_machines([gateway_machine])
    cluster.retry_write(timeout_s=120).require_body()
    assert count_refusals(4) == 2, "the count is not exact"
    assert wait_until(lambda: not other_machine.get_state()["faults"], 60), "the fault has not ended"
    # The kill can precede every report of the second refusal.
    assert other_machine.list_started_faults()[0]["request_count"] in (3, 4)
