"""Which machine, and which of its directories, a command acts on."""

import json
import os
import shutil
import signal
import socket
import urllib.parse

import pytest

from harness.conditions import require_setup, wait_until
from harness.log_frames import find_commit_vote_end
from harness.processes import is_running, start_process


def save_backups(machines, directory):
    for machine in machines:
        shutil.copytree(machine.directory, directory / "backups" / machine.name)


def copy_backups(machines, directory):
    for machine in machines:
        machine.kill_processes()
        shutil.rmtree(machine.directory)
        shutil.copytree(directory / "backups" / machine.name, machine.directory)


def stop_machines(cluster):
    """Only the backup of a cleanly stopped machine starts."""
    for machine in cluster.machines:
        machine.require_command("down", "--local")
        machine.kill_processes()


def restart_machines(cluster, change_files):
    stop_machines(cluster)
    change_files()
    cluster.start_machines(cluster.machines)


def start_single_validator_host(create_cluster, gateway_count=1):
    """Returns a cluster with all validators on its first machine, and a gateway on each other."""
    cluster = create_cluster(1 + gateway_count, has_namespaces=False)
    validator_machine, *gateway_machines = cluster.machines
    options = ["--gateway-hosts", ",".join(machine.name for machine in gateway_machines)]
    cluster.init_network(
        f"validators = 4\ngateways = {gateway_count}", *options, validator_machines=[validator_machine]
    )
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    return cluster


def test_repeated_setup_forks_intact_network(start_cluster):
    cluster = start_cluster(2, validator_count=4)
    cluster.save_records()
    expected_values = cluster.read_values()
    for machine in cluster.machines:
        machine.kill_processes()
        shutil.copytree(cluster.directory / machine.name, machine.directory / machine.name)
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    assert cluster.read_values() == expected_values

    machine.kill_processes()
    shutil.copy(machine.directory / "history.json", machine.directory / machine.name)
    assert "hold different machine directories" in machine.boot_machine()


def test_local_commands_ignore_machine_directory(stack, create_cluster):
    cluster = create_cluster(4, False)
    cluster.init_network("validators = 4")
    *others, local = cluster.machines
    stack.callback(cluster.stop_nodes)
    cluster.start_machines(others)
    cluster.start_nodes("--host", local.name)
    cluster.wait_for_ready()
    others[0].kill_processes()

    cluster.adopt_gateway(cluster)
    assert urllib.parse.urlsplit(cluster.get_url()).hostname == local.name
    cluster.assert_command("down", "--local")
    assert not is_running(cluster.get_pid("validators", 3))
    assert others[1].launcher.poll() is None


def test_client_commands_use_old_gateway_url(start_cluster):
    cluster = start_cluster(4, validator_count=4)
    cluster.machines[0].kill_processes()
    cluster.adopt_gateway(cluster.machines[2])
    cluster.assert_command("tail", "--from", 0, "--no-follow", timeout_s=50)
    cluster.assert_command("bench", "--duration", "1s", "--rate", 100, timeout_s=50)


def test_fault_starts_once_while_own_machine_is_paused(start_cluster):
    cluster = start_cluster(4, validator_count=4)
    paused = cluster.machines[0]
    paused.signal_processes(signal.SIGSTOP)
    paused.assert_command("fault", "beacon_stall", timeout_s=50)
    paused.signal_processes(signal.SIGCONT)
    assert len(cluster.get_state()["faults"]) == 1


def test_down_fails_if_another_machine_may_still_run(create_cluster):
    cluster = create_cluster(2, False)
    cluster.init_network("validators = 4")
    url = urllib.parse.urlsplit(cluster.descriptor["control_url"])
    with (
        socket.create_server((url.hostname, url.port)) as listener,
        start_process(*cluster.build_command("down", "--json")) as down,
    ):
        listener.settimeout(60)
        listener.accept()[0].close()
        assert json.loads(down.stdout.read()) == {"stopped": False, "unreachable_machines": [url.geturl()]}
        assert down.wait() == 1
    cluster.assert_command("down")

    (cluster.machines[0].directory / "network.json").unlink()
    assert "other machines" in cluster.machines[0].stop_nodes().stderr


@pytest.mark.parametrize("is_gateway_machine_rebooted", [False, True])
def test_export_of_restored_validator_host_lacks_records(create_cluster, tmp_path, is_gateway_machine_rebooted):
    cluster = start_single_validator_host(create_cluster)
    validator_machine, gateway_machine = cluster.machines
    cluster.save_values(range(3))
    stop_machines(cluster)
    save_backups(cluster.machines, tmp_path)

    def restore_backups(machines):
        copy_backups(machines, tmp_path)
        cluster.start_machines(machines)

    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    cluster.save_values(range(20))
    if is_gateway_machine_rebooted:
        gateway_machine.kill_processes()
        restore_backups([validator_machine])
        cluster.start_machines([gateway_machine])
    else:
        cluster.require_command("fault", "gateway_crash")
        copy_backups([validator_machine], tmp_path)
        assert "an earlier backup" in str(validator_machine.boot_machine())
    assert validator_machine.run_command("export", tmp_path / "log.jsonl").returncode != 0, "the export lacks records"

    restore_backups(cluster.machines)
    cluster.wait_for_ready()
    assert cluster.save_records()["first_position"] == 3
    cluster.assert_command("audit")


@pytest.mark.parametrize("is_witness_late", [False, True])
def test_partial_restore_confirms_positions_again(create_cluster, tmp_path, is_witness_late):
    """Gateway 0 is restored with the validators. Gateway 1 is not, and its machine reboots."""
    cluster = start_single_validator_host(create_cluster, gateway_count=2)
    validator_machine, restored_gateway_machine, witness = cluster.machines
    restart_machines(cluster, lambda: save_backups(cluster.machines[:2], tmp_path))
    cluster.wait_for_ready()
    for _ in range(5):
        cluster.save_records(index=1)
    witness.kill_processes()
    copy_backups(cluster.machines[:2], tmp_path)
    cluster.start_machines([restored_gateway_machine])
    if is_witness_late:
        cluster.start_machines([validator_machine])
        assert cluster.retry_write(timeout_s=5, attempt_timeout_s=2).status != 200, "position 0 has a second receipt"
        cluster.start_machines([witness])
        assert validator_machine.launcher.wait(30) == 1
        assert "an earlier backup" in (validator_machine.directory / "logs/supervisor.log").read_text()
    else:
        cluster.start_machines([witness])
    for _ in range(2):
        validator_machine.kill_processes()
        assert "an earlier backup" in str(validator_machine.boot_machine()), "the validators start without 5 records"
    assert validator_machine.run_command("audit").returncode != 0, "the audit passes without confirmed records"


def test_copy_of_killed_machine_is_refused(create_cluster, tmp_path):
    cluster = start_single_validator_host(create_cluster)
    for machine in cluster.machines:
        machine.kill_processes()
    save_backups(cluster.machines, tmp_path)
    copy_backups(cluster.machines, tmp_path)
    assert "cannot be proven complete" in str(cluster.machines[0].boot_machine())


def test_short_rollback_beside_stopped_gateway_machine(create_cluster):
    """Each log ends at its vote for the last record's commit, so the proof is lost, and no vote."""
    cluster = start_single_validator_host(create_cluster)
    cluster.save_values(range(5))
    for machine in cluster.machines:
        machine.kill_processes()
    for path in cluster.machines[0].directory.glob("validators/*/chain.log"):
        os.truncate(path, find_commit_vote_end(path.read_bytes(), record_count=5))
    result = cluster.machines[0].run_command("audit", "--json")
    assert result.returncode in (0, 2), result.stdout
    assert result.returncode == 2 or json.loads(result.stdout)["record_count"] == 5, "the audit lacks the last receipt"


def test_audit_of_backup_reports_loss(create_cluster, create_network):
    cluster, backup = start_single_validator_host(create_cluster), create_network()
    cluster.save_values(range(3))
    for machine in cluster.machines:
        machine.kill_processes()
    shutil.copytree(cluster.machines[0].directory, backup.directory)
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    cluster.save_values(range(20))
    cluster.require_command("fault", "gateway_crash")
    assert backup.run_command("audit").returncode == 2


def abandon_later_backup(cluster, later_backup, directory, record_count):
    """Saves records in `later_backup`, and resumes an earlier backup. Returns the height of the last record."""
    restart_machines(cluster, lambda: save_backups(cluster.machines, directory))
    cluster.wait_for_ready()
    height = [cluster.save_records() for _ in range(record_count)][-1]["height"]

    def restore_earlier_backup():
        shutil.copytree(cluster.machines[0].directory, later_backup.directory)
        copy_backups(cluster.machines, directory)

    restart_machines(cluster, restore_earlier_backup)
    cluster.wait_for_ready()
    return height


def test_audit_of_later_backup_reports_loss(create_cluster, create_network, tmp_path):
    cluster, later_backup = start_single_validator_host(create_cluster), create_network()
    height = abandon_later_backup(cluster, later_backup, tmp_path, record_count=100)
    require_setup(cluster.save_records()["height"] <= height, "the chain has passed the later backup")
    result = later_backup.run_command("audit")
    assert result.returncode == 2, result.stdout
    assert "a different block" in result.stdout


def test_audit_passes_other_history_above_its_height(create_cluster, create_network, tmp_path):
    cluster, later_backup = start_single_validator_host(create_cluster), create_network()
    height = abandon_later_backup(cluster, later_backup, tmp_path, record_count=2)
    has_passed = wait_until(
        lambda: cluster.call_node("/v1/status").require_body()["committed_height"] > height + 15, 90
    )
    require_setup(has_passed, "the chain has not passed the later backup")
    cluster.save_records()
    cluster.require_command("fault", "gateway_crash")
    assert later_backup.run_command("audit").returncode == 2, "the audit lacks the last receipt"


def test_late_machine_accepts_second_chain(create_cluster):
    """The only machine that is not replaced first started after the others had registered."""
    cluster = create_cluster(3, has_namespaces=False)
    gateway_machine, validator_machine, late_machine = cluster.machines
    options = ["--gateway-hosts", f"{gateway_machine.name},{late_machine.name}"]
    cluster.init_network("validators = 4\ngateways = 2", *options, validator_machines=[validator_machine])
    cluster.start_machines([gateway_machine, validator_machine])
    cluster.retry_write().require_body()
    cluster.start_machines([late_machine])
    cluster.wait_for_ready()
    for machine in gateway_machine, validator_machine:
        machine.kill_processes()
        cluster.install_fresh_copy(machine)
    cluster.start_machines([gateway_machine])
    assert "cannot recover" in str(validator_machine.boot_machine()), "the replacement counts as a first launch"


def test_replaced_validator_host_forks_network(create_cluster):
    """The only validator host is replaced while the gateway's machine, which knows its predecessor, is down."""
    cluster = start_single_validator_host(create_cluster)
    validator_machine, gateway_machine = cluster.machines
    cluster.save_values(range(5))
    for machine in cluster.machines:
        machine.kill_processes()
    cluster.install_fresh_copy(validator_machine)
    shutil.rmtree(gateway_machine.directory / "gateways")
    cluster.start_machines(cluster.machines)
    response = cluster.retry_write(timeout_s=10, attempt_timeout_s=5)
    assert response.status != 200, f"a second receipt: {response.body}"
