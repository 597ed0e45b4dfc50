"""No failed connection deletes a machine's data, and no empty machine starts the log again."""

import json
import shutil

import pytest

from harness.conditions import require_setup, wait_until
from harness.fleet import TOKEN_VARIABLE
from harness.network import Network
from harness.processes import run_tool


def start_lasting_network(fleet, machine_count, *options):
    """Returns the command, the network with three records, and the machines' commands."""
    machines = fleet.join_machines(machine_count)
    launch = fleet.start_launch("up", machine_count, "--validators", 4, "--data-dir", fleet.directory / "net", *options)
    network = launch.read_network()
    network.save_values(range(3))
    return launch, network, machines


def stop_network(launch, network, machines):
    network.require_command("down")
    require_setup(not any(command.wait_for_exit() for command in [*machines, launch]), "the stop has failed")


@pytest.mark.needs("root", "nft")
def test_connection_reset_deletes_machine_data(fleet):
    machines = fleet.join_machines(4)
    run = fleet.start_launch("run", 4, "--validators", 4)
    network = run.read_network()
    network.save_values([0])
    chain = "type filter hook input priority 0; tcp dport 7300 tcp flags syn counter reject with tcp reset;"
    run_tool(
        "nft",
        "-f",
        "-",
        input_text=f"table inet faults {{ chain input {{ {chain} tcp dport 7300 reject with tcp reset; }}; }}\n",
    )

    def has_refused_each_machine():
        """A machine that has exited connects no more."""
        refusal_count = int(run_tool("nft", "list ruleset").split("packets ")[1].split()[0])
        return refusal_count >= 60 or any(machine.process.poll() is not None for machine in machines)

    require_setup(wait_until(has_refused_each_machine, 40), "the machines have not connected again")
    run_tool("nft", "flush ruleset")
    assert [machine.process.poll() for machine in machines] == [None] * 4
    assert wait_until(lambda: all(machine.read_errors().count("joined as") == 2 for machine in machines), 60)
    assert network.read_values() == [0]
    assert run.finish_run()["verdict"] == "passed"
    assert [machine.wait_for_exit() for machine in machines] == [0] * 4


def test_down_ends_machines_without_their_rendezvous(fleet):
    launch, _, machines = start_lasting_network(fleet, 2)
    launch.kill_processes()
    network = Network(fleet.get_machine_directory(0))
    network.read_descriptor()
    assert network.save_values([3])[0]["first_position"] == 3
    network.assert_command("down")
    assert [machine.wait_for_exit(30) for machine in machines] == [0, 0]


def test_repeated_launch_inherits_no_fault_of_a_killed_rendezvous(fleet):
    launch, network, _ = start_lasting_network(fleet, 4)
    network.inject_fault("beacon_stall")
    launch.kill_processes()
    network = fleet.start_launch("up", 4, "--data-dir", network.directory).read_network()
    assert (network.get_state()["faults"], network.read_values()) == ([], [0, 1, 2])


@pytest.mark.parametrize("empty_count", [2, 4])
def test_resume_on_empty_machines_restarts_log(fleet, empty_count):
    launch, network, machines = start_lasting_network(fleet, 4)
    stop_network(launch, network, machines)
    machines = [fleet.join_machine(index, directory_index=index + 10 * (index < empty_count)) for index in range(4)]
    launch = fleet.start_launch("up", 4, "--data-dir", network.directory)
    assert launch.process.stdout.readline() == "", "the launch was not refused"
    assert [command.wait_for_exit() for command in [launch, *machines]] == [1] * 5
    assert f"{empty_count} validators have no data in the --data-dir of `join`" in launch.read_errors()

    for index in range(4):
        fleet.join_machine(index, directory_index=index + 10 * (index == 1))
    network = fleet.start_launch("up", 4, "--data-dir", network.directory).read_network()
    assert (network.read_values(), network.save_values([3])[0]["first_position"]) == ([0, 1, 2], 3)


def test_only_machine_is_not_replaced(fleet):
    _, network, [machine] = start_lasting_network(fleet, 1)
    machine.kill_processes()
    machine = fleet.join_machine(0, directory_index=10)
    wait_until(lambda: machine.process.poll() is not None or "has started" in machine.read_errors(), 60)
    assert "4 validators have no data" in machine.read_errors()
    fleet.join_machine(0).wait_for_message("has started")
    network.wait_for_gateway()
    assert network.read_values() == [0, 1, 2]


def test_machines_that_are_all_replaced_at_once_start_no_log(fleet):
    _, network, machines = start_lasting_network(fleet, 4)
    for index, machine in enumerate(machines):
        machine.kill_processes()
        shutil.rmtree(fleet.get_machine_directory(index))
    for machine in fleet.join_machines(4):
        machine.wait_for_message("has started")

    def read_admissions():
        paths = [fleet.get_machine_directory(index) / "history.json" for index in range(4)]
        return [json.loads(path.read_text())["is_replacement"] for path in paths]

    require_setup(wait_until(lambda: None not in read_admissions(), 60), "a machine was not admitted")
    assert read_admissions() == [True] * 4
    assert network.retry_write(timeout_s=5).status != 200, "position 0 has a second receipt"


def test_short_join_token_is_refused(fleet):
    fleet.environment = {TOKEN_VARIABLE: "0123456789abcde"}
    options = "--join-timeout", "1s"
    for command in fleet.join_machine(0, *options), fleet.start_launch("run", 2, "--validators", 4, *options):
        assert command.wait_for_exit() == 1
        assert f"{TOKEN_VARIABLE} has length 15; expected at least 16" in command.read_errors()


def test_machine_without_a_network_does_not_wait_for_its_orphan_timeout(fleet):
    """The tasks of `up --launcher nomad` have such a timeout, and `down` cannot end them before the launch."""
    launch = fleet.start_launch("up", 2, "--validators", 4, "--data-dir", fleet.directory / "net")
    require_setup(wait_until((fleet.directory / "net/rendezvous.json").exists, 60), "the rendezvous has not started")
    machine = fleet.join_machine(0, "--join-timeout", "3s", "--orphan-timeout", "87600h")
    machine.wait_for_message("joined as")
    launch.kill_processes()
    assert machine.wait_for_exit(30) == 1
    assert "has been unreachable for 3s" in machine.read_errors()


@pytest.mark.needs("root", "setpriv")
def test_launch_as_root_locks_out_the_owner_of_a_rendezvous(fleet, public_directory):
    owner_prefix = ("setpriv", "--reuid=61003", "--regid=61003", "--clear-groups")
    options = ("--machines", 2, "--rendezvous", fleet.rendezvous, "--json", "--validators", 4)
    command = (public_directory / "wildgate", "up", *options, "--data-dir", public_directory / "net")
    for prefix in owner_prefix, (), owner_prefix:
        machines, launch = fleet.join_machines(2), fleet.start_command(*prefix, *command)
        stop_network(launch, launch.read_network(), machines)
        assert {path.stat().st_uid for path in (public_directory / "net").rglob("*")} == {61_003}
