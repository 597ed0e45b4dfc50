"""A backup of a machine starts only if the other machines show that it cannot fork the log."""

import contextlib
import os
import shutil
import signal
import time

import pytest

import wildgate
from harness.conditions import require_setup, wait_until
from harness.connections import open_connection
from harness.copies import damage_bodies
from harness.log_frames import has_sealed_segment
from harness.processes import run_tool, send_signal
from harness.records import build_bet


def stop_machines(machines):
    for machine in machines:
        machine.launcher.communicate(timeout=60)
        machine.launcher = None


def create_backups(machines, copy_option="-a"):
    for machine in machines:
        run_tool("cp", copy_option, machine.directory, machine.directory.with_suffix(".backup"))


def start_with_backups(create_cluster, machine_count, copy_option="-a"):
    """Returns a stopped cluster with one record, and a backup beside each machine's directory."""
    cluster = create_cluster(machine_count, has_namespaces=False)
    cluster.init_network("validators = 4")
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    cluster.save_values([0])
    stop_machines(cluster.machines)
    create_backups(cluster.machines, copy_option)
    return cluster


def save_later_record(cluster, machines):
    cluster.start_machines(machines)
    cluster.retry_write([build_bet(1)], timeout_s=90).require_body()
    stop_machines(machines)


def restore_backups(machines):
    for machine in machines:
        shutil.rmtree(machine.directory)
        machine.directory.with_suffix(".backup").rename(machine.directory)


def is_refused(machine, message="an earlier backup"):
    return message in (machine.directory / "logs/supervisor.log").read_text()


def assert_nodes_wait(cluster, awaited_machine):
    expected = f"waits for machine {awaited_machine.name} to answer"
    assert wait_until(lambda: any(expected in reason for reason in cluster.get_state()["pending"]), 30)
    assert cluster.retry_write(timeout_s=3).status != 200, "position 1 has a second receipt"


@pytest.mark.parametrize("copy_option", ["-a", "-al"])
def test_restored_gateway_machine_forks_log(create_cluster, copy_option):
    cluster = start_with_backups(create_cluster, 3, copy_option)
    restored, witness, lagging = cluster.machines
    save_later_record(cluster, [restored, witness])
    restore_backups([restored])
    cluster.start_machines([lagging, restored])
    assert_nodes_wait(cluster, witness)
    cluster.start_machines([witness])
    assert restored.launcher.wait(60) == 1
    assert is_refused(restored)
    restored.kill_processes()
    assert "an earlier backup" in str(restored.boot_machine())


def test_backups_of_small_machines_form_no_quorum(create_cluster):
    cluster = start_with_backups(create_cluster, 4)
    *restored_machines, witness = cluster.machines
    save_later_record(cluster, [*restored_machines[:2], witness])
    restore_backups(restored_machines)
    cluster.start_machines(restored_machines)
    assert_nodes_wait(cluster, witness)
    cluster.start_machines([witness])
    assert wait_until(lambda: any(map(is_refused, restored_machines)), 60)
    assert cluster.retry_write(timeout_s=3).status != 200, "position 1 has a second receipt"


def test_backup_of_one_small_machine_counts_as_lost_until_it_has_caught_up(create_cluster):
    cluster = start_with_backups(create_cluster, 4)
    *others, restored = cluster.machines
    save_later_record(cluster, cluster.machines)
    restore_backups([restored])
    cluster.start_machines(others)
    cluster.retry_write([build_bet(2)], timeout_s=90).require_body()
    fault_id = cluster.inject_fault("crash", validators=[3])
    cluster.start_machines([restored])
    assert wait_until(cluster.list_lost_validators, 30) == [3]
    cluster.end_fault(fault_id)
    assert wait_until(lambda: not cluster.list_lost_validators(), 60)
    assert cluster.read_values(role="validators", index=3) == [0, 1, 2]


def test_backups_of_one_stop_resume(create_cluster):
    cluster = start_with_backups(create_cluster, 4)
    save_later_record(cluster, cluster.machines)
    restore_backups(cluster.machines)
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    assert cluster.save_records()["first_position"] == 1


def test_older_logs_in_the_original_directory_are_refused(create_cluster):
    """As after the rollback of a file system, which keeps the marker."""
    cluster = start_with_backups(create_cluster, 3)
    restored, *others = cluster.machines
    save_later_record(cluster, cluster.machines)
    for name in "validators", "gateways":
        shutil.rmtree(restored.directory / name)
        (restored.directory.with_suffix(".backup") / name).rename(restored.directory / name)
    cluster.start_machines(others)
    require_setup(wait_until(lambda: others[0].call_control("/v1/network").status == 200, 60), "no status")
    assert "has older logs" in str(restored.boot_machine())


def crash_beside_lagging_validator(cluster, disk):
    """Validators 1 and 3 then lack the last blocks. Of two machines, the second has both."""
    cluster.inject_fault("crash", validators=[1])
    for value in range(1, 30):
        cluster.retry_write([build_bet(value)]).require_body()
    cluster.inject_fault("crash", validators=[3], disk=disk)


@pytest.mark.parametrize(
    ("machine_count", "is_moved", "disk"),
    [(2, False, "rollback"), (2, True, "rollback"), (4, True, "rollback"), (2, True, "wipe")],
)
def test_disk_fault_prevents_no_resume(start_cluster, machine_count, is_moved, disk):
    cluster = start_cluster(machine_count, validator_count=4)
    cluster.save_values([0])
    crash_beside_lagging_validator(cluster, disk)
    stop_machines(cluster.machines)
    if is_moved:
        create_backups(cluster.machines)
        restore_backups(cluster.machines)
    assert [machine.boot_machine() for machine in cluster.machines] == [None] * machine_count
    cluster.wait_for_ready()
    cluster.retry_write([build_bet(30)]).require_body()
    assert cluster.read_values() == list(range(31))


def test_backup_of_a_rolled_back_validator_that_has_recovered_is_behind(start_cluster):
    cluster = start_cluster(4, validator_count=4)
    cluster.save_values([0])
    crash_beside_lagging_validator(cluster, "rollback")
    stop_machines(cluster.machines)
    witnesses, restored_machines = cluster.machines[::2], cluster.machines[1::2]
    create_backups(restored_machines)
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    require_setup(wait_until(lambda: not cluster.list_lost_validators(), 60), "validator 3 has not recovered")
    cluster.retry_write().require_body()
    stop_machines(cluster.machines)
    restore_backups(restored_machines)
    cluster.start_machines([*witnesses, restored_machines[0]])
    assert "an earlier backup" in str(restored_machines[1].boot_machine())


@pytest.mark.parametrize("restored_count", [0, 1, 4])
def test_iterator_gets_421_only_if_a_restore_has_undone_its_launch(create_cluster, restored_count):
    """The iterator has read position 1 in a launch after the backups. The client also has the id of `network.json`."""
    cluster = start_with_backups(create_cluster, 4)
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    cluster.save_values([1])
    client = wildgate.Client(cluster.get_url(), instance_id=cluster.descriptor["instance_id"])
    records = client.follow_records()
    assert [next(records)["data"] for _ in range(2)] == [0, 1]
    stop_machines(cluster.machines)
    restore_backups(cluster.machines[:restored_count])
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    cluster.save_values([2, 3])
    if restored_count < len(cluster.machines):
        assert next(records)["data"] == 2
        return
    with pytest.raises(wildgate.ApiError) as error:
        pytest.fail(f"the stream has skipped to {next(records)['data']}")
    assert error.value.status == 421
    assert [record["data"] for record in client.read_records()] == [0, 2, 3]


def test_each_stop_gives_the_stored_plan_a_later_second(create_cluster):
    """Otherwise `rsync` skips the files, and the restored machines know the undone launch."""
    cluster, stop_time_s, times_s = start_with_backups(create_cluster, 2), time.time() + 600, []
    paths = list(cluster.machines[0].directory.glob("plan-?.bin"))
    os.utime(cluster.machines[0].directory / "validators", (stop_time_s, stop_time_s))
    for _ in range(2):
        cluster.start_machines(cluster.machines)
        cluster.wait_for_ready()
        stop_machines(cluster.machines)
        times_s.append([int(path.stat().st_mtime) for path in paths])
    assert int(stop_time_s) < min(times_s[0]) <= max(times_s[0]) < min(times_s[1])


@pytest.mark.parametrize("longer_history", ["backup", "network"])
@pytest.mark.parametrize(("machine_index", "is_original"), [(0, False), (3, False), (0, True), (3, True)])
def test_backup_of_an_undone_history_is_refused(create_cluster, machine_index, is_original, longer_history):
    """With `is_original`, the directory was only renamed, and so is no copy."""
    cluster = start_with_backups(create_cluster, 4)
    machine = cluster.machines[machine_index]

    def extend_history(value, min_height):
        """Returns the height of the last record, and the saved values."""
        cluster.start_machines(cluster.machines)
        cluster.wait_for_ready()
        values = [value]
        while (height := cluster.save_values([value])[0]["height"]) < min_height:
            values.append(value)
        cluster.wait_for_height(height, "validators", range(4))
        stop_machines(cluster.machines)
        return height, values

    height, _ = extend_history("undone", 100 if longer_history == "backup" else 0)
    later_backup = machine.directory.with_suffix(".later")
    if is_original:
        machine.directory.rename(later_backup)
        machine.directory.mkdir()
    else:
        shutil.copytree(machine.directory, later_backup)
    restore_backups(cluster.machines)
    _, values = extend_history("new", height + 40 if longer_history == "network" else 0)
    shutil.rmtree(machine.directory)
    later_backup.rename(machine.directory)
    cluster.start_machines([other for other in cluster.machines if other is not machine])
    machine.boot_machine()
    assert wait_until(lambda: is_refused(machine, "another history than machine"), 60)

    machine.kill_processes()
    cluster.install_fresh_copy(machine)
    cluster.start_machines([machine])
    cluster.wait_for_ready()
    cluster.retry_write([build_bet("last")], timeout_s=90).require_body()
    assert cluster.read_values() == [0, *values, "last"]


def read_instance_id(url):
    """Returns None while the node is down."""
    with contextlib.suppress(OSError), open_connection(url, 5) as connection:
        connection.request("GET", "/healthz")
        return connection.getresponse().getheader("Wildgate-Instance")


def test_machine_that_outlasts_its_launch_names_the_next_one(start_cluster):
    cluster = start_cluster(3, "gateways = 2", validator_count=4)
    cluster.retry_write().require_body()
    pids = cluster.machines[1].signal_processes(signal.SIGSTOP)
    for machine in cluster.machines[::2]:
        machine.kill_processes()
    cluster.start_machines(cluster.machines[::2])
    instance_id = require_setup(wait_until(lambda: read_instance_id(cluster.get_url()), 90), "gateway 0 is down")
    require_setup(instance_id != cluster.descriptor["instance_id"], "the majority has not started a new launch")
    send_signal(pids, signal.SIGCONT)
    urls = [node["url"] for role in ("gateways", "validators") for node in cluster.descriptor[role]]
    assert wait_until(lambda: set(map(read_instance_id, urls)) == {instance_id}, 60), "a node names the former launch"
    assert cluster.retry_write(index=1).body["first_position"] == 1


def start_with_segments(start_cluster):
    cluster = start_cluster(4, '[tuning]\nsegment_size = "256KiB"', validator_count=4)
    log_paths = [path for machine in cluster.machines for path in machine.directory.glob("*/*/chain.log")]

    def has_sealed():
        cluster.save_values([os.urandom(24 << 10).hex()])
        return all(len(list(path.parent.glob("*.blocks"))) > 1 and has_sealed_segment(path) for path in log_paths)

    require_setup(wait_until(has_sealed, 90), "a node has not sealed two segments")
    return cluster


@pytest.mark.open_bug("every machine has started")
def test_machines_whose_segments_are_all_damaged_are_refused(start_cluster):
    cluster = start_with_segments(start_cluster)
    stop_machines(cluster.machines)
    for machine in cluster.machines:
        for path in machine.directory.glob("*/*/*.data"):
            path.write_bytes(bytes(path.stat().st_size))
    assert any(machine.boot_machine() for machine in cluster.machines), "every machine has started"


@pytest.mark.parametrize("is_damaged", [False, True], ids=["absent", "damaged"])
@pytest.mark.parametrize("extension", ["blocks", "data"])
def test_backups_without_segments_are_refused(start_cluster, extension, is_damaged):
    def restore_without_files(machines):
        for machine in machines:
            shutil.rmtree(machine.directory)
            shutil.copytree(machine.directory.with_suffix(".backup"), machine.directory)
            for path in machine.directory.glob(f"*/*/*.{extension}"):
                damage_bodies(path) if is_damaged else path.unlink()

    cluster = start_with_segments(start_cluster)
    values = cluster.read_values()
    stop_machines(cluster.machines)
    create_backups(cluster.machines)
    restore_without_files(cluster.machines)
    *others, last = cluster.machines
    cluster.start_machines(others)
    # The first machine that has all answers exits, after which the others wait for it.
    last.boot_machine()
    message = "too few nodes of all machines have the sealed block or records"
    assert wait_until(lambda: any(is_refused(machine, message) for machine in cluster.machines), 60)
    assert cluster.retry_write(timeout_s=3).status != 200, "a log without its first records was extended"

    # The gateway's machine has every block and record.
    for machine in cluster.machines:
        machine.kill_processes()
    restore_backups(cluster.machines[:1])
    restore_without_files(cluster.machines[1:])
    cluster.start_machines(cluster.machines)
    cluster.retry_write([build_bet(0)], timeout_s=90).require_body()
    assert cluster.read_values() == [*values, 0]


def start_with_gateway_machines(create_cluster):
    """The first of three machines has the validators, and each other one a gateway."""
    cluster = create_cluster(3, has_namespaces=False)
    hosts = ",".join(machine.name for machine in cluster.machines[1:])
    cluster.init_network(
        "validators = 4\ngateways = 2", "--gateway-hosts", hosts, validator_machines=cluster.machines[:1]
    )
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    cluster.retry_write([build_bet(0)]).require_body()
    return cluster


@pytest.mark.parametrize("longer_history", ["backup", "network"])
def test_gateway_machine_of_an_undone_history_serves_no_record(create_cluster, longer_history):
    cluster = start_with_gateway_machines(create_cluster)
    *others, machine = cluster.machines
    stop_machines(cluster.machines)
    create_backups(cluster.machines)

    def extend_history(value, min_height):
        """Returns the height of the last record."""
        cluster.start_machines(cluster.machines)
        cluster.wait_for_ready()
        while (height := cluster.retry_write([build_bet(value)]).require_body()["height"]) < min_height:
            pass
        cluster.wait_for_height(height, "gateways", [1])
        stop_machines(cluster.machines)
        return height

    height = extend_history("undone", 100 if longer_history == "backup" else 0)
    later_backup = shutil.copytree(machine.directory, machine.directory.with_suffix(".later"))
    restore_backups(cluster.machines)
    extend_history("new", height + 40 if longer_history == "network" else 0)
    shutil.rmtree(machine.directory)
    later_backup.rename(machine.directory)
    cluster.start_machines(others)
    machine.boot_machine()

    def has_failed():
        assert cluster.call_node("/v1/records", index=1, timeout_s=2).status != 200
        return is_refused(machine, "another history")

    assert wait_until(has_failed, 60)
    assert cluster.retry_write(timeout_s=90).status == 200
    assert cluster.list_lost_validators() == []


@pytest.mark.open_bug("the stream has skipped")
def test_iterator_gets_421_after_a_restore_of_backups_from_its_own_launch(create_cluster):
    """The machines stop for their backups in turn, so the launch continues. That with the validators is last."""
    cluster = start_with_gateway_machines(create_cluster)
    for machine in reversed(cluster.machines):
        stop_machines([machine])
        create_backups([machine])
        cluster.start_machines([machine])
        machine.wait_for_majority()
        cluster.wait_for_ready()
    cluster.retry_write([build_bet(1)]).require_body()
    records = wildgate.Client(cluster.get_url()).follow_records()
    require_setup([next(records)["data"] for _ in range(2)] == [0, 1], "the stream has other records")
    stop_machines(cluster.machines)
    restore_backups(cluster.machines)
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    cluster.retry_write([build_bet(2), build_bet(3)]).require_body()
    record = None
    with contextlib.suppress(wildgate.ApiError):
        record = next(records)
    assert record is None, f"the stream has skipped to {record}"


@pytest.mark.open_bug("the machine was not refused", is_intermittent=True)
def test_original_of_an_undone_history_is_refused_after_an_isolated_start(stack, create_cluster):
    cluster = start_with_backups(create_cluster, 4)
    *others, machine = cluster.machines

    def extend_history(value):
        cluster.start_machines(cluster.machines)
        cluster.wait_for_ready()
        cluster.wait_for_height(cluster.save_values([value])[0]["height"], "validators", range(4))
        stop_machines(cluster.machines)

    extend_history("undone")
    original = machine.directory.rename(machine.directory.with_suffix(".original"))
    machine.directory.mkdir()
    restore_backups(cluster.machines)
    extend_history("new")
    shutil.rmtree(machine.directory)
    original.rename(machine.directory)
    cluster.start_machines(others)
    cluster.retry_write(timeout_s=90).require_body()
    pids = [pid for other in others for pid in other.signal_processes(signal.SIGSTOP)]
    stack.callback(send_signal, pids, signal.SIGCONT)
    cluster.start_machines([machine])
    # No interface shows the end of its one attempt, which has a timeout of 2 s.
    time.sleep(5)
    send_signal(pids, signal.SIGCONT)
    assert wait_until(lambda: is_refused(machine, "another history than machine"), 5), "the machine was not refused"
