"""A write gets the same answers and faults through any gateway, and each refusal is true."""

import json
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.conditions import require_setup, wait_until
from harness.connections import build_write_head, open_connection, parse_address, read_message
from harness.processes import send_signal
from harness.records import BET, build_bet, build_draw

ON_DEMAND = 'gateways = 2\nbeacon_mode = "on_demand"\n'


def start_write(stack, network, records, key, index):
    """Sends a write, and returns the stream of its response."""
    body = json.dumps({"records": records}, separators=(",", ":")).encode()
    connection = stack.enter_context(socket.create_connection(parse_address(network.get_url(index=index)), 90))
    connection.sendall(build_write_head(body, f"Idempotency-Key: {key}\r\n") + body)
    return stack.enter_context(connection.makefile("rb"))


def read_response(stream):
    head, body = read_message(stream).split(b"\r\n\r\n", 1)
    return int(head[9:12]), json.loads(body)


def wait_for_attempts(network, attempt_count):
    def count_attempts():
        return sum("write" in entry for entry in network.list_events("request"))

    require_setup(wait_until(lambda: count_attempts() >= attempt_count, 60), "the gateway has not read the writes")


def read_memory_mib(pid, field):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) >> 10 for line in lines if line.startswith(field))


def send_draw_until_receipt(network, index):
    """Keeps its key, and takes a new round after each 422. Returns the statuses and the receipt."""
    statuses = []
    while statuses[-1:] != [200]:
        assert len(statuses) < 20, f"{statuses=}"
        if statuses[-1:] in ([], [422]):
            record = build_draw("hand", network.get_status(index=index)["next_draw_round"])
        response = network.write_records([record], "hand", index=index)
        statuses.append(response.status)
    return statuses, response.body


@pytest.mark.parametrize("index", [0, 1])
def test_refused_draw_does_not_use_up_faults(start_network, index):
    network = start_network(ON_DEMAND)
    network.inject_fault("expire_round", mode="refuse", count=1)
    network.inject_fault("lose_response", mode="504", status=503, count=1)
    network.inject_fault("withhold_round", count=1)
    statuses, receipt = send_draw_until_receipt(network, index)
    assert statuses[0] == 422
    assert [status for status in statuses if status != 422] == [504, 503, 200]
    assert network.get_draw(receipt["first_position"], wait_s=2, index=index)["status"] == "pending"


@pytest.mark.parametrize("index", [0, 1])
def test_invalid_records_under_a_saved_key_are_a_reused_key(start_network, index):
    network = start_network("gateways = 2")
    receipt = network.save_records(key="saved")
    response = network.write_records([{"kind": ""}], "saved", index=index)
    assert (response.status, response.body.get("receipt")) == (422, receipt)
    assert network.write_records([{"kind": ""}], "new", index=index).status == 400


@pytest.mark.parametrize("gateway_count", [1, 2])
def test_reused_key_is_refused_only_after_the_commit_of_its_first_write(stack, start_network, gateway_count):
    network = start_network(f"gateways = {gateway_count}")
    network.save_records()
    fault_id = network.inject_fault("pause", validators=[0, 1])
    first_stream = start_write(stack, network, [build_bet("first")], "claim", 0)
    wait_for_attempts(network, 2)
    second_stream = start_write(stack, network, [build_bet("second")], "claim", gateway_count - 1)
    wait_for_attempts(network, 3)
    network.end_fault(fault_id)
    (_, receipt), (status, problem) = read_response(first_stream), read_response(second_stream)
    assert (status, problem.get("receipt")) == (422, receipt)


def test_key_lookup_shares_the_timeout_of_the_write(start_network):
    network = start_network("gateways = 2")
    network.inject_fault("refuse_write", key="other")
    network.inject_fault("pause", validators=[0, 1])
    network.inject_fault("gateway_crash", gateways=[0])
    assert network.write_records(key="bet", index=1, timeout_s=55).status == 504


def test_retry_of_a_saved_key_overtakes_waiting_writes_and_a_full_queue(stack, start_network):
    network = start_network("gateways = 2")
    records = [build_bet("x" * 900_000)]
    receipt = network.save_records(records, "saved", index=1)
    network.inject_fault("pause", validators=[0, 1])
    # Each is a request to the holder by itself, because it fills a batch.
    for write_index in range(260):
        start_write(stack, network, [build_bet("x" * 530_000)] * 2, f"waiting-{write_index}", 1)
    assert network.write_records(records, "saved", index=1) == (200, receipt)
    for record_count in 16, 4, 1:
        unkeyed_records = [build_bet("x" * 800_000)] * record_count
        for _ in range(60):
            if network.write_records(unkeyed_records, index=1, timeout_s=0.2).status == 429:
                break
    assert network.write_records(records, "saved", index=1) == (200, receipt)


@pytest.mark.parametrize("index", [0, 1])
def test_retries_of_a_waiting_write_share_its_memory(start_network, index):
    network = start_network("gateways = 2")
    network.save_records(key="first", index=index)
    fault_id = network.inject_fault("pause", validators=[0, 1])
    records = [build_bet("x" * 1_000_000)] * 8
    statuses = {network.write_records(records, "large", index=index, timeout_s=0.25).status for _ in range(60)}
    assert statuses == {0}
    pid = network.get_pid(index=index)
    assert wait_until(lambda: read_memory_mib(pid, "VmRSS") < 300, 40), "each retry has kept its records"
    network.end_fault(fault_id)
    assert network.save_records(records, "large", index=index)["first_position"] == 1


def test_forwarded_small_records_count_with_their_memory(start_network):
    network = start_network("gateways = 2")
    network.save_records(key="first", index=1)
    network.inject_fault("pause", validators=[0, 1])
    network.inject_fault("gateway_crash", gateways=[0])
    body = json.dumps({"records": [{"kind": "b", "data": 0}] * 100_000}, separators=(",", ":")).encode()
    for write_index in range(130):
        network.call_node("/v1/records", body, index=1, headers={"Idempotency-Key": str(write_index)}, timeout_s=0.2)
    assert read_memory_mib(network.get_pid(index=1), "VmHWM") < 1_100


def test_draw_that_a_leader_has_seen_is_not_refused_after_a_takeover(start_network):
    """Gateway 0 loses the lease with an uncommitted draw, which then is older than the margin of the retry window."""
    network = start_network('gateways = 2\nbeacon_period = "1s"\nretain = "64MiB"\nretry_window = "4s"\n')
    network.save_records(key="first")
    record = build_draw("hand", network.get_status()["next_draw_round"] + 1)
    pause_id = network.inject_fault("pause", validators="all")
    with ThreadPoolExecutor() as executor:
        future = executor.submit(network.write_records, [record], "hand", timeout_s=120)
        wait_for_attempts(network, 2)
        send_signal([network.get_pid()], signal.SIGSTOP)
        try:
            # The restart discards the batch in the leader's socket.
            crash_id = network.inject_fault("crash", validators="all")
            network.end_fault(pause_id)
            network.end_fault(crash_id)
            network.retry_write([BET], index=1).require_body()
            time.sleep(2)
        finally:
            send_signal([network.get_pid()], signal.SIGCONT)
        assert future.result().status in (200, 504)


@pytest.mark.parametrize("index", [0, 1])
def test_draw_that_the_holder_refuses_withholds_no_round(start_network, index):
    network = start_network(f'{ON_DEMAND}retain = "64MiB"\nretry_window = "1m"\n')
    network.save_records(key="first")
    network.inject_fault("withhold_round", key="selected")
    record = build_draw("refused", network.get_status(index=index)["next_draw_round"]) | {"key": "selected"}
    # Only the holder checks the age.
    headers = {"Idempotency-Key": "refused", "Wildgate-Retry-Age": "3600000"}
    response = network.call_node("/v1/records", {"records": [record]}, index=index, headers=headers)
    require_setup(response.body.get("code") == "retry_window_expired", f"the draw got {response}")
    receipt = network.save_records([build_draw("other", record["draw"]["round"])], "other")
    assert network.get_draw(receipt["first_position"], wait_s=20)["status"] == "ready"


def test_replaced_holder_does_not_take_a_saved_key_for_a_new_one(stack, start_network):
    """A 400 tells the SDKs that no record is saved under the key. Gateway 0 reads the write before the lease fence."""
    network = start_network("gateways = 2")
    network.save_records(key="before")
    connection, pids = stack.enter_context(open_connection(network.get_url())), [network.get_pid()]
    connection.request("GET", "/v1/status")
    connection.getresponse().read()
    send_signal(pids, signal.SIGSTOP)
    try:
        receipt = network.save_records(key="saved", index=1)
        body = json.dumps({"records": [{"kind": ""}]}).encode()
        connection.sock.sendall(build_write_head(body, "Idempotency-Key: saved\r\n") + body)
    finally:
        send_signal(pids, signal.SIGCONT)
    status, problem = read_response(stack.enter_context(connection.sock.makefile("rb")))
    assert (status, problem.get("receipt")) in [(422, receipt), (503, None)]
