"""Request faults whose counts the controller commits. Paused supervisors stand for a controller with slow commits."""

import signal
import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from uuid import uuid4

import pytest

from harness.conditions import require_setup, wait_until
from harness.processes import send_signal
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


@pytest.mark.open_bug("a request beyond the count waits")
def test_requests_beyond_the_count_do_not_wait_on_two_gateways(cluster):
    require_setup(wait_until(lambda: cluster.call_node("/v1/records", index=1).status == 200, 60), "no read")
    cluster.inject_fault("refuse_read", count=2)
    with ThreadPoolExecutor(4) as executor, cluster.pause_supervisors():
        requests = [executor.submit(cluster.call_node, "/v1/records", index=index) for index in (0, 0, 1, 1)]
        finished, _ = wait(requests, timeout=2)
    assert [request.result().status for request in finished] == [200, 200], "a request beyond the count waits"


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


def leave_unused_turn(cluster, kill_gateway=lambda pid: send_signal([pid], signal.SIGKILL)):
    """Gateway 0 is stopped while the controller commits its proposal, and is then killed."""
    cluster.machines[0].read_descriptor()
    gateway_pid = require_setup(cluster.machines[0].get_pid(), "gateway 0 has no process")
    # No interface shows the proposals. These sleeps only decide whether a turn is unused.
    time.sleep(0.3)
    with ThreadPoolExecutor(4) as executor:
        with cluster.pause_supervisors():
            requests = [executor.submit(cluster.call_node, "/v1/records") for _ in range(4)]
            wait(requests, return_when=FIRST_COMPLETED)
            time.sleep(0.3)
            send_signal([gateway_pid], signal.SIGSTOP)
        time.sleep(1)
        kill_gateway(gateway_pid)


def count_refused_reads(cluster, index):
    responses = [cluster.call_node("/v1/records", index=index) for _ in range(6)]
    return sum("refuse_read" in str(response.body) for response in responses)


@pytest.mark.parametrize(("index", "is_restarted"), [(0, True), (1, True), (1, False)])
def test_unused_turns_of_a_crashed_gateway_go_to_later_requests(cluster, index, is_restarted):
    cluster.inject_fault("refuse_read", count=4)
    require_setup(cluster.call_node("/v1/records").status == 503, "the read was not refused")
    leave_unused_turn(cluster)
    crash_id = cluster.inject_fault("gateway_crash", gateways=[0])
    if is_restarted:
        cluster.end_fault(crash_id)
        cluster.retry_write().require_body()
    refusal_counts = []

    def send_reads():
        refusal_counts.append(count_refused_reads(cluster, index))
        return sum(refusal_counts) >= 3

    assert wait_until(send_reads, 30), f"turns are lost: {sum(refusal_counts)} of 3 refusals"
    assert sum(refusal_counts) + count_refused_reads(cluster, index) == 3


@pytest.mark.open_bug("turns are lost", is_intermittent=True)
def test_unused_turns_of_a_lost_machine_go_to_later_requests(start_cluster):
    cluster = start_cluster(4, "gateways = 2", validator_count=4)
    cluster.retry_write().require_body()
    cluster.inject_fault("refuse_read", count=4)
    require_setup(cluster.call_node("/v1/records").status == 503, "the read was not refused")
    leave_unused_turn(cluster, lambda _: cluster.machines[0].kill_processes())
    cluster.retry_write(index=1).require_body()
    refusal_counts = []

    def send_reads():
        refusal_counts.append(count_refused_reads(cluster, 1))
        return sum(refusal_counts) >= 3

    assert wait_until(send_reads, 10), f"turns are lost: {sum(refusal_counts)} of 3 refusals"


@pytest.mark.parametrize(("gateway_count", "per_key"), [(1, False), (1, True), (2, False), (2, True)])
def test_crash_before_a_commit_leaves_the_turn_to_a_later_write(start_network, gateway_count, per_key):
    """`delay_receipt` counts a write at its commit."""
    network = start_network(f"gateways = {gateway_count}")
    network.retry_write().require_body()
    network.inject_fault("delay_receipt", count=1, per_key=per_key, delay="10ms")
    pause_id = network.inject_fault("pause", validators=[0, 1])
    require_setup(network.write_records(key="lost", timeout_s=1).status == 0, "the write has a response")
    network.restart_gateway(gateways=[0])
    network.end_fault(pause_id)
    for _ in range(3):
        network.retry_write().require_body()
    assert wait_until(lambda: network.list_started_faults()[0]["request_count"], 10) == 1
