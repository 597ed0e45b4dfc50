"""What reads cost, and that they keep up with writes on a busy core."""

import contextlib
import json
import os
import random
import re
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.conditions import require_setup, wait_until
from harness.connections import open_connection
from harness.processes import start_process
from harness.records import build_bet, build_draw


def test_lookup_on_a_validator_fetches_no_whole_batch(network):
    values = [os.urandom(200).hex() for _ in range(1_000)]
    receipt = network.save_records([build_bet(value) for value in values])
    network.wait_for_height(receipt["height"], "validators", range(4))
    for validator_index, index in enumerate((0, 31, 500, 997)):
        path = f"/v1/records?from={receipt['first_position'] + index}&limit=3"
        page = network.get_json(path, role="validators", index=validator_index)
        assert [record["data"] for record in page["records"]] == values[index : index + 3]
    metrics = network.call_node("/metrics").require_body()
    byte_count = int(re.search(r'message_bytes_sent_total{name="payload_response"} (\d+)', metrics)[1])
    assert byte_count < 20_000, f"4 lookups of 3 records fetched {byte_count} bytes"


def record_event_times(url, event_times):
    """Sets the arrival time of each record of kind `first`, by its `data`, until the gateway stops."""
    with contextlib.suppress(OSError), open_connection(url, 120) as connection:
        connection.request("GET", "/v1/records/stream?kind=first")
        response = connection.getresponse()
        while line := response.readline():
            if line.startswith(b"data:"):
                event_times[json.loads(line[5:])["data"]] = time.monotonic()


def test_busy_core_starves_gateway_streams(stack, start_network):
    """The app takes about half of the only core. Gateway 0 fetches the two thirds of the log that others write."""
    request_interval_s, request_count, max_delay_s = 0.02, 1_000, 5
    pinning = ("taskset", "--cpu-list", str(min(os.sched_getaffinity(0))))
    network = start_network("gateways = 3", validator_count=100, prefix=pinning)
    for _ in range(2):
        stack.enter_context(start_process(*pinning, sys.executable, "-c", "while True: pass"))
    generator, event_times = random.Random(1), {}
    bets = [json.dumps(build_bet(generator.randbytes(50).hex().ljust(250, "x"))) for _ in range(20_000)]
    threading.Thread(target=record_event_times, args=(network.get_url(), event_times), daemon=True).start()

    def save_request(index):
        records = [json.dumps({"kind": "first", "data": index}), *bets[index % 100 * 200 :][:199]]
        body = f'{{"records":[{",".join(records)}]}}'.encode()
        network.call_node("/v1/records", body, index=index % 3).require_body()
        return time.monotonic()

    def measure_outcome_delay():
        """The seconds for which gateway 0 lacks an outcome that its writer shows."""
        time.sleep(request_count * request_interval_s / 2)
        draw = build_draw("a", network.get_status(index=1)["next_draw_round"] + 1)
        position = network.save_records([draw], index=1)["first_position"]
        require_setup(network.get_draw(position, 40, index=1)["status"] == "ready", "the draw is pending")
        ready_time = time.monotonic()
        network.wait_for_draw(position, 40, "ready")
        return time.monotonic() - ready_time

    with ThreadPoolExecutor(500) as executor:
        outcome_delay, start_time, writes = executor.submit(measure_outcome_delay), time.monotonic(), []
        for index in range(request_count):
            time.sleep(max(0, start_time + index * request_interval_s - time.monotonic()))
            writes.append(executor.submit(save_request, index))
    receipt_times = [write.result() for write in writes]
    require_setup(wait_until(lambda: len(event_times) == request_count, 60), "the stream has ended")
    delay_s = max(event_times[index] - receipt_time for index, receipt_time in enumerate(receipt_times))
    assert delay_s < max_delay_s, f"an event came {delay_s:.1f} s after its receipt"
    assert outcome_delay.result() < max_delay_s


@pytest.mark.parametrize(
    ("fault", "role", "index"),
    [
        ({"fault_type": "lag_reads", "gateways": [1], "delay": "10s"}, "gateways", 1),
        ({"fault_type": "partition", "validators": [3]}, "validators", 3),
    ],
    ids=["gateway", "validator"],
)
def test_descending_page_from_a_lagging_node_has_no_gap(start_network, fault, role, index):
    network = start_network("gateways = 2")
    network.wait_for_height(network.save_records([build_bet(value) for value in range(10)])["height"], role, [index])
    fault_id = network.inject_fault(**fault)
    network.save_values(range(10, 20))
    first_page = network.get_json("/v1/records?order=desc&limit=5")
    path = f"/v1/records?order=desc&from={first_page['next_position']}"

    response = network.call_node(path, role=role, index=index)
    assert response.status == 503 or response.body["records"][0]["data"] == 14, response.body
    network.end_fault(fault_id)
    page = network.get_json(path, role=role, index=index)
    assert [record["data"] for record in first_page["records"] + page["records"]] == list(range(19, -1, -1))
