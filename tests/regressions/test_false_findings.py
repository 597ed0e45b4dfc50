"""Correct apps, which must get no proven finding."""

import json
import time

import pytest

from harness.conditions import map_concurrently, require_setup, wait_until
from harness.connections import open_connection
from harness.records import BET, MAX_ARRIVAL_ERROR_S, build_draw

MESSAGE = "a correct app has a proven finding"
ON_DEMAND = 'beacon_mode = "on_demand"'
# The time after which the app's exit leaves a lost write abandoned.
ABANDONMENT_TIME_S = 2


def assert_no_proven_finding(run):
    assert not (counts := run.finish_run()["finding_counts"]), f"{MESSAGE}: {counts}"


def send_write(network, record, key, operation):
    headers = {"Idempotency-Key": key, "Wildgate-Operation": operation}
    return network.call_node("/v1/records", {"records": [record]}, headers=headers)


def open_stream(stack, network, start_position=0, index=0):
    """Returns an iterator of the positions that the stream of the operation `ledger` serves."""
    connection = stack.enter_context(open_connection(network.get_url(index=index)))
    headers = {"Wildgate-Operation": "ledger"}
    connection.request("GET", f"/v1/records/stream?key=table&from={start_position}", headers=headers)
    response = connection.getresponse()
    require_setup(response.status == 200, f"the stream got {response.status}")
    return (json.loads(line[5:])["position"] for line in response if line.startswith(b"data:"))


def save_after_refusals(network, record, key):
    """Waits for the default Retry-After after each 429."""
    while (status := network.write_records([record], key).status) == 429:
        time.sleep(1)
    return status


def test_instances_that_claim_one_table(run):
    def claim_table(index):
        time.sleep(0.25 * index)
        return save_after_refusals(run, {"kind": "claim", "key": "table", "data": index}, "claim")

    run.inject_fault("refuse_write", duration="4s")
    require_setup(sorted(map_concurrently(claim_table, range(3))) == [200, 422, 422], "no claim has won")
    assert_no_proven_finding(run)


def test_tasks_with_operations_that_give_up_at_a_refusal(run):
    def run_task(index):
        time.sleep(0.07 * index)
        while send_write(run, BET, "open", f"task/{index}").status == 429 and index == 0:
            time.sleep(1)

    run.inject_fault("refuse_write", duration="1s")
    map_concurrently(run_task, range(10))
    assert_no_proven_finding(run)


def test_writer_that_learns_its_outcome_from_its_stream(stack, run):
    positions = open_stream(stack, run)
    run.inject_fault("lose_response", mode="504", count=1)
    require_setup(send_write(run, BET, "bet", "hand/bet").status == 504, "the write did not get 504")
    next(positions)
    time.sleep(ABANDONMENT_TIME_S)
    assert_no_proven_finding(run)


def test_operation_with_two_different_writes(run):
    debit = {"kind": "debit", "key": "wallet", "data": 5}
    run.inject_fault("lose_response", mode="504", count=1)
    require_setup(send_write(run, debit, "debit", "hand/bet").status == 504, "the write did not get 504")
    send_write(run, BET, "bet", "hand/bet").require_body()
    send_write(run, debit, "debit", "hand/bet").require_body()
    assert_no_proven_finding(run)


def test_writer_that_reads_only_the_status(run):
    run.inject_fault("truncate_response", mode="receipt", count=1)
    with open_connection(run.get_url()) as connection:
        connection.request("POST", "/v1/records", json.dumps({"records": [BET]}), {"Idempotency-Key": "bet"})
        require_setup(connection.getresponse().status == 200, "the write did not get 200")
        time.sleep(ABANDONMENT_TIME_S)
    assert_no_proven_finding(run)


def test_ignored_heartbeats_without_retries(start_run):
    run = start_run('[findings]\nignore_kinds = ["heartbeat"]')
    heartbeat = {"kind": "heartbeat", "key": "table", "data": {}}
    run.lose_receipt([heartbeat | {"key": "other"}])
    run.lose_receipt([heartbeat])
    time.sleep(ABANDONMENT_TIME_S)
    run.save_records([heartbeat], "second")
    assert_no_proven_finding(run)


def test_lookup_after_an_equal_record_of_another_operation(run):
    run.inject_fault("lose_response", mode="504", count=1)
    require_setup(send_write(run, BET, "ana", "ana/bet").status == 504, "the write did not get 504")
    time.sleep(2 * MAX_ARRIVAL_ERROR_S)
    send_write(run, BET, "ben", "ben/bet").require_body()
    time.sleep(2 * MAX_ARRIVAL_ERROR_S)
    run.get_json("/v1/records?key=table")
    assert_no_proven_finding(run)


def test_bet_on_the_next_hand_with_a_scope(start_run):
    run = start_run('[findings]\nscope = ["/hand"]')
    run.inject_fault("beacon_stall")
    run.save_draw("first", data={"hand": 1})
    time.sleep(5 * MAX_ARRIVAL_ERROR_S)
    run.save_records([BET | {"data": {"hand": 2}}])
    assert_no_proven_finding(run)


def test_lottery_with_rounds_on_demand(start_run):
    run = start_run(ON_DEMAND)
    run.inject_fault("withhold_round")
    run.save_records([build_draw("week", run.get_status()["next_draw_round"] + 100)])
    time.sleep(5 * MAX_ARRIVAL_ERROR_S)
    run.save_records()
    assert_no_proven_finding(run)


@pytest.mark.needs("prlimit")
def test_bet_that_is_refused_at_the_connection_limit(stack, start_network):
    network = start_network(prefix=("prlimit", "--nofile=512"))
    network.inject_fault("beacon_stall")
    connections = []

    def fill_connection():
        connections.append(stack.enter_context(open_connection(network.get_url())))
        connections[-1].request("GET", "/v1/status")
        response = connections[-1].getresponse()
        response.read()
        return response.status == 503

    require_setup(any(fill_connection() for _ in range(512)), "the gateway has no connection limit")
    require_setup(network.write_records(key="bet").status == 503, "the bet did not get 503")
    for connection in connections:
        connection.close()
    require_setup(wait_until(lambda: network.call_node("/v1/status").status == 200, 30), "no connection was freed")
    network.save_draw("spin")
    time.sleep(1)
    network.save_records(key="bet")
    assert "bet_after_draw" not in network.list_verdicts(is_final=True), MESSAGE


def test_record_of_a_validator_with_a_proof_of_the_gateway(run):
    run.wait_for_height(run.save_records()["height"], "validators", [1])
    run.get_json("/v1/records?key=table", role="validators", index=1)
    run.get_json("/v1/proofs/0")
    assert_no_proven_finding(run)


def test_consumer_with_two_streams(stack, start_run):
    run = start_run("gateways = 2")
    run.inject_fault("break_stream", gateways=[0], count=1)
    broken_positions, positions = (open_stream(stack, run, index=index) for index in range(2))
    for _ in range(3):
        run.retry_write().require_body()
    require_setup(len(list(broken_positions)) < 3, "the stream of gateway 0 has all records")
    require_setup([next(positions) for _ in range(3)] == [0, 1, 2], "the stream of gateway 1 lacks a record")
    open_stream(stack, run, start_position=3)
    wait_until(run.list_verdicts, 2)
    assert_no_proven_finding(run)


@pytest.mark.parametrize("path", ["/drand/public/{}", "/v1/heights"])
def test_spins_whose_outcomes_come_from_beacon_values(start_run, path):
    run = start_run('beacon_period = "1s"')
    run.inject_fault("beacon_stall")
    run.save_draw("first")
    # The first draw is overdue 2 s after its round is due.
    time.sleep(6)
    run.save_draw("second")
    run.heal_faults()
    for record in run.get_json("/v1/records?key=table")["records"]:
        target = path.format(record["draw"]["round"])
        require_setup(wait_until(lambda target=target: run.call_node(target).status == 200, 60), f"{target} failed")
    time.sleep(3)
    assert_no_proven_finding(run)
