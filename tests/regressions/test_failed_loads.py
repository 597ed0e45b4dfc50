"""A client keeps nothing of a failed bulk load that no call can repeat."""

import gc
import tracemalloc

import pytest

import wildgate
from wildgate import _writer


def test_failed_loads_with_generated_keys_leave_no_memory(network, monkeypatch):
    """Each record is a request of its own, and the second one is invalid."""
    monkeypatch.setattr(_writer, "split_batches", lambda records: ([record] for record in records))
    client, load_count = wildgate.Client(network.get_url()), 200
    tracemalloc.start()
    try:
        for _ in range(load_count):
            with pytest.raises(wildgate.PartialWriteError):
                client.submit_in_batches([b'{"kind": "bet", "data": 1}', b'{"kind": ""}'])
        gc.collect()
        traces = tracemalloc.take_snapshot().filter_traces([tracemalloc.Filter(True, _writer.__file__)]).traces
    finally:
        tracemalloc.stop()

    assert len(traces) < load_count
