"""An overloaded gateway refuses new writes with 429 long before its queue is full, and takes them again afterwards."""

import base64
import itertools
import json
import os
import selectors
import socket
import time

import pytest

from harness.conditions import map_concurrently, repeat_in_background, wait_until
from harness.connections import build_write_head, parse_address, read_message
from harness.records import build_bet


def test_backlog_is_limited_by_the_commit_rate(network):
    """64 clients keep at most 64 MB queued, of which the validators commit 8 MiB in 0.6 s."""
    saved_receipt = network.save_records(key="saved")
    fault_id = network.inject_fault("delay", validators="all", delay="300ms")
    data, indexes, responses = base64.b85encode(os.urandom(800_000)).decode(), itertools.count(), {}

    def write_record():
        key = str(next(indexes))
        responses[key] = network.write_records([build_bet(data) | {"key": key}], key, timeout_s=120)
        if responses[key].status == 429:
            assert network.save_records(key="saved") == saved_receipt, "a retry was refused"

    with repeat_in_background(write_record, 0.2, thread_count=64):
        wait_until(lambda: any(response.status == 429 for response in list(responses.values())), 30)
    network.end_fault(fault_id)

    refusals = [response.body["detail"] for response in responses.values() if response.status == 429]
    assert {response.status for response in responses.values()} - {429} == {200}
    saved_count = len(responses) - len(refusals)
    position = network.save_records([build_bet(data)])["first_position"]
    assert position == 1 + saved_count, "a refused write was saved"
    assert refusals, "no write was refused"
    assert any("wait for their commit" in detail for detail in refusals), refusals


@pytest.mark.parametrize("delay_ms", [10, 280, 700])
def test_sustained_load_is_not_refused_when_commits_slow_down(start_network, delay_ms):
    """8 MB/s are offered while the commit latency rises to about 7 times the delay. The window holds 16 s of them."""
    fault = '[[faults]]\ntype = "delay"\nvalidators = "all"\ndelay = "{}ms"\nat = "{}s"\nduration = "{}s"\n'
    steps = [fault.format(delay_ms * step // 4, 2 * step, 2 if step < 4 else 600) for step in range(1, 5)]
    network, data, responses = start_network("".join(steps)), "x" * 400_000, []

    def write_record(index):
        time.sleep(index / 20)
        responses.append(network.write_records([build_bet(data)], str(index), timeout_s=120))

    map_concurrently(write_record, range(500))

    assert [response.body for response in responses if response.status == 429] == []
    assert network.get_status()["record_count"] == sum(response.status == 200 for response in responses) == 500


def test_requests_that_wait_for_the_parser_are_refused(stack, start_network):
    """Each body is invalid only at its end, so it costs the time to parse it and leaves no backlog."""
    network = start_network(prefix=["taskset", "-c", str(min(os.sched_getaffinity(0)))])
    body = json.dumps({"records": [{"kind": "b", "data": 0}] * 4_000 + [{}]}).encode()
    request, selector = build_write_head(body) + body, stack.enter_context(selectors.DefaultSelector())
    for _ in range(800):
        client = stack.enter_context(socket.create_connection(parse_address(network.get_url()), 60))
        selector.register(client, selectors.EVENT_READ, stack.enter_context(client.makefile("rb")))
        client.sendall(request)

    refusal, deadline = b"", time.monotonic() + 30
    while selector.get_map():
        for key, _ in selector.select():
            response = read_message(key.data)
            assert response[9:12] in (b"400", b"429"), response
            refusal = response if response[9:12] == b"429" else refusal
            if refusal or time.monotonic() > deadline:
                selector.unregister(key.fileobj)
            else:
                key.fileobj.sendall(request)

    assert b"faster than it parses" in refusal
    assert b"\r\nretry-after: 1\r\n" in refusal
    assert network.write_records([build_bet("x" * 1_000_000)]).status == 200
