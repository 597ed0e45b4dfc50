"""The verdict on a request that meets the crash of its gateway, or the loss of its machine."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.conditions import require_setup, wait_until
from harness.processes import send_signal
from harness.records import BET
from harness.verdicts import get_verdicts


def wait_for_records(network, record_count, index):
    is_saved = wait_until(lambda: network.get_status(index=index)["record_count"] == record_count, 30)
    require_setup(is_saved, f"gateway {index} did not reach {record_count=}")


def crash_after_commit(run):
    """Crashes gateway 0 while it withholds the receipt of a bet, and returns the fault's id."""
    run.inject_fault("lose_response", mode="hang", count=1, gateways=[0])
    with ThreadPoolExecutor(1) as executor:
        attempt = executor.submit(run.write_records, key="bet")
        wait_for_records(run, 1, index=1)
        crash_id = run.inject_fault("gateway_crash", gateways=[0])
        require_setup(attempt.result().status == 0, "the write got a response")
    return crash_id


def test_long_gateway_outage_forgets_lookup(start_run):
    run = start_run("gateways = 2")
    crash_id = crash_after_commit(run)
    require_setup(run.get_json("/v1/records?key=table", index=1)["records"], "the lookup found no record")
    time.sleep(63)
    run.end_fault(crash_id)
    run.wait_for_gateway()
    assert get_verdicts(run.finish_run()) == {"suspected abandoned_write": 1}


def test_cancelled_write_is_abandoned_after_crash(run):
    """A busy machine can extend the attempt beyond a cancellation, but the crash is never the cause of its loss."""
    pause_id = run.inject_fault("pause", validators="all")
    require_setup(run.write_records(key="bet", timeout_s=0.3).status == 0, "the write got a response")
    time.sleep(3)
    crash_id = run.inject_fault("gateway_crash")
    run.end_fault(pause_id)
    run.end_fault(crash_id)
    run.wait_for_gateway()
    time.sleep(3)
    details = [finding["detail"] for finding in run.finish_run()["findings"]]
    assert [detail for detail in details if "its client stopped waiting" not in detail] == []


@pytest.mark.parametrize("is_restarted", [False, True])
def test_bet_after_failover_from_crashed_gateway(start_run, is_restarted):
    run = start_run("gateways = 2")
    run.inject_fault("beacon_stall")
    crash_id = run.inject_fault("gateway_crash", gateways=[0])
    require_setup(run.write_records(key="bet", timeout_s=1).status == 0, "the first attempt got a response")
    run.save_draw("spin", index=1)
    if is_restarted:
        run.end_fault(crash_id)
        run.wait_for_gateway()
    run.save_records(key="bet", index=1)
    assert get_verdicts(run.finish_run()) == {"suspected bet_after_draw": 1}


def test_stopped_gateway_turns_lookup_into_poll(start_run):
    run = start_run("gateways = 2")
    run.call_control("/v1/findings").require_body()
    run.inject_fault("gateway_crash", gateways=[1])
    for _ in range(12):
        run.get_json("/v1/records?key=table")
        time.sleep(0.1)
    time.sleep(63)
    run.inject_fault("lose_response", mode="504", count=1)
    require_setup(run.write_records(key="first").status == 504, "the write did not get 504")
    require_setup(run.get_json("/v1/records?key=table")["records"], "the lookup found no record")
    run.retry_write().require_body()
    time.sleep(3)
    assert get_verdicts(run.finish_run()) == {"suspected duplicate_write": 1}


def test_equal_record_before_crash_is_duplicate(start_network):
    """The supervisor is paused, so it learns of the second bet and of the crash together."""
    network = start_network("gateways = 2")
    supervisor_pid = network.descriptor["supervisor_pid"]
    network.inject_fault("lose_response", mode="hang", count=1, gateways=[0])
    with ThreadPoolExecutor(1) as executor:
        attempt = executor.submit(network.write_records, key="first")
        wait_for_records(network, 1, index=0)
        send_signal([supervisor_pid], signal.SIGSTOP)
        try:
            network.retry_write(index=1).require_body()
            wait_for_records(network, 2, index=0)
            require_setup(not attempt.done(), "the first attempt has ended")
            send_signal([network.get_pid()], signal.SIGKILL)
            require_setup(attempt.result().status == 0, "the first attempt got a response")
        finally:
            send_signal([supervisor_pid], signal.SIGCONT)

    def restart_gateway():
        network.heal_faults()
        return network.write_records([{"kind": "probe", "data": {}}], key="probe").status == 200

    require_setup(wait_until(restart_gateway, 60), "gateway 0 did not restart")
    require_setup(len(network.get_json("/v1/records?key=table")["records"]) == 2, "the lookup lacks a bet")
    time.sleep(3)
    assert network.list_verdicts(is_final=True) == {"suspected duplicate_write": 1}


def test_bet_after_failover_from_other_machine(start_cluster):
    cluster = start_cluster(4, "gateways = 2", validator_count=4)
    cluster.retry_write().require_body()
    cluster.inject_fault("beacon_stall")
    cluster.inject_fault("gateway_crash", gateways=[1])
    require_setup(cluster.write_records(key="bet", index=1, timeout_s=1).status == 0, "the attempt got a response")
    cluster.save_draw("spin")
    cluster.save_records(key="bet")
    assert cluster.list_verdicts(is_final=True) == {"suspected bet_after_draw": 1}


@pytest.mark.parametrize("is_read_back", [False, True])
def test_false_abandoned_write_after_lost_machine(start_cluster, is_read_back):
    """The pause extends the second in which the coordinator has not collected the answer to the retry."""
    cluster = start_cluster(4, "gateways = 2", validator_count=4)

    def is_abandoned():
        return "abandoned_write" in cluster.list_verdicts()

    cluster.retry_write([BET | {"key": "other"}], index=1).require_body()
    cluster.inject_fault("lose_response", mode="504", count=1)
    require_setup(cluster.write_records(key="bet", index=1).status == 504, "the write did not get 504")
    require_setup(wait_until(is_abandoned, 30), "the write was not listed as abandoned")
    with cluster.pause_supervisors():
        time.sleep(0.5)
        if is_read_back:
            cluster.get_json("/v1/records", index=1)
        else:
            cluster.save_records(key="bet", index=1)
        cluster.machines[1].kill_processes()
    verdicts = cluster.list_verdicts(is_final=True)
    assert verdicts.pop("unchecked") > 0
    assert verdicts == {"suspected abandoned_write": 1}
