"""The default network on one core, under more small writes than it can save."""

import os
import subprocess
import time

import pytest

from harness.conditions import map_concurrently
from harness.processes import start_process

pytestmark = pytest.mark.benchmark


@pytest.fixture
def network(start_network):
    return start_network(validator_count=100, prefix=["taskset", "-c", str(min(os.sched_getaffinity(0)))])


def offer_load(network, rate):
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[1:]))
    arguments = ["bench", "--data-dir", network.directory, "--rate", rate, "--duration", "60s"]
    return start_process("taskset", "-c", cores, network.binary, *arguments, stderr=subprocess.DEVNULL)


def measure_goodput(network, rate):
    """Returns the saved records per second."""
    with offer_load(network, rate):
        time.sleep(4)
        start_count, start_time = network.get_status()["record_count"], time.monotonic()
        time.sleep(8)
        goodput = (network.get_status()["record_count"] - start_count) / (time.monotonic() - start_time)
    network.retry_write().require_body()
    return round(goodput)


@pytest.mark.open_bug("the refusals lower the goodput", is_intermittent=True)
def test_refusals_lower_goodput(network):
    goodputs = [measure_goodput(network, rate) for rate in (20_000, 40_000, 80_000, 300_000)]
    assert goodputs[-1] >= 0.9 * max(goodputs), f"the refusals lower the goodput: {goodputs}"


@pytest.mark.open_bug("a validator's read fails", is_intermittent=True)
def test_saturated_core_starves_validator_reads(network):
    def read_page(index):
        path = f"/v1/records?from={first_position + 1_000 * index}&limit=10000"
        return network.call_node(path, role="validators", index=index, timeout_s=3).status

    with offer_load(network, 120_000):
        time.sleep(6)
        first_position = network.get_status()["record_count"] // 2
        statuses = map_concurrently(read_page, range(40))
    assert set(statuses) == {200}, f"a validator's read fails: {statuses}"
