"""One gateway's writes do not keep another's from being saved, and reach its readers."""

import base64
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.conditions import wait_until
from harness.namespaces import require_private_namespaces
from harness.processes import run_tool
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


@pytest.mark.needs("root", "nft", "ss")
@pytest.mark.open_bug("the record is over 1 s late", is_intermittent=True)
def test_idle_gateway_lags_without_leader(start_network):
    """The packets between gateway 1 and the leader are dropped."""
    require_private_namespaces()
    network = start_network("gateways = 2\nepoch_length = 1000")
    network.save_records()
    leader_pid = network.get_pid("validators", network.get_status()["leader"])
    sockets = [line.split() for line in run_tool("ss", "-tnpH").splitlines()]
    leader_peers = {row[4] for row in sockets if f"pid={leader_pid}," in row[-1]}
    addresses = {row[3] for row in sockets if f"pid={network.get_pid(index=1)}," in row[-1]} & leader_peers
    ports = [address.rpartition(":")[2] for address in addresses]
    rules = "".join(f"tcp sport {port} drop; tcp dport {port} drop; " for port in ports)
    script = f"table inet faults {{ chain input {{ type filter hook input priority 0; {rules}}}; }}\n"
    run_tool("nft", "-f", "-", input_text=script)
    for _ in range(3):
        position = network.save_records()["first_position"]
        time.sleep(1)
        assert network.get_status(index=1)["record_count"] > position, "the record is over 1 s late"
