"""A gateway stays within the bound that its README states, with the largest bodies of the smallest records."""

import contextlib
import socket

import pytest

from harness.conditions import map_concurrently, require_setup
from harness.connections import build_write_head, parse_address
from harness.processes import read_memory_mib

MEMORY_BOUND_MIB = 1_126
BODY = b'{"records":[' + b",".join([b'{"kind":"b","data":1}'] * 760_000) + b"]}"


def send_write(network, timeout_s):
    """Returns the status, or 0 if the client has left before."""
    with contextlib.suppress(OSError), socket.create_connection(parse_address(network.get_url()), 60) as client:
        client.sendall(build_write_head(BODY) + BODY)
        client.settimeout(timeout_s)
        return int(client.recv(4096)[9:12] or 0)
    return 0


def test_abandoned_large_writes_stay_within_the_bound_during_an_outage(network):
    network.inject_fault("pause", validators="all")
    statuses = []
    for timeout_s in [0.1, 0.1, 3, 0.1, 3, 3]:
        statuses += map_concurrently(lambda _, timeout_s=timeout_s: send_write(network, timeout_s), range(8))
    require_setup(set(statuses) <= {0, 429}, f"a write got another status: {statuses}")
    assert read_memory_mib(network.get_pid(), "VmHWM") <= MEMORY_BOUND_MIB


@pytest.mark.parametrize(
    ("version", "headers"),
    [
        ("1.1", ""),
        ("1.1", "Connection: close\r\n"),
        ("1.0", ""),
        pytest.param("1.1", "X-Padding: 1\r\n" * 32, marks=pytest.mark.open_bug("a waiting draw takes")),
    ],
    ids=["keep-alive", "close", "http-1.0", "many-headers"],
)
def test_waiting_draws_fit_beside_the_writes(stack, network, version, headers):
    """The writes leave 390 MiB of the bound, which is 16 KiB for each of 25,000 connections."""
    connection_count = 3_000
    network.inject_fault("beacon_stall")
    request = f"GET /v1/draws/{network.save_draw('draw')}?wait=30s HTTP/{version}\r\nHost: localhost\r\n{headers}\r\n"
    # The first requests fill the heap's free pages.
    sizes_mib = []
    for _ in range(2):
        for _ in range(connection_count):
            stack.enter_context(socket.create_connection(parse_address(network.get_url()), 60)).sendall(
                request.encode()
            )
        network.save_records()
        sizes_mib.append(read_memory_mib(network.get_pid(), "RssAnon"))
    size_kib = (sizes_mib[1] - sizes_mib[0]) * 1_024 / connection_count
    assert size_kib <= 16, f"a waiting draw takes {size_kib} KiB"
