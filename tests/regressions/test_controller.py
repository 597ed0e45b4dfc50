"""An acknowledged change of faults is never lost, and a minority of the machines acknowledges none."""

import contextlib
import json
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.conditions import require_setup, wait_until
from harness.processes import run_typescript, send_signal
from wildgate import ApiError, Network, UnconfirmedFaultError

LAUNCH_FAULT = '[[faults]]\ntype = "refuse_write"\nkey = "a"'
MINORITY_DETAIL = "at most half of the validators"


def list_fault_ids(machine):
    return [record["id"] for record in machine.get_state()["faults"]]


def assert_refusal(response):
    assert (response.status, MINORITY_DETAIL in response.body["detail"]) == (503, True), response


def call_sdk(language, cluster, action, argument=None):
    """`action` is "start" with a fault, "end" with an id, or "heal".

    Returns the result, or an error's status or hosts.
    """
    if language == "typescript":
        method = {"start": "startFault", "end": "endFault", "heal": "healFaults"}[action]
        call = f"sdk.Network.attach(argv[0]).{method}({json.dumps(argument)})"
        source = (
            f"return (await {call}.catch((e) => e.unreachableMachines ?? {{ status: e.status ?? e.message }})) ?? null;"
        )
        return run_typescript(source, cluster.directory)
    network = Network.attach(cluster.directory)
    try:
        if action == "start":
            return network.start_fault(argument.pop("type"), **argument)
        return network.end_fault(argument) if action == "end" else network.heal_faults()
    except ApiError as error:
        return {"status": error.status}
    except UnconfirmedFaultError as error:
        return error.unreachable_machines


@pytest.mark.needs("root", "nft")
def test_even_partition_refuses_changes_on_both_sides(start_cluster):
    """The first requests precede the detection of the partition."""
    cluster = start_cluster(2, validator_count=4, has_namespaces=True)
    fault_id = cluster.inject_fault("refuse_write")
    cluster.set_partition(cluster.machines[:1])

    def request_changes(machine):
        end_path = f"/v1/faults/{fault_id}"
        start = machine.request_fault("refuse_read")
        return [start, machine.call_control(end_path, method="DELETE"), machine.heal_faults()]

    with ThreadPoolExecutor() as executor:
        for responses in executor.map(request_changes, cluster.machines):
            for response in responses:
                assert_refusal(response)
    assert [list_fault_ids(machine) for machine in cluster.machines] == [[fault_id]] * 2
    cluster.end_partition()
    assert list_fault_ids(cluster) == [fault_id]
    assert (cluster.write_records().status, cluster.call_node("/v1/records").status) == (429, 200)


@pytest.mark.needs("root", "nft")
def test_sdk_reports_refusal_without_majority(start_cluster, language):
    cluster = start_cluster(2, validator_count=4, has_namespaces=True)
    fault_id = cluster.inject_fault("refuse_read")
    cluster.set_partition(cluster.machines[:1])
    commands = [("start", {"type": "refuse_write"}), ("end", fault_id), ("heal",)]
    with ThreadPoolExecutor() as executor:
        results = executor.map(lambda command: call_sdk(language, cluster, *command), commands)
        assert list(results) == [{"status": 503}] * 3
    cluster.end_partition()
    assert list_fault_ids(cluster) == [fault_id]


@pytest.mark.needs("root", "nft")
@pytest.mark.parametrize("client", ["python", "typescript", "cli"])
def test_client_changes_faults_through_majority(start_cluster, client):
    """Every client tries the first machine first."""
    cluster = start_cluster(4, "gateways = 2", validator_count=4, has_namespaces=True)
    fault_id = cluster.inject_fault("refuse_read")
    cluster.set_partition(cluster.machines[:1])
    if client == "cli":
        assert cluster.machines[0].name in cluster.require_command("heal", fault_id)
    else:
        assert call_sdk(client, cluster, "end", fault_id) == [cluster.machines[0].name]
    assert cluster.call_node("/v1/records", index=1).status == 200, "the fault is in force after its end"
    cluster.end_partition()
    assert (list_fault_ids(cluster), cluster.call_node("/v1/records").status) == ([], 200)


@pytest.mark.needs("root", "nft")
@pytest.mark.open_bug("the acknowledged fault has ended")
def test_fault_survives_reboot_of_an_isolated_majority(start_cluster):
    cluster = start_cluster(3, validator_count=6, has_namespaces=True)
    fault_id, majority = cluster.inject_fault("refuse_read"), cluster.machines[:2]
    cluster.set_partition(majority)
    for machine in majority:
        machine.kill_processes()
    cluster.start_machines(majority)
    majority[0].wait_for_majority()
    assert list_fault_ids(majority[0]) == [fault_id], "the acknowledged fault has ended"


def test_sdk_ends_the_unconfirmed_fault_of_a_block(start_cluster, language):
    cluster = start_cluster(4, validator_count=4)
    lost = next(machine for machine in cluster.machines[2:] if machine is not cluster.find_controller())
    lost.kill_processes()
    if language == "typescript":
        call = 'sdk.Network.attach(argv[0]).runWithFault({ type: "refuse_read" }, () => "the block has run")'
        hosts = run_typescript(f"return {call}.catch((error) => error.unreachableMachines);", cluster.directory)
    else:
        with (
            pytest.raises(UnconfirmedFaultError) as error,
            Network.attach(cluster.directory).inject_fault("refuse_read"),
        ):
            pytest.fail("the block has run")
        hosts = error.value.unreachable_machines
    assert (hosts, list_fault_ids(cluster)) == ([lost.name], [])


@pytest.mark.needs("root", "nft")
def test_timed_fault_ends_in_minority(start_cluster):
    cluster = start_cluster(4, validator_count=4, has_namespaces=True)
    cluster.inject_fault("refuse_read", duration="10s")
    cluster.set_partition(cluster.machines[:1])
    require_setup("refuse_read" in str(cluster.call_node("/v1/records")), "the fault is not in force")
    assert wait_until(lambda: "refuse_read" not in str(cluster.call_node("/v1/records")), 20)


@pytest.mark.needs("root", "nft")
def test_change_survives_reboot_of_its_only_reachable_holder(start_cluster):
    cluster = start_cluster(3, LAUNCH_FAULT, validator_count=6, has_namespaces=True)
    uninformed, rebooted, lost = cluster.machines
    cluster.set_partition([uninformed])
    lost.wait_for_majority()
    lost.end_fault(1)
    fault_id = lost.inject_fault("refuse_read")
    lost.kill_processes()
    rebooted.kill_processes()
    cluster.set_partition([])
    cluster.start_machines([rebooted])
    uninformed.wait_for_majority()
    assert list_fault_ids(uninformed) == [fault_id]


@pytest.mark.needs("root", "nft")
def test_rebooted_machine_in_minority_starts_no_launch_fault(start_cluster):
    cluster = start_cluster(5, LAUNCH_FAULT, validator_count=5, has_namespaces=True)
    running, rebooted, *majority = cluster.machines
    cluster.end_fault(1)
    rebooted.kill_processes()
    cluster.set_partition([running, rebooted])
    cluster.start_machines([rebooted])
    majority[0].wait_for_majority()
    fault_id = majority[0].inject_fault("refuse_write", key="b")
    for machine in running, rebooted:
        assert_refusal(machine.heal_faults())
        assert list_fault_ids(machine) == [], "the ended launch fault has returned"
    assert rebooted.get_state()["validators"][1]["pid"] is None, "a node runs without a committed plan"
    cluster.end_partition()
    assert list_fault_ids(cluster) == [fault_id]


@pytest.mark.needs("root", "nft")
def test_replaced_controller_reuses_no_id(start_cluster):
    cluster = start_cluster(5, validator_count=5, has_namespaces=True)
    controller = cluster.find_controller()
    companion = cluster.machines[3 if controller is cluster.machines[4] else 4]
    ended_id = controller.inject_fault("refuse_read", duration="1ms")
    cluster.set_partition([controller, companion])
    assert_refusal(controller.request_fault("refuse_read", duration="1ms"))
    controller.kill_processes()
    cluster.install_fresh_copy(controller)
    cluster.set_partition([companion])
    cluster.start_machines([controller])
    controller.wait_for_majority()
    fault_id = controller.inject_fault("refuse_write")
    cluster.end_partition()
    companion.end_fault(ended_id)
    assert list_fault_ids(cluster) == [fault_id] == [ended_id + 1]


@pytest.mark.needs("root", "nft")
def test_scheduled_fault_starts_once_in_partition(start_cluster):
    cluster = start_cluster(3, '[[faults]]\ntype = "refuse_write"\nat = "15s"', validator_count=6, has_namespaces=True)
    isolated = cluster.find_controller()
    other = next(machine for machine in cluster.machines if machine is not isolated)
    cluster.set_partition([isolated])
    (fault_id,) = require_setup(wait_until(lambda: list_fault_ids(other), 60), "the majority lacks the fault")
    assert list_fault_ids(isolated) == [], "the minority has run the schedule"
    cluster.end_partition()
    assert [fault["id"] for fault in cluster.list_started_faults()] == [fault_id]
    isolated.end_fault(fault_id)
    assert list_fault_ids(cluster) == []


def assert_validator_stays_failed(cluster, observer):
    def get_validator():
        return observer.get_state()["validators"][cluster.machines.index(observer)]

    send_signal([get_validator()["pid"]], signal.SIGKILL)
    require_setup(wait_until(lambda: get_validator()["process"] == "failed", 10), "the validator has not failed")
    cluster.set_partition([])
    for machine in cluster.machines:
        machine.wait_for_majority()
    # Each machine has the plan once this returns.
    observer.end_fault(observer.inject_fault("refuse_read"))
    assert get_validator()["process"] == "failed", "the validator restarted without a heal"


@pytest.mark.needs("root", "nft")
def test_heal_in_partition_counts_once(start_cluster, language):
    cluster = start_cluster(5, validator_count=5, has_namespaces=True)
    cluster.set_partition(cluster.machines[3:])
    assert call_sdk(language, cluster, "heal") == [machine.name for machine in cluster.machines[3:]]
    assert_validator_stays_failed(cluster, cluster.machines[1])


@pytest.mark.needs("root", "nft")
def test_heal_that_a_paused_machine_has_received_counts_once(start_cluster, language):
    cluster = start_cluster(4, validator_count=4, has_namespaces=True)
    controller = cluster.find_controller()
    follower = next(machine for machine in cluster.machines[2:] if machine is not controller)
    pids = [json.loads((follower.directory / "network.json").read_text())["supervisor_pid"]]
    cluster.inject_fault("refuse_write")
    send_signal(pids, signal.SIGSTOP)
    with ThreadPoolExecutor(1) as executor:
        heal = executor.submit(call_sdk, language, cluster, "heal")
        require_setup(wait_until(lambda: not list_fault_ids(cluster), 60), "the heal has not started")
        cluster.set_partition([follower])
        send_signal(pids, signal.SIGCONT)
        assert heal.result() == [follower.name]
    assert_validator_stays_failed(cluster, controller)


def test_repeated_request_takes_effect_once_across_controllers(start_cluster):
    cluster = start_cluster(4, validator_count=4)
    controller = cluster.find_controller()
    other = next(machine for machine in cluster.machines if machine is not controller)
    other.call_control("/v1/faults?request_id=1", method="DELETE").require_body()
    start = other.call_control("/v1/faults?request_id=2", {"type": "refuse_read"}).require_body()
    controller.kill_processes()
    assert other.call_control("/v1/faults?request_id=2", {"type": "refuse_read"}).require_body()["id"] == start["id"]
    other.call_control("/v1/faults?request_id=1", method="DELETE").require_body()
    assert list_fault_ids(other) == [start["id"]]
    assert other.call_control(f"/v1/faults/{start['id'] + 1}", method="DELETE").status == 404


def test_gateway_whose_crash_expires_in_minority_restarts_only_with_majority(start_cluster):
    """The other machines may have adopted it."""
    cluster = start_cluster(4, validator_count=4)
    cluster.inject_fault("gateway_crash", duration="10s")
    for machine in cluster.machines[2:]:
        machine.kill_processes()
    assert wait_until(lambda: not list_fault_ids(cluster), 30)
    assert not wait_until(lambda: cluster.get_state()["gateways"][0]["pid"], 2), "a minority has started a gateway"
    cluster.start_machines(cluster.machines[2:3])
    assert cluster.retry_write().status == 200


def test_change_that_no_majority_can_store_is_not_acknowledged(start_cluster):
    """The machines answer, so the controller proposes the change."""
    cluster = start_cluster(3, validator_count=6)
    controller = cluster.find_controller()
    others = [machine for machine in cluster.machines if machine is not controller]
    for path in [path for machine in others for path in machine.directory.glob("plan-*.bin")]:
        path.unlink()
    assert controller.request_fault("refuse_read").status == 504
    assert (list_fault_ids(controller), cluster.call_node("/v1/records").status) == ([], 200)


def test_simultaneous_requests_to_two_machines_do_not_exceed_count(start_cluster):
    cluster = start_cluster(4, "gateways = 4", validator_count=4)
    addresses = [cluster.get_url(index=index).removeprefix("http://").split(":") for index in range(4)]

    def send_reads():
        connections = [socket.create_connection((host, int(port)), 60) for host, port in addresses * 2]
        for connection in connections:
            connection.sendall(b"GET /v1/records HTTP/1.1\r\nHost: localhost\r\n\r\n")
        for connection in connections:
            with connection:
                yield int(connection.recv(12).split()[1])

    for count in [1, 3] * 5:
        cluster.inject_fault("refuse_read", count=count)
        assert sorted(send_reads()) == [200] * (8 - count) + [503] * count


def test_counted_requests_do_not_delay_each_others_commits(start_cluster):
    """Each commit needs both machines. It takes 250 ms if a waiting request keeps a gateway from its directive."""
    cluster = start_cluster(2, "gateways = 2", validator_count=4)
    cluster.inject_fault("refuse_read", count=100)
    start_time = time.monotonic()
    with ThreadPoolExecutor(8) as executor:
        statuses = sorted(
            executor.map(lambda index: cluster.call_node("/v1/records", index=index % 2).status, range(110))
        )
    assert statuses == [200] * 10 + [503] * 100
    assert time.monotonic() - start_time < 20


def test_count_survives_loss_of_controller(start_cluster):
    cluster = start_cluster(5, "gateways = 2", validator_count=5)
    controller = cluster.find_controller()
    require_setup(controller not in cluster.machines[:2], "the controller has a gateway")
    cluster.inject_fault("refuse_read", count=3)
    statuses = [cluster.call_node("/v1/records", index=index).status for index in (0, 1)]
    controller.kill_processes()
    statuses += [cluster.call_node("/v1/records", index=index).status for index in (1, 0, 1)]
    assert statuses == [503] * 3 + [200] * 2


def test_new_counted_fault_selects_a_request_right_after_an_outage_of_the_controller(start_cluster):
    cluster = start_cluster(2, "gateways = 2", validator_count=4)
    fault_id = cluster.inject_fault("refuse_read", count=1)
    cluster.machines[1].kill_processes()
    require_setup("refuse_read" not in str(cluster.call_node("/v1/records")), "half of the validators have counted")
    cluster.start_machines(cluster.machines[1:])
    cluster.end_fault(fault_id)
    cluster.inject_fault("refuse_read", count=1)
    assert "refuse_read" in str(cluster.call_node("/v1/records")), "the fault is not in force"


def test_directories_without_plan_files_keep_their_hostile_validators_and_first_starts(start_cluster):
    """As release 0.4.0 has left them: only one machine has heard of the hostile validator."""
    cluster = start_cluster(4, validator_count=4)
    *kept_machines, replaced = cluster.machines
    cluster.save_values(["confirmed"])
    cluster.require_command("down")
    paths = [machine.directory / "history.json" for machine in cluster.machines]
    histories = [json.loads(path.read_text()) for path in paths]
    histories[2]["lasting"]["past_behaviors"] = {"1": ["censor"]}
    for machine, path, history in zip(cluster.machines, paths, histories, strict=True):
        machine.kill_processes()
        history["first_incarnations"] = {index: other["incarnation"] for index, other in enumerate(histories)}
        history["lasting"] |= {"reservations": {"0": {"sequence": 2, "faults": []}}, "last_fault_id": 9}
        path.write_text(json.dumps(history | {"format_version": 2, "lacks_lasting_state": False, "replacements": {}}))
        for plan_path in machine.directory.glob("plan-*.bin"):
            plan_path.unlink()
    cluster.install_fresh_copy(replaced)
    cluster.start_machines([replaced, *kept_machines])
    cluster.wait_for_ready()
    assert [json.loads(path.read_text())["is_replacement"] for path in paths] == [False, False, False, True]
    assert [node["past_behaviors"] for node in cluster.get_state()["validators"]] == [[], ["censor"], [], []]
    assert cluster.read_values() == ["confirmed"]


def test_gateways_share_no_counter_file(start_network):
    """A stopped gateway would keep its lock on that file."""
    network = start_network("gateways = 2")
    network.inject_fault("refuse_read", per_key=True, count=1)

    def list_memory_files(index):
        assert network.call_node("/v1/records?key=a", index=index).status == 503
        inodes = set()
        for path in Path(f"/proc/{network.get_pid(index=index)}/fd").iterdir():
            # A connection may close meanwhile.
            with contextlib.suppress(FileNotFoundError):
                inodes.update([path.stat().st_ino] if "memfd:" in str(path.readlink()) else [])
        return inodes

    first_files, second_files = map(list_memory_files, range(2))
    assert first_files
    assert first_files.isdisjoint(second_files)


def test_starting_machine_of_low_rank_does_not_probe_every_machine(stack, create_cluster):
    """If all machines that start together did, a launch would be quadratic in the machines."""
    cluster = create_cluster(12, has_namespaces=False)
    cluster.init_network("validators = 12")
    # The gateway's machine ranks last, and the operators' machines just before it.
    gateway_machine, operator_machine = cluster.machines[0], cluster.machines[-1]
    port = int(gateway_machine.descriptor["control_url"].rpartition(":")[2])
    listener = stack.enter_context(socket.create_server((gateway_machine.name, port)))
    listener.setblocking(False)
    cluster.start_machines([operator_machine])
    with pytest.raises(BlockingIOError):
        listener.accept()
