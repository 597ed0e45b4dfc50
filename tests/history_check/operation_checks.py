"""Checks snapshots, the size of a directory with `retain`, and the controller's changes of faults."""

from collections import defaultdict
from typing import Any

from final_log import FinalLog
from violation import require, require_equal

# The exit code of `wildgate snapshot` if it could not check or write.
INCONCLUSIVE_EXIT_CODE = 2
# The supervisor measures the directory periodically, so its status lags.
MAX_UNEXPLAINED_EXCESS_S = 5.0


def check_snapshot(snapshot: Any, confirmed_count: int) -> None:
    detail = f"a snapshot after receipts up to position {confirmed_count} is {snapshot}"
    require(snapshot["exit_code"] in (0, INCONCLUSIVE_EXIT_CODE), "snapshot", detail)
    require(snapshot["exit_code"] or snapshot["record_count"] >= confirmed_count, "snapshot", detail)


def check_original_draws(draws: list[Any], log: FinalLog) -> None:
    """`draws` were ready on the original network before the snapshot from which `log` started."""
    for draw in draws:
        restored_draw = log.draws.get(draw["position"], {})
        for name in ("round", "outcome", "late"):
            require_equal(restored_draw.get(name), draw[name], "draws", f"`{name}` of the original's draw {draw}")


def check_sizes(samples: list[Any]) -> None:
    """The directory exceeds its size only while the status names a cause, and not at the end."""
    excess_start = None
    for sample in samples:
        if sample["byte_count"] <= sample["limit_bytes"] or sample["excess_cause"]:
            excess_start = None
        else:
            excess_start = excess_start or sample["end"]
            is_recent = sample["end"] - excess_start <= MAX_UNEXPLAINED_EXCESS_S
            require(is_recent, "retention", f"the status names no cause for the size in {sample}")
    for sample in samples[-1:]:
        require(sample["byte_count"] <= sample["limit_bytes"], "retention", f"the last size is {sample}")


def check_markers(events: list[Any]) -> None:
    """A marker is a fault that refuses the writes on a key of its own. Each is started once and ended at most once."""
    possible_states: dict[str, set[bool]] = defaultdict(lambda: {False})
    for event in events:
        if event["type"] == "marker_change":
            if event["status"] == 200:
                possible_states[event["key"]] = {event["is_start"]}
            elif event["status"] != 503:
                require(event["status"] in (0, 504), "controller", f"a change of faults is {event}")
                possible_states[event["key"]].add(event["is_start"])
        elif event["type"] == "marker_reset":
            possible_states.clear()
        else:
            for key, is_active in event["states"].items():
                detail = f"{event['node']} shows the fault on key {key} with is_active {is_active}"
                require(is_active in possible_states[key], "controller", detail)
                possible_states[key] = {is_active}
