"""Draws are fair, are flagged as `late` exactly when they may not be, and resolve."""

import email.utils
import itertools
import json
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import wildgate
from harness.clocks import build_clock_environment, set_clock_offset
from harness.conditions import map_concurrently, repeat_in_background, require_setup, wait_until
from harness.connections import open_connection
from harness.draws import assert_timely_draw, get_log_path, list_log_entries, wait_for_stored_round
from harness.processes import BINARY, REPOSITORY, is_running, run_process, run_tool, send_signal
from harness.records import HAND, build_draw, compute_shuffle


def get_due_time(chain_info, round_number):
    return chain_info["genesis_time"] + (round_number - 1) * chain_info["period"]


def test_round_selection_needs_no_control_token(start_network):
    network = start_network('beacon_period = "1s"')
    leak_id = network.inject_fault("leak_round", key="unused")
    withhold_id = network.inject_fault("withhold_round", key="unused")
    next_round = network.get_status()["next_draw_round"]
    future_round = next_round + 86_400
    for fault_id, rounds in (leak_id, [future_round]), (withhold_id, list(range(next_round, next_round + 1_000))):
        for index in range(3):
            network.call_node("/v1/selected-rounds", {"fault_id": fault_id, "rounds": rounds}, "operators", index)
    time.sleep(1)

    assert network.call_node(f"/public/{future_round}", role="operators").status != 200
    assert network.get_draw(network.save_draw("spin-1"), wait_s=15)["status"] == "ready"
    network.heal_faults()
    time.sleep(3)
    assert network.get_json("/public/latest", role="operators")["round"] != future_round


def test_hole_cards_dealer_chooses_cards(monkeypatch, network):
    """The dealer tries decks against a public round until its accomplice has two aces."""
    monkeypatch.syspath_prepend(REPOSITORY / "examples/hole_cards")
    import hole_cards

    client, players = wildgate.Client(network.get_url()), ["accomplice", "victim"]
    parameters = hole_cards.create_draw_parameters(players)
    honest_hands = hole_cards.Dealer(client, "hand/0", players).deal_cards()
    assert all(hole_cards.read_deal(client, "hand/0").verify_cards(*hand) for hand in honest_hands.items())
    public_round = next(client.read_draws())["round"]
    beacon_value = bytes.fromhex(client.get_beacon_round(public_round)["randomness"])
    cards = None
    while cards != [12, 25]:
        dealer = hole_cards.Dealer(client, "hand/1", players)
        deck = [opening.compute_commitment() for opening in dealer.openings]
        record = {"kind": "deal", "key": "hand/1", "data": {"players": players, "deck": deck}}
        slots = compute_shuffle(beacon_value, record | {"draw": {"id": "hand/1", "round": public_round, **parameters}})
        cards = [dealer.openings[slot].card for slot in hole_cards.select_slots(slots, 0)]
    position = client.submit_draw(record, "hand/1", parameters, round=public_round)
    require_setup(network.get_draw(position, wait_s=30)["outcome"] == slots, "the outcome differs from the prediction")

    with pytest.raises(Exception, match="late"):
        hole_cards.read_deal(client, "hand/1")


def test_healed_operator_signs_future_rounds(network):
    """The two drifts never overlap, so only one operator's clock is ahead at any time."""
    chain_info = network.get_json("/info", role="operators")
    drift_id = network.inject_fault("beacon_drift", operators=[0], offset="-120s")
    time.sleep(0.2)
    network.end_fault(drift_id)
    time.sleep(1)
    network.inject_fault("beacon_drift", operators=[1], offset="-60s")

    def has_early_round():
        status, body = network.call_node("/public/latest", role="operators", index=1)
        return status == 200 and get_due_time(chain_info, body["round"]) > time.time() + 10

    assert not wait_until(has_early_round, 35)


def assert_late_draw(network, response):
    draw = network.get_draw(response.require_body()["first_position"], wait_s=30)
    assert (draw["status"], draw["late"]) == ("ready", True)


def test_reading_of_copy_clears_late_flag(start_network, create_network):
    network, copy = start_network('beacon_period = "1s"'), create_network("copy")
    network.stop_nodes()
    copy.start_nodes("--from", network.directory)
    copy.save_values(range(100))
    public_round = copy.get_draw(copy.save_draw("draw-in-copy"), wait_s=20)["round"]
    copy.stop_nodes()
    shutil.copy(get_log_path(copy, 0), get_log_path(network, 0))
    time.sleep(5)
    network.start_nodes()
    time.sleep(2)
    network.get_json(f"/drand/public/{public_round}")

    assert_late_draw(network, network.write_records([build_draw("known", public_round)], query="?allow_late=true"))


def test_restore_keeps_stale_readings(tmp_path, start_network):
    """A backup from before the first draw is copied over the directory, as by `rsync` without `--delete`."""
    network = start_network('beacon_period = "1s"')
    network.stop_nodes()
    shutil.copytree(network.directory, tmp_path / "backup")
    network.start_nodes()
    network.save_values(range(50))
    network.require_command("draw", "--min", 1, "--max", 6)
    public_round = network.get_status()["next_draw_round"]
    network.stop_nodes()
    time.sleep(10)
    shutil.copytree(tmp_path / "backup", network.directory, dirs_exist_ok=True)
    network.start_nodes()
    network.get_json(f"/public/{public_round}", role="operators")

    assert_late_draw(network, network.write_records([build_draw("known", public_round)], query="?allow_late=true"))


def test_restore_reopens_on_demand_round(tmp_path, start_network):
    network = start_network('beacon_mode = "on_demand"')
    network.stop_nodes()
    shutil.copytree(network.directory, tmp_path / "backup")
    draws = []
    for _ in range(2):
        shutil.copytree(tmp_path / "backup", network.directory, dirs_exist_ok=True)
        network.start_nodes()
        draws.append(network.get_draw(network.save_draw("hand"), 30))
        require_setup(draws[-1]["status"] == "ready", f"the draw is not ready: {draws[-1]}")
        network.stop_nodes()

    assert draws[1]["round"] != draws[0]["round"], "the restored network repeats a published round"
    assert not any(draw["late"] for draw in draws)


@pytest.fixture
def clock_path(tmp_path):
    set_clock_offset(tmp_path / "clock", 0)
    return tmp_path / "clock"


def test_clock_step_back_with_restart_clears_late_flag(start_network, clock_path):
    network = start_network(environment=build_clock_environment(clock_path))
    pause_id = network.inject_fault("pause", validators=[0, 1])
    time.sleep(12)
    public_round = network.get_json("/public/latest", role="operators")["round"]
    set_clock_offset(clock_path, -10)
    network.restart_gateway()
    network.end_fault(pause_id)
    network.wait_for_gateway()

    response = network.write_records([build_draw("known", public_round)])
    if response.status == 422:
        response = network.write_records([build_draw("known", public_round)], query="?allow_late=true")
    assert_late_draw(network, response)


def test_draws_wait_after_clock_jump(start_network, clock_path):
    network = start_network(environment=build_clock_environment(clock_path))
    set_clock_offset(clock_path, 3600)
    time.sleep(8)
    set_clock_offset(clock_path, 0)
    time.sleep(4)

    status, receipt = network.write_records([build_draw("draw", network.get_status()["next_draw_round"])])
    assert status == 200, receipt
    draw = network.get_draw(receipt["first_position"], wait_s=40)
    assert draw["status"] == "ready", "the draw is pending"
    timely_receipt = network.save_records([build_draw("timely", network.get_status()["next_draw_round"] + 2)])
    draw = network.get_draw(timely_receipt["first_position"], wait_s=40)
    assert (draw["status"], draw["late"]) == ("ready", False)

    def get_beacon_status():
        return network.get_json(f"/v1/heights?from={network.get_status()['committed_height']}")["heights"][0]["beacon"][
            "status"
        ]

    assert wait_until(lambda: get_beacon_status() == "value", 30)
    network.assert_command("audit")


def test_rounds_reopen_before_next_round_after_clock_jump(start_network, clock_path):
    network = start_network('beacon_period = "1h"', environment=build_clock_environment(clock_path))
    expected = network.get_status()["next_draw_round"]
    set_clock_offset(clock_path, 36_000)
    network.save_values(range(2))
    set_clock_offset(clock_path, 0)

    assert wait_until(lambda: network.get_status()["next_draw_round"] == expected, 30)


def get_latest_round(network):
    """That of operator 0, or 0 if it serves none."""
    status, body = network.call_node("/public/latest", role="operators")
    return body["round"] if status == 200 else 0


@pytest.mark.open_bug("next_draw_round is far ahead")
@pytest.mark.parametrize("is_jump_at_start", [False, True])
def test_draws_wait_after_long_clock_jump(start_network, clock_path, is_jump_at_start):
    network = start_network(environment=build_clock_environment(clock_path))
    set_clock_offset(clock_path, 3600)
    if is_jump_at_start:
        network.stop_nodes()
        network.start_nodes()
    is_ahead = wait_until(lambda: min(get_latest_round(network), network.get_status()["next_draw_round"]) > 1200, 120)
    require_setup(is_ahead, "the network did not follow the jump")
    network.get_draw(network.save_draw("draw"), wait_s=30)
    set_clock_offset(clock_path, 0)

    assert wait_until(lambda: network.get_status()["next_draw_round"] < 1000, 5), "next_draw_round is far ahead"


@pytest.fixture
def corrected_network(start_network, clock_path):
    """Its clock has stepped 30 s forward, and two operators have restarted and published a round since."""
    network = start_network(environment=build_clock_environment(clock_path))
    set_clock_offset(clock_path, 30)
    send_signal([network.get_pid("operators", index) for index in (0, 1)], signal.SIGKILL)
    require_setup(wait_until(lambda: len(network.get_state()["pending"]) >= 2, 30), "the exits were not noticed")
    network.require_command("heal")
    require_setup(wait_until(lambda: get_latest_round(network) > 1, 30), "the operators published no round")
    return network


def test_clock_correction_makes_draws_late(corrected_network):
    assert get_latest_round(corrected_network) < corrected_network.get_status()["next_draw_round"]


def test_step_filter_clears_late_flag(corrected_network):
    """Only the gateway's clock could flag this draw if the operators stopped, so it must refuse it."""
    response = corrected_network.write_records([build_draw("known", get_latest_round(corrected_network))])
    assert (response.status, response.body.get("code")) == (422, "round_due")


def test_reopened_round_clears_late_flag(corrected_network, clock_path):
    """The chain never shows `public_round`, and the operators that published it are down when the clock returns."""
    network = corrected_network
    network.inject_fault("crash", validators="all")
    public_round = get_latest_round(network) + 2
    require_setup(wait_until(lambda: get_latest_round(network) >= public_round, 30), f"{public_round=} is unpublished")
    network.read_descriptor()
    send_signal([network.get_pid("operators", index) for index in (0, 1)], signal.SIGKILL)
    time.sleep(1)
    set_clock_offset(clock_path, 0)

    assert not wait_until(lambda: network.get_status()["next_draw_round"] <= public_round, 8)
    response = network.write_records([build_draw("known", public_round)])
    assert (response.status, response.body.get("code")) == (422, "round_due")


def test_rounds_published_in_a_brief_clock_jump_stay_closed(corrected_network, clock_path):
    network = corrected_network
    public_round = network.get_draw(network.save_draw("first"), wait_s=30)["round"]
    set_clock_offset(clock_path, 0)
    network.save_values(range(2))
    assert network.write_records([build_draw("known", public_round - 5)]).status == 422


def assert_known_draw_is_late(network, round_number):
    receipt = network.save_records([build_draw("known", round_number)], query="?allow_late=true")
    position = receipt["first_position"]
    require_setup(wait_until(lambda: network.get_draw(position)["status"] == "ready", 90), "the draw is pending")
    assert network.get_draw(position)["late"], "a draw on a known value is not late"


def test_round_of_ended_drift_is_not_late(network):
    drift_id = network.inject_fault("beacon_drift", operators=[0, 1], offset="-30s")
    is_ahead = wait_until(lambda: get_latest_round(network) > network.get_status()["next_draw_round"], 30)
    require_setup(is_ahead, "the operators published no early round")
    round_number = get_latest_round(network)
    network.end_fault(drift_id)
    assert_known_draw_is_late(network, round_number)


def test_staggered_drifts_leave_known_draw_timely(network):
    next_round = network.get_status()["next_draw_round"]
    network.inject_fault("beacon_drift", operators=[0], offset="-10m")
    time.sleep(0.2)
    network.inject_fault("beacon_drift", operators=[1], offset="-1h")
    require_setup(wait_until(lambda: get_latest_round(network) > next_round + 100, 30, 0.02), "no round is early")
    round_number = get_latest_round(network)
    network.heal_faults()
    send_signal([network.get_pid("operators", 0)], signal.SIGKILL)

    position = network.save_records([build_draw("known", round_number)])["first_position"]
    assert wait_until(lambda: network.get_draw(position)["late"], 30)


def test_leaked_round_is_not_late(network):
    network.inject_fault("leak_round", key="leak")
    round_number = network.get_status()["next_draw_round"] + 8
    network.save_records([build_draw("selected", round_number, "leak")])
    path = f"/public/{round_number}"
    require_setup(wait_until(lambda: network.call_node(path, role="operators").status == 200, 15), "no round leaked")
    assert_known_draw_is_late(network, round_number)


def test_leak_flags_only_later_draws_on_its_round(start_network):
    network = start_network('gateways = 2\nbeacon_period = "1s"')
    network.inject_fault("leak_round", key="leak")
    round_number = network.get_status()["next_draw_round"] + 15
    receipts = [network.save_records([build_draw("selected", round_number, "leak")])]
    path = f"/public/{round_number}"
    require_setup(wait_until(lambda: network.call_node(path, role="operators").status == 200, 15), "no round leaked")
    receipts += [network.save_records([build_draw("other", round_number + offset)], index=1) for offset in (-1, 0, 1)]

    draws = [network.get_draw(receipt["first_position"], wait_s=50, index=1) for receipt in receipts]
    assert [(draw["status"], draw["late"]) for draw in draws] == [("ready", index == 2) for index in range(4)]


@pytest.mark.parametrize("successor_index", [0, 1])
def test_gateway_crash_flags_draw_on_unleaked_round(start_network, successor_index):
    """Two operators are stopped, so the first process of gateway 0 states no cutoff."""
    network = start_network('gateways = 2\nbeacon_period = "1s"')
    network.inject_fault("leak_round", key="leak")
    leaked_round = network.get_status()["next_draw_round"] + 86_400
    network.save_records([build_draw("selected", leaked_round, "leak")])
    wait_for_stored_round(network, leaked_round)
    pids = [network.get_pid("operators", index) for index in (1, 2)]
    send_signal(pids, signal.SIGSTOP)
    rounds = [leaked_round, network.get_status()["next_draw_round"] + 15]
    receipts = [network.save_records([build_draw("draw", round_number)]) for round_number in rounds]

    def has_all_commits():
        return len({entry["block_hash"] for entry in list_log_entries(network, 0, "commit")}) == 3

    require_setup(wait_until(has_all_commits, 30), "operator 0 did not store the commits")
    crash_id = network.inject_fault("gateway_crash", gateways=[0])
    send_signal(pids, signal.SIGCONT)
    if successor_index == 0:
        network.end_fault(crash_id)
        network.wait_for_gateway()

    draw = network.get_draw(receipts[1]["first_position"], wait_s=60, index=successor_index)
    assert (draw["status"], draw["late"]) == ("ready", False)
    assert network.get_draw(receipts[0]["first_position"], index=successor_index)["late"]


def test_leaked_round_is_late_after_resume(start_network):
    network = start_network('beacon_period = "1h"')
    network.inject_fault("leak_round", key="leak")
    network.save_records([build_draw("selected", 9, "leak")])
    wait_for_stored_round(network, 9)
    network.stop_nodes()
    network.start_nodes()

    position = network.save_records([build_draw("known", 9)])["first_position"]
    assert wait_until(lambda: network.get_draw(position)["late"], 30)


@pytest.fixture
def format_1_network(create_network):
    network = create_network()
    shutil.copytree(REPOSITORY / "crates/cli/tests/fixtures/version-1/data", network.directory)
    network.start_nodes()
    return network


def test_format_1_draw_on_public_round_is_not_late(format_1_network):
    """Round 1000 fell due while the fixture was stopped, so its chain lacks that round."""
    format_1_network.get_json("/public/1000", role="operators")
    assert_known_draw_is_late(format_1_network, 1000)


def test_format_1_draw_on_public_round_is_saved_as_late_during_outage(format_1_network):
    fault_id = format_1_network.inject_fault("beacon_stall")
    response = format_1_network.write_records([build_draw("known", 1000)], query="?allow_late=true")
    format_1_network.end_fault(fault_id)

    assert_late_draw(format_1_network, response)


def test_format_1_delayed_draw_is_not_late(format_1_network):
    """The leader has the draw before its round is public, and can commit it only afterwards."""
    network = format_1_network
    status = network.get_status()
    round_number, position = status["next_draw_round"] + 2, status["record_count"]
    crash_id = network.inject_fault("crash", validators="all")
    network.write_records([build_draw("delayed", round_number)], timeout_s=1)
    require_setup(wait_until(lambda: get_latest_round(network) > round_number + 2, 60), "the round is not public")
    network.end_fault(crash_id)
    require_setup(wait_until(lambda: network.get_status()["record_count"] > position, 60), "the draw is not saved")

    draw = network.get_draw(position, wait_s=30)
    assert draw["late"], "a draw on a known value passes as timely"


def test_format_1_states_that_only_the_draws_of_earlier_releases_are_unproven(format_1_network, tmp_path):
    """The fixture has three draws, and the first is at position 3."""
    network, export_path = format_1_network, tmp_path / "export.jsonl"
    late_position = network.save_records([build_draw("known", 1000)], query="?allow_late=true")["first_position"]
    receipt = network.save_records([build_draw("timely", network.get_status()["next_draw_round"] + 5)])
    assert_timely_draw(network, receipt)
    for role in "gateways", "validators":
        draws = [
            network.get_draw(position, 30, role=role) for position in [3, late_position, receipt["first_position"]]
        ]
        flags = [(draw["late"], draw.get("late_unproven")) for draw in draws]
        assert flags == [(False, True), (True, None), (False, None)]

    network.require_command("export", export_path)
    assert json.loads(export_path.read_text().partition("\n")[0])["format_version"] == 102
    for report in (
        network.require_command("audit", "--json"),
        run_process(BINARY, "audit", "--json", export_path).stdout,
    ):
        totals = json.loads(report)["draws"]
        assert (totals["count"], totals["late_count"], totals["late_unproven_count"]) == (5, 1, 3)
    assert "format version 1 cannot prove" in network.require_command("audit")


def test_one_of_two_machines_has_two_beacon_shares(start_cluster):
    cluster = start_cluster(2, 'beacon_period = "1s"', validator_count=4)
    for machine in cluster.machines:
        paths = machine.directory.glob("keys/operator-*.json")
        assert len({json.loads(path.read_text())["keys"]["bls"] for path in paths}) == 1

    for index in range(3):
        cluster.machines[0].require_command("fault", "beacon_stall", "--operators", index)
        assert cluster.get_draw(cluster.save_draw(f"draw-{index}"), wait_s=30)["status"] == "ready"
        cluster.machines[0].require_command("heal")
    cluster.machines[0].assert_command("audit")


@pytest.mark.open_bug("the draw is pending")
def test_beacon_of_two_machines_needs_operator_1(start_cluster):
    cluster = start_cluster(2, 'beacon_period = "1s"', validator_count=4)
    descriptor = json.loads((cluster.machines[0].directory / "network.json").read_text())
    send_signal([descriptor["operators"][1]["pid"]], signal.SIGKILL)
    assert cluster.get_draw(cluster.save_draw("draw"), wait_s=10)["status"] == "ready", "the draw is pending"


def measure_clock_offset_s(url):
    with open_connection(url) as connection:
        connection.request("GET", "/v1/status")
        return email.utils.parsedate_to_datetime(connection.getresponse().getheader("Date")).timestamp() - time.time()


@pytest.mark.needs("root")
def test_late_flag_persists_after_clock_correction(start_network, clock_path):
    """Only the gateway finds the clock offset, through a mount over its own /proc/PID/net."""
    network, receipts = start_network(environment=build_clock_environment("/proc/self/net/clock")), []
    chain_info = network.get_json("/info", role="operators")

    def save_draw():
        receipts.append((network.save_draw(f"draw-{time.time_ns()}"), time.time()))

    with repeat_in_background(save_draw, 0.01, thread_count=4):
        for _ in range(5):
            time.sleep(3)
            network.read_descriptor()
            run_tool("mount", "--bind", clock_path.parent, f"/proc/{network.get_pid()}/net")
            set_clock_offset(clock_path, 3600)
            time.sleep(3)
            offsets_s = [measure_clock_offset_s(network.get_url(role)) for role in ("validators", "gateways")]
            require_setup(offsets_s[0] < 1800 < offsets_s[1], f"a validator and the gateway have {offsets_s=}")
            set_clock_offset(clock_path, 0)
            network.restart_gateway()
            time.sleep(5)
            receipts.clear()
            time.sleep(15)

            draws = [(network.get_draw(position, wait_s=30), receipt_time) for position, receipt_time in list(receipts)]
            timely_draws = [draw for draw, time_s in draws if get_due_time(chain_info, draw["round"]) >= time_s + 1]
            require_setup(len(timely_draws) >= 50, f"only {len(timely_draws)} timely draws were saved")
            assert {(draw["status"], draw["late"]) for draw in timely_draws} == {("ready", False)}


def save_distant_draw(network, key, gateway_index):
    record = build_draw(f"{key}/{gateway_index}", 1000, key, parameters=HAND)
    return network.save_records([record], record["draw"]["id"], index=gateway_index)["first_position"]


def count_forced_draws(network, positions):
    require_setup(wait_until(lambda: network.get_status()["record_count"] > max(positions), 20), "gateway 0 lags")
    return sum(network.get_draw(position)["forced"] for position in positions)


def test_instruction_forces_two_concurrent_draws(start_network):
    network = start_network("gateways = 2\nallow_forced_draws = true")
    for key in (f"table/{index}" for index in range(10)):
        network.force_draw(key, [1, 2, 3, 4, 5]).require_body()
        time.sleep(0.3)
        positions = map_concurrently(lambda index, key=key: save_distant_draw(network, key, index), [0, 1])
        assert count_forced_draws(network, positions) == 1


def test_instruction_forces_two_consecutive_draws(start_network):
    network, keys = start_network("gateways = 2\nallow_forced_draws = true"), [f"table/{index}" for index in range(20)]
    for key in keys:
        network.force_draw(key, [12, 25, 38, 51, 11]).require_body()
    network.inject_fault("delay", validators="all", delay="1ms", jitter="300ms")
    position_lists = [[save_distant_draw(network, key, index) for index in (0, 1)] for key in keys]
    network.heal_faults()
    assert {count_forced_draws(network, positions) for positions in position_lists} == {1}


def test_forced_draw_makes_other_draws_late(start_network):
    """Each draw has its own batch. If each waits for the previous one, two commits of two heights separate any two."""
    network, keys = start_network("allow_forced_draws = true"), [f"table/{index}" for index in range(6)]
    map_concurrently(lambda key: network.force_draw(key, [1, 2, 3, 4, 5]).require_body(), keys)
    network.inject_fault("delay", validators="all", delay="200ms")
    network.save_values(range(4))

    def save_draw(index):
        time.sleep(0.3 * index)
        return save_distant_draw(network, keys[index], 0)

    positions = map_concurrently(save_draw, range(len(keys)))
    require_setup(count_forced_draws(network, positions) == len(keys), "a draw was not forced")
    heights = [record["height"] for record in network.get_json(f"/v1/records?from={min(positions)}")["records"]]
    assert heights[-1] - heights[0] < 4 * (len(keys) - 1)


def test_paused_writer_forces_second_draw(start_network, stack):
    """Gateway 0 continues after it has sent a forced draw and lost the write lease."""
    network = start_network("gateways = 2\nallow_forced_draws = true")
    network.force_draw("table", [1, 2, 3, 4, 5]).require_body()
    pause_id = network.inject_fault("pause", validators="all")
    record, pids = build_draw("paused", 1000, "table", parameters=HAND), [network.get_pid()]
    network.write_records([record], "paused", timeout_s=2)
    send_signal(pids, signal.SIGSTOP)
    stack.callback(send_signal, pids, signal.SIGCONT)
    network.end_fault(pause_id)
    position = save_distant_draw(network, "table", 1)
    send_signal(pids, signal.SIGCONT)
    receipt = network.save_records([record], "paused")
    assert count_forced_draws(network, [position, receipt["first_position"]]) == 1


def test_forced_outcome_refused_by_control_api(start_network):
    network = start_network('seed = 1\nallow_forced_draws = true\nbeacon_mode = "on_demand"')
    outcome = list(range(100_000, 110_000))
    assert network.force_draw("raffle", outcome).status == 200
    position = network.save_draw("1", key="raffle", parameters={"type": "shuffle", "size": 1_000_000, "count": 10_000})
    assert network.get_draw(position, wait_s=20)["outcome"] == outcome


def test_foreign_draw_pending_after_restart(start_network):
    """The test reads no draw from a gateway, because such a read makes the gateway request the round."""
    network, positions = start_network('gateways = 2\nbeacon_mode = "on_demand"'), []
    stall_id = network.inject_fault("beacon_stall")
    for index in 1, 0:
        # Only while the other gateway is down is the draw certain to be in this one's stream.
        crash_id = network.inject_fault("gateway_crash", gateways=[1 - index])
        positions.append(network.save_draw(f"hand-{index}", index))
        network.end_fault(crash_id)
        time.sleep(3)
    network.inject_fault("gateway_crash", gateways=[1])
    network.restart_gateway(gateways=[0])
    network.wait_for_gateway()
    network.end_fault(stall_id)

    for position in positions:
        assert network.get_draw(position, wait_s=40, role="validators")["status"] == "ready"
    assert json.loads(network.run_command("audit", "--json").stdout)["draws"]["pending_count"] == 0


def test_rolled_back_gateway_leaves_draw_pending(start_network):
    """Gateway 2 keeps no full copy. Its observer has seen the draw, so only the loss of the payload remains."""
    network = start_network('gateways = 3\nbeacon_period = "1s"')
    stall_id = network.inject_fault("beacon_stall")
    position = network.save_draw("hand")
    last_round = network.get_draw(position)["round"] + 12
    require_setup(wait_until(lambda: network.get_status(index=2)["next_draw_round"] > last_round, 90), "no progress")
    network.require_command("findings")
    crash_id = network.inject_fault("gateway_crash", gateways=[2])
    (network.directory / "gateways/2/chain.log").unlink()
    network.end_fault(crash_id)
    require_setup(network.retry_write(index=2).status == 200, "gateway 2 saves no write")
    network.inject_fault("gateway_crash", gateways=[0, 1])
    network.end_fault(stall_id)
    assert network.get_draw(position, wait_s=40, role="validators")["status"] == "ready", "the draw is pending"


def test_pending_draw_is_slow_after_resume(start_network):
    network = start_network("gateways = 30")
    record = build_draw("draw-1", network.get_status(index=29)["next_draw_round"] + 1)
    position = network.save_records([record], index=29)["first_position"]
    time.sleep(2)
    network.stop_nodes()
    time.sleep(12)
    network.start_nodes()
    assert network.get_draw(position, wait_s=30, index=29)["status"] == "ready"


def test_old_round_waits_for_stopped_gateways(start_network):
    network = start_network("gateways = 20")
    network.inject_fault("gateway_crash", gateways=list(range(19)))
    stall_id = network.inject_fault("beacon_stall")
    position = network.save_draw("draw", 19)
    last_round = network.get_draw(position, index=19)["round"] + 6
    require_setup(wait_until(lambda: network.get_status(index=19)["next_draw_round"] > last_round, 60), "no progress")
    network.end_fault(stall_id)
    last_height = network.get_status(index=19)["committed_height"] + 20
    require_setup(wait_until(lambda: network.get_status(index=19)["committed_height"] >= last_height, 90), "no commits")
    assert network.get_draw(position, index=19)["status"] == "ready", "the draw is pending after 20 heights"


def test_withheld_rounds_stop_other_rounds(start_network):
    network = start_network('beacon_mode = "on_demand"', validator_count=100)
    network.inject_fault("withhold_round", key="withheld/*")
    # The operators publish one round per closing block at once, so the blocks are counted.
    round_numbers, heights = itertools.count(1), set()

    def submit_selected_draw():
        round_number = next(round_numbers)
        record = build_draw("draw", round_number, f"withheld/{round_number}")
        status, receipt = network.write_records([record], query="?allow_late=true")
        if status == 200:
            heights.add(receipt["height"])

    with repeat_in_background(submit_selected_draw, thread_count=2):
        for block_count in range(100, 2_201, 100):
            has_progress = wait_until(lambda block_count=block_count: len(heights) >= block_count, 100)
            require_setup(has_progress, f"only {len(heights)} blocks have draws")

    assert network.get_draw(network.save_draw("unselected"), wait_s=30)["status"] == "ready"


def test_drand_request_misses_skipped_round(network):
    stall_id = network.inject_fault("beacon_stall")
    path = f"/drand/public/{network.get_status()['next_draw_round']}"
    time.sleep(12)
    with ThreadPoolExecutor(1) as executor:
        waiting_request = executor.submit(network.call_node, path, timeout_s=10)
        time.sleep(0.3)
        network.end_fault(stall_id)
    assert waiting_request.result().status == 200


@pytest.mark.needs("root", "setpriv")
def test_transient_thread_limit_kills_operators(public_directory, start_network):
    """RLIMIT_NPROC does not apply to root, so the network runs as user 65534."""
    prefix = ["setpriv", "--reuid", 65534, "--regid", 65534, "--clear-groups"]
    network = start_network(directory=public_directory / "network", binary=public_directory / "wildgate", prefix=prefix)
    pids = [node["pid"] for role in ("gateways", "validators", "operators") for node in network.descriptor[role]]
    original_limit = run_tool("prlimit", "--nproc", "--noheadings", "--output=SOFT").strip()
    time.sleep(12)
    for pid in pids:
        run_tool(*prefix, "prlimit", "--pid", pid, "--nproc=1:")
    network.write_records([build_draw("deal", network.get_status()["next_draw_round"])], timeout_s=10)
    time.sleep(4)
    for pid in pids:
        run_process(*prefix, "prlimit", "--pid", pid, f"--nproc={original_limit}:")

    assert all(map(is_running, pids))
    assert network.get_draw(0, wait_s=20)["status"] == "ready"


def test_resume_hides_closed_on_demand_rounds(start_network):
    """The chain skips rounds 1 and 2, which the gateway then gets from the operators."""
    network = start_network('beacon_mode = "on_demand"')
    stall_id = network.inject_fault("beacon_stall")
    for _ in range(3):
        network.require_command("advance-round")
    network.end_fault(stall_id)

    def has_all_rounds():
        routes = [("/drand", "gateways", 0), *(("", "operators", index) for index in range(3))]
        return all(
            network.call_node(f"{prefix}/public/{number}", role=role, index=index).status == 200
            for prefix, role, index in routes
            for number in (1, 2, 3)
        )

    require_setup(wait_until(has_all_rounds, 60), "the rounds were not released")
    require_setup(
        wait_until(lambda: '"round": 3' in json.dumps(network.get_json("/v1/heights")), 60), "round 3 was not committed"
    )
    network.stop_nodes()
    network.start_nodes()
    assert wait_until(has_all_rounds, 60)
