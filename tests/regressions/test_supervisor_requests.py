"""Commands and exchanges that reach a stopped process, a replaced machine or another network."""

import json
import os
import signal
import time

import pytest

from harness.cluster import Machine
from harness.conditions import require_setup, wait_until
from harness.connections import send_request
from harness.disks import Ext4Image
from harness.namespaces import Host
from harness.processes import is_running, list_process_tree, run_tool, send_signal, start_process
from harness.records import build_bet


def test_forwarded_command_reaches_other_network(create_cluster, create_network):
    cluster, successor = create_cluster(4, False), create_network("successor")
    cluster.environment = successor.environment = {"WILDGATE_CONTROL_TOKEN": "shared-token"}
    cluster.init_network("validators = 4")
    *machines, redeployed = cluster.machines
    cluster.start_machines(machines)
    hosts, port = (
        ",".join(machine.name for machine in cluster.machines),
        cluster.descriptor["control_url"].split(":")[2],
    )
    successor.require_command("init", "--hosts", hosts, "--base-port", port, "--validators", 4)
    machine = create_network(successor.directory / redeployed.name)
    machine.start_nodes("--host", redeployed.name)
    machine.run_command("fault", "beacon_stall")
    assert cluster.get_state()["faults"] == []


def test_stopped_operators_block_gateway_restart(start_cluster):
    cluster = start_cluster(4, validator_count=4)
    pids = [operator["pid"] for operator in cluster.get_state()["operators"]]
    cluster.inject_fault("beacon_stall", duration="2s")
    send_signal(pids, signal.SIGSTOP)
    time.sleep(3)
    cluster.machines[0].kill_processes()
    cluster.start_machines(cluster.machines[:1])
    assert cluster.measure_write(40) < 40


@pytest.fixture
def named_cluster(tmp_path, create_cluster):
    """Four machines whose names are in the file `hosts`."""
    cluster, hosts_path = create_cluster(4, True), tmp_path / "hosts"
    for index, machine in enumerate(cluster.machines):
        machine.name = f"machine-{index}"
    hosts_path.write_text("".join(f"{machine.host.address} {machine.name}\n" for machine in cluster.machines))
    run_tool("mount", "--bind", hosts_path, "/etc/hosts")
    cluster.init_network("validators = 4")
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    return cluster


def replace_machine(stack, tmp_path, cluster, index, host_index=4):
    replaced, hosts_path = cluster.machines[index], tmp_path / "hosts"
    replacement = Machine(tmp_path / f"host-{host_index}", replaced.name, Host(stack, host_index))
    cluster.machines[index] = replacement
    stack.callback(replacement.kill_processes)
    hosts_path.write_text(hosts_path.read_text().replace(replaced.host.address, replacement.host.address))
    cluster.install_fresh_copy(replacement)
    cluster.start_machines([replacement])
    return replacement


def replace_first_machine(stack, tmp_path, cluster, host_index=4):
    replace_machine(stack, tmp_path, cluster, 0, host_index)
    cluster.wait_for_ready()


@pytest.mark.needs("root")
@pytest.mark.parametrize("was_replacement", [False, True])
def test_returning_machine_wins_after_heal(stack, tmp_path, named_cluster, was_replacement):
    cluster = named_cluster
    if was_replacement:
        cluster.machines[0].kill_processes()
        replace_first_machine(stack, tmp_path, cluster, host_index=5)
    replaced = cluster.machines[0]
    cluster.require_command("heal")
    gateway_pid = cluster.get_state()["gateways"][0]["pid"]
    pids = replaced.signal_processes(signal.SIGSTOP)
    replace_first_machine(stack, tmp_path, cluster)
    cluster.retry_write().require_body()
    send_signal(pids, signal.SIGCONT)
    assert not wait_until(lambda: not is_running(gateway_pid), 10), "the replaced machine restarted its gateway"
    assert cluster.retry_write(timeout_s=30).status == 200


@pytest.mark.needs("root")
def test_returning_machine_wins_after_missed_heal(stack, tmp_path, named_cluster):
    """The replaced machine learns of its gateway's supersession first, and then of a heal during its absence."""
    cluster, replaced = named_cluster, named_cluster.machines[0]
    gateway_pid = cluster.get_state()["gateways"][0]["pid"]
    pids = replaced.signal_processes(signal.SIGSTOP)
    replace_first_machine(stack, tmp_path, cluster)
    cluster.require_command("heal")
    cluster.retry_write().require_body()
    replaced_url = cluster.get_url().replace(replaced.name, replaced.host.address)
    with cluster.pause_supervisors():
        send_signal(pids, signal.SIGCONT)
        require_setup(wait_until(lambda: send_request(replaced_url, "/readyz").status == 503, 40), "no supersession")
        time.sleep(2)
    assert not wait_until(lambda: not is_running(gateway_pid), 10), "the replaced machine restarted its gateway"
    assert cluster.retry_write(timeout_s=30).status == 200


def assert_no_process_starts(machine, pids):
    has_new_process = wait_until(lambda: set(list_process_tree(machine.launcher.pid)) - set(pids), 10)
    assert not has_new_process, "the replaced machine started a gateway"


@pytest.mark.needs("root")
def test_replaced_adopter_takes_writes_back(stack, tmp_path, named_cluster):
    cluster, replaced = named_cluster, named_cluster.machines[3]
    cluster.adopt_gateway(replaced)
    cluster.retry_write(timeout_s=60).require_body()
    pids = replaced.signal_processes(signal.SIGSTOP)
    replacement = replace_machine(stack, tmp_path, cluster, 3)
    history_path = replacement.directory / "history.json"
    require_setup(wait_until(lambda: has_joined(history_path), 60), "the replacement has not reached a majority")
    cluster.adopt_gateway(replacement)
    cluster.retry_write(timeout_s=60).require_body()
    send_signal(pids, signal.SIGCONT)
    assert_no_process_starts(replaced, pids)
    assert cluster.retry_write(timeout_s=60).status == 200


def has_joined(history_path):
    return json.loads(history_path.read_text())["is_replacement"]


@pytest.mark.needs("root")
def test_replaced_machine_starts_crashed_gateway(stack, tmp_path, named_cluster):
    cluster, replaced = named_cluster, named_cluster.machines[0]
    fault_id = cluster.inject_fault("gateway_crash")
    pids = replaced.signal_processes(signal.SIGSTOP)
    replace_machine(stack, tmp_path, cluster, 0)
    require_setup(
        wait_until(lambda: cluster.run_command("heal", fault_id).returncode == 0, 60), "the fault did not end"
    )
    cluster.wait_for_ready()
    send_signal(pids, signal.SIGCONT)
    assert_no_process_starts(replaced, pids)
    assert cluster.retry_write(timeout_s=60).status == 200


@pytest.mark.needs("root")
def test_heal_restarts_gateway_after_removed_replacement(stack, tmp_path, named_cluster):
    cluster, original, hosts_path = named_cluster, named_cluster.machines[0], tmp_path / "hosts"
    original_hosts = hosts_path.read_text()
    replace_first_machine(stack, tmp_path, cluster)
    original_url = cluster.get_url().replace(original.name, original.host.address)
    require_setup(wait_until(lambda: send_request(original_url, "/readyz").status == 503, 40), "no supersession")
    time.sleep(3)
    cluster.machines[0].kill_processes()
    hosts_path.write_text(original_hosts)
    cluster.assert_command("heal")
    assert cluster.retry_write(timeout_s=30).status == 200


@pytest.mark.needs("root")
def test_replaced_machine_starts_no_node_after_reboot(stack, tmp_path, named_cluster):
    cluster, replaced = named_cluster, named_cluster.machines[0]
    replaced.kill_processes()
    replace_first_machine(stack, tmp_path, cluster)
    gateway_pid = cluster.get_state()["gateways"][0]["pid"]
    cluster.start_machines([replaced])
    cluster.assert_command("heal")
    assert_no_process_starts(replaced, list_process_tree(replaced.launcher.pid))
    assert json.loads((replaced.directory / "network.json").read_text())["gateways"][0]["pid"] is None
    assert (cluster.retry_write(timeout_s=30).status, is_running(gateway_pid)) == (200, True)


@pytest.mark.needs("root")
def test_adoption_restarts_only_superseded_gateway(stack, tmp_path, named_cluster):
    cluster, original, hosts_path = named_cluster, named_cluster.machines[0], tmp_path / "hosts"
    original_hosts = hosts_path.read_text()
    replace_first_machine(stack, tmp_path, cluster)
    cluster.retry_write().require_body()
    cluster.machines[0].kill_processes()
    cluster.machines[0] = original
    hosts_path.write_text(original_hosts)
    require_setup(wait_until(lambda: "supersessions" in str(cluster.get_state()), 120), "the gateway sent no report")
    cluster.adopt_gateway(original)
    assert cluster.retry_write().status == 200, "the adoption had no effect"
    gateway_pid = cluster.get_state()["gateways"][0]["pid"]
    cluster.adopt_gateway(original)
    assert is_running(gateway_pid), "the adoption restarted a gateway that was not superseded"


def test_restore_keeps_adopted_gateway(start_cluster, tmp_path):
    cluster = start_cluster(4, validator_count=4)
    machines, adopter = cluster.machines, cluster.machines[3]

    def restart_machines(change_directory):
        cluster.retry_write().require_body()
        cluster.require_command("down")
        for machine in machines:
            machine.kill_processes()
            change_directory(machine.directory)
        cluster.start_machines(machines)
        cluster.wait_for_ready()

    restart_machines(lambda directory: run_tool("cp", "-a", directory, f"{directory}.backup"))
    original_url = cluster.get_url()
    cluster.adopt_gateway(adopter)
    restart_machines(lambda directory: run_tool("cp", "-a", f"{directory}.backup/.", directory))
    result = adopter.run_command("adopt-gateway", cluster.directory / machines[0].name / "keys/gateway-0.json")
    assert "files in gateways/0" in result.stderr, "the gateway was adopted with the files of an abandoned history"
    assert result.returncode != 0
    cluster.descriptor["gateways"][0]["url"] = original_url
    assert cluster.retry_write().status == 200, "the refused adoption stopped the gateway"
    (adopter.directory / "gateways/0").rename(tmp_path / "abandoned")
    cluster.adopt_gateway(adopter)
    assert cluster.retry_write().status == 200


def test_status_wait_exceeds_duration(stack, network):
    pids = [network.descriptor["supervisor_pid"]]
    stack.callback(send_signal, pids, signal.SIGCONT)
    send_signal(pids, signal.SIGSTOP)
    start_time = time.monotonic()
    assert network.run_command("status", "--wait", "2s").returncode == 1
    assert time.monotonic() - start_time < 20


def test_paused_coordinator_blocks_new_fault(start_cluster):
    cluster = start_cluster(4, validator_count=4)
    controller = cluster.find_controller()
    controller.signal_processes(signal.SIGSTOP)
    assert cluster.request_fault("refuse_write").status == 200
    controller.signal_processes(signal.SIGCONT)
    assert not wait_until(lambda: len(cluster.get_state()["faults"]) != 1, 3)


@pytest.mark.needs("root", "tc")
def test_permit_revocation_kills_rebuilding_gateway(start_cluster):
    cluster = start_cluster(4, validator_count=8, has_namespaces=True)
    for _ in range(20):
        cluster.save_records([build_bet(os.urandom(200).hex()) for _ in range(1000)])
    machine = cluster.machines[0]
    machine.kill_processes()
    machine.host.limit_downlink("8mbit")
    cluster.install_fresh_copy(machine)
    cluster.start_machines([machine])
    log_path = machine.directory / "gateways/0/chain.log"
    require_setup(wait_until(lambda: log_path.exists() and log_path.stat().st_size > 1e6, 120), "no payload arrived")
    machine.read_descriptor()
    paths = [other.directory / "supervisor.pid" for other in cluster.machines[1:]]
    send_signal([int(path.read_text()) for path in paths], signal.SIGSTOP)
    machine.host.limit_downlink("100kbit")
    assert not wait_until(lambda: not is_running(machine.get_pid()), 6)


def test_copy_refuses_just_killed_network(stack, network, create_network):
    """`flock` stands for a killed node that has not exited yet."""
    network.kill_nodes()
    holder = stack.enter_context(start_process("flock", network.directory / "supervisor.lock", "-c", "echo; sleep 1"))
    holder.stdout.readline()
    create_network("copy").assert_launch("--from", network.directory)


def test_status_wait_awaits_unreachable_height(start_cluster):
    """Validator 3 lacks the last record when the others crash."""
    cluster = start_cluster(4, validator_count=4)
    pids = [cluster.get_state()["validators"][3]["pid"]]
    send_signal(pids, signal.SIGSTOP)
    cluster.retry_write([build_bet(os.urandom(400_000).hex()) for _ in range(15)]).require_body()
    cluster.retry_write([build_bet(os.urandom(400_000).hex()) for _ in range(15)]).require_body()
    send_signal([node["pid"] for node in cluster.get_state()["validators"][:3]], signal.SIGKILL)
    send_signal(pids, signal.SIGCONT)
    cluster.inject_fault("crash", validators=[0, 1, 2])
    assert "catching up to height" not in cluster.run_command("status", "--wait", "3s").stderr


@pytest.mark.needs("root", "mkfs.ext4", "losetup")
def test_coordinator_disk_failure_blocks_heal(stack, tmp_path, create_cluster):
    """The coordinator cannot store that a wiped validator has recovered."""
    image, cluster = Ext4Image(stack, tmp_path / "disk.img", "64M"), create_cluster(7, False)
    cluster.machines[1].directory = image.mount_point / "data"
    cluster.init_network("validators = 7")
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    cluster.save_values(range(3))
    cluster.inject_fault("beacon_stall")
    wipe_id = cluster.inject_fault("crash", validators=[2], disk="wipe")
    require_setup(wait_until(lambda: cluster.get_state()["lost_validators"], 30), "the validator was not wiped")
    image.discard_unsynced_writes()
    cluster.run_command("heal", wipe_id)
    require_setup(wait_until(lambda: not cluster.get_state()["lost_validators"], 60), "the validator did not recover")

    result = cluster.run_command("heal")
    assert not cluster.get_state()["faults"], result.stderr
    assert cluster.get_draw(cluster.save_draw("draw"), wait_s=30)["status"] == "ready"
