"""No launch starts from a copy that lacks a record which was confirmed before the copy was made."""

import json
import os
import shutil
import signal
import socket
import time
from pathlib import Path

import pytest

from harness.conditions import require_setup, wait_until
from harness.copies import assert_launch_is_refused, copy_files, damage_bodies, write_liveness_file
from harness.disks import mount_fuse
from harness.log_frames import has_sealed_segment
from harness.processes import list_process_tree, run_tool, send_signal

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "crates/cli/tests/fixtures"


def copy_paused_network(network, *command):
    """No file disappears during the copy."""
    pids = list_process_tree(network.descriptor["supervisor_pid"])
    send_signal(pids, signal.SIGSTOP)
    try:
        run_tool(*command)
    finally:
        send_signal(pids, signal.SIGCONT)


def has_creation_times(directory):
    return run_tool("stat", "--format=%W", directory).strip() not in ("0", "-", "?")


@pytest.mark.needs("rsync")
@pytest.mark.parametrize("command", ["cp -a", "rsync -a --checksum --delete", "rsync -a --checksum --inplace --delete"])
def test_copy_over_killed_original_is_resumed(network, create_network, command):
    if "--delete" in command and not has_creation_times(network.directory):
        pytest.skip("needs a file system with creation times")
    backup = create_network("backup")
    network.save_values(range(5))
    copy_paused_network(network, "cp", "-a", network.directory, backup.directory)
    network.save_values(range(5, 10))
    network.kill_nodes()
    run_tool(*command.split(), f"{backup.directory}/.", network.directory)
    assert_launch_is_refused(network, "cannot be proven complete")


@pytest.mark.needs("root", "bindfs", "rsync")
@pytest.mark.parametrize(
    "option", ["-a", pytest.param("-aH", marks=pytest.mark.open_bug("the launch was not refused"))]
)
def test_copy_over_killed_original_without_creation_times_is_refused(stack, tmp_path, create_network, option):
    (tmp_path / "source").mkdir()
    mount_point = mount_fuse(stack, tmp_path / "mount", "bindfs", tmp_path / "source")
    if has_creation_times(mount_point):
        pytest.skip("needs a bindfs without creation times")
    network, backup = create_network(mount_point / "network"), create_network("backup")
    network.start_nodes("--validators", 4)
    network.save_values(range(5))
    copy_paused_network(network, "cp", "-a", network.directory, backup.directory)
    network.save_values(range(5, 10))
    network.kill_nodes()
    run_tool("rsync", option, "--checksum", "--delete", f"{backup.directory}/.", network.directory)
    assert_launch_is_refused(network, "cannot be proven complete")


@pytest.mark.needs("rsync")
def test_restore_after_second_rsync_lacks_records(network, create_network):
    """The second pass skips each file that the first has copied, as if none had changed its size or its second."""
    backup, restored = create_network("backup"), create_network("restored")
    command = ["rsync", "--archive", "--delete", f"{network.directory}/", backup.directory]
    network.save_values(range(5))
    copy_paused_network(network, *command)
    network.save_values(range(5, 10))
    copy_paused_network(network, *command, "--ignore-existing")
    network.stop_nodes()
    assert_launch_is_refused(restored, "10 records were confirmed", "--from", backup.directory)

    shutil.rmtree(backup.directory / "confirmed-blocks")
    assert "not proven complete" in restored.launch_nodes("--from", backup.directory).stderr
    assert restored.read_values() == list(range(5))


def test_copy_need_not_have_the_records_from_during_the_copy(network, create_network):
    if not has_creation_times(network.directory):
        pytest.skip("needs a file system with creation times")
    copy, restored = create_network("copy"), create_network("restored")
    network.save_values(range(5))
    copy_files(network, copy)
    shutil.rmtree(copy.directory / "confirmed-blocks", ignore_errors=True)
    network.save_values(range(5, 10))
    copy_files(network, copy, "confirmed-blocks/*")
    network.stop_nodes()
    assert "not proven complete" in restored.launch_nodes("--from", copy.directory).stderr
    assert restored.read_values() == list(range(5))


def test_killed_network_without_gateway_keeps_its_confirmations(network, create_network):
    backup = create_network("backup")
    network.save_values(range(5))
    copy_files(network, backup)
    network.save_values(range(5, 10))
    network.kill_nodes()
    shutil.rmtree(network.directory / "gateways")
    copy_files(backup, network, "validators/*/*")
    assert_launch_is_refused(network, "10 records were confirmed")


def seal_first_segment(network):
    def has_sealed():
        network.save_values([os.urandom(24 << 10).hex()])
        return all(map(has_sealed_segment, network.directory.glob("*/*/chain.log")))

    require_setup(wait_until(has_sealed, 90), "a node has sealed no segment")
    has_rotated = wait_until(lambda: not list(network.directory.glob("*/*/chain.new")), 30)
    require_setup(has_rotated, "a node is still sealing")


def test_hard_link_copy_of_running_network_is_unrestorable(start_network, create_network):
    network, copy = start_network('[tuning]\nsegment_size = "256KiB"'), create_network("copy")
    network.save_values(range(10))
    copy_paused_network(network, "cp", "-al", network.directory, copy.directory)
    seal_first_segment(network)
    network.save_values(range(10))
    network.stop_nodes()
    assert_launch_is_refused(copy, "cannot be proven complete")
    restored = create_network("restored")
    restored.assert_launch("--from", copy.directory)
    assert restored.read_values()[:10] == list(range(10))


def test_copy_without_segments_starts(start_network, create_network):
    network = start_network('[tuning]\nsegment_size = "256KiB"')
    seal_first_segment(network)
    network.save_values(range(10))
    values = network.read_values()
    network.stop_nodes()
    for name in "blocks", "data":
        copy = create_network(name)
        shutil.copytree(network.directory, copy.directory, ignore=shutil.ignore_patterns(f"*.{name}"))
        assert_launch_is_refused(copy, "too few nodes have the sealed block or records")
    copy_files(network, copy, "gateways/0/*.data")
    copy.assert_launch()
    assert copy.read_values() == values


@pytest.mark.parametrize("extension", ["blocks", "data"])
@pytest.mark.parametrize("source", ["stopped", "killed", "copied"])
def test_launch_needs_one_intact_copy_of_each_segment(start_network, create_network, source, extension):
    network = start_network('data_shards = 2\n[tuning]\nsegment_size = "256KiB"')
    seal_first_segment(network)
    values = network.read_values()
    network.kill_nodes() if source == "killed" else network.require_command("down")
    # The clock of the change times can be coarser than the end of the network.
    end_time_ns, probe_path = time.time_ns(), network.directory.with_name("probe")
    require_setup(wait_until(lambda: probe_path.touch() or probe_path.stat().st_ctime_ns > end_time_ns, 5), "no tick")
    contents = {path: path.read_bytes() for path in network.directory.glob(f"*/*/0000000001-*.{extension}")}
    contents = {path.relative_to(network.directory): content for path, content in contents.items()}
    for path in contents:
        damage_bodies(network.directory / path)
    if source == "copied":
        original, network = network, create_network("copy")
        copy_files(original, network)
    assert_launch_is_refused(network, "too few nodes have the sealed block or records")
    for path in (path for path in contents if path.parts[0] == "gateways" or path.parts[1] in "23"):
        (network.directory / path).write_bytes(contents[path])
    network.assert_launch()
    assert network.read_values() == values


@pytest.mark.open_bug("the launch was not refused")
def test_launch_is_refused_after_segments_were_damaged_while_the_network_ran(start_network):
    network = start_network('[tuning]\nsegment_size = "256KiB"')
    seal_first_segment(network)
    for path in network.directory.glob("*/*/0000000001-*.data"):
        damage_bodies(path)
    network.require_command("down")
    assert_launch_is_refused(network, "too few nodes have the sealed block or records")


def test_failed_launch_drops_restore_warning(network, create_network):
    copy, restored = create_network("copy"), create_network("restored")
    network.save_values(range(5))
    copy_files(network, copy)
    network.stop_nodes()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        result = restored.launch_nodes("--from", copy.directory, "--port", listener.getsockname()[1])
    require_setup(result.returncode == 1, "the port was free")
    assert "not proven complete" in restored.launch_nodes().stderr
    restored.stop_nodes()
    assert "restored" not in restored.launch_nodes().stderr


def test_resume_deletes_foreign_trace_directory(create_network):
    network = create_network()
    shutil.copytree(FIXTURE_DIRECTORY / "release-0.4.0/killed/data", network.directory)
    path = network.directory / "logs/trace/checkout.json"
    path.parent.mkdir(parents=True)
    path.write_text("{}")
    network.assert_launch()
    network.save_values([0])
    network.read_trace()
    network.assert_command("down")
    assert list(path.parent.glob("*")) == [path]


def test_running_copy_of_release_0_4_0_is_refused(create_network):
    """The fixture was killed, so the kernel has cleared the thread id that a running copy has."""
    network, restored = create_network(), create_network("restored")
    shutil.copytree(FIXTURE_DIRECTORY / "release-0.4.0/killed/data", network.directory)
    with (network.directory / "liveness.bin").open("r+b") as file:
        file.write(bytes([1, 1, 0, 0]))
    assert_launch_is_refused(network, f"`wildgate up --from {network.directory}")
    assert "not proven complete" in restored.launch_nodes("--from", network.directory).stderr
    responses = json.loads((FIXTURE_DIRECTORY / "release-0.4.0/killed/responses.json").read_text())
    assert restored.read_values() == [record["data"] for record in responses["records"]]


@pytest.mark.parametrize("change", ["none", "chmod", "remount"])
def test_network_of_release_0_4_0_resumes_after_a_power_loss(create_network, change):
    network = create_network()
    shutil.copytree(FIXTURE_DIRECTORY / "release-0.4.0/killed/data", network.directory)
    write_liveness_file(network.directory, thread_id=1, boot_id="earlier")
    if change == "chmod":
        run_tool("chmod", "-R", "u+rw", network.directory)
    elif change == "remount":
        Path(shutil.copy(network.directory / "liveness.bin", network.directory / "new")).replace(
            network.directory / "liveness.bin"
        )
    network.assert_launch()


@pytest.mark.open_bug("the copy was started")
def test_running_copy_of_earlier_release_is_refused(create_network):
    """Only the pid distinguishes the fixture from a copy of its running network."""
    network = create_network()
    shutil.copytree(FIXTURE_DIRECTORY / "release-0.3.0/data", network.directory)
    path = network.directory / "network.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"supervisor_pid": 1}))
    assert network.launch_nodes().returncode == 1, "the copy was started"
