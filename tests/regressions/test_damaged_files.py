"""One damaged file stops neither its node nor a launch, and makes no tool hang, panic or report a loss."""

import json
import random
import shutil
import struct
import subprocess
from pathlib import Path

import pytest

from harness.conditions import require_setup, wait_until
from harness.processes import REPOSITORY, skip_without_loader

FIXTURE = REPOSITORY / "crates/cli/tests/fixtures/release-0.5.0/one-machine"
RECORDS = json.loads((FIXTURE / "responses.json").read_text())["records"]


@pytest.fixture
def stopped_network(create_network):
    network = create_network()
    shutil.copytree(FIXTURE / "data", network.directory)
    return network


def flip_bit(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


def read_bodies(path):
    """The body of each slot of a segment's `.data` file."""
    content, (first_height, last_height) = path.read_bytes(), map(int, path.stem.split("-"))
    slots = struct.iter_unpack("<QII", content[: 16 * (last_height - first_height + 1)].ljust(16, b"\0"))
    return [content[offset : offset + size] for offset, size, _ in slots]


def check_recovery(network, role, index):
    assert network.wait_for_recovery(60), network.get_state()["pending"]
    assert network.get_state()[role][index]["process"] == "running"
    expected_values = [record["data"] for record in RECORDS]
    assert wait_until(lambda: network.read_values(role=role, index=index) == expected_values, 60)


def test_validator_restores_a_damaged_batch_list(stopped_network):
    path = min(stopped_network.directory.glob("validators/1/*.blocks"))
    content = path.read_bytes()
    flip_bit(path, struct.unpack_from("<Q", content)[0])
    stopped_network.assert_launch()
    assert wait_until(lambda: path.read_bytes() == content, 60)
    check_recovery(stopped_network, "validators", 1)


@pytest.mark.parametrize(
    ("source", "target"),
    [("validators/0", "validators/1"), ("gateways/0", "validators/1"), ("validators/0", "gateways/1")],
)
def test_data_file_of_another_node_is_repaired(stopped_network, source, target):
    path = min(stopped_network.directory.glob(f"{target}/*.data"))
    largest_body = max(read_bodies(path), key=len)
    shutil.copy(stopped_network.directory / source / path.name, path)
    stopped_network.assert_launch()
    assert wait_until(lambda: largest_body in read_bodies(path), 90)
    check_recovery(stopped_network, target.split("/")[0], 1)


@pytest.mark.parametrize("field", ["validator", "log_salt"])
def test_damaged_owner_file_is_written_again(start_network, field):
    network = start_network("data_shards = 1")
    network.save_values([1])
    network.require_command("down")
    path = network.directory / "validators/1/owner.json"
    content = json.loads(path.read_text())
    path.write_text(json.dumps(content | {field: content[field] ^ 1}))
    network.assert_launch()
    assert json.loads(path.read_text()) == content


def damage_file(path, generator):
    content = path.read_bytes()
    used_size = max(1, len(content.rstrip(b"\0")))
    match generator.choice(["first_bytes", "any_byte", "truncation", "removal"]) if content else "removal":
        case "first_bytes":
            flip_bit(path, generator.randrange(min(used_size, 64)))
        case "any_byte":
            flip_bit(path, generator.randrange(used_size))
        case "truncation":
            path.write_bytes(content[: generator.randrange(used_size)])
        case "removal":
            path.unlink()


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("role", ["validators", "gateways", "operators"])
def test_each_kind_of_file_of_a_node_can_be_damaged(create_network, role, seed):
    generator = random.Random(f"{role}{seed}")
    paths = sorted(FIXTURE.glob(f"data/{role}/0/*"))
    for kind, path in {path.suffix if path.name[0].isdigit() else path.name: path for path in paths[::-1]}.items():
        network = create_network(f"network-{kind}")
        shutil.copytree(FIXTURE / "data", network.directory)
        damage_file(network.directory / path.relative_to(FIXTURE / "data"), generator)
        assert network.run_command("audit").returncode == 0, path
        network.assert_launch()
        check_recovery(network, "gateways" if role == "operators" else role, 0)
        assert network.get_draw(network.save_draw("new"), 30)["status"] == "ready", path
        network.require_command("down")


def test_restore_outlasts_a_full_pipe_of_diagnostics(stopped_network, create_network, tmp_path):
    """The supervisor writes to the launcher's pipe until it has restored the logs, here a line per absent library."""
    copy = create_network("copy")
    libraries = " ".join(f"/absent/{index:0200}.so" for index in range(400))
    copy.environment["LD_PRELOAD"] = libraries
    skip_without_loader()
    assert copy.launch_nodes("--from", stopped_network.directory, timeout_s=60).returncode == 0


def test_rename_during_an_export_is_no_loss(stopped_network, tmp_path):
    command = stopped_network.build_command("export", "-")
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, pipesize=4096) as export:
        # The heights exceed the pipe, so the export has opened the logs and has read no shard.
        require_setup(export.stdout.read(1), "the export is empty")
        stopped_network.directory.rename(tmp_path / "renamed")
        errors = export.communicate()[1]
    assert export.returncode == 2, errors
    assert b"was renamed" in errors


def test_rename_and_its_reversal_during_an_export_change_nothing(stopped_network, tmp_path):
    expected_output = stopped_network.require_command("export", "-").encode()
    command = stopped_network.build_command("export", "-")
    with subprocess.Popen(command, bufsize=0, stdout=subprocess.PIPE, stderr=subprocess.PIPE, pipesize=4096) as export:
        output = export.stdout.read(1)
        renamed_directory = stopped_network.directory.rename(tmp_path / "renamed")
        # The records exceed the pipe too, so the export has read shards and has not ended.
        while b'"type":"record"' not in output and (chunk := export.stdout.read(100)):
            output += chunk
        renamed_directory.rename(stopped_network.directory)
        remaining_output, errors = export.communicate()
    assert export.returncode == 0, errors
    assert output + remaining_output == expected_output


def alter_secrets(path, names=("bls", "ed25519", "transport")):
    """Changes one hex digit of each named secret key, so the file stays well-formed."""
    content = json.loads(path.read_text())
    for name in names:
        key = content["keys"][name]
        content["keys"][name] = f"{key[:20]}{int(key[20], 16) ^ 1:x}{key[21:]}"
    path.write_text(json.dumps(content))


KEY_DAMAGES = {"digit": alter_secrets, "syntax": lambda path: path.write_text("{"), "removal": Path.unlink}


@pytest.mark.parametrize("damage_key", KEY_DAMAGES.values(), ids=KEY_DAMAGES)
def test_damaged_key_files_are_written_again(stopped_network, create_network, tmp_path, damage_key):
    def read_keys(directory):
        return {path.name: json.loads(path.read_text()) for path in directory.glob("keys/*")}

    for name in ("validator-1", "gateway-0", "operator-2"):
        damage_key(stopped_network.directory / f"keys/{name}.json")
    stopped_network.assert_command("snapshot", tmp_path / "snapshot")
    copy = create_network("copy")
    copy.assert_launch("--from", tmp_path / "snapshot", "--seed", 1)
    stopped_network.assert_launch()
    assert read_keys(stopped_network.directory) == read_keys(copy.directory) == read_keys(FIXTURE / "data")
    check_recovery(stopped_network, "validators", 1)


@pytest.mark.parametrize("damage_key", KEY_DAMAGES.values(), ids=KEY_DAMAGES)
def test_damaged_keys_without_a_seed_are_written_again(create_cluster, damage_key):
    cluster = create_cluster(2, has_namespaces=False)
    cluster.init_network("validators = 4")
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    for machine in cluster.machines:
        machine.kill_processes()
        contents = {path: path.read_bytes() for path in machine.directory.glob("keys/*")}
        for path in contents:
            damage_key(path)
        assert machine.boot_machine() is None, "the machine does not start"
        assert {path: path.read_bytes() for path in contents} == contents
        # A quorum needs validators of both machines.
        assert cluster.retry_write().status == 200


@pytest.mark.parametrize(
    ("role", "secret"),
    [
        ("validator", "bls"),
        ("validator", "transport"),
        ("gateway", "ed25519"),
        ("operator", "bls"),
        ("operator", "ed25519"),
    ],
)
def test_key_that_is_damaged_before_the_first_launch_is_named(create_cluster, role, secret):
    cluster = create_cluster(1, has_namespaces=False)
    cluster.init_network("validators = 4")
    machine = cluster.machines[0]
    path = machine.directory / f"keys/{role}-0.json"
    content = path.read_bytes()
    for damage_key in lambda path: alter_secrets(path, [secret]), KEY_DAMAGES["syntax"], KEY_DAMAGES["removal"]:
        damage_key(path)
        assert f"keys/{path.name} is damaged" in (machine.boot_machine() or "it has started")
    path.write_bytes(content)
    assert machine.boot_machine() is None
    assert path.read_bytes() == content
