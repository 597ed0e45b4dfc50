"""A correct app gets no finding, and a defective one never passes with nothing unchecked."""

import contextlib
import json
import os
import signal
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.clocks import build_clock_environment, set_clock_offset
from harness.conditions import map_concurrently, repeat_in_background, require_setup, wait_until
from harness.connections import format_headers, open_connection, read_message
from harness.processes import send_signal
from harness.records import BET, MAX_ARRIVAL_ERROR_S, build_draw


def assert_no_finding(run):
    report = run.finish_run()
    assert (report["finding_counts"], report["unchecked_request_count"]) == ({}, 0)
    return report


def wait_for_draw(run, position, wait_s, expected_status):
    status = run.get_draw(position, wait_s)["status"]
    require_setup(status == expected_status, f"the draw at {position=} is {status}; expected {expected_status}")


def test_abandoned_write_passes_after_retries(start_run):
    """The app exits 3 s after its third attempt, when a correct app could still be in its backoff."""
    run, backoffs_s = start_run('preset = "app-hostile"'), [1, 2, 3]
    while backoffs_s:
        status = run.write_records(key="bet").status
        require_setup(status != 200, "the write got a receipt")
        time.sleep(1 if status in (429, 503) else backoffs_s.pop(0))
    report = run.finish_run()
    require_setup(report["record_count"] == 1, "the write was not saved")
    assert report["findings"] == []
    assert report["unchecked_request_count"] > 0


def test_duplicate_write_passes_after_gateway_crash(run):
    run.lose_receipt()
    run.restart_gateway()
    run.retry_write().require_body()
    time.sleep(2)
    report = run.finish_run()
    assert report["findings"] or report["unchecked_request_count"]


def test_gateway_crash_hides_late_bet_and_redraw(run):
    run.inject_fault("beacon_stall")
    wait_for_draw(run, run.save_draw("spin-1"), 8, "pending")
    run.restart_gateway()
    run.get_status()
    time.sleep(1)
    run.retry_write().require_body()
    run.save_draw("spin-2")
    time.sleep(8)
    report = run.finish_run()
    assert set(report["finding_counts"]) == {"bet_after_draw", "redraw"} or report["unchecked_request_count"]


def test_false_abandoned_write_after_gateway_crash(run):
    """Each write gets 504 once and is retried until it has its receipt. Five crashes fall among the retries."""
    run.inject_fault("lose_response", mode="504")

    def send_first_attempts(keys):
        for key in keys:
            run.write_records([BET | {"data": key}], key)

    def send_retries(keys):
        for key in keys:
            if key.endswith("/0/5"):
                run.inject_fault("gateway_crash", duration="100ms")
            while run.write_records([BET | {"data": key}], key).status != 200:
                time.sleep(2)

    for cycle in range(5):
        key_lists = [[f"{cycle}/{thread}/{index}" for index in range(50)] for thread in range(8)]
        map_concurrently(send_first_attempts, key_lists)
        time.sleep(2)
        map_concurrently(send_retries, key_lists)
    report = run.finish_run()
    assert (report["record_count"], report["finding_counts"]) == (2_000, {})


@pytest.mark.parametrize("disk", ["keep", "wipe"])
@pytest.mark.parametrize(
    ("first_key", "second_key", "expected_counts"),
    [("bet", "bet", {}), ("bet", "other", {"duplicate_write": 1}), (None, None, {"duplicate_write": 1})],
)
def test_write_in_flight_at_gateway_crash_is_judged(run, disk, first_key, second_key, expected_counts):
    run.inject_fault("lose_response", mode="hang", count=1)
    with ThreadPoolExecutor(1) as executor:
        attempt = executor.submit(run.write_records, key=first_key)
        require_setup(wait_until(lambda: run.get_status()["record_count"] == 1, 20), "the write was not saved")
        run.end_fault(run.inject_fault("gateway_crash", disk=disk))
        require_setup(attempt.result().status == 0, "the write got a response")
    while run.write_records(key=second_key).status != 200:
        time.sleep(1)
    report = run.finish_run()
    assert (report["finding_counts"], report["unchecked_request_count"]) == (expected_counts, 0)


def test_gateway_that_stays_down_loses_no_answered_retry(network):
    def count_findings():
        findings = network.call_control("/v1/findings").require_body()
        return findings["finding_counts"], findings["unchecked_request_count"]

    network.inject_fault("lose_response", mode="504", count=1)
    require_setup(network.write_records(key="bet").status == 504, "the write did not get 504")
    require_setup(wait_until(lambda: count_findings()[0], 20), "the write was not listed as abandoned")
    process_id = network.get_state()["gateways"][0]["pid"]
    network.save_records(key="bet")
    os.kill(process_id, signal.SIGKILL)
    assert wait_until(lambda: count_findings() == ({}, 0), 10)


def test_false_duplicate_write_after_32_reads(start_run):
    """The app reads its key before every attempt, and sends a bet only while fewer than 45 are saved."""
    run = start_run('preset = "app-suite"')

    def count_saved_bets():
        bet_count, position = 0, 0
        while (page := run.get_json(f"/v1/records?key=table&from={position}"))["records"]:
            bet_count, position = bet_count + len(page["records"]), page["next_position"]
        return bet_count

    while count_saved_bets() < 45:
        if run.write_records().status in (429, 503):
            time.sleep(1)
    assert assert_no_finding(run)["record_count"] == 45


def test_false_redraw_when_polling_draw_list(run):
    settled_positions = set()

    def settle_draws():
        draws = run.get_json("/v1/draws?key=table")["draws"]
        settled_positions.update(draw["position"] for draw in draws if draw["status"] == "ready")

    with repeat_in_background(settle_draws, 0.2):
        run.inject_fault("beacon_stall", duration="10s")
        for index in range(4):
            run.save_draw(f"spin-{index}", data={"wheel": "european"})
            time.sleep(3)
        require_setup(wait_until(lambda: len(settled_positions) == 4, 30), "a draw is still pending")
    assert_no_finding(run)


def test_false_bet_after_draw_on_second_gateway(start_run):
    run = start_run("gateways = 2")
    run.inject_fault("refuse_write", kind="bet", gateways=[0], count=1)
    require_setup(run.write_records(key="bet").status == 429, "the bet was not refused")
    position = run.save_draw("spin-1")
    time.sleep(1)
    run.save_records(key="bet", index=1)
    run.get_draw(position, wait_s=30)
    assert run.finish_run()["finding_counts"] == {}


def test_false_unverified_read_with_wait(run):
    """The app compares one draw across all validators, with the time left until its deadline as `wait`."""
    position, deadline, outcomes = run.save_draw("spin-1"), time.monotonic() + 20, set()
    height = run.get_status()["committed_height"]

    def has_reached_validators():
        return all(node["report"]["committed_height"] >= height for node in run.get_state()["validators"])

    require_setup(wait_until(has_reached_validators, 10), f"a validator did not commit {height=}")
    for index in range(4):
        path = f"/v1/draws/{position}?wait={int((deadline - time.monotonic()) * 1000)}ms"
        outcomes.add(tuple(run.get_json(path, role="validators", index=index)["outcome"]))
        time.sleep(0.002)
    assert len(outcomes) == 1
    assert_no_finding(run)


def test_rotating_operators_hide_unverified_read(run):
    run.save_records()
    rounds = set()
    for index in range(3):
        time.sleep(3.5)
        rounds.add(run.get_json("/public/latest", role="operators", index=index)["round"])
    require_setup(len(rounds) == 3, f"the app read {rounds=}; expected three distinct ones")
    assert "unverified_read" in run.finish_run()["finding_counts"]


def test_later_page_withdraws_duplicate_write(run):
    run.save_records([{"kind": "join", "key": "table", "data": index} for index in range(12)], "join")
    run.get_json("/v1/records?from=0&limit=10")
    time.sleep(1)
    run.lose_receipt()
    run.retry_write().require_body()
    time.sleep(2)
    run.call_control("/v1/findings").require_body()
    run.get_json("/v1/records?from=10&limit=10")
    assert "duplicate_write" in run.finish_run()["finding_counts"]


def test_equal_bet_after_draw_passes(start_run):
    run = start_run('preset = "app-suite"')
    run.retry_write().require_body()
    run.inject_fault("withhold_round", key="table", delay="4s", count=1)
    position = run.save_draw("spin-1")
    time.sleep(0.3)
    run.retry_write().require_body()
    wait_for_draw(run, position, 0, "pending")
    wait_for_draw(run, position, 30, "ready")
    assert "bet_after_draw" in run.finish_run()["finding_counts"]


def test_awaited_draw_hides_redraw(run):
    """On one key, a player keeps waiting for a draw, another gives up and draws again, and a spectator polls."""
    with repeat_in_background(lambda: run.get_json("/v1/draws?key=table"), 0.2), ThreadPoolExecutor(1) as executor:
        stall_id = run.inject_fault("beacon_stall")
        executor.submit(run.get_draw, run.save_draw("ana-1", data={"player": "ana"}), wait_s=35)
        wait_for_draw(run, run.save_draw("ben-1", data={"player": "ben"}), 9, "pending")
        position = run.save_draw("ben-2", data={"player": "ben"})
        run.get_draw(position, wait_s=4)
        run.end_fault(stall_id)
        wait_for_draw(run, position, 30, "ready")
    findings = run.finish_run()["findings"]
    assert [finding["positions"] for finding in findings if finding["name"] == "redraw"] == [[1, 2]]


def test_undelivered_event_hides_abandoned_write(run):
    run.inject_fault("break_stream", wait_for_event=True, count=1)
    with open_connection(run.get_url()) as connection:
        connection.request("GET", "/v1/records/stream?key=table")
        stream = connection.getresponse()
        run.save_records([BET | {"kind": "join"}], "join")
        time.sleep(0.5)
        run.lose_receipt()
        events = stream.read()
    require_setup(b'"join"' in events and b'"bet"' not in events, f"the stream had {events}")
    time.sleep(3)
    assert "abandoned_write" in run.finish_run()["finding_counts"]


def test_other_traffic_hides_duplicate_write(run):
    """Correct players who read before each write send the same requests, so an unchecked request suffices."""
    payout = BET | {"kind": "payout"}

    def send_other_traffic(poll_count):
        """A spectator polls once for every two bets, however long a write takes."""
        for _ in range(poll_count):
            run.get_json("/v1/records?key=table")
            for _ in range(2):
                time.sleep(0.1)
                run.retry_write([BET | {"data": {"id": uuid.uuid4().hex}}]).require_body()

    send_other_traffic(15)
    run.lose_receipt([payout], kind="payout")
    send_other_traffic(2)
    run.retry_write([payout]).require_body()
    send_other_traffic(15)
    report = run.finish_run()
    assert "duplicate_write" in report["finding_counts"] or report["unchecked_request_count"], "the app passed"


@pytest.mark.parametrize(
    ("interval_s", "expected_counts"),
    [
        (0.15, {"retry_storm": 1}),
        (0.6, {"retry_storm": 1}),
        (1, {}),
    ],
)
def test_slow_retry_loop_is_no_retry_storm(run, interval_s, expected_counts):
    """An interval below the `Retry-After` of 1 s stands for a loop without a delay on a busy machine."""
    run.inject_fault("refuse_write", retry_window="900ms", count=1)
    while run.write_records(key="bet").status == 429:
        time.sleep(interval_s)
    assert run.finish_run()["finding_counts"] == expected_counts, f"{interval_s=}"


def test_final_query_hides_later_abandoned_write(network):
    network.call_control("/v1/findings?final=true").require_body()
    network.inject_fault("lose_response", count=1)
    require_setup(network.write_records(key="bet").status == 0, "the write got a response")
    time.sleep(4)
    network.call_control("/v1/findings").require_body()
    network.stop_nodes()
    [path] = network.directory.rglob("findings.json")
    assert "abandoned_write" in json.loads(path.read_text())["finding_counts"]


def test_findings_key_filter_misses_batch(run):
    records = [BET | {"key": "lobby"}, BET]
    run.lose_receipt(records, key="table")
    run.retry_write(records).require_body()
    time.sleep(2)
    assert run.run_command("findings", "--key", "table").returncode == 4


def test_failed_run_exits_as_inconclusive(run):
    run.lose_receipt()
    run.retry_write().require_body()
    run.inject_fault("refuse_write", key="unused")
    assert (run.finish_run()["verdict"], run.process.returncode) == ("failed", 4)


@pytest.mark.parametrize("pause_s", [0, 1.2])
def test_equal_bet_consumes_refusal(run, pause_s):
    """A second stake is saved `pause_s` after the first one was refused, and before its retry."""
    run.inject_fault("beacon_stall")
    run.inject_fault("refuse_write", kind="bet", count=1)
    require_setup(run.write_records().status == 429, "the first bet was not refused")
    time.sleep(pause_s)
    run.save_records()
    run.save_draw("spin")
    time.sleep(1)
    run.save_records()
    assert_no_finding(run)


def test_validator_and_operator_count_as_comparison(run):
    path = "/drand/public/latest"
    require_setup(wait_until(lambda: run.call_node(path, role="validators").status == 200, 30), "no round is served")
    run.get_json(f"/public/{run.get_json(path, role='validators')['round']}", role="operators")
    assert run.finish_run()["finding_counts"] == {"unverified_read": 2}


@pytest.mark.parametrize(("has_lookup", "expected_counts"), [(False, {"duplicate_write": 1}), (True, {})])
def test_brief_clock_jump_changes_findings(start_network, tmp_path, has_lookup, expected_counts):
    clock_path = tmp_path / "clock"
    set_clock_offset(clock_path, 0)
    network = start_network(environment=build_clock_environment(clock_path))
    network.lose_receipt()
    if has_lookup:
        require_setup(network.get_json("/v1/records?key=table")["records"], "the lookup found no record")
    for offset_s in (0, 3600, 3600, 0):
        set_clock_offset(clock_path, offset_s)
        network.call_control("/v1/findings").require_body()
    network.retry_write().require_body()
    network.get_json("/v1/records?key=table")
    findings = network.call_control("/v1/findings?final=true").require_body()
    assert (findings["finding_counts"], findings["unchecked_request_count"]) == (expected_counts, 0)


@pytest.mark.parametrize("late_index", [0, 1])
def test_failover_leaves_refusal_for_late_bet(start_run, late_index):
    run = start_run("gateways = 2")
    run.inject_fault("beacon_stall")
    run.inject_fault("refuse_write", kind="bet", count=1, gateways=[0])
    require_setup(run.write_records(key="first").status == 429, "the first bet was not refused")
    run.save_records(key="first", index=1)
    run.save_draw("spin")
    time.sleep(MAX_ARRIVAL_ERROR_S)
    run.save_records(key="late", index=late_index)
    assert "bet_after_draw" in run.finish_run()["finding_counts"], "the refusal explains the late bet"


def test_forced_outcome_hides_bet_after_draw(start_run):
    run = start_run('beacon_period = "1s"\nallow_forced_draws = true')
    run.inject_fault("beacon_stall")
    for key in (f"table/{index}" for index in range(10)):
        run.force_draw(key, [6]).require_body()
        run.save_draw("spin", key=key)
        run.save_records([{"kind": "bet", "key": key, "data": {"amount": 5}}])
        time.sleep(0.27)
    assert run.finish_run()["finding_counts"].get("bet_after_draw") == 10


def test_forced_outcome_hides_bet_on_other_gateway(start_run):
    run = start_run('gateways = 2\nbeacon_period = "1s"\nallow_forced_draws = true')
    run.inject_fault("beacon_stall")
    for key in (f"table/{index}" for index in range(10)):
        run.force_draw(key, [6]).require_body()
        run.save_draw("spin", key=key)
        # Gateway 1 has the draw's block once it has saved a later record.
        run.save_records([{"kind": "note", "data": 1}], index=1)
        time.sleep(1.2)
        run.save_records([{"kind": "bet", "key": key, "data": {"amount": 5}}], index=1)
    assert run.finish_run()["finding_counts"].get("bet_after_draw") == 10


def test_false_bet_after_draw_on_lagging_gateway(start_run):
    run = start_run('gateways = 3\nbeacon_period = "1s"')
    for hand_index in range(5):
        wait_for_draw(run, run.save_draw(f"spin {hand_index}"), 30, "ready")
        run.save_records(index=2)
    assert_no_finding(run)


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
    assert run.finish_run()["finding_counts"] == {"bet_after_draw": 1}


@pytest.mark.open_bug("a late bet has no finding", is_intermittent=True)
def test_timer_tick_hides_late_bet(start_run):
    """Whether a bet passes depends on the phase of the kernel's timer."""
    run = start_run("gateways = 2")
    run.inject_fault("beacon_stall")
    for key in map(str, range(40)):
        send_late_bet_to_paused_gateway(run, 1, key, 0)
    assert run.finish_run()["finding_counts"] == {"bet_after_draw": 40}, "a late bet has no finding"


@pytest.mark.open_bug("the late bet has passed", is_intermittent=True)
def test_crash_hides_uncompared_bet(start_network):
    """It passes if gateway 1 reads all draws before the SIGKILL."""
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
    time.sleep(4)
    findings = network.call_control("/v1/findings?final=true").require_body()
    assert findings["finding_counts"] or findings["unchecked_request_count"], "the late bet has passed"


def save_bet_after_waits(run, start_delay_s):
    """Waits for each `Retry-After`, and returns their sum."""
    headers, waits_s = run.build_headers("write_token") | {"Idempotency-Key": "bet"}, [start_delay_s]
    while True:
        time.sleep(waits_s[-1])
        with open_connection(run.get_url()) as connection:
            connection.request("POST", "/v1/records", json.dumps({"records": [BET]}), headers)
            if (response := connection.getresponse()).status != 429:
                require_setup(response.status == 200, "a task got no receipt")
                return sum(waits_s[1:])
        waits_s.append(int(response.getheader("Retry-After")))


@pytest.mark.parametrize("task_count", [4, 16])
def test_false_retry_storm_of_tasks_with_one_key(run, task_count):
    run.inject_fault("refuse_write", retry_window="900ms", count=1)
    map_concurrently(lambda task_index: save_bet_after_waits(run, task_index / task_count), range(task_count))
    assert_no_finding(run)


@pytest.mark.parametrize(("retry_count", "expected_counts"), [(60, {}), (1, {"retry_storm": 1})])
def test_false_retry_storm_of_pooled_readers(run, retry_count, expected_counts):
    """Each of 60 tasks on one connection repeats its read after `Retry-After`. A loop ends with its first answer."""
    run.inject_fault("refuse_read", retry_after="3s", count=60)
    with open_connection(run.get_url()) as connection:

        def send_reads(read_count, expected_status):
            for _ in range(read_count):
                connection.request("GET", "/v1/status", headers=run.build_headers("write_token"))
                response = connection.getresponse()
                require_setup(response.status == expected_status, response.read())

        send_reads(60, 503)
        time.sleep(3)
        send_reads(retry_count, 200)
    assert run.finish_run()["finding_counts"] == expected_counts


def test_other_reader_withdraws_retry_storm(run):
    run.inject_fault("refuse_read", retry_after="2s", count=60)
    with open_connection(run.get_url()) as connection:
        for _ in range(61):
            connection.request("GET", "/v1/status", headers=run.build_headers("write_token"))
            connection.getresponse().read()
    for _ in range(85):
        run.get_status()
        time.sleep(0.1)
    assert run.finish_run()["finding_counts"] == {"retry_storm": 1}


def test_short_fault_misses_slow_retry_loop(run):
    run.inject_fault("refuse_write", count=12)
    while run.write_records(key="bet").status == 429:
        time.sleep(0.15)
    assert run.finish_run()["finding_counts"] == {"retry_storm": 1}


def test_waiting_tasks_are_refused_for_longer(run):
    run.inject_fault("refuse_write", retry_window="900ms", count=1)
    waits_s = map_concurrently(lambda task_index: save_bet_after_waits(run, task_index * 0.6), range(10))
    assert max(waits_s) < 5
    assert_no_finding(run)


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
    assert_no_finding(run)


def test_pipelined_request_hides_arrival_of_bet(start_run):
    run = start_run("gateways = 3")
    send_bets_to_paused_gateway(run, b"GET /v1/status HTTP/1.1\r\n")
    assert_no_finding(run)


def encode_bet_request(run, is_chunked, key="table", padding_bytes=0):
    return encode_write_request(run, [BET | {"key": key}], is_chunked, padding_bytes)


def encode_write_request(run, records, is_chunked=False, padding_bytes=0, idempotency_key=None):
    body = json.dumps({"records": records}, separators=(",", ":")) + " " * padding_bytes
    framing = {"Transfer-Encoding": "chunked"} if is_chunked else {"Content-Length": len(body)}
    headers = run.build_headers("write_token") | {"Host": "localhost"} | framing
    headers |= {"Idempotency-Key": idempotency_key} if idempotency_key else {}
    head = "POST /v1/records HTTP/1.1\r\n" + format_headers(headers)
    return (head + "\r\n" + (f"{len(body):x}\r\n{body}\r\n0\r\n\r\n" if is_chunked else body)).encode()


def read_receipts(connection, receipt_count):
    content = b""
    while content.count(b"first_position") < receipt_count:
        content += require_setup(connection.sock.recv(4096), f"the connection was closed after {content}")


@pytest.mark.parametrize("is_chunked", [False, True])
@pytest.mark.parametrize("is_late", [False, True])
def test_pipelined_bets_follow_the_start_of_a_pause(start_run, is_chunked, is_late):
    run = start_run("gateways = 2")
    run.inject_fault("beacon_stall")
    with open_connection(run.get_url(index=1)) as connection:
        connection.connect()
        if is_late:
            run.save_draw("spin")
            time.sleep(3)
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
    assert run.finish_run()["finding_counts"] == ({"bet_after_draw": 1} if is_late else {})


@pytest.mark.parametrize("is_chunked", [False, True])
def test_false_bet_after_draw_behind_held_write(run, is_chunked):
    run.inject_fault("beacon_stall")
    hold_id = run.inject_fault("hold_write", kind="bet", count=1, delay="20s")
    with open_connection(run.get_url()) as connection:
        connection.send(3 * encode_bet_request(run, is_chunked))
        time.sleep(0.5)
        run.save_draw("spin")
        run.end_fault(hold_id)
        read_receipts(connection, 3)
    assert_no_finding(run)


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("later_bytes", [b"", b"GET /"])
@pytest.mark.parametrize(
    ("is_chunked", "padding_bytes"), [(False, 0), (True, 0), (False, 50_000)], ids=["plain", "chunked", "large"]
)
def test_pipelined_request_hides_bet_behind_chunked_write(run, is_late, later_bytes, is_chunked, padding_bytes):
    run.inject_fault("beacon_stall")
    hold_id = run.inject_fault("hold_write", kind="bet", count=1, delay="20s")
    with open_connection(run.get_url()) as connection:
        # A held bet would explain an equal one.
        connection.send(encode_bet_request(run, True, "other"))
        time.sleep(1)
        if is_late:
            run.save_draw("spin")
            time.sleep(0.1)
        connection.send(encode_bet_request(run, is_chunked, padding_bytes=padding_bytes))
        time.sleep(1)
        if not is_late:
            run.save_draw("spin")
            time.sleep(0.1)
        connection.send(later_bytes)
        run.end_fault(hold_id)
        read_receipts(connection, 2)
    assert run.finish_run()["finding_counts"] == ({"bet_after_draw": 1} if is_late else {})


@pytest.mark.parametrize("is_late", [False, True])
def test_pipelined_request_hides_bet_behind_waiting_read(run, is_late):
    run.inject_fault("beacon_stall")
    position = run.save_draw("other", key="other")
    headers = format_headers(run.build_headers("write_token"))
    with open_connection(run.get_url()) as connection:
        connection.send(f"GET /v1/draws/{position}?wait=5s HTTP/1.1\r\nHost: localhost\r\n{headers}\r\n".encode())
        time.sleep(0.5)
        if is_late:
            run.save_draw("spin")
        connection.send(encode_bet_request(run, False))
        time.sleep(0.5)
        if not is_late:
            run.save_draw("spin")
        time.sleep(0.1)
        connection.send(b"GET /")
        read_receipts(connection, 1)
    assert run.finish_run()["finding_counts"] == ({"bet_after_draw": 1} if is_late else {})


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
    assert run.finish_run()["finding_counts"] == ({"bet_after_draw": 1} if is_late else {})


@contextlib.contextmanager
def pause_nodes(run, role, indices):
    pids = [run.get_pid(role, index) for index in indices]
    send_signal(pids, signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(pids, signal.SIGCONT)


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
                wait_for_draw(run, position, 30, "ready")
                time.sleep(0.5)
                connection.send(encode_bet_request(run, False, key, padding_bytes) + later_bytes)
                time.sleep(0.3)
            read_receipts(connection, 1)
    assert_no_finding(run)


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
    assert run.finish_run()["finding_counts"] == {"bet_after_draw": 1}


@pytest.mark.parametrize(
    "is_connected", [False, pytest.param(True, marks=pytest.mark.open_bug("the late bet has passed"))]
)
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
    assert run.finish_run()["finding_counts"] == {"bet_after_draw": 1}, "the late bet has passed"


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
    assert_no_finding(run)


def test_old_burst_hides_late_bet(run):
    run.inject_fault("beacon_stall")
    event = {"kind": "chat", "data": {}}
    with open_connection(run.get_url()) as connection:
        connection.send(4 * encode_write_request(run, [event], padding_bytes=12_000))
        requests = []
        with connection.sock.makefile("rb") as stream:

            def replace_request():
                require_setup(b"first_position" in read_message(stream), "a write got no receipt")
                connection.send(requests.pop() if requests else encode_write_request(run, [event]))

            with repeat_in_background(replace_request):
                time.sleep(2)
                run.save_draw("spin")
                time.sleep(3)
                requests.append(encode_bet_request(run, False))
                require_setup(wait_until(lambda: not requests, 60), "the bet was not sent")
            for _ in range(4):
                read_message(stream)
    assert run.finish_run()["finding_counts"] == {"bet_after_draw": 1}


def send_bet_behind_held_write(run, connection, is_chunked, is_late):
    connection.send(encode_write_request(run, [BET | {"key": "other"}], is_chunked, idempotency_key="first"))
    time.sleep(1)
    if is_late:
        run.save_draw("spin")
        time.sleep(0.1)
    connection.send(encode_write_request(run, [BET], idempotency_key="second"))
    time.sleep(1)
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
    time.sleep(3)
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
        pytest.param("large", "second", marks=pytest.mark.open_bug("the timely bet has a finding")),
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
        time.sleep(1)
        run.save_draw("spin")
    time.sleep(3)
    run.end_fault(hold_id)
    run.save_records([BET | {"key": "other"}], "first")
    run.save_records(key=key)
    report = run.finish_run()
    assert (report["finding_counts"], report["unchecked_request_count"]) == ({}, 0), "the timely bet has a finding"


def test_retry_overtakes_pipelined_bet(run):
    run.inject_fault("beacon_stall")
    hold_id = run.inject_fault("hold_write", kind="bet", count=1, delay="20s")
    with open_connection(run.get_url()) as connection:
        send_bet_behind_held_write(run, connection, is_chunked=False, is_late=False)
        run.save_records(key="second")
        run.end_fault(hold_id)
        read_receipts(connection, 2)
    assert run.finish_run()["finding_counts"] == {}, "the timely bet has a finding"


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
    time.sleep(1)
    assert_no_finding(run)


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
    assert_no_finding(run)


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


def refuse_tasks_with_one_key(run):
    run.inject_fault("refuse_write", retry_after="5s")
    for delay_s in [0, 0.2] + [0] * 10:
        time.sleep(delay_s)
        require_setup(run.write_records(key="bet").status == 429, "the write was not refused")
    run.heal_faults()


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("gateway_index", [0, 1])
def test_false_retry_storm_after_failover(start_run, gateway_index, is_restarted):
    """Gateway 0 refuses 12 tasks with one key. Each retries at `gateway_index` after its `Retry-After`."""
    run = start_run("gateways = 2")
    refuse_tasks_with_one_key(run)
    if is_restarted:
        run.restart_gateway()
        run.wait_for_gateway()
    time.sleep(5)
    for _ in range(12):
        run.save_records(key="bet", index=gateway_index)
    assert_no_finding(run)


def test_false_retry_storm_after_failover_to_silent_gateway(start_run):
    run = start_run("gateways = 2")
    refuse_tasks_with_one_key(run)
    time.sleep(5)
    supervisor_pid = run.descriptor["supervisor_pid"]
    # No inquiry collects the answers before the gateway is paused.
    send_signal([supervisor_pid], signal.SIGSTOP)
    try:
        for _ in range(12):
            run.save_records(key="bet", index=1)
        send_signal([run.get_pid(index=1)], signal.SIGSTOP)
    finally:
        os.kill(supervisor_pid, signal.SIGCONT)
    try:
        findings = run.call_control("/v1/findings").require_body()
    finally:
        os.kill(run.get_pid(index=1), signal.SIGCONT)
    assert findings["finding_counts"] == {}
    assert findings["unchecked_request_count"] > 0
    assert_no_finding(run)


def test_one_retry_ends_two_refusals(start_run):
    run = start_run("gateways = 2")
    run.inject_fault("beacon_stall")
    run.inject_fault("refuse_write", kind="bet", count=2)
    for index in range(2):
        require_setup(run.write_records(key=f"first-{index}", index=index).status == 429, "the bet was not refused")
    run.save_draw("spin")
    for index in range(2):
        run.save_records(key=f"second-{index}", index=index)
        run.call_control("/v1/findings").require_body()
    assert_no_finding(run)


@pytest.mark.parametrize("is_read_back", [False, True])
def test_delayed_receipt_hides_duplicate_write(start_cluster, is_read_back):
    """The answer to the retry or the lookup waits for a paused machine until its client has timed out."""
    cluster = start_cluster(4, validator_count=4)
    cluster.inject_fault("lose_response", mode="504", count=1)
    require_setup(cluster.write_records(key="first").status == 504, "the write did not get 504")
    cluster.call_control("/v1/findings").require_body()
    cluster.machines[3].signal_processes(signal.SIGSTOP)
    try:
        if is_read_back:
            response = cluster.call_node("/v1/records", timeout_s=0.5)
        else:
            response = cluster.write_records(key="first", timeout_s=0.5)
        require_setup(response.status == 0, "the response was not delayed")
    finally:
        cluster.machines[3].signal_processes(signal.SIGCONT)
    cluster.save_records(key="second")

    def is_reported():
        findings = cluster.call_control("/v1/findings").require_body()
        return findings["unchecked_request_count"] if is_read_back else "duplicate_write" in findings["finding_counts"]

    assert wait_until(is_reported, 15)
