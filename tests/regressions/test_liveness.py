"""Commits continue, or soon resume, while an honest quorum is connected."""

import base64
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.conditions import SetupError, require_setup, wait_until
from harness.records import build_bet

# A turn without a backoff lasts about 50 ms, so a longer interval can miss the same leader in every rotation.
LEADER_POLL_INTERVAL_S = 0.005


def count_log_bytes(network):
    return sum(path.stat().st_size for path in network.directory.glob("validators/*/chain.log"))


def test_oversized_sync_segment(start_network):
    network = start_network("allow_forced_draws = true")
    receipt = network.save_records([build_bet(1)], "first")
    crash_id = network.inject_fault("crash", validators=[3])
    for _ in range(600):
        network.force_draw("table/7", list(range(10_000))).require_body()
    network.end_fault(crash_id)
    network.restart_gateway(disk="wipe")

    def read_logs():
        return network.read_values(timeout_s=3), network.read_values(timeout_s=3, role="validators", index=3)

    assert wait_until(lambda: read_logs() == ([1], [1]), 40), read_logs()
    assert network.write_records([build_bet(1)], "first") == (200, receipt)


def test_forced_outcomes_depose_honest_leaders(start_network):
    network = start_network("seed = 1\nallow_forced_draws = true\nepoch_length = 1000", validator_count=100)
    first_attempt = network.get_status()["view"]["attempt"]
    with ThreadPoolExecutor(151) as executor:
        for index in range(150):
            executor.submit(network.force_draw, f"table/{index % 2}", [1] * 8_000)
        time.sleep(0.5)
        write = executor.submit(network.write_records)
        wait_until(lambda: write.done() or count_log_bytes(network) > 4 << 30, 40, 0.2)
        view_change_count = network.get_status()["view"]["attempt"] - first_attempt
        network.stop_nodes()
    assert view_change_count <= 7


@pytest.mark.parametrize("delay", ["3s", "5s"])
def test_partition_with_delay_stalls_commits(network, delay):
    network.save_records()
    network.inject_fault("partition", validators=[0])
    network.inject_fault("delay", validators=[1], delay=delay)
    assert network.measure_write(150) <= 150


def test_status_request_backlog_stalls_commits(start_network):
    network, validators = start_network(validator_count=100), list(range(34))
    network.save_records()
    delay_id = network.inject_fault("delay", validators=validators, delay="3m")
    network.end_fault(network.inject_fault("crash", validators=validators))
    time.sleep(150)
    network.end_fault(delay_id)
    assert network.measure_write(60) <= 10


def pause_leader_in_its_turn(network, min_index):
    """Returns the id of a `pause` of a leader whose view cannot end without it."""
    for _ in range(6):
        # In an old epoch, the gateway may hold the leader's timeout from an earlier probe.
        epoch = network.get_status()["view"]["epoch"]
        wait_until(lambda epoch=epoch: network.write_records() and network.get_status()["view"]["epoch"] > epoch, 10)
        time.sleep(0.3)
        leader = network.get_status()["leader"]
        pause_id = network.inject_fault("pause", validators=[leader])
        network.write_records(timeout_s=2)
        if leader >= min_index and network.get_status()["leader"] == leader:
            return pause_id
        network.end_fault(pause_id)
    raise SetupError("each paused leader lost its turn")


def test_paused_leader_timeout_backlog_stalls_commits(start_network):
    network = start_network(validator_count=100)
    network.inject_fault("crash", validators=list(range(33)))
    network.retry_write().require_body()
    pause_id = pause_leader_in_its_turn(network, min_index=33)
    time.sleep(150)
    network.end_fault(pause_id)
    assert network.measure_write(40) <= 8


def test_partition_grows_logs_without_commits(start_network):
    network, payload_size = start_network("seed = 1"), 780_000
    network.inject_fault("partition", validators=[0, 1])
    record = build_bet(base64.b64encode(os.urandom(payload_size)).decode())
    require_setup(network.write_records([record], timeout_s=1).status == 0, "the write did not wait for a quorum")
    time.sleep(30)
    first_copy_count = count_log_bytes(network) // payload_size
    time.sleep(30)
    second_copy_count = count_log_bytes(network) // payload_size

    assert second_copy_count <= max(40, first_copy_count + 4), "the logs grow without a commit"
    network.heal_faults()
    assert network.write_records().status == 200


def observe_leader_order(network, is_complete):
    """Returns the leader of each attempt modulo 10, from the views of 10 validators that have no quorum."""
    leaders = {}
    network.write_records(timeout_s=1)

    def record_leader():
        status = network.get_status()
        leaders[status["view"]["attempt"] % 10] = status["leader"]
        return len(leaders) == 10 and is_complete(status["view"]["attempt"])

    require_setup(wait_until(record_leader, 60, LEADER_POLL_INTERVAL_S), f"the schedule is incomplete: {leaders}")
    return leaders


def wait_for_leader(network, indexes):
    is_leading = wait_until(lambda: network.get_status()["leader"] in indexes, 60, LEADER_POLL_INTERVAL_S)
    require_setup(is_leading, f"none of {indexes} leads")


def test_faulty_leaders_use_backoff_after_partition(start_network):
    """Three consecutive leaders answer probes late and do not lead. A split of over 30 s ends at the first's turn."""
    network = start_network("seed = 1", validator_count=10)
    split_id, end_time = network.inject_fault("partition", validators=list(range(5))), time.monotonic() + 31
    leaders = observe_leader_order(network, lambda _: time.monotonic() > end_time)
    faulty = [leaders[1], leaders[2], leaders[3]]
    network.inject_fault("partition", validators=faulty, one_way=True)
    network.inject_fault("delay", validators=faulty, delay="150ms")
    time.sleep(8)
    wait_for_leader(network, [leaders[0]])
    wait_for_leader(network, [leaders[1]])
    network.end_fault(split_id)
    assert network.measure_write(60) <= 3, "the first receipt is late"


def test_stale_probe_reply_delays_recovery(start_network):
    """While one validator is paused, the stale replies of three consecutive faulty leaders complete each probe."""
    network = start_network("seed = 1", validator_count=10)
    split_id = network.inject_fault("partition", validators=list(range(5)))
    leaders = observe_leader_order(network, lambda attempt: attempt >= 18)
    attempt = network.get_status()["view"]["attempt"]
    faulty = [leaders[(attempt + offset) % 10] for offset in (1, 2, 3)]
    pause_id = network.inject_fault("pause", validators=[leaders[(attempt + 8) % 10]])
    network.inject_fault("delay", validators=faulty, delay="3s")
    network.inject_fault("partition", validators=faulty, one_way=True)
    network.end_fault(split_id)
    wait_for_leader(network, faulty)
    network.end_fault(pause_id)
    assert network.measure_write(60) <= 3, "the first receipt is late"
