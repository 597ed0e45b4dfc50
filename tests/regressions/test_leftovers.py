"""Processes and files that remain after a stop, a wipe or a kill."""

import os
import signal
import subprocess
import sys

import pytest

from harness.conditions import require_setup, wait_until
from harness.disks import Ext4Image, mount_fuse
from harness.fleet import Fleet, wait_for_exits
from harness.network import Network
from harness.processes import BINARY, kill_at_exit, list_process_tree, run_process, run_tool, start_process


@pytest.fixture
def fuse_network(stack, tmp_path, start_network):
    """Like NFS, bindfs renames an open file instead of unlinking it."""
    (tmp_path / "source").mkdir()
    return start_network(directory=mount_fuse(stack, tmp_path / "mount", "bindfs", tmp_path / "source") / "network")


@pytest.mark.needs("root", "bindfs")
def test_down_on_fuse_writes_no_findings(fuse_network):
    fuse_network.save_records()
    fuse_network.read_trace()
    fuse_network.require_command("down")
    assert (fuse_network.directory / "logs/observations/findings.json").exists()


@pytest.mark.needs("root", "bindfs")
def test_wipe_on_fuse_fails_beside_a_reader(fuse_network):
    with (fuse_network.directory / "validators/1/chain.log").open():
        response = fuse_network.request_fault("crash", validators=[1], disk="wipe")
        if response.status < 300:
            fuse_network.call_control(f"/v1/faults/{response.body['id']}", method="DELETE")

        def read_settled_process():
            validator = fuse_network.get_state()["validators"][1]
            return validator["process"] in ("running", "failed") and validator

        validator = require_setup(wait_until(read_settled_process, 60), "the validator neither runs nor has failed")
    assert validator["process"] == "running", f"the wiped validator has failed: {validator['failure']}"


@pytest.mark.needs("root", "mkfs.ext4")
def test_down_on_failed_file_system_leaves_processes(stack, tmp_path, start_network):
    disk = Ext4Image(stack, tmp_path / "disk.img", "200M")
    network = start_network(directory=disk.mount_point / "network")
    pids = list_process_tree(network.descriptor["supervisor_pid"])
    for pid in pids:
        stack.enter_context(kill_at_exit(pid))
    other_network = start_network()
    disk.discard_unsynced_writes()
    result = network.stop_nodes()
    assert wait_for_exits(pids, 10), f"the network outlives `down`: {result.stderr}"
    assert result.returncode == 1
    assert "stopped the processes on this machine" in result.stderr
    other_network.save_values([0])


def test_down_leaves_rendezvous_running(stack, tmp_path):
    fleet = Fleet(stack, tmp_path)
    joins = fleet.join_machines(4)
    run = fleet.start_launch("run", 4, "--validators", 8)
    run.read_network()
    joins[3].kill_processes()
    Network(fleet.get_machine_directory(1)).require_command("down")
    assert wait_for_exits([run.process.pid], 20), "the run outlives `down`"


def test_down_of_one_machine_leaves_the_rendezvous_running(stack, tmp_path):
    fleet = Fleet(stack, tmp_path)
    joins = fleet.join_machines(4)
    run = fleet.start_launch("run", 4, "--validators", 8)
    network = run.read_network()
    Network(fleet.get_machine_directory(1)).require_command("down", "--local")
    assert joins[1].wait_for_exit() == 0
    assert "the network has ended" not in joins[1].read_errors()
    network.save_values([0])


def test_machines_of_a_killed_run_stop_despite_its_data_directory(stack, tmp_path):
    fleet = Fleet(stack, tmp_path)
    joins = fleet.join_machines(2)
    run = fleet.start_launch("run", 2, "--validators", 4, "--data-dir", tmp_path / "net")
    run.read_network()
    pids = [pid for join in joins for pid in join.list_pids()]
    run.kill_processes()
    assert wait_for_exits(pids, 120), "the machines outlive the run"
    assert all(list(fleet.get_machine_directory(index).glob("validators/*/chain.log")) for index in range(2))


def test_run_removes_the_directory_of_a_network_that_its_killed_command_has_started(tmp_path):
    program = "import os, wildgate; network = wildgate.Network.start(validators=4); os.kill(os.getpid(), 9)"
    environment = os.environ | {"TMPDIR": str(tmp_path), "WILDGATE_BINARY": str(BINARY)}
    environment["PYTHONPATH"] = os.pathsep.join(sys.path)
    result = run_process(BINARY, "run", "--validators", 4, "--", sys.executable, "-c", program, env=environment)
    require_setup(result.returncode == 128 + signal.SIGKILL, result.stderr)
    assert list(tmp_path.iterdir()) == []


def test_next_launch_removes_the_directories_of_a_killed_explore(tmp_path):
    (directory := tmp_path / "tmp").mkdir()
    options = {"cwd": tmp_path, "env": os.environ | {"TMPDIR": str(directory)}}
    command = [BINARY, "explore", "--", "sh", "-c", "touch started; exec sleep 100"]
    with start_process(*command, stderr=subprocess.DEVNULL, **options) as process:
        require_setup(wait_until((tmp_path / "started").exists, 120), "the search did not start its command")
        pids = list_process_tree(process.pid)
        process.send_signal(signal.SIGKILL)
    require_setup(wait_for_exits(pids, 60), "a process of the search remains")
    run_tool(BINARY, "run", "--validators", 4, "--", "true", **options)
    assert not (names := [path.name for path in directory.iterdir()]), f"the directories of the search remain: {names}"
