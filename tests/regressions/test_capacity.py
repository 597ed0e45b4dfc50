"""Resources that grow with a network's history."""

import os
import re
from pathlib import Path

import pytest

from harness.records import build_bet


def measure_restart_bytes(network):
    """Adds about 4 MB to each log, restarts the network, and returns the bytes that validator 0 has read."""
    for _ in range(40):
        network.save_records([build_bet(os.urandom(1_000).hex()) for _ in range(100)])
    network.stop_nodes()
    network.start_nodes()
    return int(re.search(r"rchar: (\d+)", Path(f"/proc/{network.get_pid('validators')}/io").read_text())[1])


@pytest.mark.open_bug("a restart reads the whole log")
def test_restart_work_grows_with_log(network):
    byte_counts = [measure_restart_bytes(network) for _ in range(4)]
    assert byte_counts[-1] < 2 * byte_counts[0], f"a restart reads the whole log: {byte_counts}"
