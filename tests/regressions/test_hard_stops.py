"""Exports and resumes after a SIGKILL or a power loss."""

import json
import os
import shutil
import signal

import pytest

from harness.conditions import repeat_in_background, require_setup, wait_until
from harness.disks import Ext4Image
from harness.log_frames import FILE_HEADER_BYTES, find_commit_vote_end
from harness.processes import list_process_tree, send_signal, start_process
from harness.records import build_bet


def assert_export_covers(network, receipts):
    result = network.run_command("export", network.directory.with_suffix(".jsonl"), "--json")
    assert result.returncode == 0, result.stdout + result.stderr
    assert json.loads(result.stdout)["record_count"] > max(receipt["first_position"] for receipt in receipts)


def interrupt_resume(network):
    with start_process(*network.build_command("up")) as launcher:
        require_setup(wait_until(lambda: not (network.directory / "network.json").exists(), 60, 0), "no resume")
        launcher.send_signal(signal.SIGINT)
        launcher.wait()
    network.stop_nodes()


def save_before_power_loss(disk, network):
    network.start_nodes("--validators", 4)
    receipt = network.save_records()
    disk.discard_unsynced_writes()
    network.kill_nodes()
    disk.remount_image()
    return receipt


@pytest.mark.needs("root", "mkfs.ext4")
def test_export_after_power_loss_lacks_receipts(stack, tmp_path, create_network):
    disk = Ext4Image(stack, tmp_path / "disk.img", "64M")
    network = create_network(disk.mount_point / "network")
    for _ in range(12):
        assert_export_covers(network, [save_before_power_loss(disk, network)])


@pytest.mark.needs("root", "mkfs.ext4")
def test_interrupted_resume_hides_missing_receipts(stack, tmp_path, create_network):
    disk = Ext4Image(stack, tmp_path / "disk.img", "64M")
    network = create_network(disk.mount_point / "network")
    for _ in range(6):
        receipt = save_before_power_loss(disk, network)
        interrupt_resume(network)
        assert_export_covers(network, [receipt])


def test_export_after_sigkill_under_load_covers_every_receipt(create_network):
    network, receipts = create_network(), []

    def write_record():
        if (response := network.write_records()).status == 200:
            receipts.append(response.body)

    for _ in range(18):
        receipts.clear()
        network.start_nodes("--validators", 4)
        with repeat_in_background(write_record, 0.003, thread_count=8):
            require_setup(wait_until(lambda: len(receipts) > 20, 60, 0.001), "no writes were saved")
            network.kill_nodes()
        assert_export_covers(network, receipts)


def test_export_beside_rolled_back_log_lacks_receipts(create_network):
    """In most attempts, only the leader has stored the last proof."""
    for attempt in range(6):
        network = create_network(f"network-{attempt}")
        network.start_nodes("--validators", 4)
        network.save_values(range(5))
        paths = [network.directory / f"validators/{index}/chain.log" for index in range(4)]
        backups = [path.read_bytes() for path in paths]
        network.save_values(range(5, 30))
        leader, pids = network.get_state()["leader"], list_process_tree(network.descriptor["supervisor_pid"])
        network.save_values([30])
        send_signal(pids[::-1], signal.SIGSTOP)
        network.kill_nodes()
        paths[leader].write_bytes(backups[leader])

        result = network.run_command("export", network.directory.with_suffix(".jsonl"), "--json")
        if result.returncode == 2:
            network.assert_launch()
            assert network.read_values() == list(range(31))
            return
        assert json.loads(result.stdout)["record_count"] == 31


@pytest.mark.parametrize("receipt_file", ["current", "absent", "earlier_boot", "other_writer"])
def test_audit_after_short_rollback_lacks_last_receipt(start_network, receipt_file):
    """Each log ends at its vote for the last record's commit, so the proof is lost, and no vote."""
    network = start_network("gateways = 2" if receipt_file == "other_writer" else "")
    network.save_values(range(4))
    receipt_path = network.directory / "gateways/0/receipt.bin"
    earlier_content = receipt_path.read_bytes()
    network.save_records([build_bet(4)], index=len(network.descriptor["gateways"]) - 1)
    network.kill_nodes()
    # The gateway writes its log up to 250 ms after a receipt.
    os.truncate(network.directory / "gateways/0/chain.log", FILE_HEADER_BYTES)
    if receipt_file == "absent":
        receipt_path.unlink()
    elif receipt_file == "earlier_boot":
        receipt_path.write_bytes(earlier_content[:-1] + bytes([earlier_content[-1] ^ 1]))
    elif receipt_file == "other_writer":
        # Without its entry and its directory, gateway 1 is like an embedded client, whose receipt came first.
        receipt_path.write_bytes(earlier_content)
        shutil.rmtree(network.directory / "gateways/1")
        descriptor = network.descriptor | {"gateways": network.descriptor["gateways"][:1]}
        (network.directory / "network.json").write_text(json.dumps(descriptor))
    for path in network.directory.glob("validators/*/chain.log"):
        os.truncate(path, find_commit_vote_end(path.read_bytes(), record_count=5))

    result = network.run_command("audit", "--json")
    assert result.returncode == 2 or json.loads(result.stdout)["record_count"] == 5, "the audit lacks the last receipt"
    network.assert_launch()
    assert network.read_values() == list(range(5))
    network.assert_command("audit")


@pytest.mark.parametrize("backup_size", [None, FILE_HEADER_BYTES], ids=["old", "empty"])
def test_export_ignores_detected_rollback(start_network, backup_size):
    """Two logs have the votes for the last commit, the third voter's is an old copy, and validator 3 is down."""
    network = start_network()
    network.inject_fault("crash", validators=[3])
    network.save_values(range(5))
    paths = [network.directory / f"validators/{index}/chain.log" for index in range(3)]
    backup = paths[0].read_bytes()[:backup_size]
    network.save_values(range(5, 15))
    network.kill_nodes()
    shutil.rmtree(network.directory / "gateways")
    paths[0].write_bytes(backup)
    for path in paths[1:]:
        os.truncate(path, find_commit_vote_end(path.read_bytes(), record_count=15))

    result = network.run_command("audit", "--json")
    assert result.returncode == 2 or json.loads(result.stdout)["record_count"] == 15


def test_export_after_down_under_load_lacks_receipts(network):
    """The gateway exits before the supervisor has its last confirmation, and the only proof is lost."""
    receipts = network.save_values(range(6))
    network.stop_nodes()
    history_path = network.directory / "history.json"
    history = json.loads(history_path.read_text())
    history["confirmed_blocks"] = [block for block in history["confirmed_blocks"] if block["record_count"] < 6]
    history_path.write_text(json.dumps(history))
    for name in ("gateways", "validators/0"):
        shutil.rmtree(network.directory / name)
    for path in network.directory.glob("validators/*/chain.log"):
        os.truncate(path, find_commit_vote_end(path.read_bytes(), record_count=6))

    result = network.run_command("audit", "--json")
    assert result.returncode == 2 or json.loads(result.stdout)["record_count"] == len(receipts)


def test_kill_after_rollback_and_wipe_loses_records(start_network, create_network):
    """Five logs keep the shards, and three of them are of validators that were hostile."""
    network, copies = start_network(validator_count=13), [create_network(name) for name in ("running", "killed")]
    network.end_fault(network.inject_fault("hostile", validators=[0, 1, 2], behaviors=["lie_to_clients"]))
    network.inject_fault("crash", validators=[9, 10, 11, 12])
    network.save_values(range(60))
    network.inject_fault("crash", validators=[3], disk="rollback")
    network.inject_fault("crash", validators=[4, 5, 6], disk="wipe")
    shutil.copytree(network.directory, copies[0].directory, ignore=shutil.ignore_patterns("*partial"))
    network.kill_nodes()
    shutil.copytree(network.directory, copies[1].directory)
    for source in (network, *copies):
        shutil.rmtree(source.directory / "gateways")
        target = network if source is network else create_network(f"{source.directory.name}-restored")
        target.assert_launch(*(() if source is network else ("--from", source.directory)))
        assert target.read_values() == list(range(60))
        target.stop_nodes()


def test_audit_reads_height_of_copy(network, create_network):
    network.save_values(range(3))
    network.kill_nodes()
    copy = create_network("copy")
    copy.start_nodes("--from", network.directory, "--port", network.get_url().rpartition(":")[2])
    require_setup(copy.get_url() == network.get_url(), "the copy has another gateway port")
    copy.save_values(range(5))
    network.assert_command("audit")


def install_diverged_directory(network, create_network, node_path, stop_network):
    network.save_values(range(5))
    network.stop_nodes()
    copy = create_network("copy")
    copy.start_nodes("--from", network.directory)
    copy.save_values(range(100, 160))
    copy.stop_nodes()
    network.start_nodes()
    network.save_values(range(5, 10))
    stop_network()
    shutil.rmtree(network.directory / node_path)
    shutil.copytree(copy.directory / node_path, network.directory / node_path)


def test_diverged_log_after_clean_stop_ends_network(network, create_network):
    install_diverged_directory(network, create_network, "validators/0", network.stop_nodes)
    assert "has another history" in network.launch_nodes().stderr, "the foreign log was not refused"


@pytest.mark.parametrize("node_path", ["gateways/0", "validators/0"])
def test_diverged_log_after_kill_ends_network(network, create_network, node_path):
    install_diverged_directory(network, create_network, node_path, network.kill_nodes)

    assert "has another history" in network.launch_nodes().stderr
    shutil.rmtree(network.directory / node_path)
    network.assert_launch()
    assert network.read_values() == list(range(10))
