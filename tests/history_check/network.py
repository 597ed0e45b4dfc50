"""Reaches a network through its data directory: HTTP requests, faults, launch and SIGKILL."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

CONNECTION_ERRORS = (OSError, http.client.HTTPException)
# The status of an attempt that got no response.
NO_RESPONSE = 0
# Above the 30 s after which a gateway answers 504.
REQUEST_TIMEOUT_S = 40.0
POLL_INTERVAL_S = 0.05


@dataclass(frozen=True)
class Node:
    role: str
    """The name of the node's list in network.json."""
    index: int

    def __str__(self) -> str:
        return f"{self.role}/{self.index}"


def wait_until(is_done: Callable[[], object], timeout_s: float) -> bool:
    deadline = time.monotonic() + timeout_s
    while not is_done():
        if time.monotonic() > deadline:
            return False
        time.sleep(POLL_INTERVAL_S)
    return True


def is_process_running(pid: int) -> bool:
    """The main thread can be a zombie while other threads still hold the sockets and locks."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return False
    return "State:\tZ" not in status or "Threads:\t1\n" not in status


class Network:
    is_auditable_when_stopped = True

    def __init__(self, binary: str, data_directory: Path, cores: str | None = None) -> None:
        self.binary, self.data_directory = binary, data_directory
        self.launch_prefix = ["taskset", "--cpu-list", cores] if cores else []
        # Cleared while the supervisor is down, when other programs may bind its ports.
        self.has_addresses = threading.Event()
        self.has_addresses.set()
        self.cached_descriptor: tuple[int, Any] = (0, None)

    def read_descriptor(self) -> Any:
        path = self.data_directory / "network.json"
        if (modified_ns := path.stat().st_mtime_ns) != self.cached_descriptor[0]:
            self.cached_descriptor = (modified_ns, json.loads(path.read_bytes()))
        return self.cached_descriptor[1]

    def list_nodes(self, role: str) -> Any:
        # network.json is unreadable during a restart, which changes no index.
        with contextlib.suppress(OSError):
            self.read_descriptor()
        return self.cached_descriptor[1][role]

    def list_gateways(self) -> list[Node]:
        return [Node("gateways", gateway["index"]) for gateway in self.list_nodes("gateways")]

    def list_validators(self, *, is_hostile: bool) -> list[int]:
        validators = self.list_nodes("validators")
        return [validator["index"] for validator in validators if bool(validator["behaviors"]) == is_hostile]

    def list_honest_nodes(self) -> list[Node]:
        return [*self.list_gateways(), *(Node("validators", index) for index in self.list_validators(is_hostile=False))]

    def log_step(self, step: str) -> None:
        sys.stderr.write(f"{time.strftime('%X')} {self.data_directory}: {step}\n")

    def run_command(self, *arguments: str) -> "subprocess.CompletedProcess[str]":
        self.log_step(f"running `wildgate {arguments[0]}`")
        prefix = self.launch_prefix if arguments[0] == "up" else []
        command = [*prefix, self.binary, *arguments, "--data-dir", str(self.data_directory)]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def launch(self, *options: str) -> None:
        result = self.run_command("up", "--detach", *options)
        if result.returncode:
            raise RuntimeError(f"`wildgate up` exited with code {result.returncode}: {result.stderr}")
        self.read_descriptor()
        self.has_addresses.set()

    def stop(self) -> None:
        self.run_command("down")

    def kill_processes(self) -> None:
        """Sends SIGKILL to every process, and deletes the gateways' data."""
        self.has_addresses.clear()
        self.send_sigkill(self.read_descriptor())
        self.delete_gateway_data()

    def send_sigkill(self, descriptor: Any) -> None:
        nodes = [node for role in ("validators", "gateways", "operators") for node in descriptor[role]]
        pids = [descriptor["supervisor_pid"], *(node["pid"] for node in nodes if node["pid"])]
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not any(map(is_process_running, pids)), REQUEST_TIMEOUT_S)

    def delete_gateway_data(self) -> None:
        for gateway in self.list_nodes("gateways"):
            shutil.rmtree(gateway["data_dir"])

    def signal_gateways(self, indexes: list[int], signal_number: int) -> None:
        def list_pids() -> list[int]:
            return [gateway["pid"] for gateway in self.read_state()["gateways"] if gateway["index"] in indexes]

        wait_until(lambda: all(list_pids()), REQUEST_TIMEOUT_S)
        for pid in list_pids():
            os.kill(pid, signal_number)

    @contextlib.contextmanager
    def connect(self, node: Node | None, timeout_s: float) -> Iterator[http.client.HTTPConnection]:
        """Connects to `node`, or to the control API if it is None or a machine."""
        if not self.has_addresses.wait(timeout_s):
            raise ConnectionError("the network is down")
        descriptor = self.read_descriptor()
        entry = descriptor[node.role][node.index] if node else descriptor
        url = entry.get("url") or entry["control_url"]
        with contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc, timeout=timeout_s)) as connection:
            yield connection

    def fetch_path(self, node: Node, path: str, timeout_s: float = REQUEST_TIMEOUT_S) -> tuple[int, bytes]:
        return self.send_request(node, "GET", path, None, {}, timeout_s)

    def post_records(
        self, gateway: Node, body: bytes, key: str | None, age_s: float | None, timeout_s: float, *, allow_late: bool
    ) -> tuple[int, bytes]:
        headers = {"Idempotency-Key": key} if key else {}
        if key and age_s is not None:
            headers["Wildgate-Retry-Age"] = str(int(age_s * 1000))
        if token := self.cached_descriptor[1].get("write_token"):
            headers["Authorization"] = f"Bearer {token}"
        path = "/v1/records?allow_late=true" if allow_late else "/v1/records"
        return self.send_request(gateway, "POST", path, body, headers, timeout_s)

    def start_fault(self, fault: Any) -> Any:
        """Returns the fault's id once it is in force."""
        return json.loads(self.call_control_api("POST", "/v1/faults", json.dumps(fault).encode()))["id"]

    def read_state(self) -> Any:
        return json.loads(self.call_control_api("GET", "/v1/network", None))

    def get_fault(self, fault_id: Any) -> Any:
        faults = json.loads(self.call_control_api("GET", "/v1/faults", None))["faults"]
        return next(fault for fault in faults if fault["id"] == fault_id)

    def get_request_count(self, fault_id: Any) -> int:
        """Returns the count of requests that a fault in force has selected."""
        return int(self.get_fault(fault_id)["request_count"])

    def end_fault(self, fault_id: Any) -> None:
        self.call_control_api("DELETE", f"/v1/faults/{fault_id}", None)

    def call_control_api(self, method: str, path: str, body: bytes | None) -> bytes:
        status, response = self.send_control_request(None, method, path, body)
        if not 200 <= status < 300:
            raise RuntimeError(f"{method} {path} with body {body!r} returned status {status}: {response!r}")
        return response

    def send_control_request(
        self, machine: Node | None, method: str, path: str, body: bytes | None, timeout_s: float = REQUEST_TIMEOUT_S
    ) -> tuple[int, bytes]:
        headers = {"Authorization": f"Bearer {self.cached_descriptor[1]['control_token']}"}
        return self.send_request(machine, method, path, body, headers, timeout_s)

    def send_request(
        self, node: Node | None, method: str, path: str, body: bytes | None, headers: dict[str, str], timeout_s: float
    ) -> tuple[int, bytes]:
        try:
            with self.connect(node, timeout_s) as connection:
                connection.request(method, path, body, {"Content-Type": "application/json", **headers})
                response = connection.getresponse()
                return response.status, response.read()
        except CONNECTION_ERRORS as error:
            return NO_RESPONSE, repr(error).encode()
