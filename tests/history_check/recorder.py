"""Runs writers, readers and faults against a network, and saves the history and an export.

This half uses only the standard library.
"""

import contextlib
import functools
import os
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import sizes
from combined_faults import CombinedFaultInjector
from export_series import ExportSeries
from faults import PROGRESS_TIMEOUT_S, FaultInjector
from history import (
    COPY_DIRECTORY_PREFIX,
    EXPORT_FILE_NAME,
    FORMAT_VERSION,
    HISTORY_FILE_NAME,
    HistoryWriter,
    read_json_lines,
)
from key_probes import retry_old_requests
from network import Network, wait_until
from readers import FailoverReader, Reader
from snapshots import Snapshot, SnapshotSeries, list_inherited_events, select_retries
from writers import Request, VariedWriters, Writers

# What every reader must advance within each timeout, unless it reaches the end of the log.
MIN_READ_POSITION_COUNT = 10_000


@dataclass(frozen=True)
class Workload:
    seed: int
    rate: int
    fault_duration_s: float
    passive_duration_s: float | None = None
    """If set, the recorder injects no faults and offers load for this long."""
    beacon_mode: str = "periodic"
    """Applies only to a new network."""
    retry_window_s: int | None = None
    """If set, a new network removes all history that is older than this window."""
    has_relays: bool = False
    """If set, a new network has relays, and the hostile validators also have `faulty_relay`."""
    schedule: str = "single"
    """`single`, `combined`, `machines`, or `restart` for only a SIGKILL of all processes."""
    gateway_count: int = 2
    snapshot_count: int = 0
    """How many of the snapshots that are taken throughout are restored. With 0, none is taken."""
    retain_mib: int | None = None
    """With `retry_window_s`: the size of a new network, which then removes only as much as this size requires."""
    epoch_length: int | None = None
    """By default it follows from the seed."""
    is_restored: bool = False
    """If set, a new network starts from the snapshot of an idle one."""


def record_new_network(
    network: Network, workload: Workload, validator_count: int, hostile_count: int, output_directory: Path
) -> None:
    output_directory.mkdir(parents=True, exist_ok=True)
    scenario_path = output_directory / "scenario.toml"
    # Short epochs put many leaders in one run; long ones leave more certificates deferred.
    epoch_length = workload.epoch_length or (32 if workload.seed % 2 else 8)
    retain_mib = workload.retain_mib or 16 + 4 * validator_count
    retention = f'retain = "{retain_mib}MiB"\nretry_window = "{workload.retry_window_s}s"\n'
    scenario_path.write_text(
        f"{retention if workload.retry_window_s else ''}"
        f"seed = {workload.seed}\nvalidators = {validator_count}\nhostile = {hostile_count}\n"
        f"gateways = {workload.gateway_count}\nepoch_length = {epoch_length}\n"
        f'beacon_period = "1s"\nbeacon_mode = "{workload.beacon_mode}"\n'
        # A segment then has about 50 heights, so the faults meet seals, and wiped nodes join from checkpoints.
        f'[tuning]\nsegment_size = "{64 * validator_count}KiB"\n'
        f"{'relays = true' if workload.has_relays else ''}\n"
    )
    options = ["--scenario", str(scenario_path)]
    network.launch(
        *(["--from", create_snapshot(network.binary, output_directory, options)] if workload.is_restored else options)
    )
    try:
        if workload.retry_window_s and not workload.retain_mib:
            # It counts toward the size, so the supervisor removes whatever it may.
            (network.data_directory / "logs" / "padding").write_bytes(os.urandom(retain_mib << 20))
        recorder = Recorder(network, workload, output_directory, is_owner=True)
        recorder.record_history()
    finally:
        network.stop()
    for snapshot in recorder.snapshots.sample:
        record_copy(recorder, snapshot)


def create_snapshot(binary: str, output_directory: Path, options: list[str]) -> str:
    """Returns the path of the snapshot of a new network on this machine."""
    network, path = Network(binary, output_directory / "original"), str(output_directory / "original.snapshot")
    network.launch(*options)
    try:
        network.run_command("snapshot", path).check_returncode()
    finally:
        network.stop()
    return path


def record_copy(original: "Recorder", snapshot: Snapshot) -> None:
    """Restores `snapshot`, and records a history that starts with what the original's clients knew before it."""
    assert isinstance(original.writers, VariedWriters)
    original_events = list(read_json_lines(original.output_directory / HISTORY_FILE_NAME))
    events = list_inherited_events(original_events, snapshot)
    if original.workload.beacon_mode == "on_demand":
        # The copy must not repeat the rounds that the original has published since the snapshot either.
        events += [event for event in original_events if event["type"] == "public_round"]
    output_directory = original.output_directory / f"{COPY_DIRECTORY_PREFIX}{snapshot.path.stem}"
    network = Network(original.network.binary, output_directory / "network")
    network.launch_prefix = original.network.launch_prefix
    workload = replace(original.workload, seed=original.workload.seed + 1, schedule="restart", snapshot_count=0)
    downtime_s = time.monotonic() - snapshot.end
    network.launch("--from", str(snapshot.path))
    try:
        recorder = Recorder(network, workload, output_directory, is_owner=True)
        recorder.writers.run_id = original.writers.run_id
        recorder.writers.request_count = original.writers.request_count
        if recorder.exports and original.exports:
            recorder.exports.export_network()
            recorder.exports.add_removed_history(original.exports)
        events.append({"type": "restart", "nodes": list(map(str, network.list_honest_nodes())), "end": snapshot.start})
        recorder.record_history(events, select_retries(original.writers, events, downtime_s))
    finally:
        network.stop()


class Recorder:
    def __init__(self, network: Network, workload: Workload, output_directory: Path, *, is_owner: bool) -> None:
        """`is_owner` means that nothing else writes to the network, and that the recorder may kill and stop it."""
        self.network, self.workload, self.output_directory = network, workload, output_directory
        self.is_owner = is_owner
        output_directory.mkdir(parents=True, exist_ok=True)
        self.history = HistoryWriter(output_directory / HISTORY_FILE_NAME)
        writers_type = Writers if workload.schedule == "single" and not workload.snapshot_count else VariedWriters
        self.writers = writers_type(network, self.history, workload.seed, workload.rate)
        self.exports = ExportSeries(network, output_directory / EXPORT_FILE_NAME) if workload.retry_window_s else None
        self.snapshots = SnapshotSeries(network, self.history, output_directory, workload.seed, workload.snapshot_count)

    def record_history(self, inherited_events: Iterable[Any] = (), retries: Iterable[Request] = ()) -> None:
        with contextlib.closing(self.history):
            self.history.append_event(
                "header",
                format_version=FORMAT_VERSION,
                network_id=self.network.read_descriptor()["network_id"],
                run_id=self.writers.run_id,
                is_owner=self.is_owner,
                retry_window_s=self.workload.retry_window_s,
            )
            for event in inherited_events:
                self.history.append_event(event["type"], **event)
            self.run_clients(retries)
            if self.workload.retain_mib:
                wait_until(lambda: sizes.sample_size(self.network, self.history), PROGRESS_TIMEOUT_S)
            hostile_nodes = [f"validators/{index}" for index in self.network.list_validators(is_hostile=True)]
            if self.is_owner and self.network.is_auditable_when_stopped:
                self.network.stop()
            audit = self.network.run_command("export", str(self.output_directory / EXPORT_FILE_NAME))
            if self.exports and audit.returncode == 0:
                self.exports.join_exports()
            fields = {"audit_code": audit.returncode, "audit_output": audit.stdout + audit.stderr}
            self.history.append_event("footer", hostile_nodes=hostile_nodes, **fields)

    def create_injector(self) -> FaultInjector:
        injector_type = FaultInjector if self.workload.schedule == "single" else CombinedFaultInjector
        if self.workload.schedule == "machines":
            # Imported late, because it needs the harness of the regression tests.
            from machine_faults import MachineFaultInjector

            injector_type = MachineFaultInjector
        workload = self.workload
        injector = injector_type(self.network, self.history, self.writers, workload.seed, workload.fault_duration_s)
        injector.fixed_behaviors += ["faulty_relay"] * workload.has_relays
        return injector

    def run_clients(self, retries: Iterable[Request]) -> None:
        network, history, writers = self.network, self.history, self.writers
        readers = [Reader(network, history, writers, gateway) for gateway in [*network.list_gateways(), None]]
        tasks = [task for r in readers for task in (r.follow_pages, r.follow_stream, r.sample_routes)]
        failover_reader = FailoverReader(network, history, writers)
        tasks += [failover_reader.follow_stream, failover_reader.sample_routes, failover_reader.sample_operators]
        injector = self.create_injector() if self.workload.passive_duration_s is None else None
        tasks += [injector.restart_probe.poll_nodes] if injector else []
        tasks += [self.exports.export_periodically] if self.exports else []
        tasks += [functools.partial(sizes.sample_periodically, network, history)] * bool(self.workload.retain_mib)
        load_tasks = [writers.offer_load] + [self.snapshots.take_periodically] * bool(self.workload.snapshot_count)
        if window_s := self.workload.retry_window_s:
            load_tasks.append(functools.partial(retry_old_requests, writers, window_s, self.workload.seed))
        is_load_stopped, is_reading_stopped = threading.Event(), threading.Event()
        for request in retries:
            writers.submit_request(request)
        with ThreadPoolExecutor(len(tasks) + len(load_tasks)) as executor:
            futures = [executor.submit(task, is_reading_stopped) for task in tasks]
            load_futures = [executor.submit(task, is_load_stopped) for task in load_tasks]
            try:
                if injector is None:
                    time.sleep(self.workload.passive_duration_s or 0)
                elif self.workload.schedule == "restart":
                    injector.wait_for_gateways()
                    injector.kill_and_resume()
                else:
                    injector.run_schedule(can_kill_network=self.is_owner)
                is_load_stopped.set()
                for future in load_futures:
                    future.result()
                network.log_step("waiting for the last writes and reads")
                wait_for_completion(history, writers, readers)
            finally:
                is_load_stopped.set()
                is_reading_stopped.set()
                writers.close()
        for future in futures:
            future.result()


def wait_for_completion(history: HistoryWriter, writers: Writers, readers: list[Reader]) -> None:
    """Waits until every write is resolved, every draw is ready, and every reader is at the end of the log."""
    for request in list(writers.saved_requests):
        writers.submit_request(request)
    is_resolved = wait_until(writers.is_idle, PROGRESS_TIMEOUT_S)

    def list_remaining_counts() -> list[int]:
        cursors = [
            (position, writers.end_position) for r in readers for position in (r.page_position, r.stream_position)
        ]
        cursors += [(reader.draw_position, writers.draw_end_position) for reader in readers]
        return [max(end_position - position, 0) for position, end_position in cursors]

    counts = wait_for_readers(list_remaining_counts, PROGRESS_TIMEOUT_S)
    detail = f"the readers of pages, streams and draws stalled {counts} positions before the end"
    history.append_event("completion", is_resolved=is_resolved, is_read=not any(counts), detail=detail)


def wait_for_readers(list_remaining_counts: Callable[[], list[int]], timeout_s: float) -> list[int]:
    """Returns the remaining counts once all are 0, or once any one reader has stalled for `timeout_s`.

    A reader may be minutes behind on a loaded machine, so the timeout is per step and not for the whole log.
    """

    def has_advanced() -> bool:
        pairs = zip(list_remaining_counts(), counts, strict=True)
        return all(count <= max(previous - MIN_READ_POSITION_COUNT, 0) for count, previous in pairs)

    while any(counts := list_remaining_counts()):
        if not wait_until(has_advanced, timeout_s):
            break
    return counts
