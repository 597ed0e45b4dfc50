"""Checks that each request fault, in force by itself, kept from the clients what it should."""

from typing import Any

from violation import require
from write_checks import SavedRequest


def check_request_fault(interval: Any, saved_requests: list[SavedRequest], reads: list[Any]) -> None:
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
