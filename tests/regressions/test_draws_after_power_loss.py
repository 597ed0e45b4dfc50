"""A power loss changes no draw's `late` flag."""

import os
import signal
import time

import pytest

from harness.clocks import advance_clock, build_clock_environment, set_clock_offset
from harness.conditions import require_setup, wait_until
from harness.disks import Ext4Image
from harness.draws import assert_timely_draw, block_writes, wait_for_public_round
from harness.processes import send_signal, start_process
from harness.records import build_draw

pytestmark = pytest.mark.needs("root", "mkfs.ext4")


@pytest.fixture
def disk(stack, tmp_path):
    return Ext4Image(stack, tmp_path / "disk.img", "64M")


def cut_power(disk, network):
    disk.discard_unsynced_writes()
    network.kill_nodes()
    disk.remount_image()


@pytest.mark.parametrize("has_failed_write", [False, True])
def test_power_loss_forgets_published_round(tmp_path, disk, start_network, has_failed_write):
    """The chain lacks the round, and the clock returns to the time before it. A failed write stands for a slow one."""
    clock_path = tmp_path / "clock"
    set_clock_offset(clock_path, 0)
    environment = build_clock_environment(clock_path)
    network = start_network('beacon_period = "10m"', directory=disk.mount_point / "network", environment=environment)
    network.inject_fault("crash", validators="all")
    with block_writes(network, range(3) if has_failed_write else []):
        advance_clock(network, clock_path, 600)
        if has_failed_write:
            is_public = wait_until(lambda: network.call_node("/public/2", role="operators").status == 200, 3)
            assert not is_public, "no operator has stored a public round"
    wait_for_public_round(network, 2)
    cut_power(disk, network)
    set_clock_offset(clock_path, 0)
    network.start_nodes()
    position = network.save_records([build_draw("known", 2)], query="?allow_late=true")["first_position"]
    assert wait_until(lambda: network.get_draw(position)["late"], 30), "a draw on a known value is not late"


def test_power_loss_forgets_clock_reading(disk, start_network):
    """No operator receives the commit's time, and the network resumes after the draw's round."""
    network = start_network('beacon_period = "1s"', directory=disk.mount_point / "network")
    send_signal([network.get_pid("operators", index) for index in range(3)], signal.SIGSTOP)
    receipt = network.save_records([build_draw("timely", network.get_status()["next_draw_round"] + 10)])
    # Nothing waits for the fsync of `clocks.bin`, and the kernel's writeback starts after 30 s.
    time.sleep(5)
    cut_power(disk, network)
    time.sleep(10)
    network.start_nodes()
    assert_timely_draw(network, receipt)


@pytest.mark.needs("root", "strace")
def test_node_directories_are_not_synced(tmp_path, create_network):
    trace_path, network = tmp_path / "trace", create_network()
    tracer = ["strace", "--follow-forks", "--seccomp-bpf", "--decode-fds=path", "--trace=fsync", "-o", trace_path]
    with start_process(*tracer, *network.build_command("up", "--validators", 4)):
        require_setup(wait_until((network.directory / "network.json").exists, 60), "no launch")
        network.read_descriptor()
        network.save_draw("first")
        paths = [network.directory / role for role in ("gateways", "operators")]
        is_synced = wait_until(lambda: all(f"<{path}>" in trace_path.read_text() for path in paths), 20)
        network.stop_nodes()
    assert is_synced, "a role's directory has no fsync"
    assert "</proc/" not in trace_path.read_text()


@pytest.mark.needs("root", "setpriv")
@pytest.mark.parametrize("role", ["operators", "gateways"])
def test_unreadable_parent_fails_directory_sync(create_network, public_directory, role):
    prefix = ("setpriv", "--reuid=61003", "--regid=61003", "--clear-groups")
    network = create_network(public_directory / "network", binary=public_directory / "wildgate", prefix=prefix)
    network.start_nodes("--validators", 4)
    network.stop_nodes()
    link, target = network.directory / role / "0", public_directory / "volume/node"
    target.parent.mkdir()
    target.parent.chmod(0o711)
    link.rename(target)
    link.symlink_to(target)
    os.lchown(link, 61003, 61003)

    network.start_nodes()
    require_setup(network.get_draw(network.save_draw("first"), wait_s=30)["status"] == "ready", "the draw is pending")
    logs = "".join(path.read_text() for path in network.directory.glob("logs/*.log"))
    assert [line for line in logs.splitlines() if "Permission denied" in line] == []
