"""Checks a recorded history against every promise."""

from collections import Counter
from pathlib import Path
from typing import Any

from final_log import FinalLog
from history import COPY_DIRECTORY_PREFIX, EXPORT_FILE_NAME, FORMAT_VERSION, HISTORY_FILE_NAME, read_json_lines
from operation_checks import check_markers, check_original_draws, check_sizes, check_snapshot
from read_checks import ALL_GATEWAYS, ReadChecker
from request_fault_checks import check_fault_probe, check_request_fault
from violation import ViolationError, require, require_equal
from write_checks import check_fault_interval, check_late_flags, check_writes


def check_directory(output_directory: Path) -> Any:
    events = list(read_json_lines(output_directory / HISTORY_FILE_NAME))
    footer = events[-1]
    require_equal(footer["type"], "footer", "format", "the type of the history's last event")
    require(footer["audit_code"] == 0, "audit", f"exit code {footer['audit_code']}: {footer['audit_output']}")
    counts = check_history(events, FinalLog(read_json_lines(output_directory / EXPORT_FILE_NAME)))
    for directory in sorted(output_directory.glob(f"{COPY_DIRECTORY_PREFIX}*")):
        try:
            counts[directory.name] = check_directory(directory)
        except ViolationError as violation:
            raise ViolationError("snapshot", f"{directory}: {violation}") from violation
    return counts


def check_history(events: list[Any], log: FinalLog) -> Any:
    """Raises ViolationError for the first broken promise. Returns counts of what was checked."""
    header, footer = events[0], events[-1]
    require_equal(header["format_version"], FORMAT_VERSION, "format", "the history's format_version")
    require_equal(log.committee.network_id.hex(), header["network_id"], "agreement", "the export's network id")
    writes = [event for event in events if event["type"] == "write"]
    saved_requests = check_writes(log, header, writes)
    require(saved_requests, "live", f"none of {len(writes)} write attempts was saved")
    late_count = check_late_flags(log, [e for e in events if e["type"] == "public_round"], saved_requests)
    restarts = [event for event in events if event["type"] == "restart"]
    read_checker = ReadChecker(log, writes, restarts, header.get("retry_window_s"))
    reads = [e for e in events if e["type"] in read_checker.checks and e["node"] not in footer["hostile_nodes"]]
    for read in reads:
        read_checker.check_read(read)
    for event in events:
        if event["type"] == "faults":
            check_fault_interval(event, saved_requests)
            if event["request_count"] is not None:
                check_request_fault(event, saved_requests, reads, log)
        elif event["type"] == "fault_probe":
            check_fault_probe(event)
        elif event["type"] == "snapshot":
            check_snapshot(event, read_checker.count_confirmed_records(ALL_GATEWAYS, event["start"]))
        elif event["type"] == "original_draws":
            check_original_draws(event["draws"], log)
        elif event["type"] == "timeout":
            require(False, "live", event["detail"])
        elif event["type"] == "completion":
            require(event["is_resolved"], "live", "writes are unresolved after the last fault")
            require(event["is_read"], "live", event["detail"])
    check_markers([event for event in events if event["type"].startswith("marker_")])
    sizes = [event for event in events if event["type"] == "size"]
    check_sizes(sizes)
    return {
        "height_count": len(log.blocks),
        "record_count": len(log.records),
        "draw_count": len(log.draws),
        "draw_on_public_round_count": late_count,
        "snapshot_exit_codes": Counter(event["exit_code"] for event in events if event["type"] == "snapshot"),
        "marker_statuses": Counter(event["status"] for event in events if event["type"] == "marker_change"),
        "max_size_ratio": max((round(size["byte_count"] / size["limit_bytes"], 2) for size in sizes), default=None),
        "beacon_round_count": len(log.beacon.rounds),
        "invalid_deferred_certificate_count": log.invalid_deferred_count,
        "write_statuses": Counter(write["status"] for write in writes),
        "reads": Counter(f"{read['node'].partition('/')[0]} {read['type']}" for read in reads),
        "removed_read_count": sum(read.get("status") == 410 for read in reads),
        "faults": Counter(fault["type"] for event in events for fault in event.get("faults", [])),
    }
