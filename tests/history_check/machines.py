"""A network on machines that run `wildgate join`, each with its own namespace and disk. It needs root and `nft`."""

import contextlib
import random
import shutil
import signal
import time
from pathlib import Path
from typing import Any

from faults import PROGRESS_TIMEOUT_S
from isolation import fleet, namespaces, processes
from network import NO_RESPONSE, POLL_INTERVAL_S, REQUEST_TIMEOUT_S, Network, Node
from power_loss import mount_image


class MachineNetwork(Network):
    is_auditable_when_stopped = False

    def __init__(self, stack: contextlib.ExitStack, binary: str, data_directory: Path, machine_count: int) -> None:
        """Moves the calling thread, and the threads that it starts, to a private network namespace."""
        super().__init__(binary, data_directory)
        data_directory.parent.mkdir(parents=True, exist_ok=True)
        stack.enter_context(namespaces.enter_private_namespaces())
        fleet.BINARY = binary
        self.fleet = fleet.Fleet.create_with_namespaces(stack, data_directory.parent, machine_count)
        self.machines = [Node("machines", index) for index in range(machine_count)]
        self.images = [mount_image(stack, self.fleet.get_machine_directory(index)) for index in range(machine_count)]
        self.joins: dict[Node, Any] = {}
        # The machines that get no control request.
        self.failed_machines: set[Node] = set()

    def launch(self, *options: str) -> None:
        """Without options, it only starts the machines again."""
        for machine in self.machines:
            self.start_machine(machine)
        if options:
            launch = self.fleet.start_launch("up", len(self.machines), "--data-dir", self.data_directory, *options)
            launch.read_network()
            hosts = [machine["host"] for machine in self.read_descriptor()["machines"]]
            if hosts != [host.address for host in self.fleet.hosts]:
                raise RuntimeError(f"the machines are ordered {hosts}; expected the order of their addresses")

    def kill_processes(self) -> None:
        for machine in self.machines:
            self.signal_machine(machine, signal.SIGSTOP)
        for machine in self.machines:
            self.kill_machine(machine)

    def start_machine(self, machine: Node) -> None:
        self.joins[machine] = self.fleet.join_machine(machine.index)

    def kill_machine(self, machine: Node) -> None:
        """Loses the unsynced writes, as a power loss does."""
        self.signal_machine(machine, signal.SIGSTOP)
        self.images[machine.index].discard_unsynced_writes()
        self.joins[machine].kill_processes()
        self.images[machine.index].remount_image()

    def delete_directory(self, machine: Node) -> None:
        for path in self.fleet.get_machine_directory(machine.index).iterdir():
            if path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink()

    def signal_machine(self, machine: Node, signal_number: int) -> None:
        processes.send_signal(self.joins[machine].list_pids(), signal_number)

    def set_partition(self, isolated_machines: list[Node], *, is_one_way: bool = False) -> None:
        """Drops the packets from `isolated_machines` to the others and, unless `is_one_way`, those in return."""
        for machine in self.machines:
            is_isolated = machine in isolated_machines
            peers = [peer for peer in self.machines if (peer in isolated_machines) != is_isolated]
            hosts = [self.fleet.hosts[peer.index] for peer in peers if not (is_isolated and is_one_way)]
            self.fleet.hosts[machine.index].drop_packets(hosts)

    def find_machine(self, node: Node) -> Node:
        url = self.list_nodes(node.role)[node.index]["url"]
        return next(machine for machine in self.machines if f"//{self.fleet.hosts[machine.index].address}:" in url)

    def has_rounds_on_demand(self) -> bool:
        return bool(self.read_state()["scenario"].get("beacon_mode") == "on_demand")

    def list_machine_nodes(self, machine: Node) -> list[Node]:
        address, roles = f"//{self.fleet.hosts[machine.index].address}:", ("gateways", "validators")
        return [Node(role, node["index"]) for role in roles for node in self.list_nodes(role) if address in node["url"]]

    def send_control_request(
        self, machine: Node | None, method: str, path: str, body: bytes | None, timeout_s: float = REQUEST_TIMEOUT_S
    ) -> tuple[int, bytes]:
        """Without a `machine`, repeats the request on random machines until one has a controller."""
        if machine:
            return super().send_control_request(machine, method, path, body, timeout_s)
        path += f"?request_id={random.getrandbits(31)}" * (method != "GET")
        deadline = time.monotonic() + PROGRESS_TIMEOUT_S
        while True:
            machine = random.choice([other for other in self.machines if other not in self.failed_machines])
            status, response = super().send_control_request(machine, method, path, body, timeout_s)
            if status not in (NO_RESPONSE, 503, 504) or time.monotonic() > deadline:
                return status, response
            time.sleep(POLL_INTERVAL_S)
