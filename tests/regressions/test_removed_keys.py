"""With `retain`, a key outlives its record, and an attempt that may have outlived its key is refused."""

import contextlib
import json
import os
import signal
import socket
import time
import uuid

import pytest

import wildgate
from harness.conditions import require_setup, wait_until
from harness.connections import build_write_head, open_connection, parse_address, read_message
from harness.processes import send_signal
from harness.records import BET, build_bet

SCENARIO = 'data_shards = 2\nretain = "20MiB"\nretry_window = "1s"\n'
BODY = json.dumps({"records": [BET]}, separators=(",", ":")).encode()


def remove_position(network, position):
    def write_until_removal():
        if not network.get_state()["retention"]["excess_cause"]:
            network.retry_write([build_bet(os.urandom(96 << 10).hex())]).require_body()
        return network.get_status()["first_position"] > position

    require_setup(wait_until(write_until_removal, 180, 0.01), f"{position=} is not removed")


def start_forgetful_network(start_network):
    """It lacks some removed keys, as once their hashes exceed their share of `retain`. So an attempt's age matters."""
    network = start_network(SCENARIO)
    remove_position(network, 0)
    network.require_command("down")
    for path in network.directory.glob("retention*/*.keys"):
        path.unlink()
    network.start_nodes()
    return network


def send_retry(network, key, headers=None, index=0):
    """Returns the first answer that ends the retries."""
    responses, headers = [], {"Idempotency-Key": key, **(headers or {})}

    def send_attempt():
        responses.append(network.call_node("/v1/records", BODY, index=index, headers=headers))
        return responses[-1].status not in (0, 429, 503, 504)

    wait_until(send_attempt, 90)
    return responses[-1]


def assert_expired(response):
    assert (response.status, response.body.get("code")) == (422, "retry_window_expired"), response


def test_no_key_is_saved_again_after_a_wipe_a_takeover_or_a_restore(tmp_path, start_network, create_network):
    network = start_network(f"gateways = 3\n{SCENARIO.replace('20MiB', '24MiB')}")
    receipt = network.save_records(key="payout")
    remove_position(network, receipt["first_position"])
    retained_receipt = send_retry(network, "retained").require_body()

    def assert_retained_key(network, index=0):
        response = send_retry(network, "retained", index=index)
        if network.get_status(index=index)["first_position"] <= retained_receipt["first_position"]:
            assert response == (200, retained_receipt)
        assert response.status == 422 or response.body == retained_receipt

    fault_id = network.inject_fault("gateway_crash")
    for path in network.directory.glob("gateways/*/idempotency.index"):
        path.unlink()
    network.end_fault(fault_id)
    assert_expired(send_retry(network, "payout"))
    assert_retained_key(network)
    network.restart_gateway(gateways=[0], disk="wipe")
    fault_id = network.inject_fault("gateway_crash", gateways=[1])
    assert_expired(send_retry(network, "payout"))
    assert_retained_key(network)
    with pytest.raises(wildgate.UnknownOutcomeError, match="saved at position 0"):
        wildgate.Client(network.get_url()).submit_records([BET], idempotency_key="payout")
    other_fault_id = network.inject_fault("gateway_crash", gateways=[0])
    assert_expired(send_retry(network, "payout", index=2))
    assert_retained_key(network, index=2)
    network.end_fault(fault_id)
    network.end_fault(other_fault_id)
    network.retry_write().require_body()
    network.require_command("snapshot", tmp_path / "snapshot")
    # A reader of format version 1 would ignore the removed keys.
    assert not (tmp_path / "snapshot").read_bytes().startswith(b"wildgate snapshot\n\x01\0\0\0")
    network.require_command("down")
    for name, source in ("from-file", tmp_path / "snapshot"), ("from-directory", network.directory):
        copy = create_network(name)
        copy.start_nodes("--from", source)
        assert_expired(send_retry(copy, "payout"))
        assert_retained_key(copy)
        assert send_retry(copy, "new").status == 200
        copy.assert_command("audit")
        copy.require_command("down")


def test_holder_without_the_removed_keys_takes_no_keyed_write(start_network, create_network):
    original, network = start_network(SCENARIO), create_network("copy")
    remove_position(original, original.save_records(key="payout")["first_position"])
    original.require_command("down")
    network.start_nodes("--from", original.directory, *network.write_scenario('retain = "1GiB"'))
    paths = {path: path.read_bytes() for path in network.directory.glob("retention*/*.keys")}
    require_setup(paths, "no key is removed")
    for path, content in paths.items():
        path.write_bytes(content[:-1])
    network.restart_gateway(disk="wipe")
    assert wait_until(lambda: ".keys" in str(network.write_records(key="payout").body), 60), "the cause is not named"
    assert network.write_records(key="payout").status == 503
    for path, content in paths.items():
        path.write_bytes(content)
    assert_expired(send_retry(network, "payout"))


def test_longer_window_does_not_cover_the_keys_that_were_forgotten_before_it(start_network, create_network):
    network, start_time = start_network(SCENARIO), time.monotonic()
    remove_position(network, network.save_records(key="payout")["first_position"])
    # More than the 81,920 hashes that fit in their share of the size.
    with contextlib.ExitStack() as stack:
        address = parse_address(network.get_url())
        connections = [stack.enter_context(socket.create_connection(address, 60)) for _ in range(1_000)]
        streams, saved_count = [stack.enter_context(connection.makefile("rb")) for connection in connections], 0
        while saved_count < 83_000:
            for connection in connections:
                connection.sendall(build_write_head(BODY, f"Idempotency-Key: {uuid.uuid4().hex[:16]}\r\n") + BODY)
            saved_count += sum(read_message(stream)[9:12] == b"200" for stream in streams)
    remove_position(network, network.get_status()["record_count"])
    network.require_command("down")
    assert sum(path.stat().st_size for path in network.directory.glob("retention*/*.keys")) < (20 << 20) / 7.9
    copy = create_network("copy")
    copy.start_nodes("--from", network.directory, *copy.write_scenario('retain = "1GiB"\nretry_window = "1h"\n'))
    age_ms = int((time.monotonic() - start_time) * 1_000)
    assert_expired(send_retry(copy, "payout", {"Wildgate-Retry-Age": str(age_ms)}))
    assert send_retry(copy, "new", {"Wildgate-Retry-Age": "0"}).status == 200


def test_upload_counts_toward_the_age_of_an_attempt(stack, start_network):
    network = start_forgetful_network(start_network)
    connection = stack.enter_context(socket.create_connection(parse_address(network.get_url()), 60))
    connection.sendall(build_write_head(BODY, "Idempotency-Key: slow\r\n") + BODY[:-1])
    time.sleep(1.5)
    remove_position(network, network.get_status()["first_position"])
    # The holder reads the hashes within its interval of updates.
    time.sleep(0.5)
    remove_position(network, network.get_status()["first_position"])
    connection.sendall(BODY[-1:])
    assert read_message(connection.makefile("rb"))[9:12] in (b"503", b"408")
    assert send_retry(network, "slow").status == 200


def test_busy_pipeline_does_not_age_its_new_writes(stack, start_network):
    network = start_forgetful_network(start_network)
    connection = stack.enter_context(socket.create_connection(parse_address(network.get_url()), 60))
    stream, send_times, stall_time = stack.enter_context(connection.makefile("rb")), [], 0
    for index in range(200):
        while len(send_times) < index + 3:
            body = json.dumps({"records": [build_bet(os.urandom(20_000).hex())]}).encode()
            send_times.append(time.monotonic())
            connection.sendall(build_write_head(body, f"Idempotency-Key: {len(send_times)}\r\n") + body)
        response, now = read_message(stream), time.monotonic()
        # A stall of the machine counts toward the age of the writes that follow it.
        stall_time = now if now - send_times[index] > 0.25 else stall_time
        assert now - stall_time < 3 or b"may have expired" not in response, f"write {index} was refused"


def test_submit_does_not_advise_the_repeat_of_a_removed_write(start_network):
    network = start_network(SCENARIO)
    command, text = ["submit", "--idempotency-key", "import"], json.dumps(BET)
    network.require_command(*command, input_text=text)
    remove_position(network, 0)
    network.restart_gateway(disk="wipe")
    result = network.run_command(*command, input_text=text)
    assert (result.returncode, "could save them twice" in result.stderr, "--resume" in result.stderr) == (
        1,
        True,
        False,
    )


def test_first_attempt_is_not_saved_after_its_retry_was_refused(stack, start_network):
    network = start_network('gateways = 2\nretain = "1GB"\nretry_window = "1s"\n')
    network.retry_write().require_body()
    pid = network.get_pid(index=1)
    send_signal([pid], signal.SIGSTOP)
    stack.callback(send_signal, [pid], signal.SIGCONT)
    connection = stack.enter_context(socket.create_connection(parse_address(network.get_url(index=1)), 60))
    connection.sendall(build_write_head(BODY, "Idempotency-Key: bet\r\n") + BODY)
    time.sleep(1.1)
    assert_expired(send_retry(network, "bet", {"Wildgate-Retry-Age": "1100"}))
    send_signal([pid], signal.SIGCONT)
    assert read_message(stack.enter_context(connection.makefile("rb")))[9:12] == b"503"
    assert network.get_status()["record_count"] == 1


def test_third_gateway_takes_the_lease_after_a_removal(start_network):
    network = start_network('gateways = 3\ndata_shards = 2\nretain = "24MiB"\nretry_window = "1s"\n')
    remove_position(network, 0)
    require_setup(wait_until(lambda: network.get_status(index=2)["first_position"], 60), "gateway 2 has no floor")
    network.inject_fault("gateway_crash", gateways=[0, 1])
    assert send_retry(network, "bet", index=2).status == 200
    assert "the index ends at height 0," not in (network.directory / "logs/gateway-2.log").read_text()


@pytest.mark.parametrize("fault_type", ["hold_write", "save_late"])
def test_write_that_a_fault_holds_beyond_the_window_is_saved(start_network, fault_type):
    network = start_network('retain = "1GB"\nretry_window = "1s"\n')
    network.retry_write().require_body()
    network.inject_fault(fault_type, count=1, delay="1100ms")
    assert network.write_records(key="bet").status == (504 if fault_type == "save_late" else 200)
    assert wait_until(lambda: network.get_status()["record_count"] == 2, 30)


def test_held_write_is_not_saved_after_the_former_holder_has_refused_its_retry(stack, start_network):
    network = start_network('gateways = 2\nretain = "1GB"\nretry_window = "1s"\n')
    network.retry_write().require_body()
    fault_id = network.inject_fault("hold_write", gateways=[1], key=BET["key"])
    connection = stack.enter_context(socket.create_connection(parse_address(network.get_url(index=1)), 60))
    connection.sendall(build_write_head(BODY, "Idempotency-Key: bet\r\n") + BODY)
    time.sleep(1.1)
    assert_expired(send_retry(network, "bet", {"Wildgate-Retry-Age": "1100"}))
    network.restart_gateway(gateways=[0])
    network.end_fault(fault_id)
    assert read_message(stack.enter_context(connection.makefile("rb")))[9:12] in (b"503", b"504")
    network.retry_write(index=1).require_body()
    assert network.get_status(index=1)["record_count"] == 2


def start_attempt(stack, network, index, headers=""):
    """Sends `BODY` with the key `bet`, and returns the stream of its response."""
    connection = stack.enter_context(socket.create_connection(parse_address(network.get_url(index=index)), 60))
    connection.sendall(build_write_head(BODY, f"Idempotency-Key: bet\r\n{headers}") + BODY)
    return stack.enter_context(connection.makefile("rb"))


def test_forwarded_attempt_that_was_saved_and_removed_is_not_refused(stack, start_network):
    """Gateway 1 gets no answer of the holder, and is paused until `retain` has removed the record."""
    network = start_network(f"gateways = 2\n{SCENARIO}")
    network.save_records(key="first", index=1)
    pause_id, pid = network.inject_fault("pause", validators=[0, 1]), network.get_pid(index=1)
    stream = start_attempt(stack, network, 1)
    # No interface shows that the batch has left the holder.
    time.sleep(0.3)
    send_signal([pid], signal.SIGSTOP)
    stack.callback(send_signal, [pid], signal.SIGCONT)
    crash_id = network.inject_fault("gateway_crash", gateways=[0])
    network.end_fault(pause_id)
    has_record = wait_until(lambda: network.get_status(role="validators", index=3)["record_count"] == 2, 10)
    require_setup(has_record, "the holder has crashed before it sent the batch")
    network.end_fault(crash_id)
    remove_position(network, 1)
    network.restart_gateway(gateways=[0], disk="wipe")
    assert_expired(send_retry(network, "bet"))
    send_signal([pid], signal.SIGCONT)
    # A gateway whose log ends below the floor restarts, which may close the connection first.
    assert read_message(stream)[9:12] in (b"504", b"")


def test_held_write_is_not_saved_after_a_replaced_holder_has_refused_its_retry(stack, start_network):
    """Gateway 0 reads the retry before the lease fence of gateway 1."""
    network = start_network('gateways = 2\nretain = "1GB"\nretry_window = "1s"\n')
    network.retry_write().require_body()
    fault_id, pid = network.inject_fault("hold_write", gateways=[1], key=BET["key"]), network.get_pid()
    connection = stack.enter_context(open_connection(network.get_url()))
    connection.request("GET", "/v1/status")
    connection.getresponse().read()
    send_signal([pid], signal.SIGSTOP)
    stack.callback(send_signal, [pid], signal.SIGCONT)
    network.retry_write([{**BET, "key": "other"}], index=1).require_body()
    first_stream = start_attempt(stack, network, 1)
    time.sleep(1.1)
    connection.sock.sendall(build_write_head(BODY, "Idempotency-Key: bet\r\nWildgate-Retry-Age: 1100\r\n") + BODY)
    send_signal([pid], signal.SIGCONT)
    retry_status = read_message(stack.enter_context(connection.sock.makefile("rb")))[9:12]
    network.end_fault(fault_id)
    assert (retry_status, read_message(first_stream)[9:12]) != (b"422", b"200")


@pytest.mark.parametrize(("window_s", "age_ms"), [(1, None), (3, 1000)])
def test_held_attempt_that_a_proxy_has_delayed_is_not_saved_after_its_refusal(stack, start_network, window_s, age_ms):
    """The gateway does not see the delay, so the 422 precedes the deadline that it computes for the held attempt."""
    network = start_network(f'gateways = 2\nretain = "1GB"\nretry_window = "{window_s}s"\n')
    network.retry_write().require_body()
    fault_id = network.inject_fault("hold_write", gateways=[1], key=BET["key"])
    stream = start_attempt(stack, network, 1, f"Wildgate-Retry-Age: {age_ms}\r\n" if age_ms else "")
    require_setup(wait_until(lambda: network.list_started_faults()[0]["request_count"], 30), "no attempt is held")
    assert_expired(send_retry(network, "bet", {"Wildgate-Retry-Age": str(window_s * 1000 + 50)}))
    time.sleep(window_s)
    network.end_fault(fault_id)
    assert (read_message(stream)[9:12], network.get_status()["record_count"]) == (b"503", 1)


@pytest.mark.parametrize(("gateway_count", "event"), [(1, "none"), (1, "wipe"), (2, "takeover"), (3, "takeover")])
def test_attempt_that_arrives_after_its_refusal_is_not_saved(start_network, gateway_count, event):
    """A proxy delays the first attempt, which has no `Wildgate-Retry-Age`, until its retry has got 422."""
    network, index = start_network(f'gateways = {gateway_count}\nretain = "1GB"\n'), gateway_count - 1
    network.retry_write().require_body()
    assert_expired(send_retry(network, "bet", {"Wildgate-Retry-Age": "3600000"}, index))
    if event == "wipe":
        network.restart_gateway(disk="wipe")
    elif event == "takeover":
        network.inject_fault("gateway_crash", gateways=list(range(index)))
    assert_expired(send_retry(network, "bet", index=index))
    assert send_retry(network, "other", index=index).body["first_position"] == 1


def test_copies_keep_the_refusal_of_a_key(tmp_path, start_network, create_network):
    network, copy = start_network('retain = "1GB"\n'), create_network("copy")
    assert_expired(send_retry(network, "bet", {"Wildgate-Retry-Age": "3600000"}))
    network.retry_write().require_body()
    network.require_command("snapshot", tmp_path / "snapshot")
    network.require_command("down")
    network.assert_command("export", tmp_path / "export")
    network.assert_command("audit", tmp_path / "export")
    copy.start_nodes("--from", tmp_path / "snapshot")
    assert_expired(send_retry(copy, "bet"))
    copy.assert_command("audit")


@pytest.mark.open_bug("the idle time counts")
def test_write_after_an_unread_body_is_not_refused_for_the_idle_time(stack, start_network):
    network = start_network('retain = "1GB"\nretry_window = "1s"\n')
    connection = stack.enter_context(socket.create_connection(parse_address(network.get_url()), 60))
    stream = stack.enter_context(connection.makefile("rb"))
    connection.sendall(build_write_head(BODY).replace(b"/v1/records", b"/v1/absent") + BODY)
    require_setup(read_message(stream)[9:12] == b"404", "the first request did not get 404")
    assert_expired(send_retry(network, "other", {"Wildgate-Retry-Age": "3600000"}))
    time.sleep(1.5)
    connection.sendall(build_write_head(BODY, "Idempotency-Key: bet\r\n") + BODY)
    assert read_message(stream)[9:12] == b"200", "the idle time counts toward the age of the write"
