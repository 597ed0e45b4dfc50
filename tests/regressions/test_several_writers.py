"""One gateway's writes do not keep another's from being saved, and reach its readers."""

import base64
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from harness.conditions import wait_until
from harness.records import build_bet

MAX_LOG_BYTES = 10**9


def test_small_writers_starve_large_write(start_network):
    network = start_network("data_shards = 4\ngateways = 5", validator_count=40)
    records = [build_bet(base64.b64encode(os.urandom(750_000)).decode()) for _ in range(16)]
    stop_event = threading.Event()

    def write_small_records(index):
        while not stop_event.wait(0.005):
            network.write_records(index=index)

    def count_log_bytes():
        return sum(path.stat().st_size for path in network.directory.glob("*/*/chain.log"))

    with ThreadPoolExecutor(5) as executor:
        try:
            for index in range(1, 5):
                network.save_records(index=index)
                executor.submit(write_small_records, index)
            write = executor.submit(network.write_records, records)
            # Each failed turn stores up to 120 MB.
            wait_until(lambda: write.done() or count_log_bytes() > MAX_LOG_BYTES, 40)
            assert write.done(), f"no receipt with {count_log_bytes()} bytes in the logs"
            assert write.result()[0] == 200
        finally:
            stop_event.set()
            network.stop_nodes()
