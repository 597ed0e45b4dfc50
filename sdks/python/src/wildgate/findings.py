"""Defects of an app that the network has seen in its requests."""

from typing import Any, Literal, TypedDict

FindingName = Literal[
    "duplicate_write",
    "abandoned_write",
    "repeated_draw_id",
    "redraw",
    "bet_after_draw",
    "unverified_read",
    "retry_storm",
    "abandoned_draw",
    "unsafe_draw_retry",
    "needless_allow_late",
    "skipped_events",
]


class Finding(TypedDict):
    name: FindingName
    positions: list[int]
    detail: str
    """What happened, and one sentence on the fix."""
    fault: str | None
    """The description of the fault that provoked it."""
    key: str | None
    kind: str | None
    idempotency_key: str | None
    time_unix_ms: int | None
    records: list[str]
    """The text of its first three records, each cut to 1,000 bytes."""
    test: str | None
    open_fact: str | None
    """What the trace does not show about a suspected finding; `None` for a proven one."""
    requests: list[dict[str, Any]]
    """The trace entries of its requests."""
