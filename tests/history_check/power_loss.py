"""A network whose disk loses its unsynced writes whenever all processes are killed. It needs root."""

import contextlib
from pathlib import Path
from typing import Any

from isolation import disks, namespaces
from network import Network

# The image is sparse.
IMAGE_SIZE = "16G"


def mount_image(stack: contextlib.ExitStack, mount_point: Path) -> Any:
    image = disks.Ext4Image(stack, mount_point.with_suffix(".image"), IMAGE_SIZE, "-N", 50_000)
    (mount_point / "lost+found").rmdir()
    return image


class PowerLossNetwork(Network):
    def __init__(self, stack: contextlib.ExitStack, binary: str, data_directory: Path, cores: str | None) -> None:
        """Moves the calling thread, and the threads that it starts, to a private mount namespace."""
        super().__init__(binary, data_directory / "data", cores)
        data_directory.parent.mkdir(parents=True, exist_ok=True)
        stack.enter_context(namespaces.enter_private_namespaces())
        self.image = mount_image(stack, data_directory)
        self.power_loss_count = 0

    def kill_processes(self) -> None:
        """Every second call keeps what the gateways have synced."""
        self.has_addresses.clear()
        descriptor = self.read_descriptor()
        self.image.discard_unsynced_writes()
        self.send_sigkill(descriptor)
        self.image.remount_image()
        self.power_loss_count += 1
        if self.power_loss_count % 2:
            self.delete_gateway_data()
