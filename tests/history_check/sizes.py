"""Samples the size of a data directory with `retain`."""

import contextlib
import json
import os
import threading
import time

from history import HistoryWriter
from network import Network

SAMPLE_INTERVAL_S = 0.5


def sample_size(network: Network, history: HistoryWriter) -> bool:
    """Returns whether the network runs, and its directory is within the size."""
    byte_count = 0
    for directory, _, names in os.walk(network.data_directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                byte_count += os.lstat(f"{directory}/{name}").st_size
    status, text = network.send_control_request(None, "GET", "/v1/network", None)
    if status != 200:
        return False
    retention = json.loads(text)["retention"]
    history.append_event("size", end=time.monotonic(), byte_count=byte_count, **retention)
    return bool(byte_count <= retention["limit_bytes"])


def sample_periodically(network: Network, history: HistoryWriter, is_stopped: threading.Event) -> None:
    while not is_stopped.wait(SAMPLE_INTERVAL_S):
        sample_size(network, history)
