"""A directory that is moved to another disk or machine keeps every record."""

import json
import os
import shutil

import pytest

from harness.conditions import require_setup, wait_until
from harness.disks import Ext4Image, mount_tmpfs
from harness.fleet import Fleet, format_loopback_host
from harness.network import Network
from harness.processes import BINARY, REPOSITORY, run_process, run_tool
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


@pytest.mark.needs("root", "mkfs.ext4")
def test_power_loss_after_move_empties_join_files(stack, tmp_path, fleet):
    def start_commands():
        options = ["--data-dir", fleet.directory / "rendezvous", "--validators", 4]
        return [*fleet.join_machines(2), fleet.start_launch("up", 2, *options)]

    commands = start_commands()
    commands[-1].read_network().require_command("down")
    require_setup(not any(command.wait_for_exit() for command in commands), "the stop has failed")
    image = Ext4Image(stack, tmp_path / "disk.img", "200M")
    run_tool("cp", "-a", fleet.directory, image.mount_point)
    fleet.directory = image.mount_point / fleet.directory.name
    commands = start_commands()
    commands[-1].read_network().save_values([0])
    image.discard_unsynced_writes()
    for command in commands:
        command.kill_processes()
    image.remount_image()
    paths = [path for name in ("join", "rendezvous", "keys") for path in fleet.directory.rglob(f"{name}.json")]
    assert [path for path in paths if not path.stat().st_size] == []
    assert start_commands()[-1].read_network().read_values() == [0]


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


@pytest.mark.needs("root")
@pytest.mark.parametrize("free_kib", [64, 200])
def test_failed_upgrade_on_full_disk_prevents_move(stack, tmp_path, create_network, free_kib):
    """With 64 KiB, the upgrade of `retain` fails before any node starts. With 200 KiB, the validators' logs fill the
    disk, either before or after the network is ready."""
    mount_point = mount_tmpfs(stack, tmp_path / "disk", "64M")
    network, moved = create_network(mount_point / "network"), create_network("moved")
    shutil.copytree(REPOSITORY / "crates/cli/tests/fixtures/release-0.5.0/retain/data", network.directory)
    (mount_point / "filler").write_bytes(bytes(shutil.disk_usage(mount_point).free - (free_kib << 10)))
    result = network.launch_nodes()
    has_upgrade_failed = "cannot move the records without shards" in result.stderr
    require_setup(has_upgrade_failed == (free_kib == 64), f"the launch has another result: {result.stderr}")
    if result.returncode == 0:
        network.assert_command("down")
    run_tool("mv", network.directory, moved.directory)
    moved.assert_launch()


@pytest.mark.parametrize("is_killed", [False, True])
def test_failed_launch_keeps_the_kind_of_the_last_stop(network, create_network, is_killed):
    network.save_values([0])
    network.kill_nodes() if is_killed else network.require_command("down")
    log_path = network.directory / "logs/gateway-0.log"
    log_path.unlink()
    log_path.mkdir()
    require_setup(network.launch_nodes().returncode == 1, "the launch has passed")
    log_path.rmdir()
    copy = create_network("copy")
    shutil.copytree(network.directory, copy.directory)
    result = copy.launch_nodes()
    assert (result.returncode, "running or killed" in result.stderr) == (int(is_killed), is_killed), result.stderr


@pytest.mark.parametrize("is_killed", [False, True])
def test_failed_launch_keeps_the_kind_of_the_last_stop_of_release_0_3_0(create_network, is_killed):
    """Its history lacks `lacks_clean_stop`, and an audit relies on that field after the launch."""
    network = create_network()
    shutil.copytree(REPOSITORY / "crates/cli/tests/fixtures/release-0.3.0/data", network.directory)
    if is_killed:
        path = network.directory / "network.json"
        path.write_text(path.read_text().replace('"supervisor_pid": null', f'"supervisor_pid": {2**22 + 1}'))
    (network.directory / "logs/gateway-0.log").mkdir(parents=True)
    require_setup("gateway 0 failed" in network.launch_nodes().stderr, "the launch has not failed at the gateway")
    assert json.loads((network.directory / "history.json").read_text())["lacks_clean_stop"] == is_killed


@pytest.mark.needs("root")
@pytest.mark.parametrize("free_kib", [4, 8, 12, 132])
def test_launch_on_almost_full_disk_prevents_move(stack, tmp_path, network, create_network, free_kib):
    """The launch may pass or fail."""
    network.save_values([0])
    network.require_command("down")
    mount_point = mount_tmpfs(stack, tmp_path / "disk", "100M")
    full, moved = create_network(mount_point / "network"), create_network("moved")
    run_tool("cp", "-a", network.directory, full.directory)
    (mount_point / "filler").write_bytes(bytes(shutil.disk_usage(mount_point).free - (free_kib << 10)))
    full.launch_nodes()
    full.stop_nodes()
    run_tool("mv", full.directory, moved.directory)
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


@pytest.mark.needs("strace")
def test_interrupted_restore_on_machines_never_resumes(stack, tmp_path, network):
    """The two validators of machine 0 do not get beyond the opening of their logs."""
    network.save_values(range(3))
    network.require_command("snapshot", tmp_path / "saved.snapshot")
    network.stop_nodes()
    fleet, options = Fleet(stack, tmp_path), ["--data-dir", tmp_path / "net"]
    machine = Network(fleet.get_machine_directory(0))
    paths = [part for index in (0, 2) for part in ("-P", machine.directory / f"validators/{index}/chain.log")]
    tracer = ["strace", "-f", "-o", os.devnull, *paths, "-e", "inject=fdatasync:delay_exit=300s"]
    arguments = ["--rendezvous", fleet.rendezvous, "--data-dir", machine.directory, "--host", format_loopback_host(0)]
    commands = [fleet.start_command(*tracer, BINARY, "join", *arguments), fleet.join_machine(1)]
    stack.callback(lambda: commands[0].process.poll() is None and commands[0].kill_processes())
    commands.append(fleet.start_launch("up", 2, "--from", tmp_path / "saved.snapshot", *options))
    commands[0].wait_for_message("has started")
    machine.read_descriptor()

    def has_gateway_reported():
        response = machine.call_control("/v1/network")
        return response.status == 200 and response.body["gateways"][0]["report"]["committed_height"] > 0

    require_setup(wait_until(has_gateway_reported, 60), "the gateway has not opened its log")
    # It returns after a pass over the statuses, which stores the history.
    machine.end_fault(machine.inject_fault("refuse_read"))
    for command in commands:
        command.kill_processes()
    fleet.join_machines(2)
    launch = fleet.start_launch("up", 2, *options)
    assert launch.process.stdout.readline(), launch.read_errors()
    machine.read_descriptor()
    assert machine.read_values() == [0, 1, 2]


@pytest.mark.parametrize("preset", ["chaos", "app-suite"])
def test_copy_refuses_preset_in_scenario_file(start_network, create_network, preset):
    original, copy = start_network(validator_count=7), create_network("copy")
    original.stop_nodes()
    result = copy.launch_nodes(
        "--from", original.directory, *copy.write_scenario(f'preset = "{preset}"\nepoch_length = 3')
    )
    assert "the options require epoch_length = 3" in result.stderr
    copy.assert_launch("--from", original.directory, *copy.write_scenario(f'preset = "{preset}"'))
