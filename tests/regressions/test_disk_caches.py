"""Validators with a disk each, whose write cache is volatile. On a shared disk, one validator's flush covers all."""

import os

import pytest

from harness.conditions import wait_until
from harness.disks import Ext4Image, mount_file_system
from harness.log_frames import list_data_heights
from harness.processes import run_tool
from harness.records import build_bet

# At most 4 validators lead or are about to, so a quorum and a third of the validators both include followers.
VALIDATOR_COUNT, QUORUM = 16, 11

pytestmark = pytest.mark.needs("root", "mkfs.ext4")


@pytest.fixture
def backing(stack, tmp_path):
    """Holds the disks' images. Its page cache is their write cache, which a flush of the loop device writes back."""
    return Ext4Image(stack, tmp_path / "backing.img", "1G")


def move_logs_to_disks(stack, network, backing, disk_count):
    """Restarts `network` with a disk for each of the first validators. Returns the image of each directory."""
    network.require_command("down")
    image_paths = {
        network.directory / f"validators/{index}": backing.mount_point / f"{index}.img" for index in range(disk_count)
    }
    for directory, image_path in image_paths.items():
        run_tool("mkfs.ext4", "-q", "-b", 4096, "-E", "lazy_itable_init=0", "-d", directory, image_path, "32M")
        mount_file_system(stack, directory, "-o", "loop", image_path)
    network.start_nodes()
    return image_paths


@pytest.mark.parametrize("data_bytes", [50, 270_000], ids=["direct_write", "buffered_write"])
def test_quorum_keeps_confirmed_shards_after_losing_disk_caches(stack, backing, start_network, data_bytes):
    """The larger records have shards of over 128 KiB, which a write with `RWF_DSYNC` after them would not cover."""
    network = start_network(validator_count=VALIDATOR_COUNT)
    image_paths = move_logs_to_disks(stack, network, backing, VALIDATOR_COUNT)
    requests = [[build_bet(os.urandom(data_bytes).hex()) for _ in range(2)] for _ in range(5)]
    heights = {network.save_records(records)["height"] for records in requests}
    backing.discard_unsynced_writes()
    network.kill_nodes()
    for directory in image_paths:
        run_tool("umount", directory)
    backing.remount_image()

    stored_heights = []
    for directory, image_path in image_paths.items():
        mount_file_system(stack, directory, "-o", "loop", image_path)
        stored_heights.append(list_data_heights((directory / "chain.log").read_bytes()))
    counts = {height: sum(height in stored for stored in stored_heights) for height in heights}
    assert min(counts.values()) >= QUORUM, f"the validators with the shards of each confirmed height: {counts}"
    network.assert_launch()
    for path in network.directory.glob("logs/validator*"):
        assert "the log is corrupt" not in path.read_text(errors="replace")


def test_no_receipt_without_a_quorum_of_working_disks(stack, backing, start_network):
    network = start_network(validator_count=VALIDATOR_COUNT)
    move_logs_to_disks(stack, network, backing, VALIDATOR_COUNT - QUORUM + 1)
    network.save_records()
    backing.discard_unsynced_writes()
    assert network.write_records(timeout_s=3).status != 200

    def has_failed_validator():
        return any(node["process"] == "failed" for node in network.get_state()["validators"])

    assert wait_until(has_failed_validator, 30), "no validator stopped on EIO"
