"""One data directory through two mounts that share no file locks, as a host and a container of Docker Desktop have."""

import json
import os
import signal
import time
import uuid

import pytest

from harness.conditions import map_concurrently, repeat_in_background, require_setup, wait_until
from harness.copies import write_liveness_file
from harness.disks import Ext4Image, mount_fuse
from harness.network import Network
from harness.processes import (
    BINARY,
    is_running,
    kill_at_exit,
    list_process_tree,
    run_process,
    run_tool,
    send_signal,
    start_process,
)

pytestmark = pytest.mark.needs("root", "bindfs")
LEASE_EXPIRY_S = 10
BOOT_ID_PATH = "/proc/sys/kernel/random/boot_id"


@pytest.fixture
def mount_points(stack, tmp_path):
    (tmp_path / "source").mkdir()
    return tmp_path / "source", mount_fuse(stack, tmp_path / "mount", "bindfs", tmp_path / "source")


@pytest.fixture(params=["source", "mount"])
def networks(request, mount_points, create_network):
    """A running network with the values 0 to 2, and its directory through the other mount."""
    paths = mount_points if request.param == "source" else reversed(mount_points)
    network, other = (create_network(path / "network") for path in paths)
    network.start_nodes("--validators", 4)
    network.save_values(range(3))
    return network, other


def test_second_launch_is_refused(networks):
    network, other = networks
    commands = [
        other.build_command("up", "--detach"),
        [*other.build_command("run"), "--", "true"],
        other.build_command("init", "--hosts", "127.0.0.1"),
    ]
    results = map_concurrently(lambda command: run_process(*command), commands)
    assert [result.returncode for result in results] == [1, 1, 1]
    assert all("already running" in result.stderr for result in results[:2]), results
    network.save_values([3])
    network.stop_nodes()
    other.assert_launch()
    assert other.read_values() == [0, 1, 2, 3]


def test_commands_reach_the_running_network(networks, tmp_path):
    network, other = networks
    other.assert_command("status")
    assert json.loads(other.require_command("export", tmp_path / "log.jsonl", "--json"))["record_count"] == 3
    pids = list_process_tree(network.descriptor["supervisor_pid"])
    other.assert_command("down")
    assert not any(map(is_running, pids[1:])), "`down` returned while nodes ran"
    assert not (network.directory / "supervisor.lease").exists()


def test_killed_network_resumes_in_one_lock_domain_only(networks):
    network, other = networks
    network.kill_nodes()
    other.assert_launch()
    assert other.read_values() == [0, 1, 2]
    other.kill_nodes()
    results = map_concurrently(Network.launch_nodes, networks)
    assert sorted(result.returncode for result in results) == [0, 1], results
    assert networks[results[0].returncode].read_values() == [0, 1, 2]


def test_killed_network_is_no_copy_and_its_lease_expires_once(mount_points, create_network):
    network, other = (create_network(path / "network") for path in mount_points)
    network.start_nodes("--validators", 4)
    network.kill_nodes()
    assert "it was killed" in other.run_command("status").stderr
    start_time = time.monotonic()
    create_network("restored").assert_launch("--from", other.directory)
    assert time.monotonic() - start_time < 2 * LEASE_EXPIRY_S, "the launcher and the supervisor have each waited"


@pytest.mark.needs("mkfs.ext4")
def test_network_on_a_local_disk_resumes_after_a_reboot_without_a_wait(stack, tmp_path, create_network):
    disk = Ext4Image(stack, tmp_path / "disk.img", "200M")
    network = create_network(disk.mount_point / "network")
    network.start_nodes("--validators", 4)
    network.save_values(range(3))
    network.kill_nodes()
    disk.discard_unsynced_writes()
    disk.remount_image()
    (tmp_path / "boot_id").write_text(f"{uuid.uuid4()}\n")
    run_tool("mount", "--bind", tmp_path / "boot_id", BOOT_ID_PATH)
    stack.callback(run_tool, "umount", BOOT_ID_PATH)
    start_time = time.monotonic()
    network.assert_launch()
    assert time.monotonic() - start_time < LEASE_EXPIRY_S
    assert network.read_values() == [0, 1, 2]


def test_frozen_network_cannot_change_its_successors_logs(stack, networks):
    network, other = networks
    supervisor_pid, *node_pids = list_process_tree(network.descriptor["supervisor_pid"])
    stack.enter_context(kill_at_exit(supervisor_pid))
    send_signal([supervisor_pid, *node_pids], signal.SIGSTOP)
    other.assert_launch()
    other.save_values(range(3, 6))
    other.stop_nodes()
    paths = list(other.directory.glob("*/*/chain.log"))
    contents = [path.read_bytes() for path in paths]
    send_signal(node_pids, signal.SIGCONT)
    network.write_records(timeout_s=5)
    assert [path.read_bytes() for path in paths] == contents, "the frozen nodes wrote to their successors' logs"

    other.assert_launch()
    send_signal([supervisor_pid], signal.SIGCONT)
    assert wait_until(lambda: not any(map(is_running, [supervisor_pid, *node_pids])), 10), "the old network still runs"
    assert other.read_values() == list(range(6))


def test_superseded_network_issues_lost_receipts(stack, networks):
    network, other = networks
    supervisor_pid, *node_pids = list_process_tree(network.descriptor["supervisor_pid"])
    stack.enter_context(kill_at_exit(supervisor_pid))
    send_signal([supervisor_pid, *node_pids], signal.SIGSTOP)
    other.assert_launch()
    send_signal(node_pids, signal.SIGCONT)
    assert network.retry_write(timeout_s=10).status != 200, "no log of the directory has the record of this receipt"
    assert other.read_values() == [0, 1, 2]


def remove_lease_and_marker(network):
    """Release 0.4.0 wrote neither."""
    history_path = network.directory / "history.json"
    history_path.write_text(json.dumps(json.loads(history_path.read_text()) | {"marker": None}))
    (network.directory / "supervisor.lease").unlink()


def imitate_release(network, release):
    remove_lease_and_marker(network)
    if release == "0.4.0":
        write_liveness_file(network.directory, thread_id=network.descriptor["supervisor_pid"])
    else:
        path = network.directory / "network.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | {"directory_device": None}))


@pytest.mark.parametrize("release", [None, "0.4.0", "0.3.0"], ids=["frozen_supervisor", "earlier_release", "0.3.0"])
def test_launch_is_refused_while_the_logs_grow(stack, networks, release):
    network, other = networks
    supervisor_pid = network.descriptor["supervisor_pid"]
    stack.enter_context(kill_at_exit(supervisor_pid))
    send_signal([supervisor_pid], signal.SIGSTOP)
    if release:
        imitate_release(network, release)
        # As if it ran under another kernel, so that only its logs show it.
        (network.directory / "liveness.bin").unlink(missing_ok=True)
    with repeat_in_background(network.write_records, 0.05):
        result = other.launch_nodes()
    assert (result.returncode, "already running" in result.stderr) == (1, True), result.stderr
    network.save_values([3])


@pytest.mark.parametrize(
    "release", ["0.4.0", pytest.param("0.3.0", marks=pytest.mark.open_bug("a second network was started"))]
)
@pytest.mark.parametrize("networks", ["source"], indirect=True)
def test_launch_beside_an_idle_network_of_an_earlier_release_is_refused(stack, networks, release):
    network, other = networks
    pids = list_process_tree(network.descriptor["supervisor_pid"])
    stack.enter_context(kill_at_exit(pids[0]))
    send_signal(pids, signal.SIGSTOP)
    imitate_release(network, release)
    result = other.launch_nodes()
    assert result.returncode == 1, "a second network was started"
    assert "already running in it through another mount" in result.stderr


@pytest.mark.parametrize("end", ["kill", "power_loss"])
@pytest.mark.parametrize("networks", ["source"], indirect=True)
def test_ended_network_of_release_0_4_0_resumes_through_another_mount(networks, end):
    network, other = networks
    network.kill_nodes()
    remove_lease_and_marker(network)
    write_liveness_file(network.directory, *((0x40000000, None) if end == "kill" else (1, "earlier")))
    other.assert_launch()
    assert other.read_values() == [0, 1, 2]


def test_temporary_directory_is_removed_only_once_abandoned(stack, mount_points):
    def run_network(directory):
        run_tool(BINARY, "run", "--validators", 4, "--", "true", env=os.environ | {"TMPDIR": str(directory)})

    source, mount = mount_points
    command = [BINARY, "up", "--temporary", "--json", "--validators", 4]
    launcher = stack.enter_context(start_process(*command, env=os.environ | {"TMPDIR": str(source)}))
    require_setup(launcher.stdout.readline(), "`up` failed")
    (directory,) = source.iterdir()
    old_times = (time.time() - 3 * 86_400,) * 2
    os.utime(directory, old_times)
    run_network(mount)
    assert (directory / "network.json").exists(), "a launch removed the directory of a running network"

    pids = list_process_tree(launcher.pid)
    send_signal(pids, signal.SIGSTOP)
    send_signal(pids, signal.SIGKILL)
    require_setup(wait_until(lambda: not any(map(is_running, pids)), 30), f"one of {pids} survived SIGKILL")
    for path in [mount / directory.name / "supervisor.lease", mount / directory.name]:
        os.utime(path, old_times)
    run_network(mount)
    assert not directory.exists()


def test_commands_wait_after_kill_and_remount(mount_points, create_network):
    """Another mount stands for the same one after a reboot. The first command has seen the lease expire."""
    network, other = (create_network(path / "network") for path in reversed(mount_points))
    network.start_nodes("--validators", 4)
    network.kill_nodes()
    other.run_command("status")
    start_time = time.monotonic()
    other.run_command("status")
    assert time.monotonic() - start_time < LEASE_EXPIRY_S / 2, "the command waits for the lease"


@pytest.mark.parametrize("name", ["supervisor.lease", "validators/0/chain.log"])
def test_stored_expiry_ends_with_a_change_of_the_lease_or_a_log(mount_points, create_network, name):
    network, other = (create_network(path / "network") for path in reversed(mount_points))
    network.start_nodes("--validators", 4)
    network.kill_nodes()
    other.run_command("status")
    assert (other.directory / "supervisor.expired").exists()
    with (other.directory / name).open("ab") as file:
        file.write(b"0")
    start_time = time.monotonic()
    other.run_command("status")
    assert time.monotonic() - start_time >= LEASE_EXPIRY_S
