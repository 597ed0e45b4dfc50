"""Defective apps, which must get a proven or a suspected finding."""

import itertools
import time

from harness.conditions import map_concurrently, repeat_in_background, require_setup
from harness.records import BET, MAX_ARRIVAL_ERROR_S

MESSAGE = "the defect has no finding"


def list_findings(run, name):
    report = run.finish_run()
    return [finding for finding in report["findings"] + report["suspected_findings"] if finding["name"] == name]


def test_reads_from_each_validator_in_turn(run):
    for index in range(2):
        run.wait_for_height(run.save_records()["height"], "validators", [index])
        run.get_json("/v1/records?key=table", role="validators", index=index)
        time.sleep(1.5)
    assert list_findings(run, "unverified_read"), MESSAGE


def test_late_bet_without_the_pointer_of_scope(start_run):
    run = start_run('[findings]\nscope = ["/hand"]')
    run.inject_fault("beacon_stall")
    run.save_draw("spin", data={"hand": 1})
    time.sleep(2 * MAX_ARRIVAL_ERROR_S)
    run.save_records()
    assert list_findings(run, "bet_after_draw"), MESSAGE


def test_bet_while_a_late_draw_waits_for_its_cutoff(start_run):
    run = start_run('beacon_period = "1s"\n[[faults]]\ntype = "expire_round"\nmode = "late"\nkey = "table/*"')
    slot_keys, late_bet_keys = (f"slot/{index}" for index in itertools.count()), set()

    def play_hands(table_index):
        time.sleep(table_index)
        for key in (f"table/{table_index}/{index}" for index in range(8)):
            position = run.save_draw("deal", key=key)
            time.sleep(0.12)
            run.save_records([BET | {"key": key}])
            if run.get_draw(position)["status"] == "pending":
                late_bet_keys.add(key)

    with repeat_in_background(lambda: run.save_draw("spin", key=next(slot_keys)), 0.037):
        map_concurrently(play_hands, range(3))
    require_setup(late_bet_keys, "no draw was pending after its bet")
    assert late_bet_keys <= {finding["key"] for finding in list_findings(run, "bet_after_draw")}, MESSAGE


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
