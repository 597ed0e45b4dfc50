"""The recorded history: one JSON object per line, with times from one monotonic clock.

Record texts are stored as digests, so that the history stays small at full load.
"""

import hashlib
import json
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

FORMAT_VERSION = 1
UPGRADED_EXPORT_VERSION = 102
HISTORY_FILE_NAME = "history.jsonl"
EXPORT_FILE_NAME = "export.jsonl"
# Of the output directories of networks that are restored from snapshots.
COPY_DIRECTORY_PREFIX = "copy-"


def read_json_lines(path: Path) -> Iterator[Any]:
    with path.open(encoding="utf-8-sig", newline="\n") as lines:
        yield from (json.loads(line) for line in lines if line.strip())


def digest_texts(texts: Iterable[bytes]) -> str:
    return hashlib.sha256(b",".join(texts)).hexdigest()


class HistoryWriter:
    """Appends each event with one `write` system call, which the kernel serializes.

    A Python lock would form a convoy: each of hundreds of threads would hold it while it waits for the GIL.
    """

    def __init__(self, path: Path) -> None:
        path.touch(exist_ok=False)
        self.file = path.open("ab", buffering=0)

    def append_event(self, event_type: str, **fields: Any) -> None:
        line = json.dumps({"type": event_type, **fields}).encode() + b"\n"
        if (byte_count := self.file.write(line)) != len(line):
            raise OSError(f"wrote {byte_count} of an event's {len(line)} bytes to {self.file.name}")

    def close(self) -> None:
        self.file.close()


def compute_export_version(genesis: Any, blocks: Iterable[Any]) -> int:
    """Returns the `format_version` of an export without a checkpoint."""
    has_clock = any("clock" in batch["header"] for block in blocks for batch in block["batches"])
    return UPGRADED_EXPORT_VERSION if genesis["format_version"] == 1 and has_clock else int(genesis["format_version"])
