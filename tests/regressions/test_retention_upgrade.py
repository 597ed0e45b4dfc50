"""A directory and a snapshot of release 0.5.0 with two floors open whole. See crates/cli/tests/fixtures/README.md."""

import json
import shutil

import pytest

from harness.conditions import wait_until
from harness.copies import assert_launch_is_refused
from harness.processes import REPOSITORY, run_process
from harness.retention import flip_bit, read_prefix_heights, read_records, wait_for_removal_step, write_until

FIXTURE = REPOSITORY / "crates/cli/tests/fixtures/release-0.5.0/retain"
RESPONSES = json.loads((FIXTURE / "responses.json").read_text())
FIRST_POSITION, RECORDS = RESPONSES["first_position"], RESPONSES["records"]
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
