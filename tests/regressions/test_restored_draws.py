"""A draw on a value that anyone could know is `late`, also after a restore, a replacement or damage."""

import shutil

import pytest

from harness.draws import assert_late_draw, get_log_path, wait_for_public_round
from harness.records import build_draw

PERIODIC_SCENARIO = 'validators = 4\nbeacon_period = "1s"\n'
LEAD_ROUND_COUNT = 20


def publish_early_round(network):
    """Only operators 0 and 1 sign the returned round."""
    fault_id = network.inject_fault("beacon_drift", operators=[0, 1], offset="-600s")
    round_number = network.get_status()["next_draw_round"] + LEAD_ROUND_COUNT
    wait_for_public_round(network, round_number)
    network.end_fault(fault_id)
    return round_number


def assert_known_round_is_late(network, round_number):
    response = network.retry_write([build_draw("known", round_number)], query="?allow_late=true")
    assert_late_draw(network, response.require_body())


def create_snapshot(network, path):
    network.wait_for_draw(network.save_draw("first"), 30, "ready")
    network.require_command("snapshot", path)
    return path


def launch_cluster(create_cluster, *options):
    """Returns the cluster, and the machine of operator 0."""
    cluster = create_cluster(4, False)
    cluster.init_network(PERIODIC_SCENARIO, *options)
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    operator_url = cluster.get_url("operators", 0)
    return cluster, next(machine for machine in cluster.machines if f"//{machine.name}:" in operator_url)


def replace_machine(cluster, machine):
    cluster.install_fresh_copy(machine)
    cluster.start_machines([machine])
    cluster.wait_for_ready()


def test_replacement_does_not_trust_the_snapshots_signed_rounds(tmp_path, start_network, create_cluster):
    original = start_network('beacon_period = "1s"', directory="original")
    snapshot_path = create_snapshot(original, tmp_path / "original.snapshot")
    original.stop_nodes()
    cluster, machine = launch_cluster(create_cluster, "--from", snapshot_path)
    round_number = publish_early_round(cluster)
    machine.kill_processes()
    replace_machine(cluster, machine)

    assert_known_round_is_late(cluster, round_number)


def test_returned_machine_does_not_trust_its_signed_rounds(tmp_path, create_cluster):
    cluster, machine = launch_cluster(create_cluster)
    cluster.wait_for_draw(cluster.save_draw("first"), 30, "ready")
    machine.kill_processes()
    original_directory = machine.directory.rename(tmp_path / "original")
    replace_machine(cluster, machine)
    round_number = publish_early_round(cluster)
    machine.kill_processes()
    shutil.rmtree(machine.directory)
    original_directory.rename(machine.directory)
    cluster.start_machines([machine])
    cluster.wait_for_ready()

    assert_known_round_is_late(cluster, round_number)


def test_truncated_signed_rounds_are_not_trusted(start_network):
    network = start_network('beacon_period = "1s"')
    network.wait_for_draw(network.save_draw("first"), 30, "ready")
    path = get_log_path(network, 0)
    length = path.read_bytes().rindex(b"\n") + 1
    round_number = publish_early_round(network)
    network.stop_nodes()
    path.write_bytes(path.read_bytes()[:length])
    for other_path in set(path.parent.glob("*.jsonl")) - {path}:
        other_path.unlink()
    network.start_nodes()

    assert_known_round_is_late(network, round_number)


def test_backup_over_the_directory_keeps_early_rounds(tmp_path, start_network):
    network = start_network('beacon_period = "1s"')
    network.stop_nodes()
    shutil.copytree(network.directory, tmp_path / "backup")
    network.start_nodes()
    round_number = publish_early_round(network)
    network.stop_nodes()
    shutil.copytree(tmp_path / "backup", network.directory, dirs_exist_ok=True)
    network.start_nodes()

    assert_known_round_is_late(network, round_number)


def save_ready_draw(network):
    draw = network.get_draw(network.save_draw("hand"), 30)
    assert (draw["status"], draw["late"]) == ("ready", False)
    return draw


@pytest.mark.parametrize("gateway_count", [1, 2])
def test_copies_repeat_on_demand_rounds_only_with_one_seed(tmp_path, start_network, create_network, gateway_count):
    original = start_network(f'beacon_mode = "on_demand"\nseed = 7\ngateways = {gateway_count}')
    snapshot_path = create_snapshot(original, tmp_path / "original.snapshot")
    draws = [save_ready_draw(original)]
    original.stop_nodes()
    for index, options in enumerate([(), (), ("--seed", 7), ("--seed", 7)]):
        copy = create_network(f"copy-{index}")
        copy.start_nodes("--from", snapshot_path, *options)
        draws.append(save_ready_draw(copy))
        copy.stop_nodes()
    nested_copy = create_network("nested-copy")
    nested_copy.start_nodes("--from", copy.directory, "--seed", 7)
    draws.append(save_ready_draw(nested_copy))

    rounds = [draw["round"] for draw in draws]
    assert (rounds[3], draws[3]["outcome"]) == (rounds[4], draws[4]["outcome"])
    assert len(set(rounds)) == len(rounds) - 1, rounds
    assert rounds[-1] > rounds[-2] + 2**20, "a copy of a copy continues with the rounds of its original"
    copy.start_nodes()
    assert save_ready_draw(copy)["round"] == rounds[4] + 1, "a resume skips rounds"
    copy.assert_command("audit")


def test_copy_flags_a_draw_on_a_round_of_its_original(tmp_path, start_network, create_network):
    original, copy = start_network('beacon_mode = "on_demand"'), create_network("copy")
    snapshot_path = create_snapshot(original, tmp_path / "original.snapshot")
    round_number = save_ready_draw(original)["round"]
    copy.start_nodes("--from", snapshot_path)

    assert copy.write_records([build_draw("known", round_number)]).status == 422
    assert_known_round_is_late(copy, round_number)
