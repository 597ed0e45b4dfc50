"""A network resumes after the loss of a file that is not a node's, and checks the logs as strictly as with it."""

import json
import shutil

import pytest

from harness.conditions import require_setup, wait_until
from harness.network import Network

FILE_NAMES = ["genesis.json", "settings.json", "history.json"]


@pytest.mark.parametrize("is_killed", [False, True], ids=["stopped", "killed"])
@pytest.mark.parametrize("names", [*([name] for name in FILE_NAMES), FILE_NAMES], ids="+".join)
def test_network_resumes_without_its_shared_files(network, names, is_killed):
    expected_values = []
    # The second loss shows that the launch has written the copies again.
    for value in "first", "second":
        network.save_values([value])
        expected_values.append(value)
        network.kill_nodes() if is_killed else network.require_command("down")
        for name in names:
            (network.directory / name).unlink()
        network.assert_launch()
        assert network.read_values() == expected_values


@pytest.mark.parametrize("name", FILE_NAMES)
def test_damaged_shared_file_is_kept_and_named_with_its_remedy(network, name):
    network.save_values(["first"])
    network.require_command("down")
    (network.directory / name).write_text("{")
    result = network.launch_nodes()
    assert result.returncode == 1
    assert f"{name} (without that file, `wildgate up` restores its copy)" in result.stderr
    assert (network.directory / name).read_text() == "{"
    (network.directory / name).unlink()
    network.assert_launch()
    assert network.read_values() == ["first"]


def test_copy_of_the_history_refuses_logs_without_a_confirmed_record(network, tmp_path):
    network.require_command("down")
    shutil.copytree(network.directory, tmp_path / "backup")
    network.start_nodes()
    network.save_values(["first"])
    network.require_command("down")
    for name in "validators", "gateways":
        shutil.rmtree(network.directory / name)
        shutil.copytree(tmp_path / "backup" / name, network.directory / name)
    expected = network.launch_nodes()
    require_setup(expected.returncode == 1, "the launch has accepted the earlier logs")
    (network.directory / "history.json").unlink()
    result = network.launch_nodes()
    assert (result.returncode, result.stderr) == (1, expected.stderr)


def test_joined_network_resumes_without_its_shared_files(stack, tmp_path, fleet):
    directory = tmp_path / "network"
    stack.callback(Network(directory).stop_nodes)
    arguments = ("up", 2, "--detach", "--validators", 4, "--data-dir", directory)
    machines = fleet.join_machines(2)
    network = fleet.start_launch(*arguments).read_network()
    network.save_values(["first"])
    network.require_command("down")
    require_setup([machine.wait_for_exit() for machine in machines] == [0, 0], "a machine has failed")
    for name in "rendezvous.json", "genesis.json":
        (directory / name).unlink()
    for index in range(2):
        for name in FILE_NAMES:
            (fleet.get_machine_directory(index) / name).unlink()
    fleet.join_machines(2)
    assert fleet.start_launch(*arguments).read_network().read_values() == ["first"]


JOIN_FILE_DAMAGES = {
    "removal": lambda path, _: path.unlink(),
    "syntax": lambda path, _: path.write_text("{"),
    "instance_id": lambda path, fields: path.write_text(json.dumps(fields | {"instance_id": "0"})),
    "host": lambda path, fields: path.write_text(json.dumps(fields | {"host": "127.0.0.99"})),
}


@pytest.mark.parametrize("damage_file", JOIN_FILE_DAMAGES.values(), ids=JOIN_FILE_DAMAGES)
def test_damaged_join_file_is_written_again(fleet, damage_file):
    arguments = ("up", 2, "--validators", 4, "--data-dir", fleet.directory / "network")
    path = fleet.get_machine_directory(0) / "join.json"
    commands = [*fleet.join_machines(2), fleet.start_launch(*arguments)]
    network = commands[-1].read_network()
    network.save_values(["first"])
    network.require_command("down")
    require_setup(not any(command.wait_for_exit() for command in commands), "the stop has failed")
    content = path.read_text()
    damage_file(path, json.loads(content))
    launch, (machine, _) = fleet.start_launch(*arguments), fleet.join_machines(2)
    wait_until(lambda: machine.process.poll() is not None or "has started" in machine.read_errors(), 60)
    assert machine.process.poll() is None, machine.read_errors()
    assert launch.read_network().read_values() == ["first"]
    assert [path.read_text(), (path.parent / "file-copies/join.json").read_text()] == [content] * 2
