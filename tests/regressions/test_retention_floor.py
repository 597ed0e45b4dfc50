"""What moves the floor of `retain`, what must not, and what continues across a removal."""

import http.client
import json
import os
import shutil
import signal
import time
from contextlib import closing
from urllib.parse import urlsplit

import pytest

from harness.conditions import require_setup, wait_until
from harness.copies import assert_launch_is_refused
from harness.disks import mount_tmpfs
from harness.records import build_bet, build_draw
from harness.retention import (
    SHORT_WINDOW,
    flip_bit,
    get_floor,
    read_prefix_heights,
    wait_for_removal_step,
    write_padding,
    write_until,
)

SCENARIO = f'retain = "20MiB"\nbeacon_period = "1s"\n{SHORT_WINDOW}'
SMALL_SEGMENTS = '[tuning]\nsegment_size = "128KiB"\n'


def save_segments(network):
    """Saves several small segments, which take far less than the size."""
    network.save_values(os.urandom(8 << 10).hex() for _ in range(30))
    require_setup(wait_until(lambda: len(list(network.directory.glob("*/*/*.data"))) >= 20, 60), "too few segments")


def remove_position(network, position):
    write_until(network, lambda: network.get_status()["first_position"] > position)


def test_only_lasting_files_of_the_network_move_the_floor(start_network):
    network = start_network(SCENARIO + SMALL_SEGMENTS)
    save_segments(network)
    network.inject_fault("crash", validators=[3])
    for name in ("backup", "validators/3/chain.new", "validators/3/9000000000-9000000001.data"):
        (network.directory / name).write_bytes(b"1" * (20 << 20))
    for _ in range(2):
        wait_for_removal_step(network)
    assert get_floor(network) == 0
    assert "not the network's" in network.get_state()["retention"]["excess_cause"]
    write_padding(network, 20 << 20)
    assert wait_until(lambda: get_floor(network), 60)


def test_linked_directory_counts_toward_the_size(start_network, tmp_path):
    network = start_network(SCENARIO + SMALL_SEGMENTS)
    save_segments(network)
    network.require_command("down")
    (network.directory / "validators").rename(tmp_path / "validators")
    (network.directory / "validators").symlink_to(tmp_path / "validators")
    (tmp_path / "validators/0/padding").write_bytes(b"1" * (20 << 20))
    network.assert_launch()
    assert wait_until(lambda: get_floor(network), 60)
    assert wait_until(lambda: network.get_state()["retention"]["excess_cause"], 60)


def test_time_of_short_launches_adds_up(start_network):
    network = start_network(f'data_shards = 2\nretain = "20MiB"\nretry_window = "6s"\n{SMALL_SEGMENTS}')
    save_segments(network)
    network.require_command("down")
    write_padding(network, 20 << 20)

    def has_removed_in_short_launch():
        network.start_nodes()
        time.sleep(3)
        network.require_command("down")
        return read_prefix_heights(network)[-1] > 0

    assert any(has_removed_in_short_launch() for _ in range(20))


def test_lost_directory_is_restored_from_its_copy_and_the_loss_of_both_is_named(start_network, create_network):
    network = start_network(SCENARIO)
    remove_position(network, 0)
    require_setup(wait_until(lambda: not list(network.directory.glob("*/*/0000000001-*")), 60), "a node keeps height 1")
    shutil.rmtree(network.directory / "retention", ignore_errors=True)
    assert wait_until((network.directory / "retention/index.json").exists, 60)
    network.require_command("down")
    shutil.rmtree(network.directory / "retention")
    network.assert_launch()
    network.assert_command("audit")
    network.require_command("down")

    paths = [network.directory / name / "index.json" for name in ("retention", "retention-copy")]
    for path in paths:
        flip_bit(path, path.stat().st_size - 8)
    assert_launch_is_refused(network, "retention/index.json: its checksum does not match")
    for path in paths:
        path.unlink()
    assert_launch_is_refused(network, "retention/index.json")
    assert "retention/index.json" in create_network("copy").launch_nodes("--from", network.directory).stderr


def test_floor_of_another_history_is_refused(start_network):
    network, other = (start_network(f"seed = 1\n{SCENARIO}{SMALL_SEGMENTS}", directory=name) for name in ("a", "b"))
    save_segments(network)
    remove_position(other, 0)
    for stopped in (network, other):
        stopped.require_command("down")
    shutil.copytree(other.directory / "retention", network.directory / "retention", dirs_exist_ok=True)
    assert_launch_is_refused(network, "no log continues the history")


def test_restore_writes_sealed_segments_and_a_preset_keeps_the_size(start_network, create_network, tmp_path):
    network, copy = start_network(f'allowed_hosts = ["app.test"]\n{SCENARIO}{SMALL_SEGMENTS}'), create_network("copy")
    save_segments(network)
    network.require_command("snapshot", tmp_path / "snapshot")
    copy.assert_launch("--from", tmp_path / "snapshot", "--scenario", "healthy")
    # The file gets its name after the restore, and before any node starts.
    restore_time_ns = (copy.directory / "settings.json").stat().st_ctime_ns
    first_paths = list(copy.directory.glob("*/*/0000000001-*.data"))
    assert len(first_paths) == 5
    assert all(path.stat().st_mtime_ns <= restore_time_ns for path in first_paths)
    assert copy.get_state()["retention"] == network.get_state()["retention"]
    assert copy.call_node("/v1/status", headers={"Host": "app.test"}).status == 200


def test_partitioned_validator_below_the_floor_answers_503(start_network):
    network = start_network(SCENARIO)
    network.inject_fault("partition", validators=[3])
    remove_position(network, 0)

    def is_refusing():
        response = network.call_node("/readyz", role="validators", index=3, timeout_s=10)
        return response.status == 503 and "fetching a checkpoint" in response.body["detail"]

    assert wait_until(is_refusing, 60)


def test_removed_draw_gets_its_round_after_a_wipe_without_a_read(start_network):
    network = start_network(SCENARIO)
    fault_id = network.inject_fault("beacon_stall")
    position = network.save_draw("hand-1")
    round_number = network.get_draw(position)["round"]
    remove_position(network, position)
    require_setup(wait_until(lambda: network.get_status()["next_draw_round"] > round_number + 6, 60), "no time passes")
    network.restart_gateway(disk="wipe")
    network.end_fault(fault_id)
    assert wait_until(lambda: not json.loads(network.require_command("audit", "--json"))["draws"]["pending_count"], 60)


def test_removed_draw_without_a_cutoff_blocks_no_later_draw(start_network):
    network = start_network(SCENARIO)
    network.inject_fault("leak_round", key="lottery", count=1)
    round_number = network.get_status()["next_draw_round"] + 86_400
    network.save_records([build_draw("lottery-1", round_number, key="lottery")], key="lottery-1")
    path = f"/public/{round_number}"
    require_setup(wait_until(lambda: network.call_node(path, role="operators").status == 200, 60), "no round leaked")
    network.wait_for_draw(network.save_draw("hand-0"), 50, "ready")
    for index in (0, 1):
        os.kill(network.get_pid("operators", index), signal.SIGKILL)
    remove_position(network, network.save_draw("hand-1"))
    network.restart_gateway()
    network.heal_faults().require_body()
    assert network.get_draw(network.save_draw("hand-2"), wait_s=45)["status"] == "ready"


@pytest.mark.needs("root")
def test_damaged_segment_is_restored_while_no_seal_fits(stack, tmp_path, start_network):
    disk = mount_tmpfs(stack, tmp_path / "disk", "200m")
    network = start_network('[tuning]\nsegment_size = "16MiB"\n', directory=disk / "network")

    def write_until_true(predicate):
        def write_and_check():
            network.retry_write([build_bet(os.urandom(48 << 10).hex())]).require_body()
            return predicate()

        require_setup(wait_until(write_and_check, 120, 0.01), "the condition was not reached")

    write_until_true(lambda: list(network.directory.glob("*/*/*.blocks")))
    require_setup(wait_until(lambda: len(list(network.directory.glob("*/*/*.data"))) == 5, 60), "a node has not sealed")
    require_setup(wait_until(lambda: shutil.disk_usage(disk).used < 26 << 20, 60), "a node is still sealing")
    (disk / "filler").write_bytes(b"1" * (shutil.disk_usage(disk).free - (26 << 20)))
    write_until_true(lambda: "cannot seal" in (network.directory / "logs/validator-0.log").read_text())
    fault_id = network.inject_fault("crash", validators=[0])
    path = min(network.directory.glob("validators/0/*.blocks"))
    content = path.read_bytes()
    flip_bit(path, len(content) - 10)
    network.end_fault(fault_id)

    def is_restored():
        network.retry_write().require_body()
        network.call_node(f"/v1/heights?from={int(path.stem.partition('-')[2])}&limit=1", role="validators")
        return path.read_bytes() == content

    assert wait_until(is_restored, 60, 0.2)


def test_filtered_stream_states_the_position_that_it_has_passed(start_network):
    network = start_network(SCENARIO)
    network.save_records()
    connection = http.client.HTTPConnection(urlsplit(network.get_url()).netloc, timeout=60)
    connection.request("GET", "/v1/records/stream?key=table")
    with closing(connection), connection.getresponse() as response:
        remove_position(network, 1)
        end_position = network.get_status()["record_count"]
        lines = []
        while f"id: {end_position - 1}\n" not in lines:
            lines.append(response.readline().decode())
            assert lines[-1], "the stream has ended"
            assert lines.count(": keep-alive\n") < 6, f"the stream has stated no progress: {lines}"
    assert lines[-2] == f": next_position {end_position}\n"
    assert sum(line.startswith("data:") for line in lines) == 1


def test_removal_keeps_other_files_in_its_directory(start_network):
    network = start_network(SCENARIO)
    paths = [network.directory / "retention" / name for name in ("notes.txt", "index.json.bak", "1.json.bak")]
    for path in paths:
        path.write_text("mine")
    remove_position(network, 0)
    remove_position(network, get_floor(network))
    assert [path.name for path in paths if not path.exists()] == []


def test_text_logs_keep_only_their_last_lines(start_network):
    network = start_network(SCENARIO)
    path = network.directory / "logs/operator-0.log"
    with path.open("a") as file:
        file.write("".join(f"line {index}\n" for index in range(100_000)))
    assert wait_until(lambda: "line 0\n" not in (text := path.read_text()) and "line 99999\n" in text, 60)
    assert path.stat().st_size < 256 << 10


@pytest.mark.open_bug("the checkpoint has grown")
def test_checkpoint_does_not_keep_the_rounds_of_removed_draws(start_network):
    network, sizes = start_network(f'beacon_mode = "on_demand"\n{SCENARIO}'), []
    for draw_count in (1, 20):
        for index in range(draw_count):
            position = network.save_draw(f"hand-{draw_count}-{index}")
            network.wait_for_draw(position, 50, "ready")
        remove_position(network, position)
        network.require_command("down")
        path = network.directory / f"retention/{read_prefix_heights(network)[-1]}.json"
        sizes.append(len(bytes.fromhex(json.loads(path.read_text())["checkpoint"])))
        network.start_nodes()
    assert sizes[1] - sizes[0] < 20 * 48, f"the checkpoint has grown by a signature per round: {sizes}"
