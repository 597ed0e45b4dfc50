"""Copies of a running network, whose files are from different moments. Only `--from` starts them."""

import contextlib
import filecmp
import os
import shutil
import time

import pytest

from harness.conditions import repeat_in_background, require_setup, wait_until
from harness.copies import assert_launch_is_refused, copy_files, read_logs
from harness.disks import Ext4Image, mount_fuse
from harness.log_frames import find_end_offset, find_timeout_epoch, list_data_heights
from harness.processes import BINARY, run_process, run_tool

SECTOR_BYTES = 512


def count_data_frames(log_path):
    return len(list_data_heights(log_path.read_bytes()))


def save_values_on(network, indexes, values):
    """A receipt needs only a quorum, so this waits until the validators `indexes` have the shards of all records."""
    network.save_values(values)
    heights = {record["height"] for record in network.get_json("/v1/records?limit=1000")["records"]}
    network.wait_for_height(max(heights), "validators", indexes)
    paths = [network.directory / f"validators/{index}/chain.log" for index in indexes]
    has_shards = wait_until(lambda: all(heights <= set(list_data_heights(path.read_bytes())) for path in paths), 60)
    require_setup(has_shards, f"one of validators {indexes} lacks the shard of one of heights {heights}")


def copy_under_load(network, copy):
    """Each log is copied at least 0.2 s after the previous one, and has the data of at least 4 more blocks."""

    def wait_for_growth(log_path):
        min_count = max(map(count_data_frames, network.directory.glob("*/*/chain.log"))) + 4
        time.sleep(0.2)
        require_setup(wait_until(lambda: count_data_frames(log_path) >= min_count, 60), f"{log_path} does not grow")

    network.save_values(range(5))
    with repeat_in_background(network.write_records, 0.005, thread_count=3):
        copy_files(network, copy, wait_for_log=wait_for_growth)
    network.stop_nodes()
    return copy


@pytest.fixture
def assert_copy_restores(create_network):
    def assert_copy_restores(copy, refusal="cannot be proven complete", record_count=5):
        """`up` must refuse `copy`, and `--from` must restore its first `record_count` records without changing it."""
        assert_launch_is_refused(copy, refusal)
        logs, restored = read_logs(copy), create_network("restored")
        result = restored.launch_nodes("--from", copy.directory)
        assert result.returncode == 0, result.stderr
        assert "which are not proven complete" in result.stderr
        values = restored.read_values()
        assert f"the first {len(values)} records" in result.stderr
        assert values[:5] == list(range(5))
        assert len(values) >= record_count
        restored.save_values(range(20))
        restored.stop_nodes()
        shutil.rmtree(restored.directory / "gateways")
        restored.assert_command("audit")
        assert read_logs(copy) == logs

    return assert_copy_restores


def test_running_copy_with_hostile_validator_is_restored(start_network, create_network, assert_copy_restores):
    network = start_network('[[faults]]\ntype = "hostile"\nvalidators = [3]\nbehaviors = ["withhold_data"]')
    assert_copy_restores(copy_under_load(network, create_network("copy")))


@pytest.mark.parametrize(
    "fault",
    ['type = "crash"', 'type = "hostile"\nbehaviors = ["silent"]', 'type = "crash"\ndisk = "wipe"'],
    ids=["crash", "silent", "wipe"],
)
def test_running_copy_depends_on_last_copied_logs(start_network, create_network, fault):
    """In the backup, only the fault's targets have shards of the last records."""
    network, backup, copy = start_network(validator_count=8), create_network("backup"), create_network("copy")
    network.save_values(range(5))
    copy_files(network, backup)
    save_values_on(network, [6, 7], range(5, 25))
    copy_files(network, backup, "validators/[67]/*")
    network.stop_nodes()
    gateway_wipe = 'type = "gateway_crash"\ndisk = "wipe"\nat = "0s"\nduration = "200ms"'
    scenario = f"validators = 8\n[[faults]]\nvalidators = [6, 7]\n{fault}\n[[faults]]\n{gateway_wipe}"
    copy.assert_launch("--from", backup.directory, *copy.write_scenario(scenario))
    copy.assert_command("audit")
    assert copy.retry_write().status == 200
    assert copy.read_values()[:5] == list(range(5))


def test_running_copy_without_descriptor_is_restored(start_network, create_network, assert_copy_restores):
    copy = copy_under_load(start_network(validator_count=7), create_network("copy"))
    (copy.directory / "network.json").unlink()
    assert_copy_restores(copy)


@pytest.mark.needs("rsync")
@pytest.mark.parametrize("is_killed", [False, True])
def test_second_rsync_skips_validator_logs(start_network, create_network, is_killed):
    """The first pass gets the preallocated size and the time that each log has in the second of its last write."""
    network, backup = start_network(validator_count=8), create_network("backup")
    command = ["rsync", "--archive", "--delete", f"{network.directory}/", backup.directory]
    network.save_values(range(5))
    copy_files(network, backup)
    network.save_values(range(5, 10))
    network.require_command("fault", "gateway_crash", "--disk", "wipe")
    network.require_command("fault", "pause", "--validators", "all")
    for path in network.directory.glob("validators/*/chain.log"):
        copy_path = backup.directory / path.relative_to(network.directory)
        os.truncate(copy_path, path.stat().st_size)
        shutil.copystat(path, copy_path)
    (network.kill_nodes if is_killed else network.stop_nodes)()
    run_tool(*command)
    if is_killed:
        assert_launch_is_refused(backup, f"--from {backup.directory}")
        assert (
            "cannot be proven complete" in backup.run_command("snapshot", backup.directory.with_suffix(".bin")).stderr
        )
        return
    backup.assert_launch()
    assert backup.read_values() == list(range(10)), "the backup lacks confirmed records"
    backup.assert_command("audit")


def test_rsync_after_short_run_skips_logs(network):
    """Both stops follow writes of the same second."""

    def stop_after_write(write_time_s):
        network.require_command("fault", "crash", "--validators", "all")
        for path in network.directory.glob("validators/*/*"):
            os.utime(path, (write_time_s, write_time_s))
        network.stop_nodes()
        return int((network.directory / "validators/0/chain.log").stat().st_mtime)

    write_time_s = time.time()
    first_time_s = stop_after_write(write_time_s)
    network.start_nodes()
    assert stop_after_write(write_time_s) > first_time_s


@pytest.mark.needs("rsync")
@pytest.mark.open_bug("the backup is not restored")
def test_rsync_restores_a_backup_over_a_network_that_was_killed_in_the_second_of_its_stop(network, tmp_path):
    """The modification times are set as by a launch, a write and a kill within 2 s of the stop."""
    backup = tmp_path / "backup"
    network.save_values([0])
    network.require_command("down")
    run_tool("rsync", "-a", f"{network.directory}/", backup)
    network.start_nodes()
    network.save_values([1])
    network.kill_nodes()
    path = "gateways/0/receipt.bin"
    shutil.copystat(backup / path, network.directory / path)
    run_tool("rsync", "-a", "--delete", f"{backup}/", network.directory)
    assert network.launch_nodes().returncode == 0, "the backup is not restored"
    assert network.read_values() == [0], "the backup is not restored"


def copy_across_gateway_restart(network, copy):
    network.save_values(range(5))
    copy_files(network, copy)
    network.save_values(range(5, 10))
    network.restart_gateway()
    copy_files(network, copy, "history.json")
    network.stop_nodes()
    return copy


def test_gateway_restart_during_copy_fails_audit(network, create_network, assert_copy_restores):
    assert_copy_restores(copy_across_gateway_restart(network, create_network("copy")))


def restore_in_place(backup, network):
    for path in list(network.directory.iterdir()):
        (shutil.rmtree if path.is_dir() else os.unlink)(path)
    copy_files(backup, network)


def test_restored_running_copy_fails_audit(network, create_network, assert_copy_restores):
    restore_in_place(copy_across_gateway_restart(network, create_network("backup")), network)
    assert_copy_restores(network)


def copy_logs_between_writes(network, copy):
    """Each validator's log has ten records more than that of the preceding index."""
    network.save_values(range(5))
    copy_files(network, copy)
    for index in range(len(network.descriptor["validators"])):
        save_values_on(network, [index], range(10))
        copy_files(network, copy, f"validators/{index}/*")
    network.stop_nodes()
    return copy


def test_stop_during_copy_never_starts(start_network, create_network, assert_copy_restores):
    network = start_network(validator_count=7)
    copy = copy_logs_between_writes(network, create_network("copy"))
    for name in ("history.json", "network.json"):
        copy_files(network, copy, name)
    assert_copy_restores(copy, "the network cannot recover", record_count=75)


def test_wipes_during_copy_never_start(network, create_network, assert_copy_restores):
    """The copy lacks the directories of two validators, as if each was wiped when it was read."""
    copy = create_network("copy")
    network.save_values(range(5))
    copy_files(network, copy)
    network.stop_nodes()
    for index in (0, 1):
        shutil.rmtree(copy.directory / f"validators/{index}")
    assert_copy_restores(copy)


def test_running_copy_in_original_directory_is_a_copy(start_network, create_network, assert_copy_restores):
    network = start_network("data_shards = 3", validator_count=7)
    restore_in_place(copy_logs_between_writes(network, create_network("backup")), network)
    assert_copy_restores(network)


def test_rsync_restore_of_running_copy_is_refused(start_network, create_network, assert_copy_restores):
    """Like `rsync -a`, the restore renames a new file over each one that differs."""
    network = start_network("data_shards = 3", validator_count=7)
    backup = copy_logs_between_writes(network, create_network("backup"))
    for path in [path for path in backup.directory.rglob("*") if path.is_file()]:
        output_path = network.directory / path.relative_to(backup.directory)
        if not (output_path.exists() and filecmp.cmp(path, output_path, shallow=False)):
            output_path.parent.mkdir(exist_ok=True)
            path.replace(output_path)
    assert_copy_restores(network)


def test_copy_lacks_vote_in_earlier_certificate(network, create_network, assert_copy_restores):
    """Validator 0 votes after its log is read, but not in the last certificates. The copy lacks validator 1."""
    copy = create_network("copy")
    network.save_values(range(5))
    first_log = (network.directory / "validators/0/chain.log").read_bytes()
    fault_id = network.inject_fault("pause", validators=[3])
    network.save_values(range(10))
    network.end_fault(fault_id)
    network.inject_fault("pause", validators=[0])
    network.save_values(range(10))
    copy_files(network, copy)
    network.stop_nodes()
    (copy.directory / "validators/0/chain.log").write_bytes(first_log)
    shutil.rmtree(copy.directory / "validators/1")
    assert_copy_restores(copy)


def test_wipe_during_copy_mismatches_owner_file(network, create_network, assert_copy_restores):
    copy = create_network("copy")
    network.save_values(range(5))
    copy_files(network, copy)
    network.end_fault(network.inject_fault("crash", validators=[3], disk="wipe"))
    require_setup(network.wait_for_recovery(60), "validator 3 did not recover")
    copy_files(network, copy, "validators/3/chain.log")
    network.stop_nodes()
    assert_copy_restores(copy)


@pytest.mark.parametrize("stop_method", ["kill_nodes", "stop_nodes"])
def test_launch_drops_no_confirmed_block(start_network, create_network, stop_method):
    """Only validator 6 is not rolled back, and one shard restores no record."""
    network, backup = start_network("data_shards = 3", validator_count=7), create_network("backup")
    network.save_values(range(5))
    copy_files(network, backup)
    save_values_on(network, [6], range(5, 20))
    getattr(network, stop_method)()
    for pattern in ("validators/[0-5]/*", "gateways/0/*"):
        copy_files(backup, network, pattern)
    copy = create_network("copy")
    copy_files(network, copy)

    derived, loss = create_network("derived"), "the network cannot recover"
    assert_launch_is_refused(derived, loss, "--from", network.directory)
    for _ in range(2):
        assert_launch_is_refused(copy, loss if stop_method == "stop_nodes" else "cannot be proven complete")
        assert_launch_is_refused(network, loss)
    assert_launch_is_refused(derived, "20 records were confirmed", "--from", copy.directory)


def test_copy_from_another_boot_needs_no_declaration(start_network, create_network, assert_copy_restores):
    """The copy has only the files that a restore reads, so none describes the boot or the processes."""
    copy = copy_logs_between_writes(start_network("data_shards = 3", validator_count=7), create_network("copy"))
    for path in copy.directory.iterdir():
        if path.is_file() and path.name not in ("genesis.json", "settings.json", "history.json"):
            path.unlink()
    assert_copy_restores(copy, record_count=55)


def test_copy_spans_restart(network, create_network, assert_copy_restores):
    copy = create_network("copy")
    network.save_values(range(5))
    copy_files(network, copy)
    save_values_on(network, [3], range(5))
    copy_files(network, copy, "validators/3/*")
    network.save_values(range(10))
    network.stop_nodes()
    network.start_nodes()
    copy_files(network, copy, "history.json")
    network.stop_nodes()
    assert_copy_restores(copy, record_count=10)


def test_running_copy_without_shards_of_earlier_records_is_refused(start_network, create_network):
    """Three logs remain, and one of them is of a validator that was down."""
    network, copy = start_network("data_shards = 3", validator_count=7), create_network("copy")
    network.inject_fault("crash", validators=[6])
    network.save_values(range(5))
    copy_files(network, copy)
    network.stop_nodes()
    for name in ["gateways/0", *(f"validators/{index}" for index in range(4))]:
        shutil.rmtree(copy.directory / name)
    assert_launch_is_refused(copy, "cannot be proven complete")
    assert_launch_is_refused(create_network("restored"), "5 records were confirmed", "--from", copy.directory)


def test_successive_losses_during_copy_are_restored(start_network, create_network, assert_copy_restores):
    """Only validator 1 has the last shards, and with the two lost ones it forms a quorum."""
    network, copy = start_network("data_shards = 2"), create_network("copy")
    save_values_on(network, [0], range(5))
    copy_files(network, copy)
    save_values_on(network, [1], range(20))
    network.stop_nodes()
    copy_files(network, copy, "validators/1/*")
    for index in (2, 3):
        shutil.rmtree(copy.directory / f"validators/{index}")
    assert_copy_restores(copy)


def test_running_copy_keeps_future_timeout_certificate(start_network, create_network, assert_copy_restores):
    """Validator 3 learns of later epochs only from the gateway, and its log is copied last."""
    network, copy = start_network("epoch_length = 8"), create_network("copy")
    network.inject_fault("partition", validators=[3])
    network.save_values(range(5))
    copy_files(network, copy)
    path, min_height = network.directory / "validators/3/chain.log", network.get_status()["committed_height"] + 24
    with repeat_in_background(network.write_records):
        has_certificate = wait_until(lambda: 8 * find_timeout_epoch(path.read_bytes()) > min_height, 150)
        require_setup(has_certificate, f"validator 3 has no timeout certificate above height {min_height}")
    network.stop_nodes()
    copy_files(network, copy, "validators/3/*")
    assert_copy_restores(copy)


def copy_gateway_after_writes(network, copy):
    copy_files(network, copy)
    network.save_values(range(5))
    network.stop_nodes()
    copy_files(network, copy, "gateways/0/*")
    return copy


def test_restored_records_are_only_in_gateway(network, create_network, assert_copy_restores):
    assert_copy_restores(copy_gateway_after_writes(network, create_network("copy")))


def test_launch_keeps_confirmations_of_earlier_launches(network, create_network):
    backup = create_network("backup")
    network.stop_nodes()
    copy_files(network, backup)
    network.start_nodes()
    network.save_values(range(100))
    network.stop_nodes()
    for pattern in ("validators/*/*", "gateways/*/*"):
        copy_files(backup, network, pattern)
    assert_launch_is_refused(network, "100 records were confirmed")
    assert_launch_is_refused(create_network("restored"), "100 records were confirmed", "--from", network.directory)
    assert "confirmed records are lost" in network.run_command("audit").stdout


@pytest.mark.parametrize("is_copied", [False, True], ids=["in_place", "copied"])
def test_zeroed_sector_after_kill_is_silent_rollback(network, create_network, is_copied):
    network.save_values(range(5))
    offsets = {path: find_end_offset(path.read_bytes()) for path in network.directory.glob("*/*/chain.log")}
    network.save_values(range(5, 40))
    # The restart gives every log an fsynced frame after the offset.
    network.stop_nodes()
    network.start_nodes()
    network.save_values(range(40, 45))
    network.kill_nodes()
    for path, offset in offsets.items():
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(bytes(SECTOR_BYTES))
    if is_copied:
        original, network = network, create_network("copy")
        copy_files(original, network)
    assert_launch_is_refused(network, "cannot be proven complete" if is_copied else "the network cannot recover")


def test_slow_running_copy_has_corrupt_logs(network, create_network, assert_copy_restores):
    """Each log is read up to 1 KiB beyond its last frame, and its remainder after further writes."""
    copy, prefixes = create_network("copy"), {}
    network.save_values(range(5))
    for name in (f"validators/{index}/chain.log" for index in range(4)):
        content = (network.directory / name).read_bytes()
        prefixes[name] = content[: find_end_offset(content) + 1024]
    [first_confirmation] = network.directory.glob("confirmed-blocks/*")
    network.save_values(range(5, 15))
    copy_files(network, copy)
    network.stop_nodes()
    # A copy reads that name either before the logs, or into a directory that it creates after them.
    [path] = copy.directory.glob("confirmed-blocks/*")
    path.rename(path.with_name(first_confirmation.name))
    for name, prefix in prefixes.items():
        with (copy.directory / name).open("r+b") as file:
            file.write(prefix)
    assert_copy_restores(copy)


@pytest.mark.needs("strace")
@pytest.mark.parametrize(
    ("relative_path", "system_call", "call_number"),
    [
        ("validators/1/chain.new", "fsync", 1),
        ("validators/1/chain.log", "pwrite64", 1),
        ("validators/3/chain.log", "fdatasync", 1),
    ],
)
def test_killed_restore_is_repeated(network, create_network, relative_path, system_call, call_number):
    copy, target = copy_gateway_after_writes(network, create_network("copy")), create_network("target")
    injection = f"inject={system_call}:signal=KILL:when={call_number}"
    prefix = ["strace", "-f", "-o", "/dev/null", "-P", target.directory / relative_path, "-e", injection]
    run_process(*prefix, BINARY, "run", "--from", copy.directory, "--data-dir", target.directory, "--", "true")
    require_setup((target.directory / "settings.pending.json").exists(), f"no SIGKILL at {system_call}")
    target.assert_launch("--from", copy.directory)
    assert target.read_values() == list(range(5))


def mount_volume(stack, tmp_path, tool, index):
    """Mounts the same files at a new mount point. Each mount of fuse-overlayfs or bindfs has its own device number."""
    for name in ("lowerdir", "upperdir", f"workdir-{index}"):
        (tmp_path / name).mkdir(exist_ok=True)
    layers = f"lowerdir={tmp_path}/lowerdir,upperdir={tmp_path}/upperdir,workdir={tmp_path}/workdir-{index}"
    arguments = ["-o", layers] if tool == "fuse-overlayfs" else [tmp_path / "upperdir"]
    return mount_fuse(stack, tmp_path / "volume", tool, *arguments)


@pytest.mark.needs("root", "bindfs", "fuse-overlayfs")
@pytest.mark.parametrize("tool", ["bindfs", "fuse-overlayfs"])
def test_killed_network_resumes_after_remount(tmp_path, create_network, tool):
    """The directory starts in the lower layer of fuse-overlayfs, so its inode number changes at the first remount."""
    network = create_network("lowerdir/network" if tool == "fuse-overlayfs" else "upperdir/network")
    network.start_nodes("--validators", 4)
    network.stop_nodes()
    network, instance_ids = create_network("volume/network"), set()
    for index in range(3):
        with contextlib.ExitStack() as mount_stack:
            mount_volume(mount_stack, tmp_path, tool, index)
            network.assert_launch()
            assert network.read_values() == list(range(index))
            network.save_values([index])
            instance_ids.add(network.descriptor["instance_id"])
            network.kill_nodes()
        (tmp_path / "volume").rmdir()
    assert len(instance_ids) == 1


@pytest.mark.parametrize("change", ["rename", "chmod"])
def test_killed_network_resumes_after_metadata_change(network, create_network, change):
    network.save_values(range(3))
    network.kill_nodes()
    instance_id = network.descriptor["instance_id"]
    if change == "rename":
        network = create_network(network.directory.rename(network.directory.with_name("renamed")))
    else:
        run_tool("chmod", "-R", "u+rw", network.directory)
    network.assert_launch()
    assert (network.read_values(), network.descriptor["instance_id"]) == ([0, 1, 2], instance_id)


@pytest.mark.needs("root", "mkfs.ext4")
def test_copy_from_failed_file_system_drops_no_block(stack, tmp_path, create_network):
    """The file system fails without a reboot, and most logs are then rolled back."""
    disk, backup, copy = (
        Ext4Image(stack, tmp_path / "disk.img", "64M"),
        create_network("backup"),
        create_network("copy"),
    )
    network = create_network(disk.mount_point / "network")
    network.start_nodes(*network.write_scenario("validators = 7\ndata_shards = 3"))
    network.save_values(range(5))
    copy_files(network, backup)
    network.save_values(range(5, 20))
    disk.discard_unsynced_writes()
    network.kill_nodes()
    disk.remount_image()
    copy_files(network, copy)
    for pattern in ("validators/[0-5]/*", "gateways/0/*"):
        copy_files(backup, copy, pattern)
    assert_launch_is_refused(copy, "cannot be proven complete")
    network.assert_launch()
    assert network.read_values() == list(range(20))
