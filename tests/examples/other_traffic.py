"""Runs a command beside a stream consumer, an open dashboard and other writers: other_traffic.py RATE COMMAND..."""

import itertools
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress

import urllib3

from wildgate import Network, Record

WRITER_COUNT = 10
WRITE_INTERVAL_S = 0.5
DASHBOARD_INTERVAL_S = 1


def follow_log(network: Network) -> None:
    """It does not parse the events, so that it keeps up with any rate."""
    descriptor, position = network.read_descriptor(), 0
    while True:
        with suppress(urllib3.exceptions.HTTPError):
            url = f"{descriptor['gateway_url']}/v1/records/stream?from={position}"
            for chunk in urllib3.request("GET", url, preload_content=False, timeout=None).read_chunked():
                with suppress(ValueError):
                    position = max(position, int(chunk.rpartition(b"\nid: ")[2].partition(b"\n")[0]))


def show_dashboard(network: Network) -> None:
    """Sends the page's requests, with the log at its start, where the game's first records are."""
    descriptor = network.read_descriptor()
    headers = {"Authorization": f"Bearer {descriptor['control_token']}"}
    while True:
        for path in ("state", "findings", "gateway/records?kind=bet", "gateway/draws", "gateway/heights"):
            urllib3.request("GET", f"{descriptor['control_url']}/dashboard/{path}", headers=headers, timeout=None)
        time.sleep(DASHBOARD_INTERVAL_S)


def write_records(network: Network, writer_index: int, record_count: int, is_stopped: threading.Event) -> None:
    """Catches up after a delay. Its kind is not the game's, whose first request `app-hostile` selects."""
    start_time = time.monotonic() + writer_index * WRITE_INTERVAL_S / WRITER_COUNT
    for index in itertools.count():
        if is_stopped.wait(max(0, start_time + index * WRITE_INTERVAL_S - time.monotonic())):
            return
        record: Record = {"kind": "move", "key": f"other/{writer_index}", "data": index}
        network.client.submit_records([record] * record_count)


def start_thread(function: Callable[..., None], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def main() -> int:
    network, record_count = Network.attach(), round(float(sys.argv[1]) * WRITE_INTERVAL_S / WRITER_COUNT)
    is_stopped = threading.Event()
    readers = [start_thread(follow_log, network), start_thread(show_dashboard, network)]
    writers = [start_thread(write_records, network, index, record_count, is_stopped) for index in range(WRITER_COUNT)]
    exit_code = subprocess.run(sys.argv[2:], check=False).returncode
    assert all(thread.is_alive() for thread in readers + writers), "the other traffic has ended before the command"
    # An exit between a lost receipt and its retry would make the run inconclusive.
    is_stopped.set()
    for writer in writers:
        writer.join()
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
