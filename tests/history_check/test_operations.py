"""Restores a snapshot that was taken under load, and shows that the checks of operations fail on doctored events."""

import dataclasses
import json
import os
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import pytest

from checker import check_directory
from history import COPY_DIRECTORY_PREFIX, HISTORY_FILE_NAME, read_json_lines
from network import Network
from operation_checks import check_markers, check_original_draws, check_sizes, check_snapshot
from recorder import Workload, record_new_network
from violation import ViolationError

BINARY = os.environ.get("WILDGATE_BINARY") or "wildgate"


def test_restored_snapshot_keeps_every_promise_and_fails_without_a_receipt(tmp_path: Path) -> None:
    workload = Workload(seed=4, rate=200, fault_duration_s=0, passive_duration_s=2, snapshot_count=1)
    record_new_network(Network(BINARY, tmp_path / "network"), workload, 4, 0, tmp_path)
    (copy_directory,) = tmp_path.glob(f"{COPY_DIRECTORY_PREFIX}*")
    assert check_directory(tmp_path)[copy_directory.name]["record_count"] > 0

    header, *events = read_json_lines(copy_directory / HISTORY_FILE_NAME)
    lost_write = next(event for event in events if event["type"] == "write" and event["status"] == 200)
    lines = [f"{json.dumps(event)}\n" for event in [header, lost_write | {"request": "lost"}, *events]]
    (copy_directory / HISTORY_FILE_NAME).write_text("".join(lines))
    with pytest.raises(ViolationError, match=r"^snapshot: .*: durable: "):
        check_directory(tmp_path)


def test_copy_repeats_no_on_demand_round_of_its_original(tmp_path: Path) -> None:
    workload = Workload(seed=4, rate=200, fault_duration_s=0, passive_duration_s=6, snapshot_count=1)
    workload = dataclasses.replace(workload, beacon_mode="on_demand")
    record_new_network(Network(BINARY, tmp_path / "network"), workload, 4, 0, tmp_path)
    (copy_directory,) = tmp_path.glob(f"{COPY_DIRECTORY_PREFIX}*")
    assert check_directory(tmp_path)[copy_directory.name]["draw_count"] > 0


def test_snapshot_needs_every_confirmed_record_unless_it_is_inconclusive() -> None:
    check_snapshot({"exit_code": 0, "record_count": 5}, confirmed_count=5)
    check_snapshot({"exit_code": 2, "record_count": None}, confirmed_count=5)
    for snapshot in ({"exit_code": 0, "record_count": 4}, {"exit_code": 1, "record_count": None}):
        with pytest.raises(ViolationError, match=r"^snapshot: "):
            check_snapshot(snapshot, confirmed_count=5)


def test_restored_draw_keeps_its_outcome_and_flag() -> None:
    draw = {"position": 7, "round": 2, "outcome": [1], "late": False}
    check_original_draws([draw], Mock(draws={7: draw}))
    for restored_draws in ({}, {7: draw | {"outcome": None}}, {7: draw | {"late": True}}):
        with pytest.raises(ViolationError, match=r"^draws: "):
            check_original_draws([draw], Mock(draws=restored_draws))


def test_excess_size_needs_a_cause_and_must_end() -> None:
    def create_samples(byte_counts: list[int], cause: str | None) -> list[Any]:
        sample = {"limit_bytes": 10, "excess_cause": cause}
        return [sample | {"end": 1 + 3 * index, "byte_count": count} for index, count in enumerate(byte_counts)]

    check_sizes(create_samples([11, 11, 10, 11, 10], None))
    check_sizes(create_samples([11, 11, 11, 10], "the retry window"))
    for samples in (create_samples([11, 11, 11, 10], None), create_samples([10, 11], "the retry window")):
        with pytest.raises(ViolationError, match=r"^retention: "):
            check_sizes(samples)


@pytest.mark.parametrize(
    ("statuses", "states", "is_valid"),
    [
        ([200], [True], True),
        ([200], [False], False),
        ([503], [True], False),
        ([504], [True], True),
        ([504], [False], True),
        ([504], [True, False], False),
        ([200, 200], [True], False),
        ([200, 503], [False], False),
        ([200, 0], [False], True),
        ([200, 404], [False], False),
    ],
)
def test_marker_states_follow_from_the_responses(statuses: list[int], states: list[bool], *, is_valid: bool) -> None:
    """`statuses` are those of the marker's start and of its end, and `states` are observed afterwards."""
    change = {"type": "marker_change", "key": "marker"}
    events = [change | {"status": status, "is_start": index == 0} for index, status in enumerate(statuses)]
    events += [{"type": "marker_states", "node": "gateways/0", "states": {"marker": state}} for state in states]
    if is_valid:
        check_markers(events)
    else:
        with pytest.raises(ViolationError, match=r"^controller: "):
            check_markers(events)
