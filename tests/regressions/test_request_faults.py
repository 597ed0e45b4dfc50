"""A request fault selects and reports exactly the requests that its fields state."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.conditions import map_concurrently, require_setup, wait_until
from harness.records import BET


def count_refusals(network, kind, gateway_indexes):
    """Sends one write to each of `gateway_indexes` simultaneously."""
    barrier = threading.Barrier(len(gateway_indexes))

    def write_record(index):
        return network.write_records([{"kind": kind, "data": [barrier.wait(), time.time_ns()]}], index=index).status

    return map_concurrently(write_record, gateway_indexes).count(429)


def test_fault_count_exceeded_on_two_gateways(start_network):
    network = start_network("gateways = 2")
    network.inject_fault("refuse_write", count=5)
    assert count_refusals(network, "bet", [0, 1] * 10) == 5, "the refusals differ from `count`"


def test_fault_count_resets_after_gateway_crash(network):
    network.inject_fault("refuse_write", kind="bet", once_per_kind=True)
    network.inject_fault("refuse_write", kind="result", count=10)
    assert (count_refusals(network, "bet", [0]), count_refusals(network, "result", [0] * 9)) == (1, 9)
    time.sleep(2)
    network.restart_gateway()
    network.wait_for_gateway()
    assert (count_refusals(network, "bet", [0]), count_refusals(network, "result", [0] * 20)) == (0, 1)


def test_per_key_count_resets_at_gateway_crash(run):
    run.inject_fault("refuse_write", per_key=True, count=1)
    run.retry_write().require_body()
    run.restart_gateway()
    run.wait_for_gateway()
    time.sleep(2)

    assert run.write_records([BET], "second").status == 200
    time.sleep(1.5)
    report = run.finish_run()
    assert (report["faults"][0]["request_count"], report["verdict"]) == (1, "passed")


def test_request_count_is_too_low(start_run):
    for _ in range(3):
        run = start_run()
        run.save_records()
        run.inject_fault("refuse_read", retry_after="0s", key="table")
        for _ in range(300):
            require_setup(run.call_node("/v1/records?key=table").status == 503, "a read was not refused")
        assert run.finish_run()["faults"][0]["request_count"] == 300


def test_bench_reads_use_up_faults(run):
    run.save_records()
    run.inject_fault("refuse_read", count=1)
    run.require_command("bench", "--workload", "random", "--rate", 50, "--duration", "2s")
    assert not run.finish_run()["faults"][0]["request_count"]


def test_idle_repetition_makes_run_inconclusive(start_run):
    """The app writes through two repetitions of the fault, and is idle during the third, as in a teardown."""
    run = start_run('[[faults]]\ntype = "lose_response"\nat = "1s"\nevery = "3s"\nduration = "1s"')

    def count_ended_faults():
        return sum(bool(fault["end_unix_ms"]) for fault in run.list_started_faults())

    while count_ended_faults() < 2:
        run.retry_write().require_body()
    require_setup(wait_until(lambda: count_ended_faults() >= 3, 60), "the third repetition did not end")
    report = run.finish_run()
    require_setup(any(fault["request_count"] for fault in report["faults"]), "the fault selected no request")
    assert report["verdict"] == "passed"


@pytest.mark.needs("prlimit")
def test_file_size_limit_skips_request_faults(start_network):
    network = start_network(prefix=["prlimit", "--fsize=20000000"])
    network.inject_fault("refuse_write", per_key=True, count=1)
    statuses = [network.write_records([BET | {"key": f"table/{index}"}]).status for index in range(40)]
    assert statuses == [429] * 40


@pytest.mark.parametrize("limit", [{"count": 1}, {"once_per_kind": True}], ids=["count", "once_per_kind"])
def test_fault_count_exceeded_on_two_machines(start_cluster, limit):
    """The pause keeps the second machine from hearing of the first one's selection before its own request."""
    cluster = start_cluster(4, "gateways = 2", validator_count=4)
    for index in range(2):
        cluster.retry_write(index=index).require_body()
    cluster.inject_fault("refuse_write", **limit)
    with ThreadPoolExecutor() as executor:
        with cluster.pause_supervisors():
            writes = [executor.submit(cluster.write_records, index=index) for index in range(2)]
            time.sleep(0.5)
        statuses = sorted(write.result().status for write in writes)
    assert statuses == [200, 429], f"the refusals exceed {limit}"


def test_four_gateways_on_two_machines_share_one_count(start_cluster):
    cluster = start_cluster(2, "gateways = 4", validator_count=4)
    for index in range(4):
        cluster.retry_write(index=index).require_body()
    cluster.inject_fault("refuse_write", count=4)
    statuses = [cluster.write_records(index=index % 4).status for index in range(8)]
    assert statuses == [429] * 4 + [200] * 4
