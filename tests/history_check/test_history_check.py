"""Checks a real history under every kind of fault, and shows that each check fails on a doctored one."""

import copy
import math
import os
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from checker import check_directory, check_history
from final_log import FinalLog
from history import EXPORT_FILE_NAME, HISTORY_FILE_NAME, digest_texts, read_json_lines
from network import Network
from read_checks import ReadChecker
from readers import READ_TIMEOUT_S
from recorder import Workload, record_new_network
from violation import ViolationError

BINARY = os.environ.get("WILDGATE_BINARY") or "wildgate"
BEACON_MODES = ["periodic", "on_demand"]
Edit = Callable[[list[Any]], object]


def record_small_network(directory: Path, beacon_mode: str) -> Path:
    workload = Workload(seed=2, rate=500, fault_duration_s=1, beacon_mode=beacon_mode)
    network = Network(BINARY, directory / "network")
    record_new_network(network, workload, validator_count=10, hostile_count=1, output_directory=directory)
    return directory


@pytest.fixture(scope="module")
def output_directories(tmp_path_factory: pytest.TempPathFactory) -> dict[str, Path]:
    """Records both beacon modes at once. Each has its own process, because one GIL cannot sustain both loads."""
    directories = [tmp_path_factory.mktemp(beacon_mode) for beacon_mode in BEACON_MODES]
    with ProcessPoolExecutor(len(BEACON_MODES)) as executor:
        return dict(zip(BEACON_MODES, executor.map(record_small_network, directories, BEACON_MODES), strict=True))


@pytest.fixture(scope="module")
def output_directory(output_directories: dict[str, Path]) -> Path:
    return output_directories["periodic"]


@pytest.fixture(scope="module")
def final_log(output_directory: Path) -> FinalLog:
    return FinalLog(read_json_lines(output_directory / EXPORT_FILE_NAME))


@pytest.mark.parametrize("beacon_mode", BEACON_MODES)
def test_history_under_faults_keeps_every_promise(output_directories: dict[str, Path], beacon_mode: str) -> None:
    counts = check_directory(output_directories[beacon_mode])
    routes = ("page", "stream", "status", "heights", "draws", "drand", "proof")
    assert {f"{role} {route}" for role in ("gateways", "validators") for route in routes} <= counts["reads"].keys()
    assert {0, 200, 400, 422, 429, 503, 504} <= counts["write_statuses"].keys()
    assert len(counts["faults"]) == 21
    assert counts["draw_count"] > 0


def test_history_with_faulty_relays_keeps_every_promise(tmp_path: Path) -> None:
    workload = Workload(seed=2, rate=500, fault_duration_s=1, has_relays=True)
    network = Network(BINARY, tmp_path / "network")
    record_new_network(network, workload, validator_count=16, hostile_count=3, output_directory=tmp_path)
    assert len(check_directory(tmp_path)["faults"]) == 21


@pytest.mark.parametrize("beacon_mode", BEACON_MODES)
def test_each_route_has_a_read_within_the_first_timeout(output_directories: dict[str, Path], beacon_mode: str) -> None:
    """The readers' timeouts grow, so they also reach the end of the log if a route is always slow."""
    durations_s: dict[tuple[str, str], list[float]] = {}
    for event in read_json_lines(output_directories[beacon_mode] / HISTORY_FILE_NAME):
        if event["type"] in ("page", "status", "heights", "draws", "drand", "proof"):
            route = event["node"].partition("/")[0], event["type"]
            durations_s.setdefault(route, []).append(event["end"] - event["start"])
    assert [route for route, values in durations_s.items() if min(values) > READ_TIMEOUT_S] == []


def test_recorder_attaches_with_only_the_standard_library(tmp_path: Path) -> None:
    network = Network(BINARY, tmp_path / "network")
    network.launch("--validators", "4")
    try:
        # -S hides every installed package.
        command = [sys.executable, "-S", str(Path(__file__).parent), "record", str(tmp_path), "--binary", BINARY]
        options = ["--attach", str(network.data_directory), "--rate", "200", "--passive-seconds", "2"]
        subprocess.run([*command, *options], check=True)
    finally:
        network.run_command("down")
    assert check_directory(tmp_path)["record_count"] > 0


def find_event(events: list[Any], event_type: str, is_match: Callable[[Any], object] = bool) -> Any:
    return next(event for event in events if event["type"] == event_type and is_match(event))


def list_receipts(events: list[Any]) -> list[Any]:
    return [event for event in events if event["type"] == "write" and event["status"] == 200]


def edit_attempts(events: list[Any], **fields: object) -> None:
    """Edits every attempt of the first saved request."""
    request_id = list_receipts(events)[0]["request"]
    for event in events:
        if event.get("request") == request_id:
            event.update(fields)


def remove_saved_request(events: list[Any]) -> None:
    request_id = list_receipts(events)[0]["request"]
    events[:] = [event for event in events if event.get("request") != request_id]


def reverse_real_time_order(events: list[Any]) -> None:
    max(list_receipts(events), key=lambda event: event["response"]["first_position"]).update(start=0, end=0)


def extend_quorum_loss(events: list[Any]) -> None:
    find_event(events, "faults", lambda event: not event["has_quorum"])["end"] += 3600


def empty_page_after_receipt(events: list[Any]) -> None:
    receipt = list_receipts(events)[0]
    page = find_event(events, "page", lambda event: not event["record_count"])
    page.update(node=receipt["node"], start=receipt["end"] + 1, position=receipt["response"]["first_position"])


def find_ready_draw(events: list[Any]) -> Any:
    draws = (draw for event in events if event["type"] == "draws" for draw in event["body"]["draws"])
    return next(draw for draw in draws if draw["outcome"])


def find_beacon_height(events: list[Any]) -> Any:
    heights = (height for event in events if event["type"] == "heights" for height in event["body"]["heights"])
    return next(height for height in heights if "value" in height["beacon"])


def find_lone_fault(events: list[Any], fault_type: str) -> Any:
    return find_event(events, "faults", lambda event: [fault["type"] for fault in event["faults"]] == [fault_type])


def extend_fault(events: list[Any], fault: Any) -> None:
    find_event(events, "faults", lambda event: event["faults"] == [fault]).update(end=math.inf)


def lose_unsaved_write(events: list[Any]) -> None:
    refused = find_event(events, "write", lambda event: event["status"] == 400)
    refused.update(status=504, response="fault 1 (lose_response) lost the answer")


def restart_before_old_status(events: list[Any]) -> None:
    status = find_event(events, "status", lambda event: event["node"].startswith("validators/"))
    status["start"] = math.inf
    events.insert(1, {"type": "restart", "nodes": [status["node"]], "end": sys.float_info.max})


def find_stream(events: list[Any], *, has_filter: bool) -> Any:
    return find_event(events, "stream", lambda event: bool(event["filter"]) == has_filter)


def publish_rounds_before_draws(events: list[Any]) -> None:
    events[1:1] = [event | {"type": "public_round", "end": 0} for event in events if event["type"] == "drand"]


HISTORY_EDITS: dict[str, tuple[str, Edit]] = {
    "lost_write": ("durable", lambda events: events.insert(1, list_receipts(events)[0] | {"request": "lost"})),
    "wrong_receipt": ("saved", lambda events: list_receipts(events)[0]["response"].update(height=0)),
    "receipt_without_quorum": ("saved", extend_quorum_loss),
    "altered_record": ("integrity", lambda events: edit_attempts(events, digest="")),
    "invented_record": ("integrity", remove_saved_request),
    "partial_request": ("idempotency", lambda events: edit_attempts(events, record_count=10**6)),
    "saved_after_503": ("refusals", lambda events: edit_attempts(events, status=503)),
    "saved_after_422": ("refusals", lambda events: edit_attempts(events, status=422)),
    "saved_invalid_request": ("refusals", lambda events: edit_attempts(events, refusal_status=400)),
    "reordered_writes": ("agreement", reverse_real_time_order),
    "forked_page": ("reads", lambda events: find_event(events, "page").update(digest="")),
    "gap_in_stream": ("reads", lambda events: find_stream(events, has_filter=False).update(position=1)),
    "stale_page": ("freshness", empty_page_after_receipt),
    "stale_status_after_restart": ("freshness", restart_before_old_status),
    "altered_filtered_page": ("reads", lambda events: find_event(events, "filtered_page").update(digest="")),
    "altered_filtered_stream": ("reads", lambda events: find_stream(events, has_filter=True).update(digest="")),
    "false_round_of_one_draw": ("draws", lambda events: find_event(events, "draw")["body"].update(round=0)),
    "timely_draw_on_public_round": ("beacon", publish_rounds_before_draws),
    "false_beacon_state": ("reads", lambda events: find_beacon_height(events).update(beacon={"status": "missing"})),
    "small_certificate": ("saved", lambda events: find_beacon_height(events).update(signer_count=6)),
    "false_drand_value": ("beacon", lambda events: find_event(events, "drand")["body"].update(randomness="")),
    "false_leader": ("leaders", lambda events: find_event(events, "status")["body"].update(leader=10)),
    "false_outcome": ("draws", lambda events: find_ready_draw(events)["outcome"].append(0)),
    "false_proof": ("proofs", lambda events: find_event(events, "proof")["body"].update(record="{}")),
    "refused_late_retry": ("draws", lambda events: edit_attempts(events, status=422, allow_late=True)),
    "unsaved_lost_write": ("faults", lose_unsaved_write),
    "idle_fault": ("faults", lambda events: find_lone_fault(events, "leak_round").update(request_count=0)),
    "receipt_under_hold": ("faults", lambda events: find_lone_fault(events, "hold_write").update(end=math.inf)),
    "withheld_draw_ready": ("faults", lambda events: find_lone_fault(events, "withhold_round").update(end=math.inf)),
    "draw_after_expiry": ("faults", lambda events: extend_fault(events, {"type": "expire_round"})),
    "timely_expired_draw": ("faults", lambda events: extend_fault(events, {"type": "expire_round", "mode": "late"})),
    "read_under_refusal": ("faults", lambda events: extend_fault(events, {"type": "refuse_read"})),
    "long_page": ("faults", lambda events: extend_fault(events, {"type": "shorten_page", "limit": 3})),
    "timeout": ("live", lambda events: events.insert(1, {"type": "timeout", "detail": "a step"})),
    "stall": ("live", lambda events: find_event(events, "faults", lambda e: e["expects_progress"]).update(end=0)),
}


@pytest.mark.parametrize(("promise", "edit"), HISTORY_EDITS.values(), ids=HISTORY_EDITS)
def test_doctored_history_fails(output_directory: Path, final_log: FinalLog, promise: str, edit: Edit) -> None:
    events = list(read_json_lines(output_directory / HISTORY_FILE_NAME))
    edit(events)
    with pytest.raises(ViolationError, match=f"^{promise}: "):
        check_history(events, final_log)


def test_request_that_is_saved_twice_fails(output_directory: Path, final_log: FinalLog) -> None:
    log = copy.copy(final_log)
    log.records = [*final_log.records, final_log.records[0]]
    with pytest.raises(ViolationError, match=r"^idempotency: "):
        check_history(list(read_json_lines(output_directory / HISTORY_FILE_NAME)), log)


@pytest.mark.parametrize("order", ["asc", "desc"])
def test_filtered_page_with_a_gap_fails(final_log: FinalLog, order: str) -> None:
    checker = ReadChecker(final_log, [], [], None)
    first, second, third = [p for p, record in enumerate(final_log.records) if b'"key":"table/1"' in record][:3]
    page = {"type": "filtered_page", "node": "gateways/0", "start": 1, "filter": {"key": "table/1"}, "order": order}
    page |= (
        {"position": 0, "next_position": third + 1} if order == "asc" else {"position": third, "next_position": None}
    )

    def check_page(positions: list[int]) -> None:
        positions.sort(reverse=order == "desc")
        checker.check_read(page | {"positions": positions, "digest": digest_texts(final_log.render_records(positions))})

    check_page([first, second, third])
    with pytest.raises(ViolationError, match=r"^reads: the positions "):
        check_page([first, third])
