"""File systems that fill up, fail or lose power."""

import contextlib
import errno
import fcntl
import os
import shutil
import struct
import subprocess

from harness.conditions import repeat_in_background, require_setup, wait_until
from harness.namespaces import require_private_namespaces
from harness.processes import run_process, run_tool, start_process

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


def mount_file_system(stack, mount_point, *arguments):
    require_private_namespaces()
    mount_point.mkdir(exist_ok=True)
    run_tool("mount", *arguments, mount_point)
    stack.callback(run_process, "umount", "--lazy", mount_point)
    return mount_point


def mount_tmpfs(stack, mount_point, size):
    return mount_file_system(stack, mount_point, "-t", "tmpfs", "-o", f"size={size}", "tmpfs")


def mount_fuse(stack, mount_point, *command):
    require_private_namespaces()
    mount_point.mkdir()
    stack.enter_context(start_process(*command, "-f", mount_point, stderr=subprocess.DEVNULL))
    stack.callback(run_process, "umount", "--lazy", mount_point)
    require_setup(wait_until(mount_point.is_mount, 10), f"{command[0]} did not mount {mount_point}")
    return mount_point


@contextlib.contextmanager
def fill_disk(mount_point):
    """Keeps the file system at `mount_point` full until the block ends."""
    require_setup(mount_point.is_mount(), f"{mount_point} is no mount point")

    def append_zeros():
        try:
            while file.write(bytes(65_536)):
                pass
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise

    with (mount_point / "filler").open("ab", buffering=0) as file, repeat_in_background(append_zeros, 0.01):
        require_setup(wait_until(lambda: shutil.disk_usage(mount_point).free == 0, 20), f"{mount_point} is not full")
        yield
    (mount_point / "filler").unlink()


class Ext4Image:
    def __init__(self, stack, path, size, *mkfs_options):
        self.path = path
        run_tool("mkfs.ext4", "-q", "-b", 4096, "-E", "lazy_itable_init=0", *mkfs_options, path, size)
        self.mount_point = mount_file_system(stack, path.with_suffix(""), "-o", "loop", path)

    def remount_image(self):
        """Empties the page cache of the file system, as a reboot does."""
        is_unmounted = wait_until(lambda: run_process("umount", self.mount_point).returncode == 0, 30)
        require_setup(is_unmounted, f"{self.mount_point} is busy")
        run_tool("mount", "-o", "loop", self.path, self.mount_point)

    def discard_unsynced_writes(self):
        """Shuts the file system down without flushing its journal, as a power loss does."""
        require_setup(self.mount_point.is_mount(), f"{self.mount_point} is no mount point")
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
