"""Checks the recorded write attempts against the final log and against the fault intervals."""

import itertools
import math
import re
from collections import defaultdict
from dataclasses import dataclass
from typing import Any

from final_log import FinalLog
from history import digest_texts
from violation import require, require_equal
from writers import UNAVAILABLE_STATUSES, UNKNOWN_STATUSES

REQUEST_ID_PATTERN = re.compile(rb'"data":\{"request":"([0-9a-f-]+)"')


@dataclass(frozen=True)
class SavedRequest:
    first_position: int
    last_position: int
    first_attempt_time: float
    receipt_time: float
    """Infinite if the client never got a receipt."""
    has_selected_key: bool
    timely_draw_position: int | None
    """The position of the request's draw, if the gateway admitted it before its round was due."""


def locate_requests(log: FinalLog, header: Any) -> dict[str, range]:
    """Returns the positions of each request of this run that is in the log."""
    request_ids = (match[1].decode() if (match := REQUEST_ID_PATTERN.search(text)) else "" for text in log.records)
    locations: dict[str, range] = {}
    start = 0
    for request_id, group in itertools.groupby(request_ids):
        positions = range(start, start + sum(1 for _ in group))
        start = positions.stop
        if request_id.startswith(header["run_id"]):
            detail = f"request {request_id} is at {locations.get(request_id)} and at {positions}"
            require(request_id not in locations, "idempotency", detail)
            locations[request_id] = positions
        else:
            require(not header["is_owner"], "integrity", f"no client wrote position {positions.start}")
    return locations


def check_writes(log: FinalLog, header: Any, writes: list[Any]) -> list[SavedRequest]:
    attempts_by_request = defaultdict(list)
    for attempt in writes:
        attempts_by_request[attempt["request"]].append(attempt)
    locations = locate_requests(log, header)
    unknown_ids = locations.keys() - attempts_by_request.keys()
    require(not unknown_ids, "integrity", f"no client sent the saved requests {sorted(unknown_ids)}")
    saved_requests = []
    for request_id, attempts in attempts_by_request.items():
        for attempt in filter(is_expired, attempts):
            age_s = attempt["age_s"] + attempt["end"] - attempt["start"]
            detail = f"request {request_id} was refused as expired after {age_s} s"
            window_s = header.get("retry_window_s") or math.inf
            # The tombstone of an attempt beyond the window, which may be this one, refuses those that it overtakes.
            has_expired_retry = any(
                other["age_s"] > window_s and other["start"] <= attempt["end"] for other in attempts
            )
            # Otherwise an attempt loses its key only after the margin.
            require(has_expired_retry or age_s > window_s + max(window_s / 4, 1), "refusals", detail)
        check_statuses(attempts, is_saved=request_id in locations)
        if request_id in locations:
            saved_requests.append(check_saved_request(log, attempts, locations[request_id]))
    check_real_time_order(saved_requests)
    return saved_requests


def is_expired(attempt: Any) -> bool:
    return attempt["status"] == 422 and "retry_window_expired" in str(attempt["response"])


def check_statuses(attempts: list[Any], *, is_saved: bool) -> None:
    # Such an attempt ends the retries, and says nothing about the earlier ones.
    has_expired = any(map(is_expired, attempts))
    if has_expired:
        attempts = [attempt for attempt in attempts if not is_expired(attempt)]
        if all(attempt["status"] in UNKNOWN_STATUSES + UNAVAILABLE_STATUSES for attempt in attempts):
            may_be_saved = any(attempt["status"] in UNKNOWN_STATUSES for attempt in attempts)
            require(may_be_saved or not is_saved, "refusals", "a request is saved although each attempt was refused")
            return
    request, statuses = attempts[0], {attempt["status"] for attempt in attempts}
    final_statuses = statuses.difference(UNKNOWN_STATUSES, UNAVAILABLE_STATUSES)
    detail = f"request {request['request']} got statuses {sorted(statuses)}, and is_saved is {is_saved}"
    require(is_saved or 200 not in statuses, "durable", detail)
    is_lost = any(attempt["status"] == 504 and "(lose_response)" in attempt["response"] for attempt in attempts)
    require(is_saved or not is_lost, "faults", detail)
    if request["refusal_status"]:
        require(final_statuses <= {request["refusal_status"]} and not is_saved, "refusals", detail)
    elif any(attempt["allow_late"] for attempt in attempts):
        # Only a concurrent duplicate, whose result was never unknown, may be refused for its round.
        late_statuses = {attempt["status"] for attempt in attempts if attempt["allow_late"]}
        require(is_saved or has_expired, "draws", detail)
        require(422 not in late_statuses and final_statuses <= {200, 422}, "draws", detail)
    elif is_saved:
        require(final_statuses <= {200} and statuses.difference(UNAVAILABLE_STATUSES), "refusals", detail)
    else:
        # A draw's round can become due while its request is retried.
        require(final_statuses <= ({422} if request["has_draw"] else set()), "refusals", detail)
    require(final_statuses or request["key"] is None, "live", detail)


def check_saved_request(log: FinalLog, attempts: list[Any], positions: range) -> SavedRequest:
    request, subject = attempts[0], f"request {attempts[0]['request']}"
    require_equal(len(positions), request["record_count"], "idempotency", f"the saved record count of {subject}")
    digest = digest_texts(log.records[positions.start : positions.stop])
    require_equal(digest, request["digest"], "integrity", f"the digest of {subject} at {positions}")
    height = log.record_heights[positions.start]
    require_equal(log.record_heights[positions[-1]], height, "integrity", f"the last height of {subject}")
    receipts = [attempt for attempt in attempts if attempt["status"] == 200]
    for attempt in receipts:
        expected_receipt = {"first_position": positions.start, "record_count": len(positions), "height": height}
        require_equal(attempt["response"], expected_receipt, "saved", f"the receipt of {subject}")
    receipt_time = min((attempt["end"] for attempt in receipts), default=math.inf)
    is_timely_draw = request["has_draw"] and not any(attempt["allow_late"] for attempt in attempts)
    first_attempt_time, draw_position = (
        min(attempt["start"] for attempt in attempts),
        positions[-1] if is_timely_draw else None,
    )
    return SavedRequest(
        positions.start, positions[-1], first_attempt_time, receipt_time, request["has_selected_key"], draw_position
    )


def check_real_time_order(saved_requests: list[SavedRequest]) -> None:
    """A request that was first sent after another's receipt has a higher position."""
    latest_attempt_time = -math.inf
    for request in sorted(saved_requests, key=lambda request: request.first_position):
        detail = f"position {request.first_position} had its receipt before a lower position was sent"
        require(request.receipt_time >= latest_attempt_time, "agreement", detail)
        latest_attempt_time = max(latest_attempt_time, request.first_attempt_time)


def check_fault_interval(interval: Any, saved_requests: list[SavedRequest]) -> None:
    start, end = interval["start"], interval["end"]
    saved_count = sum(start < request.first_attempt_time and request.receipt_time <= end for request in saved_requests)
    detail = f"{saved_count} requests were sent and saved in the {end - start:.1f} s of faults {interval['faults']}"
    require(interval["has_quorum"] or not saved_count, "saved", detail)
    require(saved_count or not interval["expects_progress"], "live", detail)


def check_late_flags(log: FinalLog, public_rounds: list[Any], saved_requests: list[SavedRequest]) -> int:
    """A draw that was first sent after an operator had served its round's value is late. Returns their count."""
    public_times: dict[int, float] = {}
    for event in public_rounds:
        _, entry = log.beacon.rounds.get(event["body"]["round"], (0, {}))
        if entry.get("group_signature") == event["body"]["signature"]:
            public_times.setdefault(event["body"]["round"], event["end"])
    late_count = 0
    for request in saved_requests:
        draw = log.draws.get(request.last_position)
        if (
            draw
            and draw["status"] == "ready"
            and public_times.get(draw["round"], math.inf) < request.first_attempt_time
        ):
            require(draw["late"], "beacon", f"draw {draw} was sent after its round was public")
            late_count += 1
    return late_count
