"""Takes snapshots under load, and derives what a network that is restored from one must know."""

import dataclasses
import json
import random
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from history import HistoryWriter
from network import NO_RESPONSE, Network
from writers import Request, VariedWriters

MAX_SNAPSHOT_INTERVAL_S = 4.0
# Of the requests with a receipt before the snapshot, and of those that were first sent after it.
RETRY_SAMPLE_SIZE = 100


@dataclass(frozen=True)
class Snapshot:
    path: Path
    start: float
    end: float


class SnapshotSeries:
    """Records every snapshot's record count, and keeps a uniform sample of the files."""

    def __init__(self, network: Network, history: HistoryWriter, directory: Path, seed: int, sample_size: int) -> None:
        self.network, self.history, self.directory, self.sample_size = network, history, directory, sample_size
        self.random = random.Random(seed)
        self.sample: list[Snapshot] = []
        self.written_count = 0

    def take_periodically(self, is_stopped: threading.Event) -> None:
        while not is_stopped.wait(self.random.uniform(0, MAX_SNAPSHOT_INTERVAL_S)):
            self.take_snapshot()
        if not self.written_count:
            self.take_snapshot()

    def take_snapshot(self) -> None:
        path, start = self.directory / f"{self.written_count}.snapshot", time.monotonic()
        result = self.network.run_command("snapshot", str(path), "--json")
        snapshot, is_written = Snapshot(path, start, time.monotonic()), result.returncode == 0
        self.history.append_event(
            "snapshot",
            start=start,
            end=snapshot.end,
            exit_code=result.returncode,
            record_count=json.loads(result.stdout)["record_count"] if is_written else None,
            output="" if is_written else result.stdout + result.stderr,
        )
        if is_written:
            self.written_count += 1
            self.sample.append(snapshot)
            if len(self.sample) > self.sample_size:
                is_kept = self.random.randrange(self.written_count) < self.sample_size
                self.sample.pop(self.random.randrange(self.sample_size) if is_kept else -1).path.unlink()


def list_inherited_events(events: list[Any], snapshot: Snapshot) -> list[Any]:
    """Returns the original's events that bind a copy. An attempt that overlaps the snapshot has an unknown result."""
    earlier_events = [event for event in events if event.get("end", snapshot.end) < snapshot.start]
    writes = [
        event if event["end"] < snapshot.start else event | {"status": NO_RESPONSE, "response": ""}
        for event in events
        if event["type"] == "write" and event["start"] < snapshot.end and not event["refusal_status"]
    ]
    receipts = [write["response"] for write in writes if write["status"] == 200]
    confirmed_count = max((receipt["first_position"] + receipt["record_count"] for receipt in receipts), default=0)
    draws = {
        draw["position"]: draw
        for event in earlier_events
        if event["type"] == "draws" and event["node"].startswith("gateways/")
        for draw in event["body"]["draws"]
        if draw["status"] == "ready" and draw["position"] < confirmed_count
    }
    public_rounds = [event for event in earlier_events if event["type"] == "public_round"]
    return [*writes, *public_rounds, {"type": "original_draws", "draws": list(draws.values())}]


def select_retries(original: VariedWriters, inherited_events: list[Any], downtime_s: float) -> list[Request]:
    """Returns each request without a receipt before the snapshot, and samples of the earlier and later ones.

    Their ages exclude `downtime_s`, because a retry window counts only the time for which the network runs.
    """
    writes = [event for event in inherited_events if event["type"] == "write"]
    sent_ids = {write["request"] for write in writes}
    saved_ids = {write["request"] for write in writes if write["status"] == 200}
    requests = list(original.keyed_requests.values())
    saved = [request for request in requests if request.request_id in saved_ids]
    retries = [
        *original.retry_random.sample(saved, min(len(saved), RETRY_SAMPLE_SIZE)),
        *saved[-RETRY_SAMPLE_SIZE:],
        *(request for request in requests if request.request_id in sent_ids and request.request_id not in saved_ids),
        *[request for request in requests if request.request_id not in sent_ids][:RETRY_SAMPLE_SIZE],
    ]
    now = time.monotonic()
    return [
        dataclasses.replace(
            request, allow_late=request.has_draw, creation_time=min(request.creation_time + downtime_s, now)
        )
        for request in retries
    ]
