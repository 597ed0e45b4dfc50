"""Disks that fail, fill up, lose power or hold damaged or foreign files."""

import contextlib
import json
import os
import random
import shutil
import struct
import time
from pathlib import Path

import pytest

from harness.conditions import SetupError, repeat_in_background, require_setup, wait_until
from harness.disks import Ext4Image, fill_disk, mount_file_system, mount_tmpfs
from harness.processes import run_process, run_tool, start_process
from harness.records import build_bet


@pytest.mark.needs("root", "mkfs.ext4", "chattr", "losetup")
def test_failed_fsync_then_heal_loses_records(stack, tmp_path, start_network):
    """The loop device fails its writes while its image is immutable, and never loses a write that it confirmed."""
    backing = Ext4Image(stack, tmp_path / "backing.img", "1200M")
    # With the journal on another device, a write error does not make the file system read-only.
    run_tool("mke2fs", "-q", "-b", 4096, "-O", "journal_dev", tmp_path / "journal.img", "32M")
    journal_device = run_tool("losetup", "--find", "--show", tmp_path / "journal.img").strip()
    stack.callback(run_tool, "losetup", "--detach", journal_device)
    disk = Ext4Image(stack, backing.mount_point / "disk.img", "1G", "-J", f"device={journal_device}")
    network, confirmed, failure_count = start_network("seed = 1", directory=disk.mount_point / "network"), {}, 0

    def write_record():
        data = os.urandom(5_000).hex()
        status, receipt = network.write_records([build_bet(data)], timeout_s=3)
        if status == 200:
            confirmed[receipt["first_position"]] = data
        time.sleep(random.uniform(0, 0.03))

    with repeat_in_background(write_record, thread_count=4):
        for _ in range(5):
            time.sleep(1.5)
            run_process("sync", "-f", disk.mount_point)
            run_tool("chattr", "+i", disk.path)
            time.sleep(0.7)
            run_tool("chattr", "-i", disk.path)
            failure_count += sum(node["process"] == "failed" for node in network.get_state()["validators"])
            network.require_command("heal")
            network.require_command("status", "--wait", "40s")
        time.sleep(3)
    require_setup(failure_count, "no validator stopped on EIO")
    network.stop_nodes()
    disk.remount_image()

    network.assert_launch()
    assert confirmed.items() <= dict(enumerate(network.read_values())).items()
    for path in network.directory.glob("logs/validator*"):
        assert "the log is corrupt" not in path.read_text(errors="replace")


@pytest.mark.needs("root", "strace")
def test_transient_read_error_hides_shards(tmp_path, start_network):
    network = start_network("seed = 1", validator_count=10)
    # A validator reads the last 48 KiB of its log from memory.
    expected = [os.urandom(40_000).hex() for _ in range(20)]
    network.save_values(expected)
    network.inject_fault("gateway_crash", disk="wipe")
    trace_path, status_path = tmp_path / "strace.log", Path(f"/proc/{network.get_pid('validators', 9)}/status")
    command = ["strace", "-f", "-qq", "-o", trace_path, "-e", "trace=pread64", "-e", "inject=pread64:error=EIO"]
    for validator in network.descriptor["validators"][1:]:
        command += ["-p", validator["pid"], "-P", f"{validator['data_dir']}/chain.log"]
    with start_process(*command) as tracer:
        is_attached = wait_until(lambda: f"TracerPid:\t{tracer.pid}\n" in status_path.read_text(), 10)
        require_setup(is_attached, "strace did not attach")
        network.read_values(role="validators", timeout_s=2)
    require_setup("(INJECTED)" in trace_path.read_text(errors="replace"), "no pread64 of chain.log failed")

    network.heal_faults()
    network.wait_for_recovery(60)
    assert network.read_values() == expected


def find_first_block_with_records(log_bytes, min_shard_size):
    """Returns the offset of the body of the block frame that precedes the first large data frame."""
    file_header_size, frame_header_size, block_kind, data_kind = 52, 14, 1, 2
    offset, body_offsets = file_header_size, {}
    while log_bytes[offset]:
        kind, _, body_size = struct.unpack_from("<BBI", log_bytes, offset)
        body_offsets[kind] = offset + frame_header_size
        if kind == data_kind and body_size > min_shard_size:
            return body_offsets[block_kind]
        offset += frame_header_size + body_size
    raise SetupError("the log has no record")


def test_damaged_block_is_never_repaired(start_network):
    network, expected = start_network("seed = 1"), [os.urandom(10_000).hex() for _ in range(20)]
    network.save_values(expected)
    with (network.directory / "validators/0/chain.log").open("r+b", buffering=0) as file:
        log_bytes = file.read()
        offset = find_first_block_with_records(log_bytes, 10_000) + 50
        os.pwrite(file.fileno(), bytes([log_bytes[offset] ^ 1]), offset)

    def serves_records():
        network.heal_faults()
        return network.read_values(role="validators") == expected

    assert wait_until(serves_records, 40, 1), network.read_values(role="validators")


def test_damaged_block_not_refetched(network):
    expected = list(range(100))
    network.save_values(expected)
    time.sleep(2)
    with (network.directory / "gateways/0/chain.log").open("r+b") as file:
        os.pwrite(file.fileno(), bytes(4096), 8192)

    def serves_records():
        network.heal_faults()
        return network.read_values() == expected

    assert wait_until(serves_records, 30), network.read_values()


def test_deleted_log_keeps_voting(start_network):
    network = start_network("seed = 1")
    for index in range(2):
        shutil.rmtree(network.directory / f"validators/{index}")
        for value in range(20 * index, 20 * index + 20):
            network.save_values([value])
            time.sleep(0.5)
        network.heal_faults()
        network.require_command("status", "--wait", "40s")
    network.stop_nodes()

    network.assert_launch()
    assert network.read_values() == list(range(40))


def test_copied_validator_log_loses_shards(start_network):
    """A validator may refuse another's log. If it reports recovery, it must have its own shards."""
    network = start_network("seed = 1\ndata_shards = 4\nepoch_length = 8", validator_count=10)
    network.wait_for_height(network.save_values(range(20))[-1]["height"], "validators", range(10))
    for index in range(7):
        network.inject_fault("crash", validators=[index, 9])
        shutil.rmtree(network.directory / f"validators/{index}")
        shutil.copytree(network.directory / "validators/9", network.directory / f"validators/{index}")
        if network.heal_faults().status >= 300 or not network.wait_for_recovery(20):
            break
        time.sleep(2)
    time.sleep(10)

    network.restart_gateway(disk="wipe")
    network.wait_for_recovery(30)
    assert network.read_values() == list(range(20))


def test_exchanged_directories_are_refused_with_one_data_shard(network):
    network.save_values(range(5))
    network.stop_nodes()

    def exchange_directories():
        for source, target in [("0", "old"), ("1", "0"), ("old", "1")]:
            (network.directory / "validators" / source).rename(network.directory / "validators" / target)

    exchange_directories()
    assert "is that of validator" in network.launch_nodes().stderr
    exchange_directories()
    network.assert_launch()
    assert network.read_values() == list(range(5))


def test_gateway_log_in_validator_loses_shards(start_network):
    network = start_network("epoch_length = 8")
    network.save_values(range(5))
    for index in range(4):
        network.stop_nodes()
        shutil.copy(network.directory / "gateways/0/chain.log", network.directory / f"validators/{index}")
        network.assert_launch()
        require_setup(network.wait_for_recovery(90), f"validator {index} is pending")
    network.stop_nodes()
    network.assert_command("audit")


def test_restart_during_repair_keeps_foreign_shards(start_network):
    """Only the first and largest batch is sampled, and the log is cut where its repair is complete."""
    network = start_network("epoch_length = 8")
    network.save_values([os.urandom(20_000).hex(), *range(20)])
    network.stop_nodes()
    log_path = Path(shutil.copy(network.directory / "gateways/0/chain.log", network.directory / "validators/0"))
    offset = log_path.stat().st_size
    network.start_nodes()
    require_setup(network.wait_for_recovery(90), "validator 0 is pending")
    network.stop_nodes()
    content, body_size = log_path.read_bytes(), 0
    while body_size < 20_000:
        body_size = struct.unpack_from("<I", content, offset + 2)[0]
        offset += 14 + body_size
    os.truncate(log_path, offset)

    network.start_nodes()

    def count_repairs():
        return network.get_state()["validators"][0]["report"]["counters"].get("heights_repaired", 0)

    assert wait_until(lambda: count_repairs() >= 20, 60)


def test_overwritten_log_keeps_voting(tmp_path, start_network):
    network = start_network("epoch_length = 8")
    network.stop_nodes()
    shutil.copytree(network.directory / "validators", tmp_path / "backup")
    network.start_nodes()
    network.save_values(range(20))
    for index in (0, 1):
        shutil.copy(tmp_path / f"backup/{index}/chain.log", network.directory / f"validators/{index}")

        def has_restarted(index=index):
            return network.get_state()["validators"][index]["pid"] not in (None, network.get_pid("validators", index))

        assert wait_until(has_restarted, 30)
        require_setup(network.wait_for_recovery(90), f"validator {index} is pending")
    network.stop_nodes()
    network.assert_launch()
    assert network.read_values() == list(range(20))


def test_diverged_gateway_log_hangs(network, create_network):
    """A gateway rebuilds the log of a diverged copy, or `status` names the file."""
    network.save_records([build_bet("common")], "common")
    network.stop_nodes()
    copy = create_network("copy")
    shutil.copytree(network.directory, copy.directory)
    copy.start_nodes()
    copy.save_records([build_bet("copy")], "copy")
    time.sleep(1)
    copy.stop_nodes()
    network.start_nodes()
    network.save_records([build_bet("original")], "original")
    network.inject_fault("gateway_crash")
    shutil.copy(copy.directory / "gateways/0/chain.log", network.directory / "gateways/0/chain.log")
    network.heal_faults()

    def has_rebuilt_or_refused():
        return network.read_values() == ["common", "original"] or "chain.log" in network.require_command("status")

    assert wait_until(has_rebuilt_or_refused, 45), network.call_node("/readyz")


@pytest.mark.parametrize("offset", [65, 1], ids=["operator_index", "format_version"])
def test_damaged_evidence_accuses_honest_node(network, offset):
    network.inject_fault("beacon_equivocation", operators=[1])
    paths = wait_until(lambda: list(network.directory.glob("validators/*/evidence.bin")), 60)
    path = require_setup(paths, "no validator stored evidence")[0]
    network.stop_nodes()
    content = bytearray(path.read_bytes())
    require_setup(content[65] == 1, f"evidence.bin has no operator index at offset 65: {content.hex()}")
    content[offset] ^= 1
    path.write_bytes(content)

    network.assert_launch()
    evidence = network.get_json("/v1/evidence", role="validators", index=int(path.parent.name))["evidence"]
    assert {entry.get("operator") for entry in evidence} <= {1}


@contextlib.contextmanager
def launch_until_power_loss(disk, network):
    with start_process(*network.build_command("up", "--json", "--validators", 7)) as launcher:
        yield launcher
        disk.discard_unsynced_writes()
        launcher.kill()
    disk.remount_image()


@pytest.mark.needs("root", "mkfs.ext4")
def test_power_loss_empties_json_files(stack, tmp_path, create_network):
    disk = Ext4Image(stack, tmp_path / "disk.img", "200M")
    network = create_network(disk.mount_point / "network")
    with launch_until_power_loss(disk, network) as launcher:
        network.descriptor = json.loads(launcher.stdout.readline())
        network.save_records()
    url = network.get_url()

    network.assert_command("audit")
    network.assert_launch()
    assert network.get_url() == url


@pytest.mark.needs("root", "mkfs.ext4")
def test_power_loss_empties_json_files_of_first_launch(stack, tmp_path, create_network):
    disk = Ext4Image(stack, tmp_path / "disk.img", "200M")
    for index in range(5):
        network = create_network(disk.mount_point / f"network-{index}")
        with launch_until_power_loss(disk, network):
            require_setup(wait_until((network.directory / "supervisor.pid").exists, 30, 0), "no supervisor started")
        network.assert_launch("--validators", 7)
        network.stop_nodes()


@pytest.mark.needs("root")
def test_failed_fault_fires_later(stack, tmp_path, start_network):
    mount_point = mount_tmpfs(stack, tmp_path / "disk", "16m")
    network = start_network(directory=mount_point / "network")
    network.save_records()
    with fill_disk(mount_point):
        result = network.run_command("fault", "crash", "--validators", 1, "--disk", "wipe")
    time.sleep(3)

    is_wiped = not (network.directory / "validators/1/chain.log").exists()
    assert is_wiped == (result.returncode == 0), result.stderr


def move_gateway_to_tmpfs(stack, network, size):
    network.inject_fault("gateway_crash", gateways=[0])
    mount_tmpfs(stack, network.directory / "gateways/0", size)
    stack.callback(network.stop_nodes)
    network.require_command("heal")
    network.require_command("status", "--wait", "30s")


def fill_gateway_disk(stack, network):
    stack.enter_context(fill_disk(network.directory / "gateways/0"))
    records = [build_bet(os.urandom(300_000).hex())]
    require_setup(wait_until(lambda: network.write_records(records).status == 503, 30), "no write was refused")


@pytest.mark.needs("root")
def test_disk_error_names_process_link(stack, network):
    move_gateway_to_tmpfs(stack, network, "16m")
    fill_gateway_disk(stack, network)
    directory = str(network.directory / "gateways/0")
    assert wait_until(lambda: directory in str(network.write_records().body), 30), network.write_records()
    assert wait_until(lambda: directory in str(network.get_state()["pending"]), 30), network.get_state()["pending"]


@pytest.mark.needs("root")
def test_full_disk_refuses_saved_retry(stack, network):
    move_gateway_to_tmpfs(stack, network, "16m")
    receipt = network.save_records(key="bet-1")
    time.sleep(1)
    fill_gateway_disk(stack, network)

    deadline = time.monotonic() + 100
    while time.monotonic() < deadline:
        assert network.write_records(key="bet-1") == (200, receipt)
        time.sleep(0.2)


@pytest.mark.needs("root")
@pytest.mark.parametrize("deleted_pattern", [None, "chain.log", "idempotency.index", "*"])
def test_restart_on_full_disk_refuses_reads(stack, network, deleted_pattern):
    """The stored index has the first key, and lacks the second."""

    def write_value(value):
        return network.write_records([build_bet(value)], f"bet-{value}")

    move_gateway_to_tmpfs(stack, network, "16m")
    directory = network.directory / "gateways/0"
    receipts = [write_value(0).require_body()]
    time.sleep(1)
    index_bytes = (directory / "idempotency.index").read_bytes()
    receipts.append(write_value(1).require_body())
    expected = [(200, receipt) for receipt in receipts]
    fault_id = network.inject_fault("gateway_crash")
    (directory / "idempotency.index").write_bytes(index_bytes)
    if deleted_pattern:
        for path in directory.glob(deleted_pattern):
            path.unlink()
    else:
        # The rest of the last page could otherwise hold the fence.
        os.truncate(directory / "chain.log", 1024)

    with fill_disk(directory):
        network.end_fault(fault_id)
        assert wait_until(lambda: network.read_values() == [0, 1], 30), network.read_values()
        assert wait_until(lambda: "No space left" in str(network.call_node("/readyz").body), 30)
        for _ in range(30):
            assert [write_value(0), write_value(1)] == expected
            assert network.write_records([build_bet(9)], "bet-1").status == 422
            assert write_value(2).status == 503
            time.sleep(0.1)

    assert wait_until(lambda: write_value(2).status == 200, 30), write_value(2)
    assert [write_value(0), write_value(1)] == expected
    network.restart_gateway()
    network.wait_for_gateway()
    assert [write_value(0), write_value(1)] == expected
    assert network.read_values() == [0, 1, 2]


@pytest.mark.needs("root")
def test_launch_waits_on_full_gateway_disk(stack, network):
    network.stop_nodes()
    directory = mount_tmpfs(stack, network.directory / "gateways/0", "1m")
    with fill_disk(directory):
        error = network.launch_nodes().stderr
    assert "gateway 0 failed at start-up" in error
    assert "No space left" in error


@pytest.mark.needs("root")
def test_brief_full_disk_delays_resume(stack, network):
    """Each fetch takes 0.5 s or more, so fetching the 1,500 blocks one by one exceeds the timeout."""
    move_gateway_to_tmpfs(stack, network, "64m")
    directory, log_path = network.directory / "gateways/0", network.directory / "logs/gateway-0.log"
    receipts = {f"bet-{index}": network.save_records(key=f"bet-{index}") for index in range(1500)}
    fault_id = network.inject_fault("gateway_crash")
    os.truncate(directory / "chain.log", 4096)
    os.truncate(directory / "idempotency.index", 64)
    delay_fault_id = network.inject_fault("delay", validators="all", delay="500ms")
    with fill_disk(directory):
        network.end_fault(fault_id)
        require_setup(wait_until(lambda: "new writes are refused" in log_path.read_text(), 60), "indexing did not fail")

    assert wait_until(lambda: network.call_node("/readyz").status == 200, 30), network.call_node("/readyz")
    network.end_fault(delay_fault_id)
    assert {key: network.save_records(key=key) for key in receipts} == receipts


@pytest.mark.needs("root")
@pytest.mark.parametrize(("role", "fault_type"), [("gateways", "gateway_crash"), ("validators", "crash")])
def test_wipe_of_mount_point_fails_node(stack, network, role, fault_type):
    network.save_values([0])
    network.stop_nodes()
    directory = network.directory / role / "0"
    mount_file_system(stack, directory, "--bind", directory)
    stack.callback(network.stop_nodes)
    network.start_nodes()

    fault_id = network.inject_fault(fault_type, disk="wipe", **{role: [0]})
    assert list(directory.iterdir()) == []
    network.call_control(f"/v1/faults/{fault_id}", method="DELETE")
    assert wait_until(lambda: network.read_values(role=role) == [0], 30), network.get_state()["pending"]


@contextlib.contextmanager
def start_gateway_without_directory_space(stack, network, free_inode_count=0):
    """A full ext4 refuses `mkdir`. A tmpfs does so only if it has no free inode."""
    fault_id = network.inject_fault("gateway_crash", disk="wipe")
    mount_point = mount_tmpfs(stack, network.directory / "gateways", "16m")
    stack.callback(network.stop_nodes)
    run_tool("mount", "-o", f"remount,nr_inodes={1 + free_inode_count}", mount_point)
    network.call_control(f"/v1/faults/{fault_id}", method="DELETE")
    require_setup(wait_until(lambda: "No space left" in str(network.get_state()["pending"]), 30), "no ENOSPC")
    yield
    run_tool("mount", "-o", "remount,nr_inodes=1000", mount_point)


@pytest.mark.needs("root")
@pytest.mark.parametrize("free_inode_count", [0, 1])
def test_gateway_without_directory_space_stays_failed(stack, network, free_inode_count):
    receipt = network.save_records(key="bet-1")
    with start_gateway_without_directory_space(stack, network, free_inode_count):
        time.sleep(2)
    assert wait_until(lambda: network.write_records(key="bet-1") == (200, receipt), 30), network.get_state()["pending"]


@pytest.mark.needs("root")
@pytest.mark.open_bug("the gateway answers no read")
def test_gateway_without_directory_space_refuses_reads(stack, network):
    network.save_values([0])
    with start_gateway_without_directory_space(stack, network):
        assert wait_until(lambda: network.read_values() == [0], 10), "the gateway answers no read"


@pytest.mark.needs("root")
def test_emptied_gateway_with_full_disk_leaves_draw_pending(stack, start_network):
    network = start_network('gateways = 2\nbeacon_period = "1s"')
    stall_id = network.inject_fault("beacon_stall")
    position = network.save_draw("hand")
    last_round = network.get_draw(position)["round"] + 12
    require_setup(wait_until(lambda: network.get_status(index=1)["next_draw_round"] > last_round, 90), "no progress")
    network.require_command("findings")
    crash_id = network.inject_fault("gateway_crash", gateways=[1])
    network.inject_fault("gateway_crash", gateways=[0])
    with fill_disk(mount_tmpfs(stack, network.directory / "gateways/1", "1m")):
        network.end_fault(crash_id)
        network.end_fault(stall_id)
        assert network.get_draw(position, wait_s=40, role="validators")["status"] == "ready", "the draw is pending"


@pytest.mark.needs("root")
def test_full_disk_during_draw_leaves_draw_pending(stack, tmp_path, start_network):
    def get_readiness_status():
        return network.call_node("/readyz", index=2).status

    def exhaust_log_space():
        network.write_records([build_bet(os.urandom(300_000).hex())], index=2)
        return get_readiness_status() == 503

    network = start_network('gateways = 3\nbeacon_period = "1s"')
    network.require_command("down")
    gateway_directory = network.directory / "gateways/2"
    run_tool("cp", "-a", gateway_directory, tmp_path / "copy")
    run_tool("cp", "-aT", tmp_path / "copy", mount_tmpfs(stack, gateway_directory, "64m"))
    stack.callback(network.stop_nodes)
    network.start_nodes()
    stall_id = network.inject_fault("beacon_stall")
    with fill_disk(gateway_directory):
        require_setup(wait_until(exhaust_log_space, 90), "gateway 2 is ready on a full disk")
        position = network.save_draw("hand")
        last_round = network.get_draw(position)["round"] + 12
        require_setup(wait_until(lambda: network.get_status()["next_draw_round"] > last_round, 90), "no progress")
    require_setup(wait_until(lambda: get_readiness_status() == 200, 90), "gateway 2 is not ready")

    network.inject_fault("gateway_crash", gateways=[0, 1])
    network.end_fault(stall_id)
    assert network.get_draw(position, wait_s=30, role="validators")["status"] == "ready", "the draw is pending"


@pytest.mark.parametrize(("role", "fault_type"), [("gateways", "gateway_crash"), ("validators", "crash")])
def test_directory_deleted_during_start_stays_failed(network, role, fault_type):
    """A FIFO blocks the new process in its read of the genesis, before it enters its directory."""

    def open_fifo():
        with contextlib.suppress(OSError):
            return os.open(genesis_path, os.O_WRONLY | os.O_NONBLOCK)

    network.save_values([0])
    genesis_path = network.directory / "genesis.json"
    saved_path = genesis_path.rename(network.directory / "genesis.saved")
    os.mkfifo(genesis_path)
    network.inject_fault(fault_type, duration="1s", **{role: [0]})
    descriptor = require_setup(wait_until(open_fifo, 30), "no process opened genesis.json")
    os.set_blocking(descriptor, True)
    with os.fdopen(descriptor, "wb") as fifo:
        saved_path.rename(genesis_path)
        shutil.rmtree(network.directory / role / "0")
        fifo.write(genesis_path.read_bytes())

    assert wait_until(lambda: network.read_values(role=role) == [0], 30), network.get_state()["pending"]


@pytest.mark.needs("root")
def test_full_disk_replays_log_per_read(stack, start_network):
    network = start_network("gateways = 2")
    move_gateway_to_tmpfs(stack, network, "260m")
    for _ in range(50):
        network.save_records([build_bet(os.urandom(500_000).hex()) for _ in range(8)])
    time.sleep(2)
    fill_gateway_disk(stack, network)
    positions = [network.save_records([build_bet(value)], index=1)["first_position"] for value in range(200)]
    time.sleep(2)

    deadline, missing_positions = time.monotonic() + 5, set(positions)
    while missing_positions:
        status, page = network.call_node(f"/v1/records?from={min(missing_positions)}", timeout_s=5)
        assert status == 200, page
        assert time.monotonic() <= deadline, f"{len(missing_positions)} records took over 5 s"
        missing_positions -= {record["position"] for record in page["records"]}


@pytest.mark.needs("root")
@pytest.mark.parametrize("is_deleted", [True, False])
def test_full_disk_reopens_shorter_log(stack, network, is_deleted):
    """The gateway's log fills its disk, and is deleted or damaged in its first block before the disk is enlarged."""
    move_gateway_to_tmpfs(stack, network, "8m")
    is_full = wait_until(
        lambda: "No space left" in str(network.write_records([build_bet(os.urandom(250_000).hex())])), 60
    )
    require_setup(is_full, "the gateway did not report its full disk")
    log_path = network.directory / "gateways/0/chain.log"
    if is_deleted:
        log_path.unlink()
    else:
        with log_path.open("r+b") as file:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 80)[0] ^ 1]), 80)
    run_tool("mount", "-o", "remount,size=256m", log_path.parent)

    assert wait_until(
        lambda: network.write_records().status == network.call_node("/v1/records?limit=1").status == 200, 30
    )


def test_extended_index_is_reopened_without_retry(network):
    """The append for a later write must detect the change, since no lookup reads the file."""
    path = network.directory / "gateways/0/idempotency.index"
    receipt = network.save_records(key="bet-1")
    os.truncate(path, 1 << 20)
    assert wait_until(lambda: network.write_records().status == 200 and path.stat().st_size < 1 << 20, 60, 0.2)
    assert wait_until(lambda: network.write_records(key="bet-1") == (200, receipt), 60)
