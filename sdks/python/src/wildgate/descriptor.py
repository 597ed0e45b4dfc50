"""`network.json`: how clients find a running network."""

from pathlib import Path
from typing import NotRequired, TypedDict, cast

from wildgate._json import parse_json
from wildgate.errors import WildgateError
from wildgate.faults import Behavior


class NodeDescriptor(TypedDict):
    index: int
    url: str
    pid: int | None


class ValidatorDescriptor(NodeDescriptor):
    behaviors: list[Behavior]


class MachineDescriptor(TypedDict):
    host: str
    control_url: str


class NetworkDescriptor(TypedDict):
    network_id: str
    instance_id: NotRequired[str]
    directory_inode: NotRequired[str | None]
    directory_device: NotRequired[str | None]
    seed: int
    beacon_lag: int
    supervisor_pid: int
    control_url: str
    control_token: str
    dashboard_url: str
    gateway_url: str
    gateway_urls: NotRequired[list[str]]
    write_token: NotRequired[str | None]
    gateways: list[NodeDescriptor]
    validators: list[ValidatorDescriptor]
    operators: list[NodeDescriptor]
    machines: list[MachineDescriptor]


def read_descriptor(data_dir: Path) -> NetworkDescriptor:
    path = data_dir / "network.json"
    try:
        return cast(NetworkDescriptor, parse_json(path.read_bytes()))
    except FileNotFoundError:
        raise WildgateError(f"{path} does not exist; start a network with `wildgate up`") from None


def read_running_descriptor(data_dir: Path) -> NetworkDescriptor:
    """Refuses a directory whose URLs may be those of another network."""
    descriptor = read_descriptor(data_dir)
    # The directory that `wildgate init` writes for clients has no settings and no supervisor.
    if not (data_dir / "settings.json").exists():
        return descriptor
    if not descriptor["supervisor_pid"] and len(descriptor["machines"]) == 1:
        raise WildgateError(f"the network in {data_dir} is stopped; start it with `wildgate up`")
    inode, device, metadata = descriptor.get("directory_inode"), descriptor.get("directory_device"), data_dir.stat()
    if inode not in (None, str(metadata.st_ino)) or device not in (None, str(metadata.st_dev)):
        raise WildgateError(
            f"{data_dir} is a copy of a running network's directory; restore it with `wildgate up --from`"
        )
    return descriptor
