"""Findings do not depend on the machine of the gateway that gets a request."""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.conditions import require_setup, wait_until
from harness.processes import list_process_tree, send_signal
from harness.records import BET, MAX_ARRIVAL_ERROR_S, build_draw


def read_memory_files(pid):
    """Returns their joined content, which includes a gateway's event log."""
    content = b""
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if str(path.readlink()).startswith("/memfd:wildgate"):
                with path.open("rb") as file:
                    content += file.read(1 << 20)
    return content


def test_late_bet_passes_on_lagging_remote_gateway(start_cluster):
    """Only the report of the commit dates the draw more exactly than the clocks' offset is known."""
    cluster = start_cluster(4, "gateways = 3", validator_count=4)
    for index in range(3):
        cluster.retry_write(index=index).require_body()
    cluster.inject_fault("beacon_stall")
    pid = cluster.get_state()["gateways"][2]["pid"]
    cluster.save_draw("spin")
    assert b'{"CommitReported":' in read_memory_files(pid), "the receipt preceded the report of the commit to gateway 2"
    time.sleep(MAX_ARRIVAL_ERROR_S)
    cluster.save_records(index=2)
    finding_counts = cluster.call_control("/v1/findings").require_body()["finding_counts"]
    assert finding_counts == {"bet_after_draw": 1}, "the late bet has no finding"


def get_finding_counts(cluster):
    return cluster.call_control("/v1/findings").require_body()["finding_counts"]


def test_read_that_waits_for_other_messages_counts_as_served(start_cluster):
    """The response to the wait for the draw is due after 1 s, behind a message of another write to a paused machine."""
    cluster = start_cluster(4, validator_count=4)
    cluster.inject_fault("beacon_stall")
    cluster.retry_write([BET | {"key": "other"}]).require_body()
    cluster.save_records([BET | {"key": "other"}], key="other")
    cluster.inject_fault("lose_response", mode="504", count=1)
    draw = build_draw("spin", cluster.get_status()["next_draw_round"] + 1)
    # Without an inquiry about the lost write, its lookup sends no message of its own.
    with cluster.pause_supervisors(), ThreadPoolExecutor(1) as executor:
        require_setup(cluster.write_records([draw], key="draw").status == 504, "the write did not get 504")
        cluster.machines[3].signal_processes(signal.SIGSTOP)
        try:
            read = executor.submit(cluster.call_node, "/v1/draws/2?wait=1s", timeout_s=1.3)
            time.sleep(0.7)
            require_setup(cluster.write_records(key="other").status == 422, "the reused key was not refused")
            require_setup(read.result().status == 0, "the read was not delayed")
        finally:
            cluster.machines[3].signal_processes(signal.SIGCONT)
    assert wait_until(lambda: "abandoned_write" in get_finding_counts(cluster), 20)


def test_waiting_receipt_of_lost_machine_counts_as_served(start_cluster):
    cluster = start_cluster(4, "gateways = 2", validator_count=4)
    cluster.retry_write(index=1).require_body()
    cluster.inject_fault("lose_response", mode="504", count=1)
    require_setup(cluster.write_records(key="bet", index=1).status == 504, "the write did not get 504")
    require_setup(wait_until(lambda: get_finding_counts(cluster), 30), "the write was not listed as abandoned")
    # The receipt waits for 1 s, which a scan of /proc can outlast.
    pids = list_process_tree(cluster.machines[1].launcher.pid)
    cluster.machines[3].signal_processes(signal.SIGSTOP)
    try:
        with ThreadPoolExecutor(1) as executor:
            retry = executor.submit(cluster.write_records, key="bet", index=1)
            time.sleep(0.3)
            send_signal(pids, signal.SIGKILL)
            cluster.machines[1].kill_processes()
            require_setup(retry.result().status == 0, "the retry got a response")
    finally:
        cluster.machines[3].signal_processes(signal.SIGCONT)
    cluster.retry_write().require_body()
    assert wait_until(lambda: "duplicate_write" in get_finding_counts(cluster), 30)
