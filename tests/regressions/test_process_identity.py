"""Which processes `down` and `run` signal when they have only /proc to find a supervisor."""

import signal

import pytest

from harness.conditions import require_setup, wait_until
from harness.disks import Ext4Image, mount_tmpfs
from harness.fleet import wait_for_exits
from harness.network import Network
from harness.processes import BINARY, is_running, kill_at_exit, list_process_tree, run_process, start_process


def track_processes(stack, network):
    pids = list_process_tree(network.descriptor["supervisor_pid"])
    for pid in pids:
        stack.enter_context(kill_at_exit(pid))
    return pids


@pytest.mark.needs("root", "mkfs.ext4")
def test_down_on_failed_file_system_spares_a_network_under_the_mount(stack, tmp_path, start_network):
    hidden_network = start_network(directory=mount_tmpfs(stack, tmp_path / "disk", "200M") / "network")
    hidden_pids = track_processes(stack, hidden_network)
    disk = Ext4Image(stack, tmp_path / "disk.img", "200M")
    pids = track_processes(stack, network := start_network(directory=disk.mount_point / "network"))
    disk.discard_unsynced_writes()
    network.stop_nodes()
    assert all(map(is_running, hidden_pids)), "`down` has stopped another network"
    assert wait_for_exits(pids, 10), "the network outlives `down`"


@pytest.mark.needs("root", "bindfs")
@pytest.mark.parametrize("path", ["mount/network", "link/network/", "source/../mount/network"])
def test_down_on_disconnected_fuse_mount_resolves_the_path(stack, tmp_path, start_network, path):
    (tmp_path / "source").mkdir()
    (mount_point := tmp_path / "mount").mkdir()
    (tmp_path / "link").symlink_to(mount_point)
    server = stack.enter_context(
        start_process("bindfs", "-f", "-o", "entry_timeout=0", tmp_path / "source", mount_point)
    )
    stack.callback(run_process, "umount", "--lazy", mount_point)
    require_setup(wait_until(mount_point.is_mount, 10), f"bindfs did not mount {mount_point}")
    pids = track_processes(stack, start_network(directory=mount_point / "network"))
    server.kill()
    server.wait()
    Network(tmp_path / path).stop_nodes()
    assert wait_for_exits(pids, 10), "the network outlives `down`"


@pytest.mark.needs("root", "mkfs.ext4")
def test_down_signals_no_pid_from_the_proc_of_another_pid_namespace(stack, tmp_path, start_network):
    """Without --mount-proc, /proc has the outer namespace's pids. `sleep` gets the supervisor's in the inner one."""
    disk = Ext4Image(stack, tmp_path / "disk.img", "200M")
    track_processes(stack, network := start_network(directory=disk.mount_point / "network"))
    pid = network.descriptor["supervisor_pid"]
    disk.discard_unsynced_writes()
    script = f"""echo {pid - 1} >/proc/sys/kernel/ns_last_pid; sleep 100 & echo $!
        "$0" down --data-dir "$1"; kill -USR1 $!; wait $!; echo $?"""
    result = run_process("unshare", "--pid", "--fork", "sh", "-c", script, BINARY, network.directory)
    sleep_pid, exit_code = map(int, result.stdout.split())
    require_setup(sleep_pid == pid, f"`sleep` has the pid {sleep_pid}; expected {pid}")
    assert exit_code == 128 + signal.SIGUSR1, "`down` has signaled another process"
