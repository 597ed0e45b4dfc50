"""A bet is judged as of its arrival, also if a paused gateway or its connection makes it wait.

A sleep here is the distance between two events that the kernel's timer must resolve.
"""

import contextlib
import json
import os
import signal
import socket
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.conditions import repeat_in_background, require_setup, wait_until
from harness.connections import format_headers, open_connection, read_message
from harness.processes import send_signal
from harness.records import BET, MAX_ARRIVAL_ERROR_S, build_draw
from harness.verdicts import get_verdicts

# After a suspension, a gateway takes its input as possibly that old for up to 0.5 s.
MAX_RECOVERY_S = 1


def list_bets(network):
    """Returns the requests with a bet in the trace, including pipelined ones that wait for their turn."""
    writes = [entry for entry in network.list_events("request") if "write" in entry]
    return [entry for entry in writes if any(record["kind"] == "bet" for record in entry["write"]["records"])]


def wait_for_bets(network, count):
    require_setup(wait_until(lambda: len(list_bets(network)) >= count, 30), f"the trace lacks {count} bets")


def encode_bet_request(run, is_chunked, key="table", padding_bytes=0):
    return encode_write_request(run, [BET | {"key": key}], is_chunked, padding_bytes)


def encode_write_request(run, records, is_chunked=False, padding_bytes=0, idempotency_key=None):
    body = json.dumps({"records": records}, separators=(",", ":")) + " " * padding_bytes
    framing = {"Transfer-Encoding": "chunked"} if is_chunked else {"Content-Length": len(body)}
    headers = run.build_headers("write_token") | {"Host": "localhost"} | framing
    headers |= {"Idempotency-Key": idempotency_key} if idempotency_key else {}
    head = "POST /v1/records HTTP/1.1\r\n" + format_headers(headers)
    # Without its extension, the chunk would bypass hyper, as a small body with a length does.
    return (head + "\r\n" + (f"{len(body):x};a\r\n{body}\r\n0\r\n\r\n" if is_chunked else body)).encode()


def read_receipts(connection, receipt_count):
    content = b""
    while content.count(b"first_position") < receipt_count:
        content += require_setup(connection.sock.recv(4096), f"the connection was closed after {content}")


@contextlib.contextmanager
def pause_nodes(run, role, indices):
    pids = [run.get_pid(role, index) for index in indices]
    send_signal(pids, signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(pids, signal.SIGCONT)


def test_false_bet_after_draw_on_lagging_gateway(start_run):
    run = start_run('gateways = 3\nbeacon_period = "1s"')
    for hand_index in range(5):
        run.wait_for_draw(run.save_draw(f"spin {hand_index}"), 30, "ready")
        run.save_records(index=2)
    run.assert_no_finding()


def send_late_bet_to_paused_gateway(run, gateway_index, key, delay_s):
    """The bet follows the receipt of its draw by `delay_s`."""
    with open_connection(run.get_url(index=gateway_index)) as connection:
        with pause_nodes(run, "gateways", [gateway_index]):
            run.save_draw("spin", key=key)
            time.sleep(delay_s)
            connection.send(encode_bet_request(run, False, key))
            time.sleep(0.03)
        read_receipts(connection, 1)


def test_late_bet_passes_on_lagging_gateway(start_run):
    run = start_run("gateways = 3")
    run.inject_fault("beacon_stall")
    send_late_bet_to_paused_gateway(run, 2, "table", MAX_ARRIVAL_ERROR_S)
    assert get_verdicts(run.finish_run()) == {"bet_after_draw": 1}


def test_bet_within_a_timer_tick_of_its_draw_is_proven_or_suspected(start_run):
    """Its level depends on the phase of the kernel's timer."""
    run = start_run("gateways = 2")
    run.inject_fault("beacon_stall")
    for key in map(str, range(40)):
        send_late_bet_to_paused_gateway(run, 1, key, 0)
    verdicts = get_verdicts(run.finish_run())
    assert verdicts.get("bet_after_draw", 0) + verdicts.get("suspected bet_after_draw", 0) == 40


def test_crash_hides_uncompared_bet(start_network):
    network = start_network('gateways = 2\nbeacon_mode = "on_demand"')
    network.inject_fault("beacon_stall")
    with open_connection(network.get_url(index=1)) as connection:
        with pause_nodes(network, "gateways", [1]):
            for key in [*map(str, range(60)), "table"]:
                network.save_draw("spin", key=key)
            time.sleep(MAX_ARRIVAL_ERROR_S)
            connection.send(encode_write_request(network, [BET]))
        read_receipts(connection, 1)
        send_signal([network.get_pid(index=1)], signal.SIGKILL)
    network.wait_for_events("gap_start", cause="crash")
    # If the crash precedes the first heartbeat after the pause, an earlier attempt may have died in a socket.
    assert network.list_verdicts(is_final=True) in ({"bet_after_draw": 1}, {"suspected bet_after_draw": 1})


def send_bets_to_paused_gateway(run, pipelined_bytes=b""):
    run.inject_fault("beacon_stall")
    for key in map(str, range(4)):
        with open_connection(run.get_url(index=2)) as connection:
            send_signal([run.get_pid(index=2)], signal.SIGSTOP)
            try:
                body = json.dumps({"records": [BET | {"key": key}]})
                connection.request("POST", "/v1/records", body, run.build_headers("write_token"))
                time.sleep(0.3)
                run.save_draw("spin", key=key)
                if pipelined_bytes:
                    time.sleep(0.3)
                    connection.sock.sendall(pipelined_bytes)
            finally:
                os.kill(run.get_pid(index=2), signal.SIGCONT)
            require_setup(connection.getresponse().status == 200, "the bet got no receipt")


def test_false_bet_after_draw_on_paused_gateway(start_run):
    run = start_run("gateways = 3")
    send_bets_to_paused_gateway(run)
    run.assert_no_finding()


def test_pipelined_request_hides_arrival_of_bet(start_run):
    run = start_run("gateways = 3")
    send_bets_to_paused_gateway(run, b"GET /v1/status HTTP/1.1\r\n")
    run.assert_no_finding("bet_after_draw")


@pytest.mark.parametrize("is_chunked", [False, True])
@pytest.mark.parametrize("is_late", [False, True])
def test_pipelined_bets_follow_the_start_of_a_pause(start_run, is_chunked, is_late):
    run = start_run("gateways = 2")
    run.inject_fault("beacon_stall")
    with open_connection(run.get_url(index=1)) as connection:
        connection.connect()
        if is_late:
            run.save_draw("spin")
            time.sleep(MAX_RECOVERY_S)
        send_signal([run.get_pid(index=1)], signal.SIGSTOP)
        try:
            time.sleep(0.1)
            connection.sock.sendall(2 * encode_bet_request(run, is_chunked))
            if not is_late:
                run.save_draw("spin")
            time.sleep(0.3)
            connection.sock.sendall(b"GET /v1/status HTTP/1.1\r\n")
        finally:
            os.kill(run.get_pid(index=1), signal.SIGCONT)
        read_receipts(connection, 2)
    # The last request hides when the bets arrived within the pause.
    assert get_verdicts(run.finish_run()) == {"bet_after_draw" if is_late else "suspected bet_after_draw": 1}


@pytest.mark.parametrize("is_chunked", [False, True])
def test_false_bet_after_draw_behind_held_write(run, is_chunked):
    run.inject_fault("beacon_stall")
    hold_id = run.inject_fault("hold_write", kind="bet", count=1, delay="20s")
    with open_connection(run.get_url()) as connection:
        connection.send(3 * encode_bet_request(run, is_chunked))
        wait_for_bets(run, 1)
        run.save_draw("spin")
        run.end_fault(hold_id)
        read_receipts(connection, 3)
    run.assert_no_finding()


def get_verdicts_behind_chunked_write(run, is_late, later_bytes, is_chunked, padding_bytes, delay_s):
    """A late bet follows the receipt of its draw by `delay_s`."""
    run.inject_fault("beacon_stall")
    hold_id = run.inject_fault("hold_write", kind="bet", count=1, delay="20s")
    with open_connection(run.get_url()) as connection:
        # A held bet would explain an equal one.
        connection.send(encode_bet_request(run, True, "other"))
        wait_for_bets(run, 1)
        if is_late:
            run.save_draw("spin")
            time.sleep(delay_s)
        connection.send(encode_bet_request(run, is_chunked, padding_bytes=padding_bytes))
        time.sleep(1)
        if not is_late:
            run.save_draw("spin")
            time.sleep(0.1)
        connection.send(later_bytes)
        run.end_fault(hold_id)
        read_receipts(connection, 2)
    return get_verdicts(run.finish_run())


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("later_bytes", [b"", b"GET /"])
@pytest.mark.parametrize(
    ("is_chunked", "padding_bytes"), [(False, 0), (True, 0), (False, 50_000)], ids=["plain", "chunked", "large"]
)
def test_pipelined_request_hides_bet_behind_chunked_write(run, is_late, later_bytes, is_chunked, padding_bytes):
    verdicts = get_verdicts_behind_chunked_write(run, is_late, later_bytes, is_chunked, padding_bytes, 0.1)
    # The end of a large bet waits in the socket, which has only the time of its last byte.
    timely_verdicts = {"suspected bet_after_draw": 1} if padding_bytes and later_bytes else {}
    # A large bet may be as old as the gateway's last wait for a core, which may have begun before the draw.
    late_verdicts = [{"bet_after_draw": 1}] + [{"suspected bet_after_draw": 1}] * bool(padding_bytes)
    assert verdicts in (late_verdicts if is_late else [timely_verdicts])


@pytest.mark.parametrize("later_bytes", [b"", b"GET /"])
def test_large_bet_behind_chunked_write_is_proven_late_after_any_suspension(run, later_bytes):
    verdicts = get_verdicts_behind_chunked_write(run, True, later_bytes, False, 50_000, MAX_RECOVERY_S)
    assert verdicts == {"bet_after_draw": 1}


@pytest.mark.parametrize("is_late", [False, True])
def test_pipelined_request_hides_bet_behind_waiting_read(run, is_late):
    run.inject_fault("beacon_stall")
    position = run.save_draw("other", key="other")
    headers = format_headers(run.build_headers("write_token"))
    with open_connection(run.get_url()) as connection:
        connection.send(f"GET /v1/draws/{position}?wait=5s HTTP/1.1\r\nHost: localhost\r\n{headers}\r\n".encode())
        run.wait_for_events("request", target=f"/v1/draws/{position}?wait=5s")
        if is_late:
            run.save_draw("spin")
            time.sleep(MAX_ARRIVAL_ERROR_S)
        connection.send(encode_bet_request(run, False))
        wait_for_bets(run, 1)
        if not is_late:
            run.save_draw("spin")
        time.sleep(0.1)
        connection.send(b"GET /")
        read_receipts(connection, 1)
    verdicts = get_verdicts(run.finish_run())
    # The awaited draw may have become overdue during the read.
    verdicts.pop("suspected abandoned_draw", None)
    assert verdicts == ({"bet_after_draw": 1} if is_late else {})


@pytest.mark.parametrize("is_chunked", [False, True])
@pytest.mark.parametrize("is_late", [False, True])
def test_pause_hides_arrival_of_single_bet(start_run, is_chunked, is_late):
    run = start_run("gateways = 2")
    run.inject_fault("beacon_stall")
    with open_connection(run.get_url(index=1)) as connection:
        connection.connect()
        send_signal([run.get_pid(index=1)], signal.SIGSTOP)
        try:
            time.sleep(0.1)
            if is_late:
                run.save_draw("spin")
                time.sleep(0.1)
            connection.send(encode_bet_request(run, is_chunked))
            time.sleep(0.1)
            if not is_late:
                run.save_draw("spin")
        finally:
            os.kill(run.get_pid(index=1), signal.SIGCONT)
        read_receipts(connection, 1)
    assert get_verdicts(run.finish_run()) == ({"bet_after_draw": 1} if is_late else {})


@pytest.mark.parametrize(("padding_bytes", "later_bytes"), [(40_000, b""), (0, b"GET /")], ids=["large", "pipelined"])
def test_false_bet_after_ready_draw_on_paused_gateway(start_run, padding_bytes, later_bytes):
    run = start_run("gateways = 3")
    for key in map(str, range(4)):
        with open_connection(run.get_url(index=2)) as connection:
            connection.connect()
            time.sleep(1.3)
            position = run.save_draw(key, key=key)
            time.sleep(0.02)
            with pause_nodes(run, "gateways", [2]):
                run.wait_for_draw(position, 30, "ready")
                time.sleep(0.5)
                connection.send(encode_bet_request(run, False, key, padding_bytes) + later_bytes)
                time.sleep(0.3)
            read_receipts(connection, 1)
    run.assert_no_finding("bet_after_draw")


def test_throttled_gateway_hides_late_bet(start_run):
    run = start_run("gateways = 2")
    run.inject_fault("beacon_stall")

    def throttle_gateway():
        with pause_nodes(run, "gateways", [1]):
            time.sleep(0.06)

    with repeat_in_background(throttle_gateway, 0.04), open_connection(run.get_url(index=1)) as connection:
        time.sleep(1)
        run.save_draw("spin")
        time.sleep(3)
        connection.send(encode_bet_request(run, False, padding_bytes=40_000))
        read_receipts(connection, 1)
    assert get_verdicts(run.finish_run()) == {"bet_after_draw": 1}


@pytest.mark.parametrize("is_connected", [False, True])
@pytest.mark.parametrize(("padding_bytes", "later_bytes"), [(40_000, b""), (0, b"GET /")], ids=["large", "pipelined"])
def test_pause_hides_late_bet(start_run, is_connected, padding_bytes, later_bytes):
    run = start_run("gateways = 2")
    run.inject_fault("beacon_stall")
    with open_connection(run.get_url(index=1)) as connection:
        if is_connected:
            connection.connect()
        with pause_nodes(run, "gateways", [1]):
            time.sleep(0.1)
            run.save_draw("spin")
            time.sleep(0.3)
            connection.send(encode_bet_request(run, False, padding_bytes=padding_bytes) + later_bytes)
            time.sleep(0.1)
        read_receipts(connection, 1)
    # Only the handshake of a new connection shows that the bet has not arrived at the start of the pause.
    assert get_verdicts(run.finish_run()) == {"suspected bet_after_draw" if is_connected else "bet_after_draw": 1}


@pytest.mark.parametrize("padding_bytes", [0, 1_000_000])
def test_false_bet_after_draw_on_paused_single_gateway(run, padding_bytes):
    """The paused validators keep the gateway from saving the draw before its own pause."""
    run.retry_write([BET | {"key": "warmup"}]).require_body()
    run.inject_fault("beacon_stall")
    for key in map(str, range(20)):
        with (
            open_connection(run.get_url()) as draw,
            open_connection(run.get_url()) as bet,
            ThreadPoolExecutor() as pool,
        ):
            record = build_draw(key, run.get_status()["next_draw_round"], key=key)
            with contextlib.ExitStack() as gateway_pause:
                with pause_nodes(run, "validators", range(4)):
                    draw.send(encode_write_request(run, [record]))
                    time.sleep(0.05)
                    gateway_pause.enter_context(pause_nodes(run, "gateways", [0]))
                    time.sleep(0.05)
                bet.connect()
                pool.submit(bet.send, encode_bet_request(run, False, key, padding_bytes))
                time.sleep(0.3)
            read_receipts(bet, 1)
            with draw.sock.makefile("rb") as stream:
                require_setup(read_message(stream), "the draw got no response")
    run.assert_no_finding(*["bet_after_draw"] * bool(padding_bytes))


def test_old_burst_hides_late_bet(run):
    run.inject_fault("beacon_stall")
    event = {"kind": "chat", "data": {}}
    with open_connection(run.get_url()) as connection:
        # The burst fills the connection's buffer only if its first write has to wait for its receipt.
        with pause_nodes(run, "validators", range(4)):
            connection.send(4 * encode_write_request(run, [event], padding_bytes=12_000))
            run.wait_for_events("gap_start", cause="unread_bytes")
        requests = []
        with connection.sock.makefile("rb") as stream:

            def replace_request():
                require_setup(b"first_position" in read_message(stream), "a write got no receipt")
                connection.send(requests.pop() if requests else encode_write_request(run, [event]))

            with repeat_in_background(replace_request):
                time.sleep(2)
                draw_height = run.get_json(f"/v1/records?from={run.save_draw('spin')}")["records"][0]["height"]
                time.sleep(3)
                requests.append(encode_bet_request(run, False))
                require_setup(wait_until(lambda: not requests, 60), "the bet was not sent")
            for _ in range(4):
                read_message(stream)
    [draw_commit, *_], bet = run.list_events("commit", height=draw_height), list_bets(run)[0]
    assert bet["time_us"] - bet["max_age_us"] > draw_commit["time_us"]
    verdicts = get_verdicts(run.finish_run())
    assert verdicts in ({"bet_after_draw": 1}, {"suspected bet_after_draw": 1})
    # The gateway has read every byte of the burst before the draw, so the trace lacks no attempt.
    assert "bet_after_draw" in verdicts, "the late bet is only suspected"


def send_burst(run, connection, last_bytes=b""):
    """Fills the connection's buffer, and reads the receipts of the complete writes."""
    with pause_nodes(run, "validators", range(4)):
        connection.send(
            4 * encode_write_request(run, [{"kind": "chat", "data": {}}], padding_bytes=12_000) + last_bytes
        )
        run.wait_for_events("gap_start", cause="unread_bytes")
    read_receipts(connection, 4)


@pytest.mark.parametrize("is_closed", [False, True])
def test_served_burst_hides_no_late_bet_on_another_connection(run, is_closed):
    run.inject_fault("beacon_stall")
    with open_connection(run.get_url()) as connection:
        send_burst(run, connection)
        if is_closed:
            connection.sock.shutdown(socket.SHUT_WR)
        gap_count = len(run.list_events("gap_start", cause="unread_bytes"))
        assert wait_until(lambda: len(run.list_events("gap_revocation")) == gap_count, 30), "a gap is not revoked"
        run.save_draw("spin")
        time.sleep(MAX_RECOVERY_S)
        run.save_records()
        assert get_verdicts(run.finish_run()) == {"bet_after_draw": 1}


def test_burst_that_is_reset_within_a_timely_bet_proves_no_retry_late(run):
    run.inject_fault("beacon_stall")
    with open_connection(run.get_url()) as connection:
        request = encode_write_request(run, [BET], idempotency_key="bet")
        send_burst(run, connection, request[:-2])
        # The read of this byte empties the socket.
        connection.send(request[-2:-1])
        run.wait_for_events("gap_end", cause="unread_bytes")
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    run.save_draw("spin")
    time.sleep(MAX_RECOVERY_S)
    run.save_records(key="bet")
    assert get_verdicts(run.finish_run()) == {"suspected bet_after_draw": 1}


def send_bet_behind_held_write(run, connection, is_chunked, is_late):
    connection.send(encode_write_request(run, [BET | {"key": "other"}], is_chunked, idempotency_key="first"))
    wait_for_bets(run, 1)
    if is_late:
        run.save_draw("spin")
        time.sleep(0.1)
    connection.send(encode_write_request(run, [BET], idempotency_key="second"))
    wait_for_bets(run, 2)
    if not is_late:
        run.save_draw("spin")


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("is_chunked", [False, True])
@pytest.mark.parametrize("outcome", ["disconnect", "reset", "refusal"])
def test_false_bet_after_draw_on_retry_of_pipelined_bet(run, outcome, is_chunked, is_late):
    run.inject_fault("beacon_stall")
    hold_id = run.inject_fault("hold_write", kind="bet", count=1, delay="20s")
    if outcome == "reset":
        run.inject_fault("lose_response", mode="reset", kind="bet", count=1)
    with open_connection(run.get_url()) as connection:
        send_bet_behind_held_write(run, connection, is_chunked, is_late)
        if outcome == "refusal":
            run.inject_fault("refuse_write", kind="bet", count=1)
        if outcome != "disconnect":
            run.end_fault(hold_id)
            content = b""
            with contextlib.suppress(ConnectionResetError):
                while b"retry-after" not in content and (chunk := connection.sock.recv(4096)):
                    content += chunk
    run.wait_for_events("response", request=list_bets(run)[0]["id"])
    if outcome == "disconnect":
        run.end_fault(hold_id)
    run.save_records([BET | {"key": "other"}], "first")
    run.save_records(key="second")
    report = run.finish_run()
    assert (report["finding_counts"], report["unchecked_request_count"]) == (
        {"bet_after_draw": 1} if is_late else {},
        0,
    )


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize(("is_chunked", "retry_index"), [(False, 0), (True, 0), (False, 1)])
def test_false_bet_after_draw_on_pipelined_bet_after_crash(start_run, is_chunked, retry_index, is_late):
    run = start_run(f"gateways = {retry_index + 1}")
    run.inject_fault("beacon_stall")
    hold_id = run.inject_fault("hold_write", kind="bet", count=1, delay="20s")
    with open_connection(run.get_url()) as connection:
        send_bet_behind_held_write(run, connection, is_chunked, is_late)
        run.restart_gateway()
        run.wait_for_gateway()
    run.end_fault(hold_id)
    run.save_records([BET | {"key": "other"}], "first")
    run.save_records(key="second", index=retry_index)
    report = run.finish_run()
    assert report["finding_counts"] == ({"bet_after_draw": 1} if is_late else {})
    assert report["unchecked_request_count"] == 0


@pytest.mark.parametrize(
    ("variant", "key"),
    [
        ("close", "second"),
        ("close", None),
        ("read", "second"),
        ("chunked", "second"),
        ("chunked", None),
        ("large", "second"),
    ],
)
def test_false_bet_after_draw_on_other_forms_of_pipelined_bet(run, variant, key):
    run.inject_fault("beacon_stall")
    hold_id = run.inject_fault("hold_write", kind="bet", count=1, delay="20s")
    request = encode_write_request(run, [BET], variant == "chunked", 70_000 * (variant == "large"), key)
    if variant == "close":
        request = request.replace(b"\r\n", b"\r\nConnection: close\r\n", 1)
    if variant == "read":
        request = b"GET /v1/status HTTP/1.1\r\nHost: localhost\r\n\r\n" + request
    with open_connection(run.get_url()) as connection:
        connection.send(encode_write_request(run, [BET | {"key": "other"}], idempotency_key="first") + request)
        wait_for_bets(run, 1 if variant == "large" else 2)
        run.save_draw("spin")
    # The FIN follows the unread end of a large request.
    if variant != "large":
        run.wait_for_events("response", delivery="lost")
    run.end_fault(hold_id)
    run.save_records([BET | {"key": "other"}], "first")
    run.save_records(key=key)
    # The gateway never reads the end of the large attempt, and an equal bet without a key may be a second stake.
    assert get_verdicts(run.finish_run()) == ({"suspected bet_after_draw": 1} if variant == "large" or not key else {})


def test_retry_overtakes_pipelined_bet(run):
    run.inject_fault("beacon_stall")
    hold_id = run.inject_fault("hold_write", kind="bet", count=1, delay="20s")
    with open_connection(run.get_url()) as connection:
        send_bet_behind_held_write(run, connection, is_chunked=False, is_late=False)
        run.save_records(key="second")
        run.end_fault(hold_id)
        read_receipts(connection, 2)
    assert get_verdicts(run.finish_run()) == {}, "the timely bet has a finding"


def test_false_bet_after_draw_on_retry_to_paused_gateway(stack, start_run):
    """A first byte makes each retry's socket ready before that of the first attempt, so the gateway reads it first."""
    run = start_run("gateways = 2")
    run.inject_fault("beacon_stall")
    requests = {key: encode_write_request(run, [BET | {"key": key}], idempotency_key=key) for key in "abcdefgh"}
    retries = {key: stack.enter_context(open_connection(run.get_url(index=1))) for key in requests}
    pid = run.get_pid(index=1)
    send_signal([pid], signal.SIGSTOP)
    try:
        time.sleep(0.3)
        for key, request in requests.items():
            retries[key].send(request[:1])
        for request in requests.values():
            stack.enter_context(open_connection(run.get_url(index=1))).send(request)
        time.sleep(0.3)
        for key in requests:
            run.save_draw("spin", key=key)
        time.sleep(0.3)
        for key, request in requests.items():
            retries[key].send(request[1:])
    finally:
        send_signal([pid], signal.SIGCONT)
    for connection in retries.values():
        read_receipts(connection, 1)
    run.assert_no_finding()


def test_refused_retry_overtakes_pipelined_bet(run):
    run.inject_fault("beacon_stall")
    position = run.save_draw("other", key="other")
    headers = format_headers(run.build_headers("write_token") | {"Host": "localhost"})
    with open_connection(run.get_url()) as connection:
        read_request = f"GET /v1/draws/{position}?wait=5s HTTP/1.1\r\n{headers}\r\n".encode()
        connection.send(read_request + encode_write_request(run, [BET], idempotency_key="bet"))
        time.sleep(0.3)
        run.save_draw("spin")
        time.sleep(0.3)
        run.inject_fault("refuse_write", kind="bet", count=1)
        require_setup(run.write_records(key="bet").status == 429, "the retry was not refused")
        read_receipts(connection, 1)
    run.assert_no_finding("abandoned_draw")


def test_timely_bets_hide_late_bet(start_run):
    run = start_run("gateways = 2")
    run.inject_fault("beacon_stall")
    for key in map(str, range(4)):
        with open_connection(run.get_url(index=1)) as connection:
            with pause_nodes(run, "gateways", [1]):
                connection.send(encode_write_request(run, [BET | {"key": key, "data": index} for index in range(120)]))
                time.sleep(0.1)
                run.save_draw(key, key=key)
                time.sleep(0.1)
            read_receipts(connection, 1)
        time.sleep(0.05)
        run.save_records([BET | {"key": key}], index=1)
        time.sleep(1.3)
    report = run.finish_run()
    assert report["finding_counts"] == {"bet_after_draw": 4}
    assert [len(finding["positions"]) for finding in report["findings"]] == [2] * 4


GVISOR_APP = """
import http.client, json, os, signal, sys, time
from wildgate import Network

with Network.start(scenario=sys.argv[1]) as network:
    gateway = network.read_descriptor()["gateways"][1]
    connection = http.client.HTTPConnection(gateway["url"].removeprefix("http://"), timeout=30)
    os.kill(gateway["pid"], signal.SIGSTOP)
    try:
        time.sleep(0.1)
        connection.request("POST", "/v1/records", json.dumps({"records": [{"kind": "bet", "key": "t", "data": {}}]}))
        time.sleep(0.5)
        deal = {"kind": "deal", "key": "t", "data": {}}
        network.client.submit_draw(deal, "1", {"type": "shuffle", "size": 5, "count": 5})
        time.sleep(0.5)
    finally:
        os.kill(gateway["pid"], signal.SIGCONT)
    assert connection.getresponse().status == 200
    print(json.dumps([finding["name"] for finding in network.list_findings()]))
"""


@pytest.mark.needs("root", "runsc")
def test_timely_bet_is_not_proven_late_without_tcp_times(tmp_path):
    """gVisor reports 0 for every time of `TCP_INFO`."""
    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text('validators = 4\ngateways = 2\n[[faults]]\ntype = "beacon_stall"\n')
    sandbox = ["runsc", "--root", tmp_path / "runsc", "--ignore-cgroups", "--network=none", "do"]
    command = [*sandbox, sys.executable, "-c", GVISOR_APP, scenario_path]
    result = subprocess.run(command, capture_output=True, text=True, timeout=200, check=False)
    require_setup(result.returncode == 0, result.stderr)
    assert json.loads(result.stdout) == []
