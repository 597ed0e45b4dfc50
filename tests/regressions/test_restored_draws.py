"""A draw on a value that anyone could know is `late`, also after a restore, a replacement or damage."""

import json
import shutil
import signal

import pytest

from harness.conditions import require_setup, wait_until
from harness.draws import assert_late_draw, assert_timely_draw, get_log_path, wait_for_public_round
from harness.processes import send_signal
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


def test_operator_does_not_trust_a_backup_that_replaces_its_directory_while_it_runs(tmp_path, start_network):
    network = start_network('beacon_period = "1s"')
    network.wait_for_draw(network.save_draw("first"), 30, "ready")
    network.stop_nodes()
    directory = get_log_path(network, 0).parent
    shutil.copytree(directory, tmp_path / "backup")
    network.start_nodes()
    round_number, pid = publish_early_round(network), network.get_pid("operators")
    send_signal([network.descriptor["supervisor_pid"]], signal.SIGSTOP)
    directory.rename(tmp_path / "replaced")
    (tmp_path / "backup").rename(directory)
    send_signal([network.descriptor["supervisor_pid"]], signal.SIGCONT)

    def has_restarted():
        operator = network.get_state()["operators"][0]
        return operator["pid"] not in (pid, None) and operator["report"]["is_ready"]

    require_setup(wait_until(has_restarted, 30), "operator 0 has not restarted")

    assert_known_round_is_late(network, round_number)


def test_upgrade_keeps_a_round_that_an_earlier_release_has_leaked(start_network):
    network = start_network('beacon_period = "1s"')
    network.inject_fault("leak_round", count=1)
    round_number = network.get_status()["next_draw_round"] + LEAD_ROUND_COUNT
    network.save_records([build_draw("selected", round_number)])
    wait_for_public_round(network, round_number)
    network.stop_nodes()
    # Releases up to 0.3.0 wrote this version, and stored no leaked round.
    path = network.directory / "history.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"format_version": 1}))
    shutil.rmtree(network.directory / "operators")
    network.start_nodes()

    assert_known_round_is_late(network, round_number)


@pytest.mark.parametrize("source_name", ["directory", "snapshot"])
def test_copy_keeps_a_round_that_an_earlier_release_has_leaked(tmp_path, start_network, create_network, source_name):
    original, copy = start_network('beacon_period = "1h"'), create_network("copy")
    leak_round_9(original)
    original.stop_nodes()
    # Releases up to 0.3.0 stored no leaked round.
    shutil.rmtree(original.directory / "operators")
    sources = {"directory": original.directory, "snapshot": tmp_path / "original.snapshot"}
    original.require_command("snapshot", sources["snapshot"])
    copy.start_nodes("--from", sources[source_name])

    assert_future_round_is_late(copy)


def test_machines_keep_a_round_that_the_snapshots_release_has_leaked(tmp_path, start_network, create_cluster):
    original, snapshot_path = start_network('beacon_period = "1h"'), tmp_path / "original.snapshot"
    leak_round_9(original)
    original.stop_nodes()
    shutil.rmtree(original.directory / "operators")
    original.require_command("snapshot", snapshot_path)
    cluster = create_cluster(4, False)
    cluster.init_network("validators = 4", "--from", snapshot_path)
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()

    assert_future_round_is_late(cluster)


@pytest.mark.parametrize("machine_count", [3, 4])
def test_upgrade_of_machines_keeps_a_round_that_an_earlier_release_has_leaked(start_cluster, machine_count):
    """Of four machines, that of the gateway has no operator. It starts last, after a restart of operator 0's."""
    cluster = start_cluster(machine_count, 'beacon_period = "1h"', validator_count=4)
    leak_round_9(cluster)
    for machine in cluster.machines:
        machine.require_command("down", "--local")
        machine.kill_processes()
        path = machine.directory / "history.json"
        path.write_text(
            json.dumps(json.loads(path.read_text()) | {"format_version": 1, "launch_id": None, "marker": None})
        )
        shutil.rmtree(machine.directory / "operators", ignore_errors=True)
    gateway_machine, *others = cluster.machines
    cluster.start_machines(others)
    others[-1].kill_processes()
    cluster.start_machines([others[-1], gateway_machine])
    cluster.wait_for_ready()

    assert_future_round_is_late(cluster)


def leak_round_9(network):
    network.inject_fault("leak_round", count=1)
    network.save_records([build_draw("selected", 9)])
    wait_for_public_round(network, 9)


def assert_future_round_is_late(network):
    """An hour's period keeps round 9 in the future, and a pending draw's flag precedes that of a later one."""
    position = network.save_records([build_draw("known", 9)])["first_position"]
    later_position = network.save_records([build_draw("due", 1)], query="?allow_late=true")["first_position"]
    network.wait_for_draw(later_position, 30, "ready")
    assert network.get_draw(position)["late"], "a draw on a known value is not late"


def publish_round_9(network):
    fault_id = network.inject_fault("beacon_drift", operators=[0, 1], offset="-10h")
    wait_for_public_round(network, 9)
    network.end_fault(fault_id)


@pytest.mark.open_bug("a draw on a known value is not late")
def test_copy_knows_an_early_round_that_its_original_published_later(tmp_path, start_network, create_network):
    original, copy = start_network('beacon_period = "1h"'), create_network("copy")
    original.require_command("snapshot", tmp_path / "original.snapshot")
    publish_round_9(original)
    copy.start_nodes("--from", tmp_path / "original.snapshot")

    assert_future_round_is_late(copy)


@pytest.mark.parametrize(
    "lost_count", [1, pytest.param(2, marks=pytest.mark.open_bug("a draw on a known value is not late"))]
)
def test_early_round_outlasts_the_directories_of_its_signers(start_network, lost_count):
    network = start_network('beacon_period = "1h"')
    publish_round_9(network)
    network.stop_nodes()
    for index in range(lost_count):
        shutil.rmtree(get_log_path(network, index).parent)
    network.start_nodes()

    assert_future_round_is_late(network)


@pytest.mark.open_bug("a timely draw is late")
def test_timely_draw_outlasts_every_record_of_its_time(start_network):
    network = start_network('beacon_period = "1s"')
    send_signal([network.get_pid("operators", index) for index in range(3)], signal.SIGSTOP)
    round_number = network.get_status()["next_draw_round"] + 5
    receipt = network.save_records([build_draw("timely", round_number)])
    require_setup(wait_until(lambda: network.get_status()["next_draw_round"] > round_number + 2, 30), "no round is due")
    network.kill_nodes()
    shutil.rmtree(network.directory / "gateways")
    network.start_nodes()

    assert_timely_draw(network, receipt)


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


def test_copy_with_the_originals_marker_repeats_no_round(start_network, create_network):
    """A snapshot of the file system keeps the marker, and differs only from the path and numbers in `network.json`."""
    original, copy = start_network('beacon_mode = "on_demand"'), create_network("copy")
    original.stop_nodes()
    path = original.directory.rename(copy.directory) / "network.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"directory_inode": "1"}))
    copy.start_nodes()

    assert save_ready_draw(copy)["round"] > 2**20


def test_copy_flags_a_draw_on_a_round_of_its_original(tmp_path, start_network, create_network):
    original, copy = start_network('beacon_mode = "on_demand"'), create_network("copy")
    snapshot_path = create_snapshot(original, tmp_path / "original.snapshot")
    round_number = save_ready_draw(original)["round"]
    copy.start_nodes("--from", snapshot_path)

    assert copy.write_records([build_draw("known", round_number)]).status == 422
    assert_known_round_is_late(copy, round_number)
