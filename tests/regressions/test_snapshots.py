"""`wildgate snapshot` and `--from FILE`, and their invariant: a launch drops no block, and starts no unproven copy."""

import hashlib
import itertools
import json
import random
import shutil
import signal
import struct

import pytest

from harness.conditions import repeat_in_background, require_setup, wait_until
from harness.copies import assert_launch_is_refused, copy_file, copy_files, list_files
from harness.network import Network
from harness.processes import BINARY, REPOSITORY, is_stopped, list_process_tree, run_process, send_signal
from harness.records import build_bet, build_draw

CHECKSUM_BYTES = 32
MAGIC = b"wildgate snapshot\n"
RECEIPT_FIELDS = ("first_position", "height")


@pytest.fixture
def snapshot_path(tmp_path):
    return tmp_path / "network.snapshot"


def assert_has_receipts(network, receipts):
    """`receipts` maps each idempotency key to the receipt of a write of that key as a value."""
    network.assert_command("heal")
    network.wait_for_gateway()
    values = network.read_values()
    assert len(set(values)) == len(values), "a write was saved twice"
    assert {key: values[receipt["first_position"] :][:1] for key, receipt in receipts.items()} == {
        key: [key] for key in receipts
    }
    for key in [*receipts][:3] + [*receipts][-3:]:
        receipt = network.save_records([build_bet(key)], key)
        assert [receipt[name] for name in RECEIPT_FIELDS] == [receipts[key][name] for name in RECEIPT_FIELDS]
    assert network.retry_write().require_body()["first_position"] >= len(values)
    network.stop_nodes()
    network.assert_command("audit")


class KeyedWriter:
    def __init__(self, network):
        self.network, self.receipts, self.indexes = network, {}, itertools.count()

    def write_value(self):
        key = f"write-{next(self.indexes)}"
        if (response := self.network.write_records([build_bet(key)], key, timeout_s=10)).status == 200:
            self.receipts[key] = response.body

    def wait_for_receipts(self, count):
        """Returns all receipts, once there are `count` more."""
        min_count = len(self.receipts) + count
        require_setup(wait_until(lambda: len(self.receipts) >= min_count, 90, 0.01), "the writes get no receipts")
        return dict(self.receipts)


def copy_atomically(network, target):
    """As a file system snapshot does. No check of the copy's content can show that later records are missing."""
    supervisor_pid = network.descriptor["supervisor_pid"]
    send_signal([supervisor_pid], signal.SIGSTOP)
    # A node that a fault has paused must stay paused.
    node_pids = [pid for pid in list_process_tree(supervisor_pid)[1:] if not is_stopped(pid)]
    send_signal(node_pids, signal.SIGSTOP)
    try:
        copy_files(network, target)
    finally:
        send_signal([*node_pids, supervisor_pid], signal.SIGCONT)


@pytest.mark.parametrize("seed", range(4))
def test_every_start_has_every_earlier_receipt_or_is_refused(create_network, snapshot_path, seed):
    """The seed selects the faults, the order in which the files are copied, and the file at which the network ends."""
    generator = random.Random(seed)
    network, copy, atomic_copy = map(create_network, ["network", "copy", "atomic-copy"])
    network.start_nodes("--scenario", "chaos", "--validators", generator.choice([7, 10]), "--seed", seed)
    writer, stop_network = KeyedWriter(network), [network.kill_nodes, network.stop_nodes][seed % 2]
    with repeat_in_background(writer.write_value, 0.02, thread_count=3):
        wait_until(lambda: any(fault["scheduled_ms"] for fault in network.list_started_faults()), 90)
        require_setup(any(fault["scheduled_ms"] for fault in network.list_started_faults()), "no fault has started")
        earlier_receipts = writer.wait_for_receipts(generator.randrange(1, 100))
        network.assert_command("snapshot", snapshot_path)
        copy_atomically(network, atomic_copy)
        writer.wait_for_receipts(10)
        paths = list_files(network)
        generator.shuffle(paths)
        stop_index = generator.randrange(len(paths) // 2, len(paths))
        for path in paths[:stop_index]:
            writer.wait_for_receipts(generator.randrange(10) if path.name == "chain.log" else 0)
            copy_file(path, network, copy)
        stop_network()
    for path in paths[stop_index:]:
        copy_file(path, network, copy)

    restored = create_network("restored")
    restored.assert_launch("--from", snapshot_path)
    assert_has_receipts(restored, earlier_receipts)

    for source in (copy, atomic_copy):
        salvaged = create_network(f"{source.directory.name}-salvaged")
        salvage = salvaged.launch_nodes("--from", source.directory)
        if salvage.returncode == 0:
            is_proven = "not proven complete" not in salvage.stderr
            assert_has_receipts(salvaged, writer.receipts if is_proven else earlier_receipts)
        else:
            assert source is copy, salvage.stderr
            assert "the network cannot recover" in salvage.stderr
        if (launch := source.launch_nodes()).returncode == 0:
            assert_has_receipts(source, writer.receipts)
        else:
            assert "--from" in launch.stderr

    network.assert_launch()
    assert_has_receipts(network, writer.receipts)


@pytest.mark.parametrize("stop_method", [None, "stop_nodes", "kill_nodes"])
def test_restore_keeps_receipts_and_draws(start_network, create_network, snapshot_path, stop_method):
    network = start_network('gateways = 2\nallow_forced_draws = true\nbeacon_period = "1s"')
    receipts = [network.save_records([build_bet(index)], f"key-{index}", index=index) for index in range(2)]
    network.force_draw("forced", [6]).require_body()
    positions = [network.save_draw("timely"), network.save_draw("forced", key="forced")]
    public_round = network.get_draw(positions[0], wait_s=30)["round"]
    positions.append(
        network.save_records([build_draw("late", public_round)], query="?allow_late=true")["first_position"]
    )
    draws = [network.get_draw(position, wait_s=30) for position in positions]
    flags = [(draw["status"], draw["late"], draw["forced"]) for draw in draws]
    require_setup(flags == [("ready", False, False), ("ready", False, True), ("ready", True, False)], f"{draws}")
    if stop_method:
        getattr(network, stop_method)()
    assert json.loads(network.require_command("snapshot", snapshot_path, "--json"))["record_count"] == 5
    assert snapshot_path.stat().st_mode & 0o077 == 0, "other users can read the keys"

    restored = create_network("restored")
    assert "restored all 5 records" in restored.launch_nodes("--from", snapshot_path).stderr
    assert restored.descriptor["network_id"] == network.descriptor["network_id"]
    assert restored.descriptor["instance_id"] != network.descriptor["instance_id"]
    assert [restored.get_draw(position) for position in positions] == draws
    for index, receipt in enumerate(receipts):
        retry = restored.save_records([build_bet(index)], f"key-{index}", index=index)
        assert [retry[name] for name in RECEIPT_FIELDS] == [receipt[name] for name in RECEIPT_FIELDS]
    assert restored.get_draw(restored.save_draw("new"), wait_s=30)["late"] is False
    restored.assert_command("audit")


def publish_early_round(network):
    """Returns a round that is public an hour before it is due."""
    round_number = network.get_status()["next_draw_round"]
    network.inject_fault("leak_round", key="leak")
    network.save_records([build_draw("selected", round_number, "leak")])
    is_public = wait_until(lambda: network.call_node(f"/public/{round_number}", role="operators").status == 200, 30)
    require_setup(is_public, f"round {round_number} was not published")
    return round_number


def assert_draw_is_late(network, round_number):
    response = network.retry_write([build_draw("known", round_number)], query="?allow_late=true")
    position = response.require_body()["first_position"]
    assert wait_until(lambda: network.get_draw(position)["late"], 30), "a draw on a public round is not late"


def test_restore_keeps_signed_rounds(start_network, create_network, snapshot_path):
    network, restored = start_network('beacon_period = "1h"'), create_network("restored")
    round_number = publish_early_round(network)
    network.require_command("snapshot", snapshot_path)
    restored.assert_launch("--from", snapshot_path)
    assert_draw_is_late(restored, round_number)


@pytest.mark.parametrize("source", ["file", "directory"])
def test_seeded_network_starts_under_app_suite(network, snapshot_path, source):
    network.save_values(range(3))
    network.stop_nodes()
    network.require_command("snapshot", snapshot_path)
    options = ["--from", snapshot_path if source == "file" else network.directory, "--scenario", "app-suite"]
    result = run_process(BINARY, "run", *options, "--", BINARY, "draw", "--min", 1, "--max", 6)
    assert result.returncode == 0, result.stderr


def replace_checksum(content):
    return content[:-CHECKSUM_BYTES] + hashlib.sha256(content[:-CHECKSUM_BYTES]).digest()


def flip_bit(content, offset):
    return content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]


def test_damaged_snapshot_leaves_nothing(network, create_network, snapshot_path):
    network.save_values(range(5))
    network.require_command("snapshot", snapshot_path)
    content, generator, target = snapshot_path.read_bytes(), random.Random(1), create_network("target")
    sizes = [0, 5, len(MAGIC) + 2, len(content) - CHECKSUM_BYTES, len(content) - 1, generator.randrange(len(content))]
    cases = [(content[:size], "damaged or truncated") for size in sizes]
    offsets = [len(MAGIC), len(content) - 1, *generator.sample(range(len(MAGIC), len(content)), 5)]
    cases += [(flip_bit(content, offset), "damaged or truncated") for offset in offsets]
    cases += [
        (content + b"\n", "damaged or truncated"),
        (b'{"type": "header"}\n', "not a file from `wildgate snapshot`"),
        (replace_checksum(MAGIC + struct.pack("<I", 3) + content[len(MAGIC) + 4 :]), "format version is 3"),
    ]
    for damaged_content, expected_text in cases:
        snapshot_path.write_bytes(damaged_content)
        for command in (["up", "--detach"], ["init", "--hosts", "127.0.0.1"]):
            result = target.run_command(*command, "--from", snapshot_path)
            assert (result.returncode, target.directory.exists()) == (1, False)
            assert expected_text in result.stderr


def test_altered_chain_with_valid_checksum_is_refused(network, create_network, snapshot_path):
    marker = random.Random(1).randbytes(2_000).hex()
    network.save_values([marker, 1])
    network.require_command("snapshot", snapshot_path)
    content, target = snapshot_path.read_bytes(), create_network("target")
    chain_offset = len(MAGIC) + 8 + struct.unpack_from("<I", content, len(MAGIC) + 4)[0]
    payload_offset = content.index(b"\x01\x28\xb5\x2f\xfd", chain_offset)
    # The certificate, the last block before its payloads, and the first payload.
    for offset in [chain_offset + 100, len(content) - CHECKSUM_BYTES - 20, payload_offset + 10]:
        snapshot_path.write_bytes(replace_checksum(flip_bit(content, offset)))
        assert "cannot restore" in target.run_command("init", "--hosts", "127.0.0.1", "--from", snapshot_path).stderr
        assert not target.directory.exists()
        assert "cannot restore" in target.launch_nodes("--from", snapshot_path).stderr
        assert {path.name for path in target.directory.iterdir()} <= {
            ".gitignore",
            "supervisor.lock",
            "supervisor.lease",
        }
        shutil.rmtree(target.directory)


def test_failed_snapshot_keeps_earlier_file(start_network, snapshot_path):
    network = start_network("data_shards = 2")
    network.save_values(range(3))
    network.stop_nodes()
    network.require_command("snapshot", snapshot_path)
    content = snapshot_path.read_bytes()
    assert "belongs to a network's data" in network.run_command("snapshot", network.directory / "genesis.json").stderr
    for index in range(3):
        shutil.rmtree(network.directory / f"validators/{index}")
    assert network.run_command("snapshot", snapshot_path).returncode == 1
    assert snapshot_path.read_bytes() == content


def test_restore_needs_empty_directory(network, snapshot_path):
    network.require_command("snapshot", snapshot_path)
    network.save_values([0])
    network.stop_nodes()
    assert_launch_is_refused(network, "already has a network", "--from", snapshot_path)


@pytest.mark.parametrize("release", ["version-1", "version-2", "release-0.3.0", "release-0.4.0"])
def test_snapshot_of_earlier_release_has_its_records(create_network, snapshot_path, release):
    fixture, restored = REPOSITORY / "crates/cli/tests/fixtures" / release, create_network("restored")
    Network(fixture / "data").assert_command("snapshot", snapshot_path)
    restored.assert_launch("--from", snapshot_path)

    def list_records(export_text):
        lines = map(json.loads, export_text.splitlines())
        # The last draw was pending.
        return [line for line in lines if line["type"] == "record"][:-1]

    expected_records = list_records((fixture / "export.jsonl").read_text())
    restored.save_records()
    actual_records = list_records(restored.require_command("export", "-"))
    for actual, expected in zip(actual_records, expected_records, strict=False):
        assert actual == expected or expected["draw"]["status"] == "pending"
    assert len(actual_records) == len(expected_records) + 1


def restart_from_snapshot(cluster, snapshot_path):
    for machine in cluster.machines:
        machine.kill_processes()
    shutil.rmtree(cluster.directory)
    cluster.init_network("validators = 4", "--from", snapshot_path)
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()


def test_several_machines_restore_a_snapshot(start_cluster, create_network, snapshot_path):
    cluster, local = start_cluster(4, 'beacon_period = "1h"', validator_count=4), create_network("local")
    receipt = cluster.save_records([build_bet(0)], "key")
    round_number = publish_early_round(cluster)
    assert (
        "the directory that `wildgate init` wrote" in cluster.machines[0].run_command("snapshot", snapshot_path).stderr
    )
    cluster.assert_command("snapshot", snapshot_path)
    cluster.save_values(range(10))
    instance_id = cluster.descriptor["instance_id"]

    restart_from_snapshot(cluster, snapshot_path)
    local.assert_launch("--from", snapshot_path)
    for network in (cluster, local):
        assert network.descriptor["instance_id"] != instance_id
        assert network.read_values() == [0, {}]
        assert network.save_records([build_bet(0)], "key")["height"] == receipt["height"]
        assert_draw_is_late(network, round_number)
        network.assert_command("audit")


def test_snapshot_of_several_machines_under_load_has_every_earlier_receipt(
    start_cluster, create_network, snapshot_path
):
    """The last block of each snapshot has records, and is not yet committed when its certificate is read."""
    cluster = start_cluster(4, "seed = 1\ndata_shards = 2", validator_count=4)
    writer = KeyedWriter(cluster)
    with repeat_in_background(writer.write_value, 0.005, thread_count=8):
        for source in (cluster, *cluster.machines):
            earlier_receipts = writer.wait_for_receipts(20)
            source.assert_command("snapshot", snapshot_path)
    restored = create_network("restored")
    restored.assert_launch("--from", snapshot_path)
    assert_has_receipts(restored, earlier_receipts)


def test_replacement_from_snapshot_recovers_its_votes(network, create_cluster, snapshot_path):
    """The fresh copy has the snapshot's chain, and must not take it for all that its validator has voted for."""
    network.save_values(range(3))
    network.require_command("snapshot", snapshot_path)
    cluster = create_cluster(4, has_namespaces=False)
    cluster.init_network("validators = 4", "--from", snapshot_path)
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    cluster.save_values(range(3, 6))
    (replaced := cluster.machines[3]).kill_processes()
    cluster.install_fresh_copy(replaced)
    fault_id = cluster.inject_fault("pause", validators=[1])
    cluster.start_machines([replaced])
    assert wait_until(lambda: 3 in cluster.list_lost_validators(), 30), "the replacement trusts the snapshot's state"
    assert cluster.write_records([build_bet(6)], "key", timeout_s=5).status != 200, "the replacement has voted"
    cluster.end_fault(fault_id)
    cluster.wait_for_ready()
    cluster.save_records([build_bet(6)], "key")
    assert cluster.read_values() == list(range(7))
