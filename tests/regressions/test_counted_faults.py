"""Request faults whose counts the controller commits. Paused supervisors stand for a controller with slow commits."""

from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

import pytest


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
