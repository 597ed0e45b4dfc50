"""Networks of several machines: partitions, reboots, replacements and adopted gateways."""

import contextlib
import http.client
import json
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import Cluster
from harness.conditions import repeat_in_background, require_setup, wait_until
from harness.connections import open_connection, send_request
from harness.disks import fill_disk, mount_tmpfs
from harness.namespaces import run_ip_commands
from harness.processes import run_tool
from harness.records import build_bet


@pytest.mark.needs("root", "nft")
def test_concurrent_wipes_exceed_limit(start_cluster):
    """The first two machines cannot reach each other, and each has a majority with the third. f is 2."""
    cluster = start_cluster(3, validator_count=7, has_namespaces=True)
    first, second, third = cluster.machines
    cluster.retry_write().require_body()
    first.host.drop_packets([second.host])
    second.host.drop_packets([first.host])
    time.sleep(14)

    def wipe_validators(machine):
        indexes = [node["index"] for node in cluster.descriptor["validators"] if f"/{machine.name}:" in node["url"]]
        return machine.request_fault("crash", disk="wipe", validators=indexes[:2]).status

    # The pause stands for the round trip to the third machine.
    third.signal_processes(signal.SIGSTOP)
    with ThreadPoolExecutor(2) as executor:
        statuses = executor.map(wipe_validators, [first, second])
        time.sleep(0.05)
        third.signal_processes(signal.SIGCONT)
    assert list(statuses).count(200) == 1
    cluster.set_partition([])
    time.sleep(4)
    first.run_command("heal")
    assert cluster.retry_write(timeout_s=45, attempt_timeout_s=5).status == 200


def test_reboot_repeats_launch_wipe(start_cluster):
    scenario = """faults = [
        { type = "crash", disk = "wipe", validators = [3, 7, 11, 15], duration = "1s", every = "10m" },
    ]"""
    cluster = start_cluster(4, scenario)
    for _ in range(20):
        cluster.retry_write().require_body()
    assert wait_until(lambda: [3, 7, 11, 15] in [fault["targets"] for fault in cluster.list_started_faults()], 10)
    require_setup(wait_until(lambda: not cluster.list_lost_validators(), 120), "the first wipe was not repaired")
    # This returns once every machine has the plan with that recovery.
    cluster.end_fault(cluster.list_started_faults()[0]["id"])
    cluster.machines[3].kill_processes()
    cluster.inject_fault("crash", disk="wipe", validators=[2, 6, 10, 14], duration="5s")
    require_setup(cluster.list_lost_validators() == [2, 6, 10, 14], "no second wipe started")
    marker_path = create_marker(cluster, 3)

    cluster.start_machines([cluster.machines[3]])
    assert marker_path.exists(), "the reboot has wiped validator 3"
    time.sleep(2)
    assert len(cluster.list_lost_validators()) <= 5
    time.sleep(5)
    assert cluster.retry_write(timeout_s=30, attempt_timeout_s=5).status == 200


@pytest.mark.needs("root", "nft")
def test_stale_minority_plan_wipes_validators(start_cluster):
    cluster = start_cluster(8, has_namespaces=True)
    *majority, isolated = cluster.machines
    first = majority[0]

    def has_majority_recovered():
        status, state = first.call_control("/v1/network")
        return status == 200 and not state["lost_validators"] and all("machine" in line for line in state["pending"])

    def wait_for_majority():
        time.sleep(3)
        require_setup(wait_until(has_majority_recovered, 40), "the majority did not recover")

    for _ in range(30):
        cluster.retry_write().require_body()
        time.sleep(1)
    first.inject_fault("crash", disk="wipe", validators=[1, 2, 3])
    cluster.set_partition([isolated])
    first.require_command("heal")
    wait_for_majority()
    first.stop_nodes()
    for machine in majority:
        machine.kill_processes()
    cluster.start_machines(majority)
    wait_for_majority()
    cluster.retry_write().require_body()
    first.inject_fault("crash", disk="wipe", validators=[4, 5, 6])
    cluster.set_partition([])
    has_rejoined = wait_until(lambda: not any("machine" in line for line in first.get_state()["pending"]), 60)
    require_setup(has_rejoined, "the isolated machine did not rejoin")
    time.sleep(5)

    assert [fault["targets"] for fault in first.get_state()["faults"]] == [[4, 5, 6]]
    first.require_command("heal")
    assert cluster.retry_write(timeout_s=40, attempt_timeout_s=5).status == 200


def create_marker(cluster, index):
    """Creates a file that a wipe of validator `index` deletes."""
    path = cluster.machines[index].directory / f"validators/{index}/marker"
    path.touch()
    return path


def test_wipe_ignores_silently_lost_machine(start_cluster):
    cluster = start_cluster(4, validator_count=4)
    first, *_, lost = cluster.machines
    cluster.save_values(["confirmed"])
    marker_path = create_marker(cluster, 2)
    lost.signal_processes(signal.SIGSTOP)
    first.inject_fault("crash", disk="wipe", validators=[2], duration="1s")
    assert marker_path.exists()

    lost.kill_processes()
    cluster.install_fresh_copy(lost)
    cluster.start_machines([lost])
    assert cluster.retry_write([build_bet("later")]).status == 200
    assert cluster.read_values() == ["confirmed", "later"]


@pytest.mark.parametrize("index", [2, 3])
def test_wipe_is_reported_but_never_applied(start_cluster, index):
    cluster = start_cluster(4, "epoch_length = 4", validator_count=4)
    first, *_, missing = cluster.machines
    marker_path = create_marker(cluster, index)
    missing.kill_processes()
    output = first.require_command("fault", "crash", "--disk", "wipe", "--validators", index, "--duration", "1ms")
    assert "has not changed any disk" in output
    assert missing.name in first.require_command("heal")
    response = first.request_fault("crash", disk="wipe", validators=[index], duration="1ms").require_body()
    assert (response["is_disk_change_deferred"], response["unreachable_machines"]) == (True, [missing.name])
    assert marker_path.exists()

    cluster.start_machines([missing])
    assert wait_until(lambda: not marker_path.exists(), 60)
    cluster.wait_for_ready()
    marker_path.touch()
    assert list(first.request_fault("crash", disk="wipe", validators=[index]).require_body()) == ["id"]
    assert not marker_path.exists()
    assert [fault["is_disk_change_deferred"] for fault in first.list_started_faults()] == [True, False, False]


def test_heal_returns_before_gateway_starts(start_cluster):
    machine = start_cluster(4, validator_count=4).machines[0]
    for has_id in [False, True] * 3:
        fault_id = machine.inject_fault("gateway_crash")
        machine.call_control(f"/v1/faults/{fault_id}" if has_id else "/v1/faults", method="DELETE").require_body()
        assert json.loads((machine.directory / "network.json").read_text())["gateways"][0].get("pid")

    machine.inject_fault("gateway_crash", disk="wipe")
    (machine.directory / "gateways/0").touch()
    for arguments in ["heal"], ["heal"], ["adopt-gateway", machine.directory / "keys/gateway-0.json"]:
        result = machine.run_command(*arguments)
        assert result.returncode == 1
        assert "gateways/0" in result.stderr


@pytest.mark.needs("root")
@pytest.mark.parametrize("machine_count", [1, 4])
def test_failed_heal_takes_effect_later(stack, tmp_path, machine_count):
    """The end of the launch's crash needs a write, which records the first start of validator 1."""
    mount_point = mount_tmpfs(stack, tmp_path / "disk", "32m")
    cluster = Cluster(stack, mount_point, machine_count, has_namespaces=False)
    cluster.init_network('validators = 4\nfaults = [{ type = "crash", validators = [1] }]')
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    fault_ids = [cluster.inject_fault("beacon_stall") for _ in range(4)]
    with fill_disk(mount_point):
        outputs = [cluster.run_command("heal", fault_id).stdout for fault_id in fault_ids]
        result = cluster.run_command("heal", 1)
    cluster.end_fault(fault_ids[0])

    assert outputs == [f"Fault {fault_id} has ended.\n" for fault_id in fault_ids]
    assert bool(cluster.get_state()["faults"]) == (result.returncode != 0), result.stderr


def test_replacement_forgets_hostile_limit(start_cluster):
    cluster = start_cluster(3)
    first, replaced, absent = cluster.machines
    absent.kill_processes()
    first.inject_fault("hostile", behaviors=["equivocate"], validators=[1, 4, 7, 10, 13])
    first.require_command("heal")
    first.require_command("down")
    first.kill_processes()
    replaced.kill_processes()
    cluster.install_fresh_copy(replaced)
    cluster.start_machines([replaced, absent])
    time.sleep(6)

    result = replaced.run_command("fault", "hostile", "--behaviors", "equivocate", "--validators", "2,5,8,11,14")
    cluster.start_machines([first])
    time.sleep(4)
    assert [node["index"] for node in first.get_state()["validators"] if node["past_behaviors"]] == [1, 4, 7, 10, 13]
    assert result.returncode != 0


def read_history(machine):
    return json.loads((machine.directory / "history.json").read_text())


def replace_machine(cluster, machine):
    machine.kill_processes()
    cluster.install_fresh_copy(machine)
    cluster.start_machines([machine])


@pytest.mark.needs("root", "nft")
@pytest.mark.parametrize("has_reached_majority", [True, False])
def test_replacement_is_taken_for_first_launch(create_cluster, has_reached_majority):
    """A fresh copy is admitted only by a majority that knows its predecessor, or by all machines."""
    cluster = create_cluster(4, has_namespaces=True)
    cluster.init_network("validators = 4\nepoch_length = 8")
    first, replaced, witness, last = cluster.machines
    cluster.start_machines([first, replaced, witness])
    cluster.retry_write().require_body()
    cluster.start_machines([last])
    require_setup(wait_until(lambda: read_history(last)["is_replacement"] is False, 60), "`last` is not admitted")
    cluster.set_partition([first, replaced])
    replace_machine(cluster, replaced)
    assert read_history(replaced)["is_replacement"] is None
    if has_reached_majority:
        cluster.set_partition([])
        assert wait_until(lambda: read_history(replaced)["is_replacement"], 60)
    witness.kill_processes()
    last.kill_processes()
    cluster.set_partition([])

    replace_machine(cluster, last)
    assert first.heal_faults().status == 503
    assert read_history(last)["is_replacement"] is None
    cluster.start_machines([witness])
    assert wait_until(lambda: read_history(last)["is_replacement"] and read_history(replaced)["is_replacement"], 30)


def test_late_machine_and_replacement_are_admitted_once_all_machines_answer(create_cluster):
    """Neither votes, and the two other machines are no majority."""
    cluster = create_cluster(4, has_namespaces=False)
    cluster.init_network("validators = 4")
    _, replaced, _, late = cluster.machines
    cluster.start_machines(cluster.machines[:3])
    cluster.retry_write().require_body()
    replace_machine(cluster, replaced)
    assert replaced.heal_faults().status == 503
    assert read_history(replaced)["is_replacement"] is None

    cluster.start_machines([late])
    assert wait_until(lambda: read_history(late)["is_replacement"] is False, 30)
    assert wait_until(lambda: read_history(replaced)["is_replacement"], 30)


def test_late_machine_serves_stale_reads(create_cluster):
    cluster = create_cluster(4, has_namespaces=False)
    cluster.init_network("validators = 16")
    cluster.start_machines(cluster.machines[:3])
    for _ in range(20):
        cluster.retry_write().require_body()
    time.sleep(2)

    def read_first_page(index):
        def read_page():
            response = cluster.call_node("/v1/records?from=0", role="validators", index=index, timeout_s=5)
            return response.status == 200 and response.body

        return require_setup(wait_until(read_page, 40, 0.02), f"validator {index} answered no read")

    with ThreadPoolExecutor(4) as executor:
        pages = executor.map(read_first_page, [3, 7, 11, 15])
        cluster.start_machines(cluster.machines[3:])
    assert [len(page["records"]) for page in pages] == [20] * 4


def test_remote_export_lacks_receipt(tmp_path, start_cluster):
    scenario = """epoch_length = 8
        tuning.block_interval = "200ms"
        faults = [{ type = "hostile", validators = { count = 5 }, behaviors = ["withhold_data"] }]"""
    cluster, export_path = start_cluster(4, scenario), tmp_path / "log.jsonl"
    with repeat_in_background(lambda: cluster.write_records(timeout_s=0.02), 0.02):
        for index in range(150):
            cluster.retry_write([build_bet(f"bet-{index}.")]).require_body()
            cluster.machines[0].require_command("export", export_path)
            has_record = f"bet-{index}." in export_path.read_text()
            assert has_record, f"export {index} lacks the latest confirmed record"


@pytest.mark.needs("root", "nft")
def test_down_reports_unreachable_machine_stopped(start_cluster):
    cluster = start_cluster(4, has_namespaces=True)
    first, *_, isolated = cluster.machines
    cluster.set_partition([isolated])
    run_ip_commands([f"route add unreachable {isolated.name}"], first.prefix)

    entries = json.loads(first.run_command("down", "--json").stdout)["unreachable_machines"]
    assert [isolated.name in str(entry) for entry in entries] == [True]


def test_paused_machine_blocks_commands(start_cluster):
    cluster = start_cluster(4, "gateways = 2")
    cluster.machines[0].signal_processes(signal.SIGSTOP)
    time.sleep(15)
    cluster.retry_write(index=1).require_body()
    cluster.machines[1].require_command("status")

    start_time = time.monotonic()
    cluster.assert_command("status")
    assert time.monotonic() - start_time <= 30


@pytest.mark.needs("root", "nft")
def test_old_machine_supersedes_adopted_gateway(start_cluster):
    cluster, generator = start_cluster(4, has_namespaces=True), random.Random(1)
    old_machine, other_machine, _, new_machine = cluster.machines
    for _ in range(14):
        other_machine.require_command("fault", "gateway_crash", "--duration", "3s")
        cluster.set_partition([old_machine])
        time.sleep(5)
        cluster.adopt_gateway(new_machine)
        cluster.retry_write().require_body()
        time.sleep(generator.uniform(1, 2))
        cluster.set_partition([])

        deadline = time.monotonic() + 6
        while time.monotonic() < deadline:
            assert "another process" not in cluster.write_records(timeout_s=6).body.get("detail", "")
            time.sleep(0.01)
        assert cluster.retry_write(timeout_s=10, attempt_timeout_s=5).status == 200
        old_machine, new_machine = new_machine, old_machine


def test_replaced_adopter_cannot_restart(start_cluster):
    cluster = start_cluster(4, "gateways = 2")
    first, second, _, adopter = cluster.machines
    cluster.retry_write().require_body()
    first.kill_processes()
    cluster.adopt_gateway(adopter)
    cluster.retry_write().require_body()
    cluster.start_machines([first])
    cluster.wait_for_ready()
    adopter.kill_processes()
    cluster.install_fresh_copy(adopter)
    cluster.start_machines([adopter])
    time.sleep(2)

    status = second.run_command("status", "--wait", "20s")
    output = status.stdout + status.stderr
    assert status.returncode == 0 or "gateway-0.json" in output or "adopt-gateway" in output, output
    adopter.require_command("down", "--local")
    adopter.kill_processes()
    assert adopter.boot_machine() is None


def test_superseded_gateway_keeps_streams_open(stack, start_cluster):
    """The stream must end, or deliver the record that the new gateway saves."""
    cluster = start_cluster(4, validator_count=4)
    old_machine, old_url = cluster.machines[0], cluster.get_url()
    connection = stack.enter_context(open_connection(old_url, 45))
    connection.request("GET", "/v1/records/stream")
    stream = connection.getresponse()
    old_machine.read_descriptor()
    os.kill(old_machine.descriptor["supervisor_pid"], signal.SIGSTOP)
    time.sleep(8)
    cluster.adopt_gateway(cluster.machines[3])
    cluster.wait_for_gateway()
    require_setup(wait_until(lambda: send_request(old_url, "/readyz").status == 503, 40), "no gateway was superseded")
    cluster.save_records()

    deadline = time.monotonic() + 40
    with contextlib.suppress(ConnectionError, http.client.HTTPException):
        while (line := stream.readline()) and not line.startswith(b"data:"):
            assert time.monotonic() < deadline, "the stream has only keep-alive comments 40 s after a saved record"


@pytest.mark.needs("root", "nft")
@pytest.mark.parametrize("is_heal", [True, False])
def test_heal_at_partition_end_is_discarded(start_cluster, is_heal):
    cluster = start_cluster(4, validator_count=4, has_namespaces=True)
    *majority, isolated = cluster.machines
    cluster.set_partition([isolated])
    time.sleep(6)
    majority[0].inject_fault("refuse_write")
    # The pause delays the answers of the majority until the change is made.
    for machine in majority:
        machine.signal_processes(signal.SIGSTOP)
    cluster.set_partition([])
    with ThreadPoolExecutor() as executor:
        future = executor.submit(isolated.heal_faults if is_heal else lambda: isolated.request_fault("beacon_stall"))
        time.sleep(1.5)
        for machine in majority:
            machine.signal_processes(signal.SIGCONT)
    response, fault_count = future.result(), len(cluster.get_state()["faults"])
    assert (response.status, fault_count) in ([(200, 0)] if is_heal else [(200, 2), (503, 1)]), response


@pytest.mark.needs("root", "nft")
def test_status_wait_ignores_lag_after_machine_partition(start_cluster):
    """Only the supervisors' port stays open, as after an outage whose other connections have not recovered yet."""
    cluster = start_cluster(4, validator_count=4, has_namespaces=True)
    host, port = cluster.machines[1].host, cluster.descriptor["control_url"].rpartition(":")[2]
    rules = f"tcp dport {port} accept; tcp sport {port} accept; ip saddr 10.88.0.11-10.88.0.14 drop"
    script = f"table inet faults {{ chain input {{ type filter hook input priority 0; {rules}; }}; }}\n"
    run_tool(*host.prefix, "nft", "-f", "-", input_text=script)
    cluster.retry_write().require_body()
    assert "validator 1: " in cluster.run_command("status", "--wait", "1s").stderr
    cluster.set_partition([])
    cluster.assert_command("status", "--wait", "60s")
    assert cluster.get_status(role="validators", index=1)["record_count"] == 1


def test_init_warns_of_machine_with_two_beacon_shares(create_network):
    result = create_network().run_command("init", "--validators", 4, "--seed", 1, "--hosts", "127.0.0.1,127.0.0.2")
    assert "can compute every operator's share" in result.stdout + result.stderr
