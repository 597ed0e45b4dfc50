"""Memory and CPU time that grow with an outage, with retries or with the log."""

import base64
import os
import time

import pytest

from harness.conditions import map_concurrently, wait_until
from harness.injection import inject_into_calls
from harness.processes import read_memory_mib, read_stat_fields
from harness.records import build_bet, build_draw

# In the result of `read_stat_fields`.
USER_TIME_INDEX = 11
HEARTBEAT = {"kind": "heartbeat", "key": "server", "data": "up"}


def abandon_writes(network, records, write_count, key=None):
    """Sends the requests at once, and closes their connections without a response."""
    map_concurrently(lambda _: network.write_records(records, key, timeout_s=1.5), range(write_count))


@pytest.mark.needs("root", "strace")
def test_gateway_memory_during_fsync_stall(start_network):
    """The gateway keeps 256 MiB for its disk, and the test offers up to twice as much."""
    network, bet = start_network("data_shards = 2"), build_bet(base64.b64encode(os.urandom(750_000)).decode())
    with inject_into_calls(network.get_pid(), "fsync,fdatasync", "delay_enter=600s"):
        responses = (network.write_records([bet] * 4) for _ in range(180))
        refusal = next((response for response in responses if response.status == 503), None)
    assert refusal, "the gateway refused no write"
    assert "wait for its disk" in refusal.body["detail"]
    assert network.retry_write().status == 200


def test_supervisor_keeps_every_retry_of_outage(network):
    def measure_retries():
        for _ in range(3):
            abandon_writes(network, [build_bet(index) for index in range(1_000)], 100, "write")
        network.list_verdicts()
        return read_memory_mib(network.descriptor["supervisor_pid"], "RssAnon")

    network.inject_fault("pause", validators="all")
    first_mib, *_, last_mib = (measure_retries() for _ in range(3))
    assert last_mib - first_mib < 15, f"the supervisor keeps every retry: from {first_mib} to {last_mib} MiB"


def test_checker_is_quadratic_in_equal_records(network):
    def read_user_ticks():
        network.list_verdicts()
        return int(read_stat_fields(network.descriptor["supervisor_pid"])[USER_TIME_INDEX])

    def measure_records(record):
        start_ticks = read_user_ticks()
        for _ in range(100):
            network.save_records([record] * 1_000)
        return read_user_ticks() - start_ticks

    usual_ticks, fault_id = measure_records(build_bet(1)), network.inject_fault("pause", validators="all")
    for _ in range(4):
        abandon_writes(network, [HEARTBEAT], 500)
    network.end_fault(fault_id)
    network.retry_write([build_bet(0)]).require_body()
    ticks = measure_records(HEARTBEAT)
    assert ticks < 3 * usual_ticks + 20, f"each record visits every lost write: {ticks} ticks instead of {usual_ticks}"


@pytest.mark.open_bug("the first write waits for the whole log")
def test_wiped_gateway_fetches_log_before_write(network):
    """The log has about 16 MB."""
    for index in range(40):
        network.save_records([build_bet(os.urandom(400_000).hex())], str(index))
    network.restart_gateway(disk="wipe")
    network.retry_write().require_body()
    byte_count = sum(path.stat().st_size for path in (network.directory / "gateways/0").iterdir())
    assert byte_count < 8_000_000, f"the first write waits for the whole log: {byte_count} bytes"


def save_draws(network, indexes):
    """Saves draws whose ids and keys are `indexes`, and waits until the checker has seen their outcomes."""
    for start in range(indexes.start, indexes.stop, 5_000):
        round_number = network.get_status()["next_draw_round"]
        ids = map(str, range(start, min(start + 5_000, indexes.stop)))
        receipt = network.save_records([build_draw(id_, round_number, id_) for id_ in ids], query="?allow_late=true")
    network.wait_for_draw(receipt["first_position"], 30, "ready")
    return network.list_verdicts()


def test_supervisor_memory_grows_with_draws(start_network):
    def measure_memory():
        # The checker's state expires with its next entry.
        network.save_records()
        time.sleep(1)
        return read_memory_mib(network.descriptor["supervisor_pid"], "RssAnon")

    network = start_network('beacon_period = "1s"')
    save_draws(network, range(100_000))
    # The supervisor trims its heap every 10 s.
    max_mib = min(measure_memory() for _ in range(15)) + 8
    save_draws(network, range(100_000, 1_100_000))
    assert wait_until(lambda: measure_memory() < max_mib, 90), f"{measure_memory()} MiB exceed {max_mib=}"


def test_checker_forgets_old_draws(start_network):
    network = start_network('beacon_period = "1s"\nretain = "10GB"')
    save_draws(network, range(1_000_000))
    assert "repeated_draw_id" in save_draws(network, range(1)), "the repeated id is not proven"
