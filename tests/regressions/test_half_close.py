"""A client that closes only its sending side gets its response, and one that disconnects gets none counted."""

import contextlib
import http.client
import itertools
import json
import signal
import socket
import socketserver
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.conditions import map_concurrently, require_setup, wait_until
from harness.connections import build_write_head, format_headers, parse_address, run_server
from harness.processes import send_signal
from harness.records import BET, build_bet, build_draw

# hyper serves a request with the second one, and the plain decoder a small one without.
HEADER_VARIANTS = ["", "Connection: close\r\n"]


@pytest.fixture(params=["local", pytest.param("remote", marks=pytest.mark.needs("root", "ip"))])
def located_network(request, start_network, start_cluster):
    """A remote gateway is in another network namespace, where it cannot inspect the client's socket."""
    if request.param == "local":
        return start_network()
    return start_cluster(1, validator_count=4, has_namespaces=True)


def format_write_headers(network):
    return format_headers(network.build_headers("write_token"))


def encode_write(record):
    """In the form of `Network.write_records`, since records are compared byte for byte."""
    return json.dumps({"records": [record]}, separators=(",", ":")).encode()


def send_write(network, record=BET, headers="", url=None):
    body = encode_write(record)
    headers += format_write_headers(network)
    connection = socket.create_connection(parse_address(url or network.get_url()), 35)
    connection.sendall(build_write_head(body, headers) + body)
    return connection


def encode_read(target):
    return f"GET {target} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode()


def send_read(url, target):
    connection = socket.create_connection(parse_address(url), 35)
    connection.sendall(encode_read(target))
    return connection


def send_with_half_close(url, request):
    connection = socket.create_connection(parse_address(url), 35)
    # The FIN is in the request's last segment, so no scheduling delay separates them.
    connection.sendall(request, socket.MSG_MORE)
    connection.shutdown(socket.SHUT_WR)
    return connection


def send_half_closed_write(network, record, key):
    body = encode_write(record)
    head = build_write_head(body, f"Idempotency-Key: {key}\r\n{format_write_headers(network)}")
    return send_with_half_close(network.get_url(), head + body)


def read_event(connection):
    """Returns the data of a stream's first event, and leaves `connection` open."""
    with http.client.HTTPResponse(connection) as response:
        response.begin()
        data = next(line for line in response if line.startswith(b"data:")).removeprefix(b"data:")
        assert response.readline() == b"\n", "the event is incomplete"
        return json.loads(data)


def read_json(connection):
    with connection, http.client.HTTPResponse(connection) as response:
        response.begin()
        assert response.status == 200
        return json.load(response)


def has_finding(network, name="duplicate_write"):
    return name in network.list_verdicts()


def wait_for_suspicion(network, name):
    """Returns whether `name` is suspected, and nothing is proven or unchecked."""
    return wait_until(lambda: network.list_verdicts() == {f"suspected {name}": 1}, 30)


@contextlib.contextmanager
def pause_gateway(network):
    pid = network.get_state()["gateways"][0]["pid"]
    send_signal([pid], signal.SIGSTOP)
    try:
        time.sleep(0.3)
        yield
    finally:
        send_signal([pid], signal.SIGCONT)


def list_socket_rows(pid):
    return [line.split() for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]]


def list_connection_inodes(pid, port):
    """Of the established connections that the process `pid` has accepted on `port`."""
    rows = list_socket_rows(pid)
    return {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{port:04X}") and row[3] == "01"}


def list_half_closed_addresses(port):
    """The local addresses of the sockets that have queued their FIN for `port`: FIN_WAIT1 and FIN_WAIT2."""
    return {row[1] for row in list_socket_rows("self") if row[2].endswith(f":{port:04X}") and row[3] in ("04", "05")}


def list_descriptor_targets(pid):
    targets = set()
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            targets.add(str(path.readlink()))
    return targets


def run_half_closing_proxy(url):
    """Like `docker-proxy`, it forwards each EOF as a half-close, and closes once both directions have ended."""

    def copy_bytes(source, target):
        with contextlib.suppress(OSError):
            while chunk := source.recv(32_768):
                target.sendall(chunk)
            target.shutdown(socket.SHUT_WR)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection(parse_address(url)) as upstream, ThreadPoolExecutor(1) as executor:
                upstream.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
                executor.submit(copy_bytes, self.request, upstream)
                copy_bytes(upstream, self.request)

    return run_server(Handler)


def test_half_closed_write_gets_no_receipt(network):
    with send_write(network) as connection:
        connection.shutdown(socket.SHUT_WR)
        assert connection.recv(4096).startswith(b"HTTP/1.1 200"), "the write got no receipt"


@pytest.mark.parametrize("headers", HEADER_VARIANTS)
def test_late_half_close_gets_no_receipt(located_network, headers):
    """The receipt may have been delivered, so an equal write is no proven duplicate."""
    located_network.inject_fault("pause", validators="all")
    connection = send_write(located_network, headers=headers)
    time.sleep(0.5)
    connection.shutdown(socket.SHUT_WR)
    located_network.heal_faults()
    assert read_json(connection)["first_position"] == 0
    assert read_json(send_write(located_network))["first_position"] == 1
    assert wait_for_suspicion(located_network, "duplicate_write")


@pytest.mark.parametrize("headers", HEADER_VARIANTS)
def test_late_half_close_waits_for_a_held_write(located_network, headers):
    """The receipt is due long after the last probe."""
    located_network.inject_fault("hold_write", delay="3s")
    connection = send_write(located_network, headers=headers)
    time.sleep(0.5)
    connection.shutdown(socket.SHUT_WR)
    assert read_json(connection)["first_position"] == 0


def test_late_half_close_drops_pipelined_responses(located_network):
    located_network.save_records([build_bet("x" * 1_000)] * 200)
    headers, body = format_write_headers(located_network), encode_write(BET)
    page, status = (
        f"GET {target} HTTP/1.1\r\nHost: localhost\r\n{headers}\r\n".encode()
        for target in ["/v1/records?limit=200", "/v1/status"]
    )
    write = build_write_head(body, headers) + body

    def count_responses(requests):
        with socket.create_connection(parse_address(located_network.get_url()), 35) as connection:
            for request in [page, *requests]:
                connection.sendall(request)
                time.sleep(0.7)
            connection.shutdown(socket.SHUT_WR)
            time.sleep(1)
            with connection.makefile("rb") as responses:
                text = responses.read()
        return text.count(b"HTTP/1.1 200"), text.count(b"x" * 1_000)

    sequences = list(itertools.product([page, status, write], repeat=2))
    expected = [(3, 200 * (1 + requests.count(page))) for requests in sequences]
    assert list(map_concurrently(count_responses, sequences)) == expected


def test_half_closed_writes_wait_through_an_outage(located_network):
    located_network.inject_fault("pause", validators="all", duration="2s")
    connections = []
    for headers in HEADER_VARIANTS:
        for record in BET, build_bet("x" * 500_000):
            connections.append(send_write(located_network, record, headers))
            connections[-1].shutdown(socket.SHUT_WR)
    assert {read_json(connection)["first_position"] for connection in connections} == {0, 1, 2, 3}


@pytest.mark.parametrize("headers", ["", "Expect: 100-continue\r\n"])
def test_half_close_drops_pipelined_receipt(network, headers):
    network.inject_fault("hold_write", delay="1s")
    body = encode_write(BET)
    with send_write(network, headers=headers) as connection, connection.makefile("rb") as responses:
        time.sleep(0.1)
        connection.sendall(build_write_head(body) + body)
        connection.shutdown(socket.SHUT_WR)
        assert responses.read().count(b"HTTP/1.1 200") == 2


def test_half_closed_read_gets_its_whole_page(located_network):
    located_network.save_records([build_bet("x" * 1_000)] * 1_000)
    connection = send_read(located_network.get_url(), "/v1/records")
    connection.shutdown(socket.SHUT_WR)
    time.sleep(1)
    assert len(read_json(connection)["records"]) == 1_000


def repeat_write_after_outage(network):
    network.heal_faults()
    require_setup(wait_until(lambda: network.get_status()["record_count"], 30), "the write was not saved")
    read_json(send_write(network))


@pytest.mark.parametrize("headers", HEADER_VARIANTS)
@pytest.mark.parametrize("is_proxied", [False, True])
def test_disconnect_counts_as_a_lost_receipt(stack, located_network, headers, is_proxied):
    """A direct client closes at once. A proxy forwards its client's timeout as a half-close."""
    pid, port = located_network.get_state()["gateways"][0]["pid"], parse_address(located_network.get_url())[1]
    located_network.inject_fault("pause", validators="all")
    url = stack.enter_context(run_half_closing_proxy(located_network.get_url())) if is_proxied else None
    earlier_inodes = list_connection_inodes(pid, port)
    with send_write(located_network, headers=headers, url=url):
        time.sleep(1 if is_proxied else 0.1)
        inodes = list_connection_inodes(pid, port) - earlier_inodes
    if is_proxied:
        require_setup(inodes, "the gateway has not accepted the connection")
        # Before the 504 at 30 s, which would also end the connection.
        assert wait_until(lambda: inodes - list_descriptor_targets(pid), 20), "the gateway kept the connection"
    time.sleep(1)
    repeat_write_after_outage(located_network)
    assert wait_until(lambda: has_finding(located_network), 30)


@pytest.mark.parametrize("headers", HEADER_VARIANTS)
def test_proxy_that_discards_the_receipt_hides_duplicate_write(located_network, headers):
    """Like Node's `client.pipe(upstream).pipe(client)`, it half-closes at its client's timeout, and never resets."""
    located_network.inject_fault("pause", validators="all")
    with send_write(located_network, headers=headers) as connection:
        located_network.wait_for_events("request")
        time.sleep(1)
        connection.shutdown(socket.SHUT_WR)
        located_network.wait_for_events("response", delivery="unknown")
        repeat_write_after_outage(located_network)
        assert wait_for_suspicion(located_network, "duplicate_write")


@pytest.mark.parametrize("target", [None, "/v1/records?key=table", "/v1/proofs/0"], ids=["retry", "page", "proof"])
def test_proxy_that_discards_the_response_hides_abandoned_write(located_network, target):
    located_network.lose_receipt(idempotency_key="bet")
    with pause_gateway(located_network):
        if target:
            connection = send_read(located_network.get_url(), target)
        else:
            connection = send_write(located_network, headers="Idempotency-Key: bet\r\n")
        time.sleep(1)
        connection.shutdown(socket.SHUT_WR)
    read_json(connection)
    assert wait_for_suspicion(located_network, "abandoned_write")
    located_network.save_records(key="bet")
    assert wait_until(lambda: not located_network.list_verdicts(), 30)


@pytest.mark.parametrize("is_reset", [False, True])
def test_proxy_hides_redraw(stack, network, is_reset):
    """The wait for the first draw times out behind a proxy, which may never reset its connection."""
    network.inject_fault("beacon_stall")
    position = network.save_draw("spin-1")
    url = stack.enter_context(run_half_closing_proxy(network.get_url())) if is_reset else network.get_url()
    connection = stack.enter_context(send_read(url, f"/v1/draws/{position}?wait=60s"))
    time.sleep(8)
    if is_reset:
        connection.close()
    else:
        connection.shutdown(socket.SHUT_WR)
    network.save_draw("spin-2")
    if is_reset:
        assert wait_until(lambda: has_finding(network, "redraw"), 30)
    else:
        assert wait_for_suspicion(network, "redraw")


def is_reported(network, name):
    """The finding `name` is proven only if the gateway has probed the proxy, and that has reset in time."""
    return network.list_verdicts().keys() & {name, f"suspected {name}"}


def test_short_timeout_behind_proxy_hides_duplicate_write(stack, network):
    network.inject_fault("pause", validators="all")
    with send_write(network, url=stack.enter_context(run_half_closing_proxy(network.get_url()))):
        time.sleep(0.1)
    time.sleep(1)
    repeat_write_after_outage(network)
    assert wait_until(lambda: is_reported(network, "duplicate_write"), 30), "the duplicate passed in silence"


def test_expect_continue_hides_disconnect(stack, located_network):
    located_network.inject_fault("pause", validators="all")
    body = encode_write(BET)
    url = stack.enter_context(run_half_closing_proxy(located_network.get_url()))
    with socket.create_connection(parse_address(url), 35) as connection:
        connection.sendall(build_write_head(body, "Expect: 100-continue\r\n" + format_write_headers(located_network)))
        require_setup(connection.recv(100).startswith(b"HTTP/1.1 100"), "the gateway sent no interim response")
        connection.sendall(body)
        time.sleep(1)
    time.sleep(2)
    repeat_write_after_outage(located_network)
    assert wait_until(lambda: has_finding(located_network), 30)


@pytest.mark.parametrize("headers", HEADER_VARIANTS)
@pytest.mark.parametrize("record", [BET, build_bet("other")], ids=["equal", "conflicting"])
def test_stale_retry_hides_abandoned_write(located_network, headers, record):
    """The retry times out in the socket of a paused gateway, which can answer it without a wait."""
    located_network.lose_receipt(idempotency_key="bet")
    with pause_gateway(located_network), send_write(located_network, record, f"Idempotency-Key: bet\r\n{headers}"):
        time.sleep(1)
    assert wait_until(lambda: has_finding(located_network, "abandoned_write"), 40)


def test_app_that_half_closes_with_each_request_passes(run):
    """It retries a lost write, and waits for a held one."""
    run.lose_receipt(idempotency_key="bet")
    with pause_gateway(run):
        connection = send_half_closed_write(run, BET, "bet")
        time.sleep(1.5)
    read_json(connection)
    run.inject_fault("hold_write", delay="2s")
    read_json(send_half_closed_write(run, build_bet("held"), "held"))
    run.assert_no_finding("abandoned_write")


@pytest.mark.parametrize("pause_s", [0.1, 2])
@pytest.mark.parametrize("is_proxied", [False, True])
def test_large_write_timeout_behind_proxy_hides_duplicate_write(stack, located_network, is_proxied, pause_s):
    """Flow control holds the FIN and the end of the body. Without `is_proxied`, the proxy is one that never resets."""
    network, record = located_network, build_bet("x" * 300_000)
    network.save_records()
    url = stack.enter_context(run_half_closing_proxy(network.get_url())) if is_proxied else network.get_url()
    body, port = encode_write(record), parse_address(network.get_url())[1]
    with pause_gateway(network):
        connection = stack.enter_context(socket.create_connection(parse_address(url), 35))
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
        connection.sendall(build_write_head(body, format_write_headers(network)) + body)
        time.sleep(pause_s)
        earlier_addresses = list_half_closed_addresses(port)
        if is_proxied:
            connection.close()
        else:
            connection.shutdown(socket.SHUT_WR)
        # A receipt that the gateway sends before the proxy's FIN counts as delivered.
        is_forwarded = wait_until(lambda: list_half_closed_addresses(port) - earlier_addresses, 30)
        require_setup(is_forwarded, "the proxy has not forwarded the FIN")
    require_setup(wait_until(lambda: network.get_status()["record_count"] == 2, 30), "the write was not saved")
    time.sleep(2)
    read_json(send_write(network, record))
    assert wait_until(lambda: is_reported(network, "duplicate_write"), 30), "the duplicate passed in silence"


def test_app_that_half_closes_with_a_large_write_passes(run):
    with ThreadPoolExecutor(1) as executor, pause_gateway(run):
        connection = executor.submit(send_half_closed_write, run, build_bet("x" * 300_000), "bet")
        time.sleep(2)
    read_json(connection.result())
    run.assert_no_finding("abandoned_write")


@pytest.mark.parametrize("close_delay_s", [0, 0.1])
@pytest.mark.parametrize("is_proxied", [False, True])
def test_closed_stream_hides_abandoned_write(stack, network, is_proxied, close_delay_s):
    """The app leaves after the first event. Without `is_proxied`, the proxy is one that never resets."""
    network.save_records([build_bet("first")])
    url = stack.enter_context(run_half_closing_proxy(network.get_url())) if is_proxied else network.get_url()
    connection = stack.enter_context(send_read(url, "/v1/records/stream?from=0"))
    read_event(connection)
    time.sleep(close_delay_s)
    if is_proxied:
        connection.close()
    else:
        connection.shutdown(socket.SHUT_WR)
    time.sleep(1)
    network.lose_receipt()
    assert wait_until(lambda: is_reported(network, "abandoned_write"), 30), "the lost write passed as read"


def test_half_closed_stream_hides_duplicate_write(stack, run):
    run.save_records([build_bet("first")])
    spectator = stack.enter_context(send_read(run.get_url(), "/v1/records/stream?from=0"))
    events = (line for line in stack.enter_context(spectator.makefile("rb")) if line.startswith(b"data:"))
    next(events)
    spectator.shutdown(socket.SHUT_WR)
    run.lose_receipt()
    run.save_records(key="second")
    # The gateway ends the stream instead if the FIN is over 250 ms after the request.
    next(events, None)
    report = run.finish_run()
    assert (report["finding_counts"], report["unchecked_request_count"]) == ({"duplicate_write": 1}, 0)


def test_cancelled_stream_hides_abandoned_write(stack, network):
    """The app leaves before the response, so the proxy's FIN accompanies the request."""
    network.lose_receipt()
    url = stack.enter_context(run_half_closing_proxy(network.get_url()))
    with pause_gateway(network):
        send_with_half_close(url, encode_read("/v1/records/stream?from=0")).close()
        time.sleep(1)
    assert wait_until(lambda: is_reported(network, "abandoned_write"), 30), "the lost write passed as read"


@pytest.mark.parametrize("is_split", [False, True])
def test_app_that_half_closes_with_its_stream_request_passes(run, is_split):
    if is_split:
        run.inject_fault("split_event")
    run.lose_receipt()
    with send_with_half_close(run.get_url(), encode_read("/v1/records/stream?from=0")) as connection:
        assert read_event(connection)["data"] == BET["data"]
    run.assert_no_finding("abandoned_write")


def test_app_that_half_closes_with_equal_writes_passes(run):
    """A proxy sends the same segments for a client that gives up within 20 ms, and repeats its write."""
    for amount in itertools.count():
        record, start_time = BET | {"data": amount}, time.monotonic()
        read_json(send_half_closed_write(run, record, f"bet-{amount}"))
        # Equal records are suspected after a receipt that took 1 s.
        if time.monotonic() - start_time < 0.9:
            break
    read_json(send_half_closed_write(run, record, "equal"))
    run.assert_no_finding()


def read_unconfirmed_draws(network):
    with pause_gateway(network):
        connection = send_read(network.get_url(), "/v1/draws?key=table")
        time.sleep(0.5)
        connection.shutdown(socket.SHUT_WR)
    require_setup(read_json(connection)["draws"], "the page has no draw")


def test_discarded_page_of_draws_hides_abandoned_write(network):
    network.lose_receipt([build_draw("spin-1", network.get_status()["next_draw_round"] + 100)])
    read_unconfirmed_draws(network)
    assert wait_for_suspicion(network, "abandoned_write")


def test_discarded_page_of_draws_hides_redraw(network):
    network.inject_fault("beacon_stall")
    network.save_draw("spin-1")
    time.sleep(8)
    network.save_draw("spin-2")
    read_unconfirmed_draws(network)
    assert wait_for_suspicion(network, "redraw")
