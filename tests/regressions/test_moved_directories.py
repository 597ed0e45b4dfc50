"""A directory that is moved to another disk or machine keeps every record."""

import os
import shutil

import pytest

from harness.conditions import require_setup, wait_until
from harness.disks import Ext4Image, mount_tmpfs
from harness.fleet import Fleet, format_loopback_host
from harness.network import Network
from harness.processes import BINARY, run_process, run_tool
from harness.records import build_bet


@pytest.mark.needs("root", "mkfs.ext4")
def test_power_loss_after_copy_destroys_segments(stack, tmp_path, start_network, create_network):
    original, values = start_network('[tuning]\nsegment_size = "64KiB"'), list(range(100))
    original.save_values(values)
    has_segments = wait_until(lambda: len(list(original.directory.glob("validators/*/0000000001-*.data"))) == 4, 60)
    require_setup(has_segments, "a validator has sealed no segment")
    original.stop_nodes()
    image = Ext4Image(stack, tmp_path / "disk.img", "200M")
    network = create_network(image.mount_point / "network")
    run_tool("mv", original.directory, network.directory)
    network.start_nodes()
    network.save_values([100])
    image.discard_unsynced_writes()
    network.kill_nodes()
    image.remount_image()
    assert all(path.stat().st_size for path in network.directory.glob("validators/*/0000000001-*"))
    network.assert_launch()
    assert network.read_values() == [*values, 100]


@pytest.mark.needs("root")
def test_down_on_full_disk_prevents_move(stack, tmp_path, create_network):
    """The stop frees the pages of the trace, and `history.json` needs more."""
    mount_point = mount_tmpfs(stack, tmp_path / "disk", "100M")
    network, moved = create_network(mount_point / "network"), create_network("moved")
    network.start_nodes("--validators", 100)
    network.save_values([0])
    shutil.rmtree(network.directory / "logs/trace", ignore_errors=True)
    run_process("dd", "if=/dev/zero", f"of={mount_point}/filler", "bs=4096")
    network.assert_command("down")
    run_tool("mv", network.directory, moved.directory)
    moved.assert_launch()
    assert moved.read_values() == [0]


def test_replaced_adopter_prevents_resume(stack, tmp_path):
    fleet, options = Fleet(stack, tmp_path), ["--data-dir", tmp_path / "net"]
    machines, launch = fleet.join_machines(4), fleet.start_launch("up", 4, "--validators", 4, *options)
    network = launch.read_network()
    network.save_values([0])
    adopter = Network(fleet.get_machine_directory(2))
    adopter.require_command("adopt-gateway", fleet.get_machine_directory(0) / "keys/gateway-0.json")
    network.require_command("down")
    require_setup(not any(command.wait_for_exit() for command in [*machines, launch]), "the stop has failed")
    shutil.rmtree(adopter.directory)

    fleet.join_machines(4)
    launch = fleet.start_launch("up", 4, *options)
    assert launch.process.stdout.readline(), launch.read_errors()
    adopter.read_descriptor()
    assert format_loopback_host(2) in adopter.get_url()
    assert adopter.read_values() == [0]


@pytest.mark.needs("strace")
def test_slow_fsync_restarts_snapshot_transfer(stack, tmp_path, network):
    """Each of the two logs of machine 0 exceeds the sockets' buffers."""
    for _ in range(60):
        network.save_records([build_bet(os.urandom(400_000).hex())])
    network.require_command("snapshot", tmp_path / "saved.snapshot")
    network.stop_nodes()
    fleet = Fleet(stack, tmp_path)
    directory = fleet.get_machine_directory(0)
    paths = ["-P", directory / "validators/0/chain.log", "-P", directory / "gateways/0/chain.log"]
    tracer = ["strace", "-f", "-b", "execve", "-o", os.devnull, *paths, "-e", "inject=fsync:delay_exit=12s"]
    arguments = ["--rendezvous", fleet.rendezvous, "--data-dir", directory, "--host", format_loopback_host(0)]
    machine = fleet.start_command(*tracer, BINARY, "join", *arguments)
    stack.callback(machine.kill_processes)
    for index in 1, 2, 3:
        fleet.join_machine(index)
    fleet.start_launch("up", 4, "--from", tmp_path / "saved.snapshot", "--data-dir", tmp_path / "net")
    wait_until(lambda: machine.read_errors().count("joined as") > 1 or "has started" in machine.read_errors(), 120)
    assert ("has started" in machine.read_errors(), machine.read_errors().count("joined as")) == (True, 1)
