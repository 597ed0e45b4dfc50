"""Raw copies of data directories."""

import contextlib
import json
import math
import os
import shutil
import struct
from pathlib import Path

from harness.processes import run_tool


def list_files(network, pattern="*"):
    return sorted(path for path in network.directory.rglob(pattern) if path.is_file())


def copy_file(path, source, target):
    output_path = target.directory / path.relative_to(source.directory)
    output_path.parent.mkdir(parents=True, exist_ok=True)
    with contextlib.suppress(FileNotFoundError):
        shutil.copy(path, output_path)


def copy_files(source, target, pattern="*", wait_for_log=None):
    """Copies the files that match `pattern` in alphabetical order, and calls `wait_for_log` before each log."""
    for path in list_files(source, pattern):
        if wait_for_log and path.name == "chain.log":
            wait_for_log(path)
        copy_file(path, source, target)


def read_logs(network):
    return {path: path.read_bytes() for path in list_files(network, "chain.log")}


def assert_launch_is_refused(network, expected_text, *options):
    """The launch must fail with `expected_text`, and change no log."""
    logs = read_logs(network)
    result = network.launch_nodes(*options)
    assert result.returncode == 1, "the launch was not refused"
    assert expected_text in result.stderr
    assert read_logs(network) == logs, "the refused launch changed a log"


def write_liveness_file(directory, thread_id, boot_id=None):
    """As a launch of release 0.4.0 in `directory` did. The kernel clears `thread_id` at its exit."""
    path = directory / "liveness.bin"
    path.touch()
    seconds, _, nanoseconds = run_tool("stat", "--format=%.9W", path).strip().partition(".")
    creation_time = None
    if seconds.isdigit() and int(seconds):
        creation_time = {"secs_since_epoch": int(seconds), "nanos_since_epoch": int(nanoseconds)}
    record = {
        "boot_id": boot_id or Path("/proc/sys/kernel/random/boot_id").read_text(),
        "genesis_identity": {"change_time": divmod((directory / "genesis.json").stat().st_ctime_ns, 10**9)},
        "own_identity": {"inode": path.stat().st_ino, "creation_time": creation_time},
    }
    path.write_bytes(struct.pack("=I", thread_id) + json.dumps(record).encode())


def damage_bodies(path):
    """Inverts every byte after the slots of a segment's file, and keeps its size and modification time."""
    first_height, last_height = map(int, path.stem.split("-"))
    height_count = last_height - first_height + 1
    offset = 16 * (height_count if path.suffix == ".data" else 1 + math.ceil(height_count / 32))
    content, status = path.read_bytes(), path.stat()
    path.write_bytes(content[:offset] + bytes(byte ^ 255 for byte in content[offset:]))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
