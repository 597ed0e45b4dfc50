"""Each rule of the findings on a real network. `crates/findings/tests/checker` has the other cases, as traces."""

import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.clocks import build_clock_environment, set_clock_offset
from harness.conditions import map_concurrently, repeat_in_background, require_setup, wait_until
from harness.connections import open_connection
from harness.processes import send_signal
from harness.records import BET, MAX_ARRIVAL_ERROR_S, build_draw
from harness.verdicts import get_verdicts


def test_duplicate_write_is_proven_across_a_gateway_crash(run):
    run.lose_receipt()
    run.restart_gateway()
    run.retry_write().require_body()
    run.get_json("/v1/records?key=table")
    assert wait_until(lambda: run.list_verdicts() == {"duplicate_write": 1}, 60), run.list_verdicts()


def test_late_bet_and_redraw_are_proven_across_a_gateway_crash(run):
    stall_id = run.inject_fault("beacon_stall")
    run.wait_for_draw(run.save_draw("spin-1"), 8, "pending")
    run.restart_gateway()
    run.retry_write().require_body()
    position = run.save_draw("spin-2")
    run.end_fault(stall_id)
    run.wait_for_draw(position, 30, "ready")
    assert run.finish_run()["finding_counts"] == {"bet_after_draw": 1, "redraw": 1}


def test_direct_read_of_a_validator_is_proven_and_that_of_an_operator_suspected(run):
    run.get_json("/v1/records", role="validators")
    run.get_json("/public/latest", role="operators")
    assert get_verdicts(run.finish_run()) == {"unverified_read": 1, "suspected unverified_read": 1}


@pytest.mark.parametrize(
    ("operation", "expected"), [(None, {"suspected duplicate_write": 1}), ("payout", {"duplicate_write": 1})]
)
def test_operation_proves_a_duplicate_beside_a_spectator(run, operation, expected):
    headers = {"Wildgate-Operation": operation} if operation else {}
    run.inject_fault("lose_response", mode="504", count=1)
    for key, status in [("first", 504), ("second", 200)]:
        response = run.call_node("/v1/records", {"records": [BET]}, headers=headers | {"Idempotency-Key": key})
        require_setup(response.status == status, f"the attempt with {key=} got {response}")
        run.get_json("/v1/records?key=table")
    assert wait_until(lambda: run.list_verdicts() == expected, 30), run.list_verdicts()


@pytest.mark.parametrize("has_seen_draw", [False, True])
def test_call_header_decides_a_bet_without_a_clock(run, has_seen_draw):
    """The timely bet's first attempt has not reached the gateway. The late one follows the receipt at once."""
    run.inject_fault("beacon_stall")
    height = run.save_records([build_draw("spin", run.get_status()["next_draw_round"] + 1)])["height"]
    time.sleep(0 if has_seen_draw else MAX_ARRIVAL_ERROR_S)
    call = f"age_ms=0, seen_height={height}" if has_seen_draw else "age_ms=600000, seen_height=0"
    run.call_node("/v1/records", {"records": [BET]}, headers={"Wildgate-Call": call}).require_body()
    assert get_verdicts(run.finish_run()) == ({"bet_after_draw": 1} if has_seen_draw else {})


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
    assert run.assert_no_finding("duplicate_write", "abandoned_write")["record_count"] == 45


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
    run.assert_no_finding("redraw")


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
    run.assert_no_finding()


def test_equal_bet_after_draw_passes(start_run):
    run = start_run('preset = "app-suite"')
    run.retry_write().require_body()
    run.inject_fault("withhold_round", key="table", delay="4s", count=1)
    position = run.save_draw("spin-1")
    time.sleep(0.3)
    run.retry_write().require_body()
    run.wait_for_draw(position, 0, "pending")
    run.wait_for_draw(position, 30, "ready")
    assert "bet_after_draw" in run.finish_run()["finding_counts"]


def test_undelivered_event_hides_abandoned_write(run):
    run.inject_fault("break_stream", wait_for_event=True, count=1)
    with open_connection(run.get_url()) as connection:
        connection.request("GET", "/v1/records/stream?key=table")
        stream = connection.getresponse()
        run.save_records([BET | {"kind": "join"}], "join")
        run.wait_for_events("events")
        run.lose_receipt()
        events = stream.read()
    require_setup(b'"join"' in events and b'"bet"' not in events, f"the stream had {events}")
    assert wait_until(lambda: run.list_verdicts().get("abandoned_write"), 30)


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
    assert get_verdicts(run.finish_run()) == expected_counts, f"{interval_s=}"


def test_final_query_hides_later_abandoned_write(network):
    network.call_control("/v1/findings?final=true").require_body()
    time.sleep(MAX_ARRIVAL_ERROR_S)
    network.inject_fault("lose_response", count=1)
    require_setup(network.write_records(key="bet").status == 0, "the write got a response")
    require_setup(wait_until(lambda: network.list_verdicts().get("abandoned_write"), 30), "no finding was listed")
    network.stop_nodes()
    [path] = network.directory.rglob("findings.json")
    assert "abandoned_write" in json.loads(path.read_text())["finding_counts"]


def test_findings_key_filter_misses_batch(run):
    records = [BET | {"key": "lobby"}, BET]
    run.lose_receipt(records, key="table")
    run.retry_write(records).require_body()
    assert run.run_command("findings", "--key", "table").returncode == 4


def test_failed_run_exits_as_inconclusive(run):
    run.lose_receipt()
    run.retry_write().require_body()
    run.inject_fault("refuse_write", key="unused")
    assert (run.finish_run()["verdict"], run.process.returncode) == ("failed", 4)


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


def test_forced_outcome_hides_bet_after_draw(start_run):
    run = start_run('beacon_period = "1s"\nallow_forced_draws = true')
    run.inject_fault("beacon_stall")
    for key in (f"table/{index}" for index in range(10)):
        run.force_draw(key, [6]).require_body()
        run.save_draw("spin", key=key)
        time.sleep(MAX_ARRIVAL_ERROR_S)
        run.save_records([{"kind": "bet", "key": key, "data": {"amount": 5}}])
        time.sleep(0.17)
    assert run.finish_run()["finding_counts"].get("bet_after_draw") == 10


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
    run.assert_no_finding("retry_storm")


def test_short_fault_misses_slow_retry_loop(run):
    run.inject_fault("refuse_write", count=12)
    while run.write_records(key="bet").status == 429:
        time.sleep(0.15)
    assert get_verdicts(run.finish_run()) == {"retry_storm": 1}


def test_waiting_tasks_are_refused_for_longer(run):
    run.inject_fault("refuse_write", retry_window="900ms", count=1)
    waits_s = map_concurrently(lambda task_index: save_bet_after_waits(run, task_index * 0.6), range(10))
    assert max(waits_s) < 5
    run.assert_no_finding("retry_storm")


def refuse_tasks_with_one_key(run):
    run.inject_fault("refuse_write", retry_after="5s")
    for delay_s in [0, 0.2] + [0] * 10:
        time.sleep(delay_s)
        require_setup(run.write_records(key="bet").status == 429, "the write was not refused")
    run.heal_faults()


def test_false_retry_storm_after_failover_to_silent_gateway(start_run):
    run = start_run("gateways = 2")
    refuse_tasks_with_one_key(run)
    time.sleep(5)
    supervisor_pid = run.descriptor["supervisor_pid"]
    # The supervisor drains the answers only after the gateway is paused.
    send_signal([supervisor_pid], signal.SIGSTOP)
    try:
        for _ in range(12):
            run.save_records(key="bet", index=1)
        send_signal([run.get_pid(index=1)], signal.SIGSTOP)
    finally:
        os.kill(supervisor_pid, signal.SIGCONT)
    try:
        assert run.list_verdicts() == {"suspected retry_storm": 1}
        assert len(run.list_events("response", status=200, node={"gateway": 1})) == 12
    finally:
        os.kill(run.get_pid(index=1), signal.SIGCONT)
    run.assert_no_finding("retry_storm")
