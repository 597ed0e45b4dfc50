"""A directory and a snapshot of release 0.5.0 with two floors open whole. See crates/cli/tests/fixtures/README.md."""

import hashlib
import json
import re
import shutil
import struct
import zlib

import pytest

from harness.conditions import require_setup, wait_until
from harness.copies import assert_launch_is_refused
from harness.disks import mount_tmpfs
from harness.processes import REPOSITORY, run_process, run_tool
from harness.records import BET
from harness.retention import flip_bit, read_prefix_heights, read_records, wait_for_removal_step, write_until

FIXTURE = REPOSITORY / "crates/cli/tests/fixtures/release-0.5.0/retain"
RESPONSES = json.loads((FIXTURE / "responses.json").read_text())
FIRST_POSITION, RECORDS = RESPONSES["first_position"], RESPONSES["records"]
# The offset, the size and the checksum of a body in a `.data` file.
SLOT = struct.Struct("<QII")
NODES = [{"role": "gateways", "index": 0}, {"role": "gateways", "index": 1}, {"role": "validators", "index": 0}]


@pytest.fixture
def stored_network(create_network):
    network = create_network()
    shutil.copytree(FIXTURE / "data", network.directory)
    return network


def check_records(network, first_position=FIRST_POSITION):
    expected = RECORDS[first_position - FIRST_POSITION :]
    for node in NODES:
        assert wait_until(lambda node=node: read_records(network, first_position, **node) == expected, 60), node
        assert network.get_status(**node)["first_position"] == first_position


def assert_keys_are_refused(network):
    for write in RESPONSES["writes"]:
        if write["receipt"]["first_position"] >= FIRST_POSITION:

            def send_retry(key=write["idempotency_key"]):
                response = network.write_records(key=key)
                return response.status not in (0, 503, 504) and [response]

            (response,) = wait_until(send_retry, 90)
            assert response.status == 422, write


def list_first_data_files(network):
    return [min(network.directory.glob(f"gateways/{index}/*.data")) for index in range(2)]


@pytest.mark.parametrize("source_type", ["resume", "directory", "snapshot"])
def test_records_without_shards_survive_wipes_until_the_size_removes_them(stored_network, create_network, source_type):
    sources = {"directory": stored_network.directory, "snapshot": FIXTURE / "network.snapshot"}
    network = stored_network if source_type == "resume" else create_network("copy")
    network.assert_launch(*(["--from", sources[source_type]] if source_type in sources else []))
    wait_for_removal_step(network)
    check_records(network)
    assert (
        network.get_state()["retention"]["first_shard_position"] == RESPONSES["first_shard_position"] > FIRST_POSITION
    )
    network.restart_gateway(gateways=[0, 1], disk="wipe")
    check_records(network)
    for position in RESPONSES["pending_draw_positions"]:
        assert network.get_draw(position, 40)["status"] == "ready"

    write_until(network, lambda: network.get_status()["first_position"] > RESPONSES["first_shard_position"])
    assert len(read_prefix_heights(network)) == 1
    assert not (network.directory / "retention-archive").exists()
    network.assert_command("audit")


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_copies_have_the_records_without_shards(stored_network, create_network, tmp_path, is_upgraded):
    if is_upgraded:
        stored_network.assert_launch()
        stored_network.require_command("down")
    pattern = "retention-archive/0/*.data" if is_upgraded else "gateways/0/*.data"
    path = min(stored_network.directory.glob(pattern))
    flip_bit(path, path.stat().st_size // 2)

    stored_network.assert_command("export", tmp_path / "export")
    report = json.loads(run_process(stored_network.binary, "audit", "--json", tmp_path / "export").stdout)
    assert report["record_count"] == len(RECORDS)
    stored_network.assert_command("snapshot", tmp_path / "snapshot")
    copy = create_network("copy")
    copy.assert_launch("--from", tmp_path / "snapshot")
    check_records(copy)


def test_log_starts_after_the_records_that_the_gateways_had_lost(stored_network, create_network, tmp_path):
    """The lost segment ends inside a prefix."""
    paths = list_first_data_files(stored_network)
    last_height = int(paths[0].stem.partition("-")[2])
    assert last_height not in read_prefix_heights(stored_network)
    for path in paths:
        path.unlink()
    first_position = next(record["position"] for record in RECORDS if record["height"] > last_height)

    stored_network.assert_launch()
    check_records(stored_network, first_position)
    stored_network.assert_command("snapshot", tmp_path / "snapshot")
    copy = create_network("copy")
    copy.assert_launch("--from", tmp_path / "snapshot")
    check_records(copy, first_position)
    copy.assert_command("audit")


def test_log_starts_after_a_gap_behind_the_records_that_a_third_gateway_has_cached(stored_network):
    gateways = stored_network.directory / "gateways"
    shutil.copytree(gateways / "0", gateways / "2")
    first_path, second_path = sorted(gateways.glob("0/*.data"))[:2]
    for index in range(3):
        (gateways / str(index) / second_path.name).unlink()
    for index in range(2):
        (gateways / str(index) / first_path.name).unlink()
    last_height = int(second_path.stem.partition("-")[2])
    stored_network.assert_launch()
    check_records(stored_network, next(record["position"] for record in RECORDS if record["height"] > last_height))


def test_damaged_archive_gets_503_and_a_snapshot_names_what_it_leaves_out(stored_network, tmp_path):
    stored_network.assert_launch()
    stored_network.require_command("down")
    for index in range(2):
        path = min(stored_network.directory.glob(f"retention-archive/{index}/*.data"))
        flip_bit(path, path.stat().st_size // 2)
    result = stored_network.run_command("snapshot", tmp_path / "snapshot")
    assert result.returncode == 0
    assert "the copy lacks retained records" in result.stdout + result.stderr

    stored_network.assert_launch()
    assert stored_network.get_status()["first_position"] == FIRST_POSITION
    responses = [stored_network.call_node(f"/v1/records?from={record['position']}&limit=1") for record in RECORDS]
    assert sorted(response.status for response in responses) == [200] * (len(RECORDS) - 1) + [503]


def test_lost_archive_saves_no_key_twice(stored_network):
    max(stored_network.directory.glob("retention/*.keys")).write_bytes(bytes(4))
    stored_network.assert_launch()
    stored_network.require_command("down")
    shutil.rmtree(stored_network.directory / "retention-archive")
    stored_network.assert_launch()
    stored_network.restart_gateway(gateways=[0, 1], disk="wipe")
    assert_keys_are_refused(stored_network)


def test_unreadable_gateway_log_stops_the_upgrade_and_every_copy(stored_network, tmp_path):
    flip_bit(stored_network.directory / "gateways/0/chain.log", 100)
    assert stored_network.run_command("snapshot", tmp_path / "snapshot").returncode == 2
    assert_launch_is_refused(stored_network, "may have the only copy of records")
    assert all(path.exists() for path in list_first_data_files(stored_network))
    shutil.rmtree(stored_network.directory / "gateways/0")
    stored_network.assert_launch()
    check_records(stored_network)


@pytest.mark.parametrize("offset", [1, 1_000])
def test_altered_index_without_a_checksum_is_refused(stored_network, offset):
    path, height = stored_network.directory / "retention/index.json", read_prefix_heights(stored_network)[0]
    path.write_text(path.read_text().replace(f" {height},", f" {height + offset},", 1))
    assert_launch_is_refused(stored_network, "retention/index.json")


@pytest.mark.parametrize("source_type", ["resume", "directory", "snapshot"])
def test_keys_of_records_without_shards_survive_restores_and_wipes(stored_network, create_network, source_type):
    sources = {"directory": stored_network.directory, "snapshot": FIXTURE / "network.snapshot"}
    network = stored_network if source_type == "resume" else create_network("copy")
    network.assert_launch(*(["--from", sources[source_type]] if source_type in sources else []))
    writes = [write for write in RESPONSES["writes"] if write["receipt"]["first_position"] >= FIRST_POSITION]
    assert writes[0]["receipt"]["first_position"] < RESPONSES["first_shard_position"]

    def assert_reused_key(write):
        def send_other_records():
            response = network.write_records(key=write["idempotency_key"])
            return response.status not in (0, 503, 504) and [response]

        (response,) = wait_until(send_other_records, 90)
        assert (response.status, response.body.get("receipt")) == (422, write["receipt"])

    for write in writes:
        assert_reused_key(write)
    network.restart_gateway(gateways=[0, 1], disk="wipe")
    for write in writes:
        assert_reused_key(write)


@pytest.mark.parametrize("source_type", ["resume", "directory", "snapshot"])
def test_keys_of_records_without_shards_outlive_their_removal(stored_network, create_network, source_type):
    """Release 0.5.0 has dropped all keys from its file, and wrote none into a snapshot."""
    max(stored_network.directory.glob("retention/*.keys")).write_bytes(bytes(4))
    sources = {"directory": stored_network.directory, "snapshot": FIXTURE / "network.snapshot"}
    network = stored_network if source_type == "resume" else create_network("copy")
    network.assert_launch(*(["--from", sources[source_type]] if source_type in sources else []))
    write_until(network, lambda: network.get_status()["first_position"] >= RESPONSES["first_shard_position"])
    network.restart_gateway(gateways=[0, 1], disk="wipe")
    assert_keys_are_refused(network)
    network.assert_command("audit")


def read_archive(network, index):
    return {path.name: path.read_bytes() for path in network.directory.glob(f"retention-archive/{index}/*.data")}


def restore_fixture_over_upgrade(network):
    """Leaves the archive of the upgrade beside the files of release 0.5.0."""
    network.assert_launch()
    network.require_command("down")
    shutil.copytree(FIXTURE / "data", network.directory, dirs_exist_ok=True)


def write_foreign_file(network, index, first_height, last_height):
    """Writes a valid file in which each height has the body of the fixture's first one, and so of another block."""
    content = min(read_archive(network, index).items())[1]
    offset, size, _ = SLOT.unpack_from(content)
    body, slot_count = content[offset : offset + size], last_height + 1 - first_height
    key = hashlib.sha256(bytes.fromhex(network.descriptor["network_id"]) + struct.pack("<Q", first_height)).digest()
    slots = [SLOT.pack(slot_count * SLOT.size, size, zlib.crc32(key + body, slot)) for slot in range(slot_count)]
    path = network.directory / f"retention-archive/{index}/{first_height:010}-{last_height:010}.data"
    path.write_bytes(b"".join(slots) + body)


def test_upgrade_replaces_the_archive_of_another_history(stored_network):
    restore_fixture_over_upgrade(stored_network)
    expected = read_archive(stored_network, 0)
    for index in range(2):
        write_foreign_file(stored_network, index, read_prefix_heights(stored_network)[1], 1_000)
        for name in sorted(expected)[1:]:
            (stored_network.directory / f"retention-archive/{index}/{name}").unlink()
    stored_network.assert_launch()
    check_records(stored_network)
    assert read_archive(stored_network, 0) == expected


def test_gateway_ignores_the_archived_payloads_of_another_block(stored_network):
    stored_network.assert_launch()
    stored_network.require_command("down")
    write_foreign_file(stored_network, 0, read_prefix_heights(stored_network)[1], 1_000)
    stored_network.assert_launch()
    check_records(stored_network)


def test_repeated_upgrade_completes_the_second_copy(stored_network):
    restore_fixture_over_upgrade(stored_network)
    shutil.rmtree(stored_network.directory / "retention-archive/1")
    stored_network.assert_launch()
    assert read_archive(stored_network, 1) == read_archive(stored_network, 0)


def test_copies_of_the_archive_repair_each_other(stored_network):
    stored_network.assert_launch()
    stored_network.require_command("down")
    expected = read_archive(stored_network, 0)
    name, content = min(expected.items())
    # The first and the last body.
    for index, offset in enumerate([SLOT.unpack_from(content)[0], len(content) - 1]):
        flip_bit(stored_network.directory / f"retention-archive/{index}/{name}", offset)
    (stored_network.directory / f"retention-archive/1/{max(expected)}").unlink()
    stored_network.assert_launch()
    assert wait_until(lambda: read_archive(stored_network, 0) == read_archive(stored_network, 1) == expected, 120)


def test_gateway_serves_the_second_copy_without_the_first(stored_network, tmp_path):
    stored_network.assert_launch()
    stored_network.require_command("down")
    # The supervisor cannot restore a directory in place of a broken link.
    directory = stored_network.directory / "retention-archive/0"
    directory.symlink_to(directory.rename(tmp_path / "linked"))
    stored_network.assert_launch()
    shutil.rmtree(tmp_path / "linked")
    stored_network.restart_gateway(gateways=[0, 1])
    check_records(stored_network)


def test_read_error_of_the_archive_loses_no_key(stored_network):
    stored_network.assert_launch()
    stored_network.inject_fault("gateway_crash", gateways=[1])
    fault_id = stored_network.inject_fault("gateway_crash", gateways=[0], disk="wipe")
    paths = [
        stored_network.directory / f"retention-archive/{index}/{min(read_archive(stored_network, 0))}"
        for index in range(2)
    ]

    def replace_with_link(path, target):
        path.with_suffix(".link").symlink_to(target)
        path.with_suffix(".link").replace(path)

    def has_tried_to_read():
        logs = "".join(path.read_text() for path in stored_network.directory.glob("logs/gateway-*.log"))
        return re.search("writes are refused: cannot read|keys are unknown", logs)

    intact_path = shutil.copy(paths[0], stored_network.directory / "intact")
    for path in paths:
        replace_with_link(path, path.name)
    stored_network.end_fault(fault_id)
    require_setup(wait_until(has_tried_to_read, 60), "no gateway has read the looping links")
    for path in paths:
        replace_with_link(path, intact_path)

    write = next(write for write in RESPONSES["writes"] if write["receipt"]["first_position"] == FIRST_POSITION)
    records = [{name: RECORDS[0][name] for name in ("kind", "key", "data")}]
    assert stored_network.retry_write().status == 200
    assert stored_network.write_records(records, write["idempotency_key"]).body == write["receipt"]


def test_gateways_find_the_archive_after_a_rename(stored_network):
    stored_network.assert_launch()
    stored_network.directory = stored_network.directory.rename(stored_network.directory.with_name("renamed"))
    stored_network.restart_gateway(gateways=[0, 1], disk="wipe")
    check_records(stored_network)


def test_copy_with_a_longer_window_refuses_the_retry_of_a_forgotten_key(create_network):
    copy = create_network("copy")
    scenario = copy.write_scenario('retain = "32MiB"\nretry_window = "1h"\n')
    copy.assert_launch("--from", FIXTURE / "network.snapshot", *scenario)
    require_setup(copy.retry_write().status == 200, "the copy saves no write")
    headers = {"Idempotency-Key": "forgotten", "Wildgate-Retry-Age": "1800000"}
    response = copy.call_node("/v1/records", {"records": [BET]}, headers=headers)
    assert (response.status, response.body.get("code")) == (422, "retry_window_expired")


def start_with_one_gateway(network):
    settings_path = network.directory / "settings.json"
    settings_path.write_text(settings_path.read_text().replace('"gateways": 2', '"gateways": 1'))
    network.start_nodes()
    require_setup(len(network.descriptor["gateways"]) == 1, "the network has several gateways")


def start_on_small_disk(stack, create_network, tmp_path):
    """The file system has less than twice the fixture's `retain` of 32 MiB."""
    mount_tmpfs(stack, tmp_path / "disk", "60m")
    network = create_network("disk/network")
    shutil.copytree(FIXTURE / "data", network.directory)
    start_with_one_gateway(network)
    return network


def test_second_copy_of_one_gateway_does_not_move_the_floor(stored_network):
    start_with_one_gateway(stored_network)
    stored_network.require_command("down")
    # Bytes after the last body leave the file valid.
    with min(stored_network.directory.glob("retention-archive/1/*.data")).open("ab") as file:
        file.write(bytes(40 << 20))
    stored_network.assert_launch()
    assert wait_until(lambda: "second copy" in (stored_network.get_state()["retention"].get("excess_cause") or ""), 60)
    assert read_records(stored_network, FIRST_POSITION) == RECORDS


@pytest.mark.needs("root")
def test_second_copy_of_one_gateway_waits_for_free_space(stack, create_network, tmp_path):
    network = start_on_small_disk(stack, create_network, tmp_path)
    assert read_archive(network, 0)
    assert not read_archive(network, 1)
    run_tool("mount", "-o", "remount,size=200m", tmp_path / "disk")
    assert wait_until(lambda: read_archive(network, 1) == read_archive(network, 0), 120)


def test_damaged_archive_of_one_gateway_loses_no_record(stored_network):
    start_with_one_gateway(stored_network)
    assert_damage_loses_no_record(stored_network)


@pytest.mark.needs("root")
@pytest.mark.open_bug("the archive has no second copy")
def test_damaged_archive_on_a_small_disk_loses_no_record(stack, create_network, tmp_path):
    assert_damage_loses_no_record(start_on_small_disk(stack, create_network, tmp_path))


def assert_damage_loses_no_record(network):
    path = min(network.directory.glob("retention-archive/0/*.data"))
    flip_bit(path, path.stat().st_size // 2)
    network.restart_gateway()
    network.wait_for_gateway()
    assert read_records(network, FIRST_POSITION) == RECORDS, "the archive has no second copy"
