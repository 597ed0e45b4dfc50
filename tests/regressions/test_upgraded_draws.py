"""The draws, exports and proofs of networks that releases up to 0.3.0 have stored."""

import json
import shutil

import pytest

from harness.disks import fill_disk, mount_tmpfs
from harness.processes import BINARY, REPOSITORY, run_process

FIXTURES = REPOSITORY / "crates/cli/tests/fixtures"


@pytest.mark.needs("root")
@pytest.mark.parametrize("release", ["version-1", "version-2", "release-0.3.0"])
def test_upgraded_network_resolves_a_draw_without_the_third_operator(stack, create_network, release):
    """With a full disk, operator 2 sends the others no copy, as if it had stopped right after the launch."""
    network = create_network()
    shutil.copytree(FIXTURES / release / "data", network.directory)
    (network.directory / "operators/2").mkdir(parents=True, exist_ok=True)
    with fill_disk(mount_tmpfs(stack, network.directory / "operators/2", "1m")):
        network.start_nodes()

        assert network.get_draw(network.save_draw("new"), 45)["status"] == "ready", "the draw is pending"


def test_export_and_proof_state_whether_their_headers_have_clocks(tmp_path, create_network):
    """The fixture's position 3 is in a header without a clock."""

    def assert_only_version(text, version, other_version, *command):
        for stated_version, expected_code in (version, 0), (other_version, 1):
            path = tmp_path / "input"
            path.write_text(text.replace(f'"format_version":{version},', f'"format_version":{stated_version},', 1))
            result = run_process(BINARY, *command, path)
            assert result.returncode == expected_code, f"{command} with {stated_version=}: {result.stderr}"

    network, export_path, genesis_path = create_network(), tmp_path / "export.jsonl", tmp_path / "genesis.json"
    shutil.copytree(FIXTURES / "version-1/data", network.directory)
    network.require_command("export", export_path)
    assert_only_version(export_path.read_text(), 1, 102, "audit")
    network.start_nodes()
    new_position = network.save_records()["first_position"]
    network.require_command("export", export_path)
    assert_only_version(export_path.read_text(), 102, 1, "audit")
    genesis_path.write_text(json.dumps(network.get_json("/v1/genesis")))
    for position, version, other_version in (3, 1, 2), (new_position, 2, 1):
        text = json.dumps(network.get_json(f"/v1/proofs/{position}"), separators=(",", ":"))
        assert_only_version(text, version, other_version, "verify", "--genesis", genesis_path)
