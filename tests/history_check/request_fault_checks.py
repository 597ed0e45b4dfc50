"""Checks that each request fault, in force by itself, kept from the clients what it should."""

from typing import Any

from final_log import FinalLog
from violation import require
from write_checks import SavedRequest

SELECTABLE_READ_TYPES = ("page", "draws", "heights", "status")


def check_request_fault(interval: Any, saved_requests: list[SavedRequest], reads: list[Any], log: FinalLog) -> None:
    (fault,), start, end = interval["faults"], interval["start"], interval["end"]
    require(interval["request_count"], "faults", f"fault {fault} selected no request")
    new_requests = [request for request in saved_requests if request.first_attempt_time > start]
    if "key" in fault:
        positions = [
            request.first_position
            for request in new_requests
            if request.has_selected_key and request.receipt_time <= end
        ]
        require(not positions, "faults", f"positions {positions} got their receipts under fault {fault}")
    if fault["type"] == "withhold_round":
        withheld_positions = {request.timely_draw_position for request in new_requests}
        draws = (
            draw for read in reads if read["type"] == "draws" and read["end"] <= end for draw in read["body"]["draws"]
        )
        positions = [draw["position"] for draw in draws if draw["outcome"] and draw["position"] in withheld_positions]
        require(not positions, "faults", f"the draws at positions {positions} were ready under fault {fault}")
    if fault["type"] == "expire_round":
        check_expired_draws(fault, [request for request in new_requests if request.receipt_time <= end], log)
    gateway_reads = [
        read
        for read in reads
        if read["type"] in SELECTABLE_READ_TYPES
        and read["node"].startswith("gateways/")
        and start < read["start"]
        and read["end"] <= end
    ]
    if fault["type"] == "refuse_read":
        require(not gateway_reads, "faults", f"{len(gateway_reads)} reads succeeded under fault {fault}")
    if fault["type"] == "shorten_page":
        entry_count = max(map(count_entries, gateway_reads), default=0)
        require(entry_count <= fault["limit"], "faults", f"a page has {entry_count} entries under fault {fault}")


def check_fault_probe(probe: Any) -> None:
    """A refused draw leaves a `lose_response` to the attempt that is saved, whichever gateway the client calls."""
    detail = f"after a refused draw, the request that must lose its response got {probe['statuses']} at {probe['node']}"
    require(504 in probe["statuses"], "faults", detail)


def check_expired_draws(fault: Any, requests: list[SavedRequest], log: FinalLog) -> None:
    positions = [request.timely_draw_position for request in requests if request.timely_draw_position is not None]
    if fault.get("mode") == "late":
        positions = [position for position in positions if not log.draws[position]["late"]]
    require(not positions, "faults", f"the draws at positions {positions} were saved in time under fault {fault}")


def count_entries(read: Any) -> int:
    return int(read["record_count"]) if read["type"] == "page" else len(read["body"].get(read["type"], []))
