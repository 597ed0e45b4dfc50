"""Notes the record keys that this process's clients use during a test."""

from collections.abc import Iterable, Iterator

from wildgate.model import Record

# The control API takes a body of 64 KiB, and JSON spends up to 6 bytes on one of a key.
MAX_TOTAL_KEY_BYTES = 8_000


class KeySet:
    def __init__(self) -> None:
        self.keys: set[str] = set()
        self._byte_count = 0

    def add_key(self, key: object) -> None:
        if isinstance(key, str) and key not in self.keys and self._byte_count < MAX_TOTAL_KEY_BYTES:
            self._byte_count += len(key.encode(errors="replace")) + 1
            self.keys.add(key)


# Not a context variable, because a test's threads would not inherit it. pytest runs one test at a time in a process.
active_key_sets: list[KeySet] = []


def note_key(key: object) -> None:
    for key_set in active_key_sets:
        key_set.add_key(key)


def note_record_keys(records: Iterable[Record]) -> Iterable[Record]:
    """Returns the same records."""

    def yield_records() -> Iterator[Record]:
        for record in records:
            note_key(record.get("key") if isinstance(record, dict) else None)
            yield record

    return yield_records() if active_key_sets else records
