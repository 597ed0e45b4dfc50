"""Copies of a running network, whose files are from different moments."""

import contextlib
import filecmp
import itertools
import os
import shutil
import socket
import time

import pytest

from harness.conditions import repeat_in_background, require_setup, wait_until
from harness.log_frames import DATA_KIND, find_end_offset, find_timeout_epoch, list_frame_offsets
from harness.processes import run_tool

SECTOR_BYTES = 512


def copy_files(source, target, pattern="*", wait_for_log=None):
    """Copies the files that match `pattern` in alphabetical order, and calls `wait_for_log` before each log."""
    for path in sorted(path for path in source.directory.rglob(pattern) if path.is_file()):
        output_path = target.directory / path.relative_to(source.directory)
        output_path.parent.mkdir(parents=True, exist_ok=True)
        if wait_for_log and path.name == "chain.log":
            wait_for_log(path)
        with contextlib.suppress(FileNotFoundError):
            shutil.copy(path, output_path)


def count_data_frames(log_path):
    content = log_path.read_bytes()
    return sum(content[offset] == DATA_KIND for offset in list_frame_offsets(content)[:-1])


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


def assert_copy_resumes(copy):
    copy.assert_launch()
    assert copy.read_values()[:5] == list(range(5))
    copy.save_values(range(20))
    copy.stop_nodes()
    copy.assert_command("audit")


def test_running_copy_with_hostile_validator_never_starts(start_network, create_network):
    network = start_network('[[faults]]\ntype = "hostile"\nvalidators = [3]\nbehaviors = ["withhold_data"]')
    assert_copy_resumes(copy_under_load(network, create_network("copy")))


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
    network.save_values(range(5, 25))
    copy_files(network, backup, "validators/[67]/*")
    network.stop_nodes()
    gateway_wipe = 'type = "gateway_crash"\ndisk = "wipe"\nat = "0s"\nduration = "200ms"'
    scenario = f"validators = 8\n[[faults]]\nvalidators = [6, 7]\n{fault}\n[[faults]]\n{gateway_wipe}"
    copy.assert_launch("--from", backup.directory, *copy.write_scenario(scenario))
    copy.assert_command("audit")
    assert copy.retry_write().status == 200
    assert copy.read_values()[:5] == list(range(5))


def test_running_copy_without_descriptor_does_not_start(start_network, create_network):
    copy = copy_under_load(start_network(validator_count=7), create_network("copy"))
    (copy.directory / "network.json").unlink()
    assert_copy_resumes(copy)


@pytest.mark.needs("rsync")
@pytest.mark.parametrize(
    "is_killed", [False, pytest.param(True, marks=pytest.mark.open_bug("the backup lacks confirmed records"))]
)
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
    result = backup.launch_nodes()
    assert result.returncode == 0, f"the backup lacks confirmed records: {result.stderr}"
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


def copy_across_gateway_restart(network, copy):
    network.save_values(range(5))
    copy_files(network, copy)
    network.save_values(range(5, 10))
    network.restart_gateway()
    copy_files(network, copy, "history.json")
    network.stop_nodes()
    return copy


def test_gateway_restart_during_copy_fails_audit(network, create_network):
    assert_copy_resumes(copy_across_gateway_restart(network, create_network("copy")))


def restore_in_place(backup, network):
    for path in list(network.directory.iterdir()):
        (shutil.rmtree if path.is_dir() else os.unlink)(path)
    copy_files(backup, network)


def test_restored_running_copy_fails_audit(network, create_network):
    restore_in_place(copy_across_gateway_restart(network, create_network("backup")), network)
    assert_copy_resumes(network)


def copy_logs_between_writes(network, copy):
    """Each validator's log has ten records more than that of the preceding index."""
    network.save_values(range(5))
    copy_files(network, copy)
    for index in range(len(network.descriptor["validators"])):
        network.save_values(range(10))
        copy_files(network, copy, f"validators/{index}/*")
    network.stop_nodes()
    return copy


def test_stop_during_copy_never_starts(start_network, create_network):
    network = start_network(validator_count=7)
    copy = copy_logs_between_writes(network, create_network("copy"))
    for name in ("history.json", "network.json"):
        copy_files(network, copy, name)
    assert_copy_resumes(copy)


def test_wipes_during_copy_never_start(network, create_network):
    """The copy lacks the directories of two validators, as if each was wiped when it was read."""
    copy = create_network("copy")
    network.save_values(range(5))
    copy_files(network, copy)
    network.stop_nodes()
    for index in (0, 1):
        shutil.rmtree(copy.directory / f"validators/{index}")
    assert_copy_resumes(copy)


def test_running_copy_resumes_in_original_directory(start_network, create_network):
    network = start_network("data_shards = 3", validator_count=7)
    restore_in_place(copy_logs_between_writes(network, create_network("backup")), network)
    assert_copy_resumes(network)


def test_rsync_restore_of_running_copy_is_refused(start_network, create_network):
    """Like `rsync -a`, the restore renames a new file over each one that differs."""
    network = start_network("data_shards = 3", validator_count=7)
    backup = copy_logs_between_writes(network, create_network("backup"))
    for path in [path for path in backup.directory.rglob("*") if path.is_file()]:
        output_path = network.directory / path.relative_to(backup.directory)
        if not (output_path.exists() and filecmp.cmp(path, output_path, shallow=False)):
            path.replace(output_path)
    assert_copy_resumes(network)


@pytest.mark.parametrize("has_liveness_file", [True, False])
def test_alignment_misses_vote_in_earlier_certificate(network, create_network, has_liveness_file):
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
    if not has_liveness_file:
        (copy.directory / "liveness.bin").unlink()
    assert_copy_resumes(copy)


def test_wipe_during_copy_mismatches_owner_file(network, create_network):
    copy = create_network("copy")
    network.save_values(range(5))
    copy_files(network, copy)
    network.end_fault(network.inject_fault("crash", validators=[3], disk="wipe"))
    require_setup(network.wait_for_recovery(60), "validator 3 did not recover")
    copy_files(network, copy, "validators/3/chain.log")
    network.stop_nodes()
    assert_copy_resumes(copy)


def assert_launch_keeps_logs(network, *options):
    """The launch must be refused, with no change of a log."""
    logs = {path: path.read_bytes() for path in network.directory.glob("*/*/chain.log")}
    assert "the network cannot recover" in network.launch_nodes(*options).stderr
    assert [path for path, content in logs.items() if path.read_bytes() != content] == []


@pytest.mark.parametrize("stop_method", ["kill_nodes", "stop_nodes"])
def test_alignment_drops_blocks_only_in_a_running_copy(start_network, create_network, stop_method):
    """Only validator 6 is not rolled back, and one shard restores no record."""
    network, backup = start_network("data_shards = 3", validator_count=7), create_network("backup")
    network.save_values(range(5))
    copy_files(network, backup)
    network.save_values(range(5, 20))
    getattr(network, stop_method)()
    for pattern in ("validators/[0-5]/*", "gateways/0/*"):
        copy_files(backup, network, pattern)
    copy = create_network("copy")
    copy_files(network, copy)

    assert_launch_keeps_logs(create_network("derived"), "--from", copy.directory)
    for _ in range(2):
        assert_launch_keeps_logs(copy)
        assert_launch_keeps_logs(network)


@pytest.mark.parametrize("is_declared", [True, pytest.param(False, marks=pytest.mark.open_bug("running-copy to drop"))])
def test_copy_from_another_boot_needs_declaration(start_network, create_network, is_declared):
    """Its files can equal those of a network that has lost power, and whose logs were then rolled back."""
    copy = copy_logs_between_writes(start_network("data_shards = 3", validator_count=7), create_network("copy"))
    path = copy.directory / "liveness.bin"
    path.write_bytes(path.read_bytes().replace(b'"boot_id":"', b'"boot_id":"0'))
    assert_launch_keeps_logs(copy)
    if is_declared:
        (copy.directory / "running-copy").touch()
    assert_copy_resumes(copy)
    assert not (copy.directory / "running-copy").exists()


def test_restart_during_copy_overrides_declaration(network, create_network):
    copy = create_network("copy")
    network.save_values(range(5))
    copy_files(network, copy)
    network.save_values(range(5))
    copy_files(network, copy, "validators/3/*")
    network.save_values(range(10))
    network.stop_nodes()
    network.start_nodes()
    copy_files(network, copy, "liveness.bin")
    network.stop_nodes()
    assert_launch_keeps_logs(copy)
    (copy.directory / "running-copy").touch()
    assert_copy_resumes(copy)


def test_running_copy_without_shards_of_earlier_records_is_refused(start_network, create_network):
    """Three logs remain, and one of them is of a validator that was down."""
    network, copy = start_network("data_shards = 3", validator_count=7), create_network("copy")
    network.inject_fault("crash", validators=[6])
    network.save_values(range(5))
    copy_files(network, copy)
    network.stop_nodes()
    for name in ["gateways/0", *(f"validators/{index}" for index in range(4))]:
        shutil.rmtree(copy.directory / name)
    assert_launch_keeps_logs(copy)


@pytest.mark.open_bug("which may be confirmed")
def test_successive_losses_during_copy_are_refused(start_network, create_network):
    """Only validator 1 has the last shards, and with the two lost ones it forms a quorum."""
    network, copy = start_network("data_shards = 2"), create_network("copy")
    network.save_values(range(5))
    copy_files(network, copy)
    network.save_values(range(20))
    network.stop_nodes()
    copy_files(network, copy, "validators/1/*")
    for index in (2, 3):
        shutil.rmtree(copy.directory / f"validators/{index}")
    assert_copy_resumes(copy)


def test_running_copy_keeps_future_timeout_certificate(start_network, create_network):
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
    assert_copy_resumes(copy)


def copy_gateway_after_writes(network, copy):
    copy_files(network, copy)
    network.save_values(range(5))
    network.stop_nodes()
    copy_files(network, copy, "gateways/0/*")
    return copy


def align_logs(copy):
    """An occupied port ends the launch after the alignment, so no validator repairs its shards."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        result = copy.launch_nodes("--port", server.getsockname()[1])
    require_setup("in use" in result.stderr, "the port did not end the launch")


def test_aligned_records_are_only_in_gateway(network, create_network):
    copy = copy_gateway_after_writes(network, create_network("copy"))
    align_logs(copy)
    shutil.rmtree(copy.directory / "gateways")
    copy.assert_command("audit")
    assert_copy_resumes(copy)


def test_interrupted_alignment_omits_shards(network, create_network):
    """The truncation stands for a SIGKILL before the first alignment has written a shard."""
    copy = copy_gateway_after_writes(network, create_network("copy"))
    end_offsets = {path: find_end_offset(path.read_bytes()) for path in copy.directory.glob("validators/*/chain.log")}
    align_logs(copy)
    for path, end_offset in end_offsets.items():
        content = path.read_bytes()
        new_offsets = [offset for offset in list_frame_offsets(content)[:-1] if offset >= end_offset]
        os.truncate(path, next(offset for offset in new_offsets if content[offset] == DATA_KIND))
    (copy.directory / "running-copy").touch()
    align_logs(copy)
    shutil.rmtree(copy.directory / "gateways")
    copy.assert_command("audit")


def test_running_copy_keeps_confirmations_of_earlier_launches(network, create_network):
    backup, copy = create_network("backup"), create_network("copy")
    network.stop_nodes()
    copy_files(network, backup)
    network.start_nodes()
    network.save_values(range(100))
    network.stop_nodes()
    for pattern in ("validators/*/*", "gateways/*/*"):
        copy_files(backup, network, pattern)
    network.start_nodes()
    copy_files(network, copy)
    network.stop_nodes()
    copy.launch_nodes()
    copy.stop_nodes()
    assert "confirmed records are lost" in copy.run_command("audit").stdout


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
    assert "the network cannot recover" in network.launch_nodes().stderr


def test_slow_running_copy_has_corrupt_logs(network, create_network):
    """Each log is read up to 1 KiB beyond its last frame, and its remainder after further writes."""
    copy, prefixes = create_network("copy"), {}
    network.save_values(range(5))
    for name in (f"validators/{index}/chain.log" for index in range(4)):
        content = (network.directory / name).read_bytes()
        prefixes[name] = content[: find_end_offset(content) + 1024]
    network.save_values(range(5, 15))
    copy_files(network, copy)
    network.stop_nodes()
    for name, prefix in prefixes.items():
        with (copy.directory / name).open("r+b") as file:
            file.write(prefix)
    assert_copy_resumes(copy)


def kill_alignment(create_network, copy, relative_path, system_call, call_number):
    """Returns whether the supervisor made that call. Otherwise an occupied port ends the launch after the alignment."""
    injection = f"inject={system_call}:signal=KILL:when={call_number}"
    prefix = ["strace", "-f", "-o", "/dev/null", "-P", copy.directory / relative_path, "-e", injection]
    with socket.create_server(("127.0.0.1", 0)) as server:
        result = create_network(copy.directory, prefix=prefix).launch_nodes("--port", server.getsockname()[1])
    return "in use" not in result.stderr


@pytest.mark.needs("strace")
@pytest.mark.parametrize(("file_name", "system_call"), [("chain.new", "fsync"), ("chain.log", "pwrite64")])
def test_kill_during_log_alignment_loses_nothing(start_network, create_network, file_name, system_call):
    """Only the last log has the latest shards, so the supervisor truncates it, and then extends the earlier ones."""
    original = copy_under_load(start_network("data_shards = 2"), create_network("copy"))
    kill_count = 0
    for index, call_number in itertools.product(range(4), (1, 4)):
        copy = create_network(f"copy-{index}-{call_number}")
        copy_files(original, copy)
        if kill_alignment(create_network, copy, f"validators/{index}/{file_name}", system_call, call_number):
            kill_count += 1
            assert_copy_resumes(copy)
    require_setup(kill_count, f"no supervisor called {system_call} for {file_name}")


@pytest.mark.needs("strace")
@pytest.mark.parametrize("call_number", [1, 2, 3])
def test_kill_during_replacement_of_wiped_logs_loses_nothing(network, create_network, call_number):
    copy = copy_gateway_after_writes(network, create_network("copy"))
    for index in (0, 1):
        shutil.rmtree(copy.directory / f"validators/{index}")
    require_setup(kill_alignment(create_network, copy, "validators/1/chain.log", "pwrite64", call_number), "no SIGKILL")
    assert_copy_resumes(copy)
