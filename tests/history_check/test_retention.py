"""Checks a history under every kind of fault while the network removes all that its retry window allows."""

import os
from pathlib import Path

import pytest

from checker import check_directory, check_history
from final_log import FinalLog
from history import EXPORT_FILE_NAME, HISTORY_FILE_NAME, read_json_lines
from network import Network
from recorder import Workload, record_new_network
from violation import ViolationError

BINARY = os.environ.get("WILDGATE_BINARY") or "wildgate"


def test_history_with_retention_keeps_every_promise(tmp_path: Path) -> None:
    workload = Workload(seed=3, rate=300, fault_duration_s=1, retry_window_s=15)
    network = Network(BINARY, tmp_path / "network")
    record_new_network(network, workload, validator_count=10, hostile_count=1, output_directory=tmp_path)
    assert check_directory(tmp_path)["removed_read_count"] > 0

    events = list(read_json_lines(tmp_path / HISTORY_FILE_NAME))
    for event in events:
        if event["type"] == "read_error" and event["status"] == 410:
            event["end"] -= 10
    with pytest.raises(ViolationError, match=r"^retention: "):
        check_history(events, FinalLog(read_json_lines(tmp_path / EXPORT_FILE_NAME)))
