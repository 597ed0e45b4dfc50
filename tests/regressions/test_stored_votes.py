"""After a power loss during a commit, the votes in the validators' logs prove it."""

import json
import os

import pytest

from harness.log_frames import (
    COMMIT_KIND,
    FILE_HEADER_BYTES,
    VOTING_STATE_KIND,
    find_commit_vote_end,
    list_frame_offsets,
)


def truncate_after_vote(path, record_count):
    content = path.read_bytes()
    end = find_commit_vote_end(content, record_count)
    # A leader can store the previous commit between its block and its vote, in one write.
    offsets = [offset for offset in list_frame_offsets(content) if offset >= end]
    if len(offsets) > 2 and [content[offset] for offset in offsets[:2]] == [COMMIT_KIND, VOTING_STATE_KIND]:
        previous_offset = max(offset for offset in list_frame_offsets(content) if offset < end)
        end = end if content[previous_offset] == VOTING_STATE_KIND else offsets[2]
    os.truncate(path, end)


def lose_power_after_votes(network):
    """Each log ends at its vote for the last record's commit, and `receipt.bin` is from an earlier boot."""
    network.save_values(range(5))
    network.kill_nodes()
    os.truncate(network.directory / "gateways/0/chain.log", FILE_HEADER_BYTES)
    receipt = (receipt_path := network.directory / "gateways/0/receipt.bin").read_bytes()
    receipt_path.write_bytes(bytes(96) + receipt[96:-1] + bytes([receipt[-1] ^ 1]))
    for path in network.directory.glob("validators/*/chain.log"):
        truncate_after_vote(path, record_count=5)


@pytest.mark.open_bug("the audit is inconclusive")
def test_audit_passes_after_torn_votes(network):
    """A quorum has the block that would commit the last record, and the power failed before two votes were written."""
    lose_power_after_votes(network)
    for path in network.directory.glob("validators/[01]/chain.log"):
        content = path.read_bytes()
        if content[offset := list_frame_offsets(content)[-2]] == VOTING_STATE_KIND:
            os.truncate(path, offset)
    result = network.run_command("audit")
    assert result.returncode != 2, "the audit is inconclusive"
    assert result.returncode == 0, result.stdout


def test_stored_votes_prove_the_last_commit(network, create_network, tmp_path):
    lose_power_after_votes(network)
    for arguments in (
        ["audit"],
        ["export", tmp_path / "log"],
        ["audit", tmp_path / "log"],
        ["snapshot", tmp_path / "s"],
    ):
        result = network.run_command(*arguments, "--json")
        assert (result.returncode, json.loads(result.stdout)["record_count"]) == (0, 5), result.stdout
    copy = create_network("copy")
    copy.assert_launch("--from", tmp_path / "s")
    network.assert_launch()
    assert copy.read_values() == network.read_values() == list(range(5))
