"""A bet or a draw that a fault refuses or holds is judged as of its first attempt."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.conditions import repeat_in_background, require_setup, wait_until
from harness.processes import send_signal
from harness.records import BET, HAND, build_bet, build_draw
from harness.verdicts import get_verdicts


def assert_findings(run, expected_counts):
    assert get_verdicts(run.finish_run()) == expected_counts


def send_refused_write(run, record, key, index=0):
    run.inject_fault("refuse_write", kind=record["kind"], count=1)
    status = run.write_records([record], key, index=index).status
    require_setup(status == 429, f"the first attempt has {status=}; expected 429")


def wait_until_ready(run, position, wait_s=30):
    require_setup(run.get_draw(position, wait_s)["status"] == "ready", f"the draw at {position=} is not ready")


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize(
    ("fault_type", "retry_index", "is_keyed"),
    [("hold_write", 1, True), ("refuse_write", 1, True), ("refuse_write", 1, False), ("refuse_write", 2, True)],
)
def test_refusal_hides_late_bet_on_other_gateway(start_run, fault_type, retry_index, is_keyed, is_late):
    """Gateways 1 and 2 read the draws only after the first attempts have arrived."""
    run = start_run("gateways = 3")
    run.inject_fault("beacon_stall")
    fields = {"delay": "150ms"} if fault_type == "hold_write" else {}
    run.inject_fault(fault_type, kind="bet", count=1, per_key=True, gateways=[1], **fields)
    keys, pids = ["a", "b", "c"], [run.get_pid(index=index) for index in (1, 2)]

    def save_bet(key):
        arguments = [BET | {"key": key}], key if is_keyed else None
        if run.write_records(*arguments, index=1).status != 200:
            time.sleep(1.1)
            run.save_records(*arguments, index=retry_index)

    def save_draws():
        for key in keys:
            run.save_draw("spin", key=key)

    with ThreadPoolExecutor(len(keys)) as executor:
        send_signal(pids, signal.SIGSTOP)
        try:
            time.sleep(0.3)
            if is_late:
                save_draws()
                time.sleep(0.3)
            results = executor.map(save_bet, keys)
            time.sleep(1)
            if not is_late:
                save_draws()
        finally:
            send_signal(pids, signal.SIGCONT)
        list(results)
    # Without its key, the retry of a timely bet may be a second, late stake.
    timely_counts = {} if is_keyed else {"suspected bet_after_draw": len(keys)}
    assert_findings(run, {"bet_after_draw": len(keys)} if is_late else timely_counts)


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize(("gateway_count", "key"), [(1, "bet"), (1, None), (2, "bet")])
def test_refusal_outlasts_draw_and_hides_late_bet(start_run, gateway_count, key, is_late):
    run = start_run(f"gateways = {gateway_count}")
    stall_id = run.inject_fault("beacon_stall")
    position = run.save_draw("spin")
    if is_late:
        time.sleep(0.3)
        send_refused_write(run, BET, key, gateway_count - 1)
    run.end_fault(stall_id)
    wait_until_ready(run, position)
    if not is_late:
        send_refused_write(run, BET, key, gateway_count - 1)
    time.sleep(1.1)
    run.save_records([BET], key, index=gateway_count - 1)
    assert_findings(run, {"bet_after_draw" if key else "suspected bet_after_draw": 1} if is_late else {})


@pytest.mark.parametrize(("retry_key", "verdict"), [("bet", "bet_after_draw"), ("other", "suspected bet_after_draw")])
def test_retry_on_other_gateway_hides_late_bet(start_run, retry_key, verdict):
    run = start_run("gateways = 2")
    stall_id = run.inject_fault("beacon_stall")
    position = run.save_draw("spin")
    time.sleep(0.3)
    send_refused_write(run, BET, "bet")
    run.end_fault(stall_id)
    wait_until_ready(run, position)
    time.sleep(1.1)
    run.save_records([BET], retry_key, index=1)
    assert_findings(run, {verdict: 1})


@pytest.mark.parametrize("retry_index", [0, 1])
def test_refusal_outlasts_draw_and_hides_redraw(start_run, retry_index):
    run = start_run(f"gateways = {retry_index + 1}")
    stall_id = run.inject_fault("beacon_stall")
    position = run.save_draw("first")
    other_position = run.save_draw("other", key="other")
    require_setup(run.get_draw(position, 10)["status"] == "pending", "the first draw is not pending")
    send_refused_write(run, build_draw("second", run.get_json("/v1/status")["next_draw_round"]), "second")
    run.end_fault(stall_id)
    wait_until_ready(run, other_position)
    time.sleep(1.1)
    draw = build_draw("second", run.get_json("/v1/status")["next_draw_round"] + 3)
    wait_until_ready(run, run.save_records([draw], "second", index=retry_index)["first_position"])
    assert_findings(run, {"redraw": 1})


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("gateway_count", [1, 2])
def test_false_bet_after_scheduled_draw(start_run, gateway_count, is_late):
    run = start_run(f"gateways = {gateway_count}")
    run.inject_fault("beacon_stall")
    info = run.get_json("/drand/info")
    round_number = run.get_json("/v1/status")["next_draw_round"] + 2 + 6 // info["period"]
    due_time = info["genesis_time"] + (round_number - 1) * info["period"]
    run.save_records([build_draw("lottery", round_number)])
    time.sleep(0.3)
    if not is_late:
        send_refused_write(run, BET, "bet", gateway_count - 1)
        require_setup(time.time() < due_time, f"the first attempt followed {due_time=}")
    time.sleep(max(0, due_time + 0.3 - time.time()))
    if is_late:
        send_refused_write(run, BET, "bet", gateway_count - 1)
    time.sleep(1.1)
    run.save_records([BET], "bet")
    assert_findings(run, {"bet_after_draw": 1} if is_late else {})


@pytest.mark.parametrize("is_awaited", [False, True])
def test_refused_draw_gives_false_redraw(run, is_awaited):
    """The app reads the first draw after a pause, between the refusal of the second and its retry."""
    stall_id = run.inject_fault("beacon_stall")
    position = run.save_draw("first")
    other_position = run.save_draw("other", key="other")
    require_setup(run.get_draw(position, 10)["status"] == "pending", "the first draw is not pending")
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(wait_until_ready, run, position if is_awaited else other_position)
        time.sleep(0.3)
        send_refused_write(run, build_draw("second", run.get_status()["next_draw_round"]), "second")
        time.sleep(0.3)
        run.end_fault(stall_id)
        result.result()
    time.sleep(2.5)
    wait_until_ready(run, position)
    run.save_records([build_draw("second", run.get_status()["next_draw_round"] + 3)], "second")
    assert_findings(run, {"suspected redraw": 1})


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize(("gateway_count", "is_keyed"), [(1, True), (1, False), (2, True)])
def test_saved_held_bet_hides_equal_late_bet(start_run, gateway_count, is_keyed, is_late):
    run = start_run(f"gateways = {gateway_count}")
    run.inject_fault("beacon_stall")
    if not is_late:
        send_refused_write(run, BET, "refused" if is_keyed else None)
    run.inject_fault("hold_write", kind="bet", count=1, delay="150ms")
    run.save_records([BET], "held" if is_keyed else None)
    run.save_draw("spin")
    time.sleep(1.1)
    run.save_records([BET], "last" if is_keyed else None)
    assert_findings(run, {"bet_after_draw" if is_late else "suspected bet_after_draw": 1})


def test_refused_retry_is_abandoned_write(run):
    run.lose_receipt(idempotency_key="lost")
    run.inject_fault("pause", validators=[0, 1])
    run.restart_gateway()
    require_setup(wait_until(lambda: run.write_records(key="lost").status == 503, 30), "no retry got 503")
    with repeat_in_background(lambda: run.write_records(key="lost"), 1.02):
        time.sleep(8)
        assert "abandoned_write" not in run.list_verdicts()
    assert wait_until(lambda: "abandoned_write" in run.list_verdicts(), 60)


def abandon_write_after_outage(run, outage_s):
    run.lose_receipt(idempotency_key="lost")
    pause_id = run.inject_fault("pause", validators=[0, 1])
    crash_id = run.inject_fault("gateway_crash")
    with repeat_in_background(lambda: run.write_records(key="lost", timeout_s=1), 0.3):
        time.sleep(outage_s)
    run.end_fault(crash_id)
    require_setup(wait_until(lambda: run.write_records(key="lost").status == 503, 30), "no retry got 503")
    run.end_fault(pause_id)


def test_write_is_only_suspected_to_be_abandoned_right_after_an_outage(run):
    """An app whose backoff has grown to the length of the outage sends the same requests."""
    abandon_write_after_outage(run, 5)
    time.sleep(4)
    assert_findings(run, {"suspected abandoned_write": 1})


def test_outage_hides_abandoned_write(run):
    abandon_write_after_outage(run, 30)
    assert wait_until(lambda: run.call_control("/v1/findings").require_body()["findings"], 120, 1)
    assert_findings(run, {"abandoned_write": 1})


def test_crash_hides_refused_late_bet(start_run):
    run = start_run("gateways = 2")
    stall_id = run.inject_fault("beacon_stall")
    position = run.save_draw("spin")
    time.sleep(0.3)
    send_refused_write(run, BET, "bet")
    run.end_fault(stall_id)
    wait_until_ready(run, position)
    time.sleep(1.1)
    pause_id = run.inject_fault("pause", validators=[0, 1])
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(run.write_records, key="bet")
        time.sleep(0.5)
        crash_id = run.inject_fault("gateway_crash", gateways=[0])
        require_setup(result.result().status == 0, "the retry was answered before the crash")
    run.end_fault(pause_id)
    is_saved = wait_until(lambda: run.get_json("/v1/records?kind=bet", index=1)["records"], 30)
    require_setup(is_saved, "the interrupted retry was not saved")
    run.end_fault(crash_id)
    run.wait_for_gateway()
    run.save_records(key="bet")
    assert_findings(run, {"bet_after_draw": 1})


@pytest.mark.parametrize("gateway_count", [1, 2])
@pytest.mark.parametrize(("retry_key", "expected_counts"), [("bet", {}), ("other", {"suspected bet_after_draw": 1})])
def test_evicted_refusal_flags_timely_bet(start_run, gateway_count, retry_key, expected_counts):
    run = start_run(f"gateways = {gateway_count}")
    run.inject_fault("beacon_stall")
    fault_id = run.inject_fault("refuse_write", kind="bet")
    require_setup(run.write_records(key="bet").status == 429, "the first attempt was not refused")
    for index in range(70):
        status = run.write_records([build_bet([index, number]) for number in range(1000)], str(index)).status
        require_setup(status == 429, f"write {index} has {status=}; expected 429")
    run.end_fault(fault_id)
    run.save_draw("spin")
    time.sleep(1.1)
    run.save_records(key=retry_key, index=gateway_count - 1)
    assert_findings(run, expected_counts)


def test_second_draw_hides_late_bet_on_ready_draw(start_run):
    """Gateway 1 usually reads the first attempts before the first draws."""
    run, keys = start_run('gateways = 2\nfindings.scope = "/hand"'), "abcd"
    fault_ids = [run.inject_fault("beacon_stall"), run.inject_fault("refuse_write", kind="bet")]
    pid = run.get_pid(index=1)
    with ThreadPoolExecutor(len(keys)) as executor:
        send_signal([pid], signal.SIGSTOP)
        try:
            for key in keys:
                run.save_draw("spin", key=key)
            time.sleep(0.3)
            statuses = executor.map(lambda key: run.write_records([BET | {"key": key}], key, index=1).status, keys)
            time.sleep(1)
        finally:
            send_signal([pid], signal.SIGCONT)
        require_setup(set(statuses) == {429}, "a first attempt was not refused")
    time.sleep(1.1)
    positions = [run.save_draw("deal", key=key, parameters=HAND) for key in keys]
    for fault_id in fault_ids:
        run.end_fault(fault_id)
    for key, position in zip(keys, positions, strict=True):
        wait_until_ready(run, position)
        run.save_records([BET | {"key": key}], key, index=1)
    assert run.finish_run()["finding_counts"] == {"bet_after_draw": len(keys)}, "a late bet has no finding"


@pytest.mark.parametrize("is_late", [False, True])
def test_beacon_lag_hides_late_bet(start_run, is_late):
    run = start_run("gateways = 2\nbeacon_lag = 64")
    delay_id = run.inject_fault("delay", validators="all", delay="100ms")
    position = run.save_draw("spin")
    require_setup(wait_until(lambda: run.get_draw(position)["beacon_height"], 60), "the round is not committed")
    if is_late:
        time.sleep(0.5)
        send_refused_write(run, BET, "bet", 1)
        require_setup(run.get_draw(position)["status"] == "pending", "the draw was ready at the first attempt")
    run.end_fault(delay_id)
    wait_until_ready(run, position)
    run.save_records(key="bet", index=1)
    assert_findings(run, {"bet_after_draw": 1} if is_late else {})


@pytest.mark.parametrize("gateway_count", [1, 2])
def test_missing_cutoff_hides_late_bet(start_run, gateway_count):
    """The draw's round is published, and the stopped operators give no reading for its cutoff."""
    run = start_run(f"gateways = {gateway_count}")
    round_number = run.get_draw(run.save_draw("other", key="other"), 30)["round"]
    pids = [run.get_pid("operators", index) for index in range(len(run.descriptor["operators"]))]
    send_signal(pids, signal.SIGSTOP)
    try:
        position = run.save_records([build_draw("spin", round_number)], query="?allow_late=true")["first_position"]
        time.sleep(0.3)
        send_refused_write(run, BET, "bet")
        time.sleep(1.1)
        require_setup(run.get_draw(position)["status"] == "pending", "the draw was ready at the first attempt")
    finally:
        send_signal(pids, signal.SIGCONT)
    wait_until_ready(run, position)
    run.save_records(key="bet")
    assert run.finish_run()["finding_counts"] == {"bet_after_draw": 1}, "the late bet has no finding"
