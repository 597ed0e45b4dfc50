"""A validator counts as lost from its replacement, restore or damage until it has proven its state."""

import os
import shutil

import pytest

from harness.conditions import require_setup, wait_until
from harness.processes import run_tool


def start_machines(fleet, *options):
    machines = fleet.join_machines(4)
    network = fleet.start_launch("up", 4, *options, "--data-dir", fleet.directory / "net").read_network()
    network.save_values([0])
    return network, machines


def test_replaced_crashed_validator_is_not_counted(fleet):
    network, machines = start_machines(fleet, "--validators", 4)
    network.inject_fault("crash", validators=[2])
    machines[2].kill_processes()
    fleet.join_machine(2, directory_index=12).wait_for_message("this machine has started")
    assert wait_until(network.list_lost_validators, 30) == [2]
    assert network.request_fault("crash", disk="wipe", validators=[1]).status == 422
    network.heal_faults().require_body()
    assert wait_until(lambda: not network.list_lost_validators(), 60)


@pytest.mark.parametrize("cause", ["replacement", "damage"])
def test_returning_machine_releases_deferred_wipe(network, fleet, tmp_path, cause):
    network.save_values([0])
    network.require_command("snapshot", tmp_path / "saved.snapshot")
    network.stop_nodes()
    network, machines = start_machines(fleet, "--from", tmp_path / "saved.snapshot")
    marker_path = fleet.get_machine_directory(1) / "validators/1/marker"
    marker_path.touch()
    machines[2].kill_processes()
    if cause == "replacement":
        shutil.rmtree(fleet.get_machine_directory(2))
    else:
        (fleet.get_machine_directory(2) / "validators/2/chain.log").write_bytes(bytes(4096))
    network.request_fault("crash", disk="wipe", validators=[1], duration="1s")
    require_setup(marker_path.exists(), "the wipe was not deferred")
    fleet.join_machine(2).wait_for_message("this machine has started")
    require_setup(wait_until(lambda: not network.get_state()["faults"], 60), "the wipe has not ended")
    assert marker_path.exists(), "two of four validators have lost their state"
    assert network.retry_write().status == 200


def test_postponed_wipe_takes_no_validator_down(fleet, tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text('[[faults]]\ntype = "crash"\ndisk = "wipe"\nvalidators = [1]\nat_write = 2\nduration = "1s"\n')
    network, machines = start_machines(fleet, "--validators", 4, "--scenario", path)
    marker_path = fleet.get_machine_directory(1) / "validators/1/marker"
    marker_path.touch()
    machines[2].kill_processes()
    assert network.retry_write(timeout_s=40).status == 200
    assert wait_until(lambda: not network.get_state()["faults"], 30), "the wipe keeps its target down"
    assert marker_path.exists()
    fleet.join_machine(2)
    assert wait_until(lambda: not marker_path.exists(), 60), "the wipe has not started after the machine's return"


def save_older_log(network, tmp_path):
    """Returns a function that replaces the log of validator 2 with one that lacks reported votes."""
    log_path = network.directory / "validators/2/chain.log"
    fault_id = network.inject_fault("crash", validators=[2])
    shutil.copy(log_path, tmp_path / "chain.log")
    network.end_fault(fault_id)
    require_setup(network.wait_for_recovery(60), "validator 2 has not recovered")
    network.inject_fault("crash", validators=[0])
    height = network.save_values(range(5))[-1]["height"]
    has_report = wait_until(lambda: network.get_state()["validators"][2]["report"]["committed_height"] >= height, 30)
    require_setup(has_report, f"validator 2 has not reported height {height}")
    return lambda: shutil.copy(tmp_path / "chain.log", log_path)


def count_state_losses(network):
    return network.get_state()["validators"][2]["report"]["counters"].get("voting_state_losses", 0)


def test_older_validator_log_bypasses_fault_limit(network, tmp_path):
    restore_log = save_older_log(network, tmp_path)
    network.inject_fault("crash", validators=[1, 3])
    network.inject_fault("gateway_crash")
    fault_id = network.inject_fault("crash", validators=[2])
    restore_log()
    assert network.request_fault("crash", validators=[3], disk="wipe").status == 422
    assert network.request_fault("hostile", validators=[3], behaviors=["equivocate"]).status == 422
    network.end_fault(fault_id)
    assert wait_until(lambda: count_state_losses(network), 30), "the validator would vote, although no peer answers"
    assert network.request_fault("crash", validators=[3], disk="wipe").status == 422
    network.heal_faults().require_body()
    assert wait_until(lambda: not network.list_lost_validators(), 60)
    assert network.read_values() == list(range(5))


def test_resumed_validator_abstains_with_an_older_log(network, tmp_path):
    restore_log = save_older_log(network, tmp_path)
    network.stop_nodes()
    restore_log()
    network.assert_launch()
    assert "but this validator has voted at" in (network.directory / "logs/validator-2.log").read_text()
    assert wait_until(lambda: not network.list_lost_validators(), 60)
    assert network.read_values() == list(range(5))


def test_lost_last_vote_makes_the_validator_abstain(network, tmp_path):
    """No report lies between the copy and the crash, and no peer answers afterwards."""
    log_path = network.directory / "validators/2/chain.log"
    network.inject_fault("crash", validators=[0])
    network.save_values([0])
    content = log_path.read_bytes()
    network.save_values([1])
    fault_id = network.inject_fault("crash", validators=[2])
    network.inject_fault("crash", validators=[1, 3])
    network.inject_fault("gateway_crash")
    log_path.write_bytes(content)
    network.end_fault(fault_id)
    assert wait_until(lambda: count_state_losses(network), 30)


def wait_for_recent_votes(machine):
    """The first write may have votes that were read before this call."""
    path = machine.directory / "votes.wildgate-marker"
    for _ in range(2):
        time_ns = path.stat().st_mtime_ns
        require_setup(wait_until(lambda time_ns=time_ns: path.stat().st_mtime_ns != time_ns, 30), "no vote is stored")


@pytest.mark.parametrize(
    "end", ["stop", "kill", pytest.param("power_loss", marks=pytest.mark.open_bug("it trusts its log"))]
)
def test_older_log_on_a_machine_that_was_down(start_cluster, end):
    """No other validator runs, so none shows a certificate. A power loss can drop the file of recent votes."""
    cluster = start_cluster(4, validator_count=4)
    machine, log_path = cluster.machines[2], cluster.machines[2].directory / "validators/2/chain.log"
    cluster.inject_fault("crash", validators=[0])
    cluster.save_values([0])
    content = log_path.read_bytes()
    cluster.save_values([1])
    cluster.inject_fault("crash", validators=[1, 3])
    cluster.inject_fault("gateway_crash")
    if end == "stop":
        machine.require_command("down", "--local")
    else:
        wait_for_recent_votes(machine)
    machine.kill_processes()
    if end == "power_loss":
        (machine.directory / "votes.wildgate-marker").write_bytes(b"")
    log_path.write_bytes(content)
    cluster.start_machines([machine])

    def has_opened_log():
        return "quorum" in str(cluster.get_state()["validators"][2]["report"]["pending"])

    require_setup(wait_until(has_opened_log, 60), "validator 2 has not started")
    assert wait_until(cluster.list_lost_validators, 10) == [2], "it trusts its log"


@pytest.mark.parametrize("is_restored", [False, True], ids=["killed", "backup_over_killed"])
def test_recent_votes_make_no_intact_validator_abstain(start_cluster, is_restored):
    """The restore leaves the votes of the later launch."""
    cluster = start_cluster(2, validator_count=4)
    cluster.save_values([0])
    for machine in cluster.machines:
        machine.require_command("down", "--local")
        machine.kill_processes()
        run_tool("cp", "-a", machine.directory, machine.directory.with_suffix(".backup"))
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    cluster.save_values([1])
    for machine in cluster.machines:
        wait_for_recent_votes(machine)
    for machine in cluster.machines:
        machine.kill_processes()
        if is_restored:
            run_tool("cp", "-a", f"{machine.directory.with_suffix('.backup')}/.", machine.directory)
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    cluster.save_values([2])
    assert cluster.read_values() == ([0, 2] if is_restored else [0, 1, 2])
    assert count_state_losses(cluster) == 0


def test_touched_logs_lose_no_voting_state(network):
    network.save_values([0])
    fault_id = network.inject_fault("crash", validators="all")
    for path in network.directory.glob("validators/*/chain.log"):
        os.utime(path, (0, 0))
    network.end_fault(fault_id)
    assert network.retry_write().status == 200
    assert wait_until(lambda: not network.list_lost_validators(), 60)
    assert count_state_losses(network) == 0
