"""Starts, attaches or connects to a network, and controls its faults."""

import os
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from http import HTTPStatus
from pathlib import Path
from typing import Any, Literal, Self, TypedDict, Unpack, cast
from urllib.parse import urlencode

from wildgate._control import ControlClient
from wildgate._gateway_address import check_gateway_address
from wildgate._http import Endpoint
from wildgate._process import Supervisor, run_command
from wildgate._retry import DEFAULT_TIMEOUT_S, Deadline
from wildgate.client import Client
from wildgate.descriptor import NetworkDescriptor, read_descriptor, read_running_descriptor
from wildgate.errors import ApiError, UnconfirmedFaultError, WildgateError
from wildgate.faults import FaultOptions, FaultRecord, FaultType
from wildgate.findings import Finding


class NetworkOptions(TypedDict, total=False):
    """The options of `wildgate up` with the same names. `scenario` is a file or a preset.

    `from_snapshot` and `from_dir` are `--from`: a file from `save_snapshot`, or the directory of a stopped network.
    """

    scenario: str | Path | None
    validators: int | None
    hostile: int | None
    seed: int | None
    beacon_mode: Literal["periodic", "on_demand"] | None
    allow_forced_draws: bool | None
    retain: str | None
    from_snapshot: str | Path | None
    from_dir: str | Path | None


def format_arguments(options: NetworkOptions) -> Iterator[str]:
    for name, value in options.items():
        if name not in NetworkOptions.__annotations__:
            raise TypeError(f"{name!r} is not a network option; expected one of {list(NetworkOptions.__annotations__)}")
        flag = "--from" if name.startswith("from_") else "--" + name.replace("_", "-")
        if value is not None and value is not False:
            yield flag if value is True else f"{flag}={value}"


def is_inside_run() -> bool:
    return bool(os.environ.get("WILDGATE_URL") and os.environ.get("WILDGATE_DATA_DIR"))


def has_enclosing_network() -> bool:
    return is_inside_run() or bool(os.environ.get("WILDGATE_CONTROL_URL"))


def follow_majority(descriptor: NetworkDescriptor) -> None:
    """A machine that is cut off does not know that another has adopted the gateway."""
    control = ControlClient(descriptor)
    current = control.select_majority()
    descriptor["gateway_url"], descriptor["gateway_urls"] = current["gateway_url"], current.get("gateway_urls", [])
    descriptor["control_url"] = control.url


class Network:
    """A running network. Use `start`, `attach` or `connect`, as a context manager or with `close`."""

    def __init__(self, descriptor: NetworkDescriptor, data_dir: Path | None) -> None:
        self._data_dir = data_dir
        self._gateway_url = descriptor["gateway_url"]
        self._initial_descriptor = descriptor
        instance_id = descriptor.get("instance_id")
        write_token = descriptor.get("write_token") or os.environ.get("WILDGATE_WRITE_TOKEN")
        urls = descriptor.get("gateway_urls", [])
        # If the first gateway's port is mapped, the other addresses are not reachable either.
        gateway_urls = urls if self._gateway_url in urls else []
        self.client = Client(self._gateway_url, token=write_token, instance_id=instance_id, gateway_urls=gateway_urls)
        self._control = ControlClient(descriptor)
        self._resources = ExitStack()

    @classmethod
    def start(
        cls,
        *,
        data_dir: str | Path | None = None,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        **options: Unpack[NetworkOptions],
    ) -> Self:
        """Starts a network that ends with `close` or with this process, whichever comes first.

        Without `data_dir`, its data is in a temporary directory that is removed when it ends.
        """
        with ExitStack() as resources:
            supervisor = Supervisor(
                [f"--data-dir={data_dir}" if data_dir else "--temporary", *format_arguments(options)]
            )
            resources.callback(supervisor.stop)
            descriptor = supervisor.wait_until_ready(timeout_s)
            network = cls(descriptor, Path(data_dir or descriptor["data_dir"]).absolute())
            network._resources = resources.pop_all()
            return network

    @classmethod
    def attach(cls, data_dir: str | Path | None = None) -> Self:
        """Attaches to the network in `data_dir`, `WILDGATE_DATA_DIR` or `.wildgate`, and never stops it."""
        path = Path(data_dir or os.environ.get("WILDGATE_DATA_DIR") or ".wildgate").absolute()
        descriptor = read_running_descriptor(path)
        # A supervisor that was killed, or that runs on another machine, has not updated the file.
        if len(descriptor["machines"]) > 1:
            follow_majority(descriptor)
        elif (path / "settings.json").exists():
            ControlClient(descriptor).select_machine()
        return cls(descriptor, path)

    @classmethod
    def connect(
        cls,
        control_url: str | None = None,
        token: str | None = None,
        gateway_url: str | None = None,
        *,
        timeout_s: float = DEFAULT_TIMEOUT_S,
    ) -> Self:
        """Connects to a network with no shared directory, waiting for it to start, and never stops it.

        `gateway_url` is the gateway's address if its port is published under another number.
        The defaults are `WILDGATE_CONTROL_URL`, `WILDGATE_CONTROL_TOKEN` and `WILDGATE_URL`.
        """
        control_url = control_url or os.environ.get("WILDGATE_CONTROL_URL")
        token = token or os.environ.get("WILDGATE_CONTROL_TOKEN")
        if not control_url or not token:
            raise WildgateError("pass control_url and token, or set WILDGATE_CONTROL_URL and WILDGATE_CONTROL_TOKEN")
        with closing(Endpoint(control_url, token, None)) as control:
            descriptor = control.get_json("/v1/descriptor", Deadline(timeout_s))
        if len(descriptor["machines"]) > 1:
            follow_majority(descriptor)
        # Inside `wildgate run`, the variable names the gateway of that run.
        if gateway_url := gateway_url or (None if is_inside_run() else os.environ.get("WILDGATE_URL")):
            descriptor["gateway_url"] = gateway_url.rstrip("/")
        check_gateway_address(descriptor)
        return cls(descriptor, None)

    @classmethod
    def attach_or_start(cls, **options: Unpack[NetworkOptions]) -> Self:
        """The network of the enclosing `wildgate run` or of `WILDGATE_CONTROL_URL`, or else a new one."""
        if is_inside_run():
            return cls.attach()
        return cls.connect() if has_enclosing_network() else cls.start(**options)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self.client.close()
        self._resources.close()

    @property
    def data_dir(self) -> Path:
        if self._data_dir is None:
            raise WildgateError(f"the network at {self._control.url} has no data directory on this machine")
        return self._data_dir

    def __str__(self) -> str:
        return f"seed {self._initial_descriptor['seed']}, {len(self._initial_descriptor['validators'])} validators"

    def read_descriptor(self) -> NetworkDescriptor:
        if self._data_dir is None:
            return cast(
                NetworkDescriptor,
                self._control.request_json("GET", "/v1/descriptor") | {"gateway_url": self._gateway_url},
            )
        return read_descriptor(self._data_dir)

    def _change_faults(self, method: str, path: str, body: object = None) -> Any:
        change = self._control.change_faults(method, path, body)
        if hosts := change.get("unreachable_machines"):
            raise UnconfirmedFaultError(change.get("id"), hosts)
        return change

    def start_fault(self, fault_type: FaultType, **options: Unpack[FaultOptions]) -> int:
        """Returns the fault's id once it is in force. Raises `UnconfirmedFaultError` if a machine may lack it."""
        return int(self._change_faults("POST", "/v1/faults", {"type": fault_type, **options})["id"])

    def end_fault(self, fault_id: int) -> None:
        """Does nothing if the fault has already ended."""
        try:
            self._change_faults("DELETE", f"/v1/faults/{fault_id}")
        except ApiError as error:
            if error.status != HTTPStatus.NOT_FOUND:
                raise

    def heal_faults(self) -> None:
        """Ends all faults and cancels the scheduled ones."""
        self._change_faults("DELETE", "/v1/faults")

    @contextmanager
    def inject_fault(self, fault_type: FaultType, **options: Unpack[FaultOptions]) -> Iterator[None]:
        """Keeps a fault in force for the duration of a `with` block."""
        try:
            fault_id = self.start_fault(fault_type, **options)
        except UnconfirmedFaultError as error:
            with suppress(UnconfirmedFaultError):
                self.end_fault(cast(int, error.fault_id))
            raise
        try:
            yield
        finally:
            self.end_fault(fault_id)

    def list_faults(self, since_unix_ms: float | None = None) -> list[FaultRecord]:
        """The faults in force, and those that ended at or after `since_unix_ms`."""
        if since_unix_ms is None:
            return list(self._control.request_json("GET", "/v1/faults")["faults"])
        records = self._control.request_json("GET", "/v1/timeline")["faults"]
        return [record for record in records if (record["end_unix_ms"] or since_unix_ms) >= since_unix_ms]

    def list_findings(self, key: str | None = None) -> list[Finding]:
        """The app's proven defects so far: all, or those on a record `key`, where a trailing `*` matches a prefix.

        Raises `WildgateError` instead of returning none if a request could not be checked.
        """
        return self._list_findings("findings", key)

    def list_suspected_findings(self, key: str | None = None) -> list[Finding]:
        """Like `list_findings`, for the findings that depend on their `open_fact`."""
        return self._list_findings("suspected_findings", key)

    def _list_findings(self, field: str, key: str | None) -> list[Finding]:
        query = "" if key is None else "?" + urlencode({"key": key})
        response = self._control.request_json("GET", f"/v1/findings{query}")
        unchecked_count = response["unchecked_request_count"]
        if key is not None:
            unchecked_count -= response.get("unattributed_request_count", 0)
        if not response[field] and unchecked_count:
            raise WildgateError(f"the findings are inconclusive: unchecked_request_count is {unchecked_count}")
        return list(response[field])

    def report_test(self, name: str, keys: Iterable[str], duration_s: float, *, is_failed: bool = False) -> str | None:
        """Names a test that has ended beside the requests and findings on its `keys`, where `*` ends a prefix.

        For a failed test, returns the seed and its faults and findings. The pytest plugin calls this.
        """
        body = {"name": name, "keys": list(keys), "duration_ms": round(duration_s * 1000), "is_failed": is_failed}
        return cast(str | None, self._control.request_json("POST", "/v1/tests", body)["diagnostics"])

    def advance_round(self) -> int:
        """Releases the next round of a network with `beacon_mode="on_demand"`, and returns it."""
        return int(self._control.request_json("POST", "/v1/rounds")["round"])

    def force_draw(self, key: str, outcome: Sequence[int]) -> None:
        """Gives `outcome` to the next draw on `key`, if its parameters permit it. Needs `allow_forced_draws`."""
        self._control.request_json("POST", "/v1/forced-draws", {"key": key, "outcome": list(outcome)})

    def export_log(self, path: str | Path) -> None:
        run_command("export", Path(path).absolute(), "--data-dir", self.data_dir)

    def save_snapshot(self, path: str | Path) -> None:
        """Writes one file with every record that is confirmed by now, for `start(from_snapshot=path)`."""
        run_command("snapshot", Path(path).absolute(), "--data-dir", self.data_dir)

    def audit_log(self) -> None:
        """Raises `WildgateError`, with the findings, unless the network has kept every promise."""
        run_command("audit", "--data-dir", self.data_dir)
