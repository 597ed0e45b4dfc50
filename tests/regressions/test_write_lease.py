"""One idempotency key is saved once through any gateway, and another gateway takes over from a failed one."""

import collections
import contextlib
import json
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.conditions import map_concurrently, require_setup, wait_until
from harness.connections import open_connection
from harness.disks import fill_disk, mount_tmpfs
from harness.processes import run_tool, send_signal
from harness.records import HAND, build_bet, build_draw

FORCED_OUTCOME = [1, 2, 3, 4, 5]


@contextlib.contextmanager
def pause_gateway(network, index):
    network.read_descriptor()
    pids = [network.get_pid(index=index)]
    send_signal(pids, signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(pids, signal.SIGCONT)


def wait_for_gateways(network):
    for index in range(len(network.descriptor["gateways"])):
        is_ready = wait_until(lambda index=index: network.call_node("/readyz", index=index).status == 200, 40)
        require_setup(is_ready, f"gateway {index} is not ready")


def move_lease_to_standby(network):
    fault_id = network.inject_fault("gateway_crash", gateways=[0])
    network.save_records([build_bet("takeover")], "takeover", index=1)
    network.end_fault(fault_id)
    wait_for_gateways(network)


def save_with_failover(network, records, key, index, attempt_timeout_s):
    """Retries on the next gateway, as an SDK does. Returns the receipt and the gateway that gave it."""
    deadline = time.monotonic() + 90
    while (response := network.write_records(records, key, index=index, timeout_s=attempt_timeout_s)).status != 200:
        assert response.status in (0, 503, 504), f"{key} got {response}"
        assert time.monotonic() < deadline, f"{key} has no receipt"
        index = (index + 1) % len(network.descriptor["gateways"])
        time.sleep(0.01)
    return response.body, index


def assert_saved_once(network, receipts):
    """`receipts` is by key, and each record of a request has its key as `data`."""
    network.save_records()
    values = network.read_values()
    counts = collections.Counter(value for value in values if isinstance(value, str) and value in receipts)
    repeated_keys = [key for key, receipt in receipts.items() if counts[key] != receipt["record_count"]]
    assert not repeated_keys, "these requests are not in the log exactly once"
    assert all(values[receipt["first_position"]] == key for key, receipt in receipts.items())
    network.assert_command("audit")


def test_retry_on_other_gateway_is_saved_once(start_network):
    network = start_network("gateways = 3")
    body = b'{"records": [{"data": { "a": 1.10,\r\n "b": "\\u00e9 \\/" }, "key": "\\u0041", "kind": "bet"}]}'
    for first_index in range(3):
        headers = {"Idempotency-Key": f"bet-{first_index}"}
        indexes = [first_index, 0, 1, 2]
        receipts = [network.call_node("/v1/records", body, headers=headers, index=i).require_body() for i in indexes]
        assert [receipt["first_position"] for receipt in receipts] == [first_index] * 4
        assert [network.get_status(index=index)["record_count"] for index in range(3)] == [first_index + 1] * 3
        for index in range(3):
            response = network.write_records(key=f"bet-{first_index}", index=index)
            assert (response.status, response.body["code"]) == (422, "idempotency_key_reused")
            assert response.body["receipt"] == receipts[0]
    network.assert_command("audit")


def test_largest_request_is_forwarded(start_network):
    network = start_network("gateways = 2")
    records = [build_bet(str(index).ljust(1_040_000, "x")) for index in range(16)]
    assert network.save_records(records, "large", index=1) == network.save_records(records, "large", index=0)


def test_forwarded_draw_on_a_due_round_is_refused_unless_it_is_a_retry(start_network):
    network = start_network('gateways = 2\nbeacon_mode = "on_demand"')
    record = build_draw("first", network.get_status(index=1)["next_draw_round"])
    receipt = network.save_records([record], "first", index=1)
    assert network.get_draw(receipt["first_position"], wait_s=20, index=1)["late"] is False
    assert network.save_records([record], "first", index=1) == receipt
    response = network.write_records([record], "second", index=1)
    assert (response.status, response.body["code"]) == (422, "round_due")


def test_replaced_holder_does_not_refuse_the_retry_of_a_saved_draw(start_network):
    """The retry waits in gateway 0's socket, and is admitted before that has verified its successor's fence."""
    network = start_network('gateways = 2\nbeacon_period = "1s"')
    network.save_records(key="before")
    with open_connection(network.get_url()) as connection:
        with pause_gateway(network, 0):
            network.save_records(key="takeover", index=1)
            record = build_draw("hand", network.get_status(index=1)["next_draw_round"] + 2)
            receipt = network.save_records([record], "hand", index=1)
            draw = network.get_draw(receipt["first_position"], wait_s=30, index=1)
            require_setup(draw["status"] == "ready", "the draw's round is not due")
            headers = network.build_headers("write_token") | {"Idempotency-Key": "hand"}
            connection.request("POST", "/v1/records", json.dumps({"records": [record]}), headers)
        response = connection.getresponse()
        assert response.status == 503 or json.load(response) == receipt
    responses = []
    # The answer is 503 until gateway 0 has processed the loss of its lease.
    wait_until(lambda: responses.append(network.write_records([record], "hand")) or responses[-1].status != 503, 30)
    assert responses[-1] == (200, receipt)


def test_receipt_in_a_forwarded_refusal_is_readable(start_network):
    """Gateway 7 verifies other writers' commits up to 0.3 s late. To repeat a draw, an SDK reads this record."""
    network = start_network("gateways = 8")
    for key in map(str, range(10)):
        receipt = network.save_records([build_bet(key)], key)
        assert network.write_records(key=key, index=7).body["receipt"] == receipt
        assert network.get_status(index=7)["record_count"] > receipt["first_position"]


@pytest.mark.parametrize("gateway_count", [2, 3])
def test_paused_holder_is_replaced_and_forwards_its_waiting_writes(start_network, gateway_count):
    """With three gateways, the standby is down too."""
    network, last_index = start_network(f"gateways = {gateway_count}"), gateway_count - 1
    receipts = {"before": network.save_records([build_bet("before")], "before")}
    if gateway_count == 3:
        network.inject_fault("gateway_crash", gateways=[1])
    with contextlib.ExitStack() as stack:
        connections = {key: stack.enter_context(open_connection(network.get_url())) for key in ("retried", "waiting")}
        with pause_gateway(network, 0):
            for key, connection in connections.items():
                headers = network.build_headers("write_token") | {"Idempotency-Key": key}
                connection.request("POST", "/v1/records", json.dumps({"records": [build_bet(key)]}), headers)
            receipts["retried"] = network.save_records([build_bet("retried")], "retried", index=last_index)
            assert network.save_records([build_bet("before")], "before", index=last_index) == receipts["before"]
        assert json.load(connections["retried"].getresponse()) == receipts["retried"]
        receipts["waiting"] = json.load(connections["waiting"].getresponse())
    assert_saved_once(network, receipts)


def test_uncommitted_attempt_of_a_crashed_holder_is_saved_once(start_network):
    """Both the first attempt and the standby's lease fence wait in the paused leader's sockets."""
    network = start_network("gateways = 2")
    pause_id = network.inject_fault("pause", validators="all")
    require_setup(network.write_records([build_bet("bet")], "bet", timeout_s=1).status == 0, "the write was answered")
    crash_id = network.inject_fault("gateway_crash", gateways=[0], disk="wipe")
    assert network.write_records([build_bet("bet")], "bet", index=1, timeout_s=2).status == 0
    network.end_fault(pause_id)
    receipt = network.save_records([build_bet("bet")], "bet", index=1)
    network.end_fault(crash_id)
    wait_for_gateways(network)
    assert network.save_records([build_bet("bet")], "bet") == receipt
    assert_saved_once(network, {"bet": receipt})


@pytest.mark.needs("root")
def test_holder_with_full_disk_is_replaced(stack, tmp_path, start_network):
    network = start_network("gateways = 2")
    network.require_command("down")
    gateway_directory = network.directory / "gateways/0"
    run_tool("cp", "-a", gateway_directory, tmp_path / "copy")
    run_tool("cp", "-aT", tmp_path / "copy", mount_tmpfs(stack, gateway_directory, "64m"))
    stack.callback(network.stop_nodes)
    network.start_nodes()
    receipts = {"before": network.save_records([build_bet("before")], "before")}
    with fill_disk(gateway_directory):
        is_full = wait_until(lambda: network.write_records([build_bet(os.urandom(300_000).hex())]).status == 503, 90)
        require_setup(is_full, "gateway 0 takes writes on a full disk")
        for index in (1, 0):
            assert network.save_records([build_bet("before")], "before", index=index) == receipts["before"]
            receipts[f"new-{index}"] = network.save_records([build_bet(f"new-{index}")], f"new-{index}", index=index)
    wait_for_gateways(network)
    assert_saved_once(network, receipts)


def test_request_fault_selects_a_forwarded_write_once_and_no_retry(start_network):
    network = start_network("gateways = 2")
    receipt = network.save_records(key="saved")
    fault_id = network.inject_fault("lose_response", mode="504")
    assert network.write_records(key="saved", index=1) == (200, receipt)
    assert network.write_records(key="lost", index=1).status == 504
    assert [network.save_records(key="lost", index=index)["first_position"] for index in (0, 1)] == [1, 1]

    def count_selections():
        return next(fault for fault in network.get_state()["faults"] if fault["id"] == fault_id).get("request_count")

    assert wait_until(count_selections, 10) == 1


@pytest.mark.parametrize("killed_role", ["holder", "standby"])
def test_sigkill_under_load_saves_no_duplicate(start_network, killed_role):
    """An open loop of 20,000 records/s, half on each gateway. The fault starts after 2 s and keeps the gateway down."""
    request_rate, request_count, record_count, killed_index = 200, 1_000, 100, int(killed_role == "standby")
    network, failed_gateways = start_network("gateways = 2"), set()

    def save_request(request_index, send_time):
        key, index = f"bet-{request_index}", 1 - killed_index if failed_gateways else request_index % 2
        # The port of a crashed gateway keeps listening, so only a timeout ends a new connection to it.
        receipt, answering_index = save_with_failover(network, [build_bet(key)] * record_count, key, index, 1)
        failed_gateways.update({index} - {answering_index})
        return key, receipt, time.monotonic() - send_time

    with ThreadPoolExecutor(512) as executor:
        start_time, writes = time.monotonic(), []
        for request_index in range(request_count):
            send_time = start_time + request_index / request_rate
            time.sleep(max(send_time - time.monotonic(), 0))
            writes.append(executor.submit(save_request, request_index, send_time))
            if request_index == 2 * request_rate:
                crash = executor.submit(network.inject_fault, "gateway_crash", gateways=[killed_index])
    results = [write.result() for write in writes]
    network.end_fault(crash.result())
    wait_for_gateways(network)
    assert_saved_once(network, {key: receipt for key, receipt, _ in results})
    max_latency_s = max(latency_s for _, _, latency_s in results)
    print(f"{killed_role}: the slowest write took {max_latency_s:.2f} s")
    assert max_latency_s < 10


@pytest.mark.parametrize("seed", [1, 2])
def test_random_faults_and_retries_save_each_key_once(start_network, seed):
    network, schedule = start_network("gateways = 3"), random.Random(seed)
    receipts, stop_event = {}, threading.Event()

    def write_requests(writer_index):
        """Sends each request to two gateways at once, and gives up on an attempt sooner than a takeover takes."""
        choices, request_index = random.Random(f"{seed}/{writer_index}"), 0
        while not stop_event.is_set():
            key, request_index = f"{writer_index}/{request_index}", request_index + 1
            first, second = map_concurrently(
                lambda index, key=key: save_with_failover(network, [build_bet(key)], key, index, 0.5)[0],
                choices.sample(range(3), 2),
            )
            assert first == second, f"{key} has two receipts"
            receipts[key] = first

    def wait_for_receipts():
        expected_count = len(receipts) + 20
        assert wait_until(lambda: len(receipts) >= expected_count, 60), "the writes have stalled"

    with ThreadPoolExecutor(6) as executor:
        writers = [executor.submit(write_requests, index) for index in range(6)]
        try:
            for fault in schedule.sample(["keep", "wipe", "rollback", "pause", "partition"] * 2, 10):
                indexes = schedule.sample(range(3), schedule.choice([1, 2]))
                with contextlib.ExitStack() as stack:
                    if fault == "pause":
                        for index in indexes:
                            stack.enter_context(pause_gateway(network, index))
                    else:
                        if fault == "partition":
                            stack.callback(network.end_fault, network.inject_fault("partition", validators="leader"))
                        disk = "keep" if fault == "partition" else fault
                        fault_id = network.inject_fault("gateway_crash", gateways=indexes, disk=disk)
                        stack.callback(network.end_fault, fault_id)
                    wait_for_receipts()
                wait_for_gateways(network)
        finally:
            stop_event.set()
    for writer in writers:
        writer.result()
    assert_saved_once(network, receipts)


def list_forced_flags(network, key):
    """Of the draws on `key`, in the order of the log."""
    network.save_records()
    return [draw["forced"] for draw in network.get_json(f"/v1/draws?key={key}")["draws"]]


def build_distant_draw(draw_id, key):
    return build_draw(draw_id, 1000, key, parameters=HAND)


def test_paused_gateway_does_not_miss_forced_outcome(start_network):
    network = start_network("gateways = 3\nallow_forced_draws = true")
    for key in ("first", "second", "third"):
        with open_connection(network.get_url(index=2)) as connection:
            with pause_gateway(network, 2):
                network.save_values(range(30))
                network.force_draw(key, FORCED_OUTCOME).require_body()
                body = json.dumps({"records": [build_distant_draw("paused", key)]})
                connection.request("POST", "/v1/records", body, network.build_headers("write_token"))
            assert connection.getresponse().status == 200
        network.save_records([build_distant_draw("next", key)])
        assert list_forced_flags(network, key) == [True, False]


@pytest.mark.parametrize("is_draw_dropped", [False, True])
@pytest.mark.parametrize("holder_index", [0, 1])
def test_stopped_holder_does_not_block_instruction(start_network, holder_index, is_draw_dropped):
    """The holder crashes while its forced draw is in the paused leader's socket. A crash of the leader drops it."""
    network = start_network("gateways = 2\nallow_forced_draws = true")
    if holder_index == 1:
        move_lease_to_standby(network)
    network.force_draw("table", FORCED_OUTCOME).require_body()
    pause_id = network.inject_fault("pause", validators="all")
    network.write_records([build_distant_draw("lost", "table")], index=holder_index, timeout_s=1)
    crash_id = network.inject_fault("gateway_crash", gateways=[holder_index])
    if is_draw_dropped:
        network.inject_fault("crash", validators="all", duration="100ms")
    network.end_fault(pause_id)
    network.retry_write(index=1 - holder_index).require_body()
    network.retry_write([build_distant_draw("next", "table")], index=1 - holder_index).require_body()
    network.end_fault(crash_id)
    wait_for_gateways(network)
    assert list_forced_flags(network, "table") in ([True], [True, False])


def test_adopted_holder_gets_forwarded_writes(start_cluster):
    """Gateway 0 moves to the third machine. Gateway 1 must find it there, or it would take the lease."""
    cluster = start_cluster(3, "gateways = 2", validator_count=4)
    receipt = cluster.save_records([build_bet("before")], "before", index=1)
    cluster.adopt_gateway(cluster.machines[2])
    assert cluster.retry_write().status == 200
    assert cluster.save_records([build_bet("before")], "before", index=1) == receipt
    cluster.save_records([build_bet("after")], "after", index=1)
    assert "wildgate_records_saved_total 0" in cluster.call_node("/metrics", index=1).body


@pytest.mark.needs("root", "nft")
def test_gateways_that_cannot_reach_each_other_take_turns(create_cluster):
    """Both gateways reach the validators, which are on the third machine."""
    cluster = create_cluster(3, True)
    validator_machine, *gateway_machines = cluster.machines
    gateway_hosts = ",".join(machine.name for machine in gateway_machines)
    scenario = "validators = 4\ngateways = 2"
    cluster.init_network(scenario, "--gateway-hosts", gateway_hosts, validator_machines=[validator_machine])
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    gateway_machines[0].host.drop_packets([gateway_machines[1].host])
    gateway_machines[1].host.drop_packets([gateway_machines[0].host])
    for key in ("first", "second"):
        receipts = map_concurrently(lambda index, key=key: cluster.save_records(key=key, index=index), [0, 1])
        assert receipts[0] == receipts[1]
    assert cluster.get_status()["record_count"] == 2


def test_next_holder_resolves_a_draw_that_the_failed_one_has_left_without_a_cutoff(start_network):
    network = start_network('gateways = 2\nbeacon_period = "3s"')
    wait_for_gateways(network)
    operator_pids = [network.get_pid(role="operators", index=index) for index in range(3)]
    send_signal(operator_pids, signal.SIGSTOP)
    try:
        position = network.save_draw("spin")
        network.inject_fault("gateway_crash", gateways=[0])
    finally:
        send_signal(operator_pids, signal.SIGCONT)
    network.save_records([build_bet("takeover")], "takeover", index=1)
    # Any gateway would take it over after 20 rounds, which are 60 s.
    assert wait_until(lambda: network.get_draw(position, index=1)["status"] == "ready", 30)


@pytest.mark.parametrize(("path", "body"), [("/v1/forced-draws", {"key": "spin", "outcome": [1]}), ("/v1/rounds", {})])
def test_control_request_avoids_a_paused_gateway(start_network, path, body):
    """A request that gateway 1 has forwarded to the paused holder gets 504 at the takeover, and is repeated."""
    network = start_network('gateways = 2\nbeacon_mode = "on_demand"\nallow_forced_draws = true')
    wait_for_gateways(network)
    with pause_gateway(network, 0):
        assert wait_until(lambda: network.call_control(path, body).status == 200, 45)
