"""Runs writers, readers and faults against a network, and saves the history and an export.

This half uses only the standard library.
"""

import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from export_series import ExportSeries
from faults import PROGRESS_TIMEOUT_S, FaultInjector
from history import EXPORT_FILE_NAME, FORMAT_VERSION, HISTORY_FILE_NAME, HistoryWriter
from network import Network, wait_until
from readers import Reader
from writers import Writers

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


def record_new_network(
    network: Network, workload: Workload, validator_count: int, hostile_count: int, output_directory: Path
) -> None:
    output_directory.mkdir(parents=True, exist_ok=True)
    scenario_path = output_directory / "scenario.toml"
    # Short epochs put many leaders in one run; long ones leave more certificates deferred.
    epoch_length = 32 if workload.seed % 2 else 8
    retain_mib = 16 + 4 * validator_count
    retention = f'retain = "{retain_mib}MiB"\nretry_window = "{workload.retry_window_s}s"\n'
    scenario_path.write_text(
        f"{retention if workload.retry_window_s else ''}"
        f"seed = {workload.seed}\nvalidators = {validator_count}\nhostile = {hostile_count}\n"
        f'gateways = 2\nepoch_length = {epoch_length}\nbeacon_period = "1s"\nbeacon_mode = "{workload.beacon_mode}"\n'
        # A segment then has about 50 heights, so the faults meet seals, and wiped nodes join from checkpoints.
        f'[tuning]\nsegment_size = "{64 * validator_count}KiB"\n'
        f"{'relays = true' if workload.has_relays else ''}\n"
    )
    network.launch("--scenario", str(scenario_path))
    try:
        if workload.retry_window_s:
            # It counts toward the size, so the supervisor removes whatever it may.
            (network.data_directory / "padding").write_bytes(os.urandom(retain_mib << 20))
        record_history(network, workload, output_directory, is_owner=True)
    finally:
        network.run_command("down")


def record_history(network: Network, workload: Workload, output_directory: Path, *, is_owner: bool) -> None:
    """`is_owner` means that nothing else writes to the network, and that the recorder may kill and stop it."""
    output_directory.mkdir(parents=True, exist_ok=True)
    history = HistoryWriter(output_directory / HISTORY_FILE_NAME)
    try:
        writers = Writers(network, history, workload.seed, workload.rate)
        network_id = network.read_descriptor()["network_id"]
        history.append_event(
            "header",
            format_version=FORMAT_VERSION,
            network_id=network_id,
            run_id=writers.run_id,
            is_owner=is_owner,
            retry_window_s=workload.retry_window_s,
        )
        exports = ExportSeries(network, output_directory / EXPORT_FILE_NAME) if workload.retry_window_s else None
        run_clients(network, history, writers, workload, exports, is_owner=is_owner)
        hostile_nodes = [f"validators/{index}" for index in network.list_validators(is_hostile=True)]
        if is_owner:
            network.run_command("down")
        audit = network.run_command("export", str(output_directory / EXPORT_FILE_NAME))
        if exports and audit.returncode == 0:
            exports.join_exports()
        output = audit.stdout + audit.stderr
        history.append_event("footer", hostile_nodes=hostile_nodes, audit_code=audit.returncode, audit_output=output)
    finally:
        history.close()


def run_clients(
    network: Network,
    history: HistoryWriter,
    writers: Writers,
    workload: Workload,
    exports: ExportSeries | None,
    *,
    is_owner: bool,
) -> None:
    readers = [Reader(network, history, writers, gateway) for gateway in [*network.list_gateways(), None]]
    tasks = [task for reader in readers for task in (reader.follow_pages, reader.follow_stream, reader.sample_routes)]
    tasks += [exports.export_periodically] if exports else []
    is_load_stopped, is_reading_stopped = threading.Event(), threading.Event()
    with ThreadPoolExecutor(len(tasks) + 1) as executor:
        futures = [executor.submit(task, is_reading_stopped) for task in tasks]
        load = executor.submit(writers.offer_load, is_load_stopped)
        try:
            if workload.passive_duration_s is None:
                injector = FaultInjector(network, history, writers, workload.seed, workload.fault_duration_s)
                injector.fixed_behaviors += ["faulty_relay"] * workload.has_relays
                injector.run_schedule(can_kill_network=is_owner)
            else:
                time.sleep(workload.passive_duration_s)
            is_load_stopped.set()
            load.result()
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
