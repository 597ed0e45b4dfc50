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


@pytest.mark.parametrize(
    "has_view_changes",
    [False, pytest.param(True, marks=pytest.mark.open_bug("no write was refused", is_intermittent=True))],
)
def test_backlog_is_limited_by_the_commit_rate(start_network, has_view_changes):
    """64 clients keep at most 64 MB queued, of which the validators commit 8 MiB in 0.6 s."""
    network = start_network("" if has_view_changes else "epoch_length = 1000")
    saved_receipt = network.save_records(key="saved")
    fault_id = network.inject_fault("delay", validators="all", delay="300ms")
    data, indexes, responses = base64.b85encode(os.urandom(800_000)).decode(), itertools.count(), {}
    if not has_view_changes:
        # The new delay may fail a view. The delivery window then reopens with commits 1.2 s apart, whose backlog is
        # exempt like that of an outage. These writes reopen it, and are too few for an overload.
        map_concurrently(network.save_values, [[data] * 2] * 10)
    earlier_count = 1 if has_view_changes else 21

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
    assert position == earlier_count + saved_count, "a refused write was saved"
    assert refusals, "no write was refused"
    assert any("wait for their commit" in detail for detail in refusals), refusals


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
