"""The HTTP server keeps its limits on memory, connections and time, and answers every error with a problem."""

import base64
import contextlib
import json
import os
import resource
import select
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.conditions import map_concurrently, repeat_in_background, require_setup, wait_until
from harness.connections import (
    build_write_head,
    format_headers,
    open_connection,
    open_unread_requests,
    parse_address,
    send_request,
)
from harness.processes import read_memory_mib
from harness.records import BET, build_bet, build_draw

TOKEN_ENVIRONMENT = {"WILDGATE_WRITE_TOKEN": "test-token"}
DESCRIPTOR_LIMIT_PREFIX = ["prlimit", "--nofile=1024"]


def test_segmented_body_memory(stack, network):
    """200 clients upload 34 MiB in total, one record per TCP segment."""
    record = b'{"kind":"bet","key":"table/7","data":{"amount_cents":250}}'
    segments = [b'{"records":[', *[record + b","] * 2_999, record + b"]}"]
    clients = [stack.enter_context(socket.create_connection(parse_address(network.get_url()), 70)) for _ in range(200)]
    for client in clients:
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for segment in [build_write_head(b"".join(segments)), *segments]:
        for client in clients:
            client.sendall(segment)
        time.sleep(0.002)

    assert {client.recv(4096)[9:12] for client in clients} == {b"200"}
    assert read_memory_mib(network.get_pid(), "VmHWM") <= 1_400


def test_abandoned_parse_memory(network):
    """Seven clients, with 111 MiB of bodies in total, repeat one write and wait 0.1 s for each response."""
    body = b'{"records":[' + b",".join([b'{"kind":"bet","data":1}'] * 690_000) + b"]}"
    request = build_write_head(body, "Idempotency-Key: a\r\n") + body

    def abandon_request():
        with contextlib.suppress(OSError), socket.create_connection(parse_address(network.get_url()), 60) as client:
            client.sendall(request)
            client.settimeout(0.1)
            client.recv(4096)

    def is_saved():
        return network.call_node("/v1/records", body, headers={"Idempotency-Key": "a"}).status == 200

    with repeat_in_background(abandon_request, thread_count=7):
        wait_until(lambda: read_memory_mib(network.get_pid(), "VmHWM") > 1_500, 20)
    assert wait_until(is_saved, 60, 1)
    assert read_memory_mib(network.get_pid(), "VmHWM") <= 1_500


def test_gateway_memory_ignores_shard_expansion(start_network):
    network = start_network("seed = 1\ndata_shards = 10", validator_count=100)
    records = [build_bet(base64.b85encode(os.urandom(838_000)).decode()) for _ in range(16)]
    body = json.dumps({"records": records}).encode()
    network.inject_fault("pause", validators="all")
    with ThreadPoolExecutor(6) as executor:
        statuses = list(executor.map(lambda _: network.call_node("/v1/records", body, timeout_s=2).status, range(60)))
    require_setup(429 in statuses, "no request got 429")
    assert read_memory_mib(network.get_pid(), "VmHWM") <= 1_434


def test_activity_route_exceeds_response_limit(stack, start_network):
    network = start_network(environment=TOKEN_ENVIRONMENT)
    network.save_records([{"kind": "replay", "data": "x" * 3_000}] * 1_000)
    network.inject_fault("refuse_write", kind="bet")
    with open_connection(network.get_url()) as connection:
        for index in range(12_000):
            body = json.dumps({"records": [BET | {"key": f"tournament/7/player/{index}"}]})
            headers = network.build_headers("write_token") | {"Idempotency-Key": os.urandom(16).hex()}
            connection.request("POST", "/v1/records", body, headers)
            connection.getresponse().read()
            time.sleep(0.0005)
    network.heal_faults()
    max_mib = read_memory_mib(network.get_pid()) + 300

    open_unread_requests(stack, network.get_url(), "/activity", 400)
    with repeat_in_background(network.write_records, 0.2):
        assert not wait_until(lambda: read_memory_mib(network.get_pid()) > max_mib, 20)


def test_long_read_filters_fill_memory(start_network):
    network = start_network('preset = "app-suite"', environment=TOKEN_ENVIRONMENT)
    pids = [network.get_pid(), network.descriptor["supervisor_pid"]]
    initial_mib, start_time = sum(map(read_memory_mib, pids)), time.monotonic()
    with open_connection(network.get_url()) as connection:
        for index in range(24_000):
            connection.request("GET", f"/v1/records?key={index}{'k' * 30_000}")
            connection.getresponse().read()
            time.sleep(max(0, start_time + index / 1_800 - time.monotonic()))
    time.sleep(5)
    assert sum(map(read_memory_mib, pids)) - initial_mib <= 200


def test_trusting_gateway_ignores_response_limit(stack, start_network):
    network = start_network("trusted_validator = 0")
    network.save_records([build_bet("x" * 1_000)] * 3_000)
    initial_mib = read_memory_mib(network.get_pid())
    open_unread_requests(stack, network.get_url(), "/v1/records?limit=3000", 2_000, interval_s=0.002)
    time.sleep(5)
    assert read_memory_mib(network.get_pid()) - initial_mib <= 300


def test_trusting_gateway_ignores_connection_limits(stack, start_network):
    network = start_network("trusted_validator = 0", prefix=DESCRIPTOR_LIMIT_PREFIX)
    open_unread_requests(stack, network.get_url(), "/v1/records/stream", 800, interval_s=0.002)
    time.sleep(5)
    assert network.call_node("/readyz", timeout_s=10).status != 0


def test_idle_connections_delay_refusal(stack, start_network):
    network = start_network(prefix=DESCRIPTOR_LIMIT_PREFIX)
    for _ in range(1_400):
        stack.enter_context(socket.create_connection(parse_address(network.get_url())))
    assert network.call_node("/v1/status", timeout_s=10).status != 0


def test_blocked_fetch_stalls_other_reads(start_network):
    """Gateway 2 fetches another writer's payload only for its readers, and the validators that have it are paused."""
    network = start_network("gateways = 3")
    network.save_records(index=0)
    network.wait_for_height(network.save_records(index=2)["height"], "gateways", [2])
    network.get_json("/v1/records?from=1", index=2)
    network.inject_fault("pause", validators="all")
    with ThreadPoolExecutor(50) as executor:
        for _ in range(50):
            executor.submit(network.call_node, "/v1/records?limit=1", index=2)
        time.sleep(0.5)
        paths = ["/v1/records?from=1", "/v1/heights?from=1&limit=1", "/v1/genesis"]
        statuses = map_concurrently(lambda path: network.call_node(path, index=2, timeout_s=3).status, paths)
        network.heal_faults()
    assert statuses == [200] * 3


def test_header_timeout_restarts_at_first_byte(network):
    def measure_connection(url):
        with socket.create_connection(parse_address(url), 80) as connection:
            start_time = time.monotonic()
            time.sleep(60)
            connection.sendall(b"G")
            with contextlib.suppress(OSError):
                connection.recv(1)
        return time.monotonic() - start_time

    urls = [*map(network.get_url, ["gateways", "validators", "operators"]), network.descriptor["control_url"]]
    assert max(map_concurrently(measure_connection, urls)) <= 135


STREAM_RECORDS = [{"kind": "bet", "key": "table/7", "data": {"amount": index}} for index in range(20_000)]


def assert_slow_stream_completes(network):
    """The client reads one event per second for 140 s, and then the rest at full speed."""
    event_count, end_time = 0, time.monotonic() + 140
    with contextlib.suppress(OSError), open_connection(network.get_url()) as connection:
        connection.request("GET", "/v1/records/stream")
        stream = connection.getresponse()
        while event_count < 20_000 and (line := stream.readline()):
            if line.startswith(b"id:"):
                event_count += 1
                time.sleep(1 if time.monotonic() < end_time else 0)
    assert event_count == 20_000, "the stream ended early"


def test_slow_reader_of_small_page_is_reset(network):
    """The page fits the sockets' buffers, and its reader takes longer than the idle timeout."""
    network.save_records([build_bet("x" * 1_000)] * 200)

    def count_records(client_options):
        connection_option, is_half_closed = client_options
        with open_connection(network.get_url()) as connection:
            headers = network.build_headers("write_token") | {"Connection": connection_option}
            connection.request("GET", "/v1/records?limit=200", headers=headers)
            if is_half_closed:
                connection.sock.shutdown(socket.SHUT_WR)
            response, body = connection.getresponse(), b""
            for _ in range(130):
                time.sleep(1)
                body += response.read(200)
            return len(json.loads(body + response.read())["records"])

    clients = [(option, is_half_closed) for option in ["keep-alive", "close"] for is_half_closed in [False, True]]
    assert list(map_concurrently(count_records, clients)) == [200] * len(clients)


@pytest.mark.needs("root", "ip")
def test_remote_slow_reader_of_page_is_reset(start_cluster):
    """One page fits the sockets' buffers and one does not. A small response may follow."""
    cluster = start_cluster(1, validator_count=4, has_namespaces=True)
    cluster.save_records([build_bet("x" * 1_000)] * 1_500)
    headers = cluster.build_headers("write_token") | {"Host": "localhost"}
    head = " HTTP/1.1\r\n" + format_headers(headers)

    def count_records(targets):
        requests = "\r\n".join(f"GET {target}{head}" for target in targets) + "Connection: close\r\n\r\n"
        with socket.create_connection(parse_address(cluster.get_url()), 35) as connection:
            connection.sendall(requests.encode())
            received, end_time = bytearray(), time.monotonic() + 150
            with contextlib.suppress(OSError):
                while chunk := connection.recv(20):
                    received += chunk
                    time.sleep(1 if time.monotonic() < end_time else 0)
            return received.count(b"x" * 1_000)

    clients = [[f"/v1/records?limit={limit}", *rest] for limit in [200, 1_500] for rest in [[], ["/v1/status"]]]
    assert list(map_concurrently(count_records, clients)) == [200, 200, 1_500, 1_500]


@pytest.mark.needs("root", "ip")
@pytest.mark.parametrize(("descriptor_limit", "client_count"), [(400, 400), (4_096, 600)])
def test_unread_remote_pages_hold_connections(stack, create_cluster, descriptor_limit, client_count):
    """Each page fits its socket. The clients take either every connection, or over 50 MB of the kernel's memory."""
    cluster = create_cluster(1, True)
    cluster.machines[0].prefix = [*cluster.machines[0].prefix, "prlimit", f"--nofile={descriptor_limit}"]
    cluster.init_network("validators = 4")
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    cluster.save_records([build_bet("x" * 1_000)] * 100)
    descriptor_directory = Path(f"/proc/{cluster.get_state()['gateways'][0]['pid']}/fd")

    def count_descriptors():
        return len(list(descriptor_directory.iterdir()))

    open_unread_requests(stack, cluster.get_url(), "/v1/records", client_count, 0.01)
    time.sleep(10)
    descriptor_count = count_descriptors()
    require_setup(descriptor_count > client_count * 3 // 4, f"the gateway has only {descriptor_count} descriptors")
    assert wait_until(lambda: count_descriptors() < descriptor_count - 50, 180, 1), "the gateway kept the connections"
    assert cluster.write_records().status == 200


def test_pipelined_slow_reader_is_reset(network):
    """A small response follows the page, from hyper or from the path of plain writes."""
    network.save_records([build_bet("x" * 1_000)] * 200)
    headers = network.build_headers("write_token") | {"Host": "127.0.0.1", "Content-Type": "application/json"}
    head = " HTTP/1.1\r\n" + format_headers(headers)
    body = json.dumps({"records": [build_bet("x")]})

    def count_responses(request):
        with open_connection(network.get_url()) as connection:
            connection.connect()
            connection.sock.sendall(f"GET /v1/records?limit=200{head}\r\n{request}".encode())
            received, end_time = b"", time.monotonic() + 130
            with contextlib.suppress(ConnectionResetError):
                while received.count(b"HTTP/1.1 200") < 2 and (chunk := connection.sock.recv(200)):
                    received += chunk
                    time.sleep(1 if time.monotonic() < end_time else 0)
            return received.count(b"HTTP/1.1 200")

    requests = [f"GET /v1/status{head}\r\n", f"POST /v1/records{head}Content-Length: {len(body)}\r\n\r\n{body}"]
    assert list(map_concurrently(count_responses, requests)) == [2, 2]


def test_reset_after_half_close_releases_the_connection(network):
    network.save_records([build_bet("x" * 1_000)] * 200)
    descriptor_directory = Path(f"/proc/{network.get_pid()}/fd")
    initial_count = len(list(descriptor_directory.iterdir()))
    with contextlib.ExitStack() as connections:
        for _ in range(100):
            connection = connections.enter_context(open_connection(network.get_url()))
            connection.request("GET", "/v1/records?limit=200", headers=network.build_headers("write_token"))
            connection.sock.shutdown(socket.SHUT_WR)
            require_setup(connection.sock.recv(1), "the request got no response")
        time.sleep(1)
    assert wait_until(lambda: len(list(descriptor_directory.iterdir())) < initial_count + 50, 15)


def test_slow_stream_reader_reset(network):
    network.save_records(STREAM_RECORDS)
    assert_slow_stream_completes(network)


@pytest.mark.parametrize(
    "is_remote",
    [
        False,
        pytest.param(
            True,
            marks=[
                pytest.mark.needs("root", "ip"),
                pytest.mark.open_bug("the stream ended early", is_intermittent=True),
            ],
        ),
    ],
)
def test_slow_stream_reader_reset_beside_unread_responses(stack, start_network, start_cluster, is_remote):
    network = start_cluster(1, validator_count=4, has_namespaces=True) if is_remote else start_network()
    network.save_records(STREAM_RECORDS)
    network.save_records([build_bet("x" * 1_000)] * 6_000)
    stalled_streams = stack.enter_context(contextlib.ExitStack())

    def is_page_shortened():
        return len(network.get_json("/v1/records?from=20000&limit=1500")["records"]) < 1_500

    def replace_stalled_streams(delay_s):
        """Only streams that start with a free budget fill it, and they are closed after 120 s."""
        time.sleep(delay_s)
        stalled_streams.close()
        require_setup(wait_until(lambda: not is_page_shortened(), 60), "pages did not grow")
        open_unread_requests(stalled_streams, network.get_url(), "/v1/records/stream?from=20000", 100)
        require_setup(wait_until(is_page_shortened, 60), "pages did not shrink")

    replace_stalled_streams(0)
    with ThreadPoolExecutor(1) as executor:
        replacement = executor.submit(replace_stalled_streams, 30)
        assert_slow_stream_completes(network)
    replacement.result()


@pytest.mark.parametrize(
    ("expected_status", "headers"),
    [
        (401, {}),
        (403, {"Authorization": "Bearer test-token", "Origin": "http://other.invalid"}),
        (421, {"Authorization": "Bearer test-token", "Wildgate-Instance": "other"}),
    ],
)
def test_access_refusal_resets_upload(start_network, expected_status, headers):
    network, body = start_network(environment=TOKEN_ENVIRONMENT), {"records": [build_bet("x" * 1_000_000)] * 8}
    assert send_request(network.get_url(), "/v1/records", body, headers).status == expected_status


def test_stalled_streams_release_the_response_budget(stack, network):
    network.save_records([build_bet("x" * 1_000)] * 6_000)

    def is_page_full():
        return len(network.get_json("/v1/records?limit=1500")["records"]) == 1_500

    open_unread_requests(stack, network.get_url(), "/v1/records/stream", 100)
    require_setup(wait_until(lambda: not is_page_full(), 60), "pages did not shrink")
    assert wait_until(is_page_full, 300, 1)


def test_stalled_stream_is_closed_after_the_idle_timeout(network):
    network.save_records(STREAM_RECORDS)
    with socket.create_connection(parse_address(network.get_url())) as connection:
        connection.sendall(b"GET /v1/records/stream HTTP/1.1\r\nHost: localhost\r\n\r\n")
        start_time = time.monotonic()
        assert wait_until(lambda: connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR), 180, 1)
    assert time.monotonic() - start_time >= 120


def test_concurrent_drand_reads_get_404(start_network):
    """The draw skips rounds 1 to 999."""
    network = start_network('beacon_mode = "on_demand"')
    network.save_records([build_draw("hand-1", 1_000)])
    require_setup(network.get_json("/v1/draws/0?wait=30s")["status"] == "ready", "the draw is pending")

    def read_status(round_number):
        return network.call_node(f"/drand/public/{round_number}").status

    with ThreadPoolExecutor(8) as executor:
        assert set(executor.map(read_status, range(1, 500))) == {200}
    assert set(map_concurrently(read_status, range(500, 1_000))) <= {200, 503}


@pytest.mark.parametrize(
    ("target", "headers", "body"),
    [
        pytest.param("GET /v1/status", f"Cookie: {'a' * 40_000}\r\n", "", id="large_cookie"),
        pytest.param("GET /v1/records?key=table 7", "", "", id="space_in_key"),
        pytest.param("POST /v1/records?allowlate=true", "", json.dumps({"records": [BET]}), id="unknown_parameter"),
    ],
)
def test_protocol_errors_have_no_problem_body(network, target, headers, body):
    request = f"{target} HTTP/1.1\r\nHost: localhost\r\n{headers}Content-Length: {len(body)}\r\n\r\n{body}"
    with socket.create_connection(parse_address(network.get_url()), 10) as connection:
        connection.sendall(request.encode())
        assert b"application/problem+json" in connection.recv(4096)


@pytest.mark.parametrize("first_byte_count", [1_000, 5_000, 12_000, 20_000, 24_000, 30_000, 32_000])
def test_header_limit_is_independent_of_packet_boundaries(network, first_byte_count):
    request = f"GET /v1/status HTTP/1.1\r\nHost: localhost\r\nCookie: {'a' * 34_000}\r\n\r\n".encode()
    with socket.create_connection(parse_address(network.get_url()), 10) as connection:
        connection.sendall(request[:first_byte_count])
        # The gateway must not answer an incomplete head within the limit.
        assert not select.select([connection], [], [], 0.1)[0]
        connection.sendall(request[first_byte_count:])
        assert connection.recv(4096).startswith(b"HTTP/1.1 431 ")


def test_supervisor_spins_without_free_descriptors(network):
    network.inject_fault("crash", validators=[0])
    pid, log_path = network.descriptor["supervisor_pid"], network.directory / "logs/supervisor.log"
    log_bytes, limits = log_path.stat().st_size, resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (0, limits[1]))
    try:
        time.sleep(3)
    finally:
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    assert log_path.stat().st_size - log_bytes < 10_000
    with socket.create_connection(parse_address(network.get_url("validators")), 30) as connection:
        assert connection.recv(1) == b""
    assert network.write_records().status == 200
