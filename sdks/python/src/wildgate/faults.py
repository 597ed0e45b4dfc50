"""The fault vocabulary that scenario files, the command line and the control API share."""

from collections.abc import Sequence
from typing import Any, Literal, NotRequired, TypedDict

FaultType = Literal[
    "hostile",
    "crash",
    "pause",
    "partition",
    "delay",
    "gateway_crash",
    "beacon_stall",
    "beacon_delay",
    "beacon_drift",
    "beacon_equivocation",
    "lose_response",
    "refuse_write",
    "hold_write",
    "break_stream",
    "withhold_round",
    "leak_round",
    "expire_round",
    "refuse_read",
    "shorten_page",
    "split_event",
    "drop_request",
    "save_late",
    "delay_receipt",
    "truncate_response",
    "stall_stream",
    "lag_reads",
]

Behavior = Literal[
    "silent",
    "stall_leader",
    "slow_leader",
    "censor",
    "equivocate",
    "discard_parent",
    "withhold_data",
    "withhold_certificate",
    "invalid_signatures",
    "timeout_flood",
    "omit_beacon",
    "forge_beacon",
    "forge_records",
    "lie_to_clients",
    "grind_schedule",
    "flood_certificates",
    "hide_block",
    "split_views",
    "raise_deadlines",
    "forge_checkpoints",
    "faulty_relay",
]


class ValidatorCount(TypedDict):
    """A seeded choice of honest validators."""

    count: int


class FaultOptions(TypedDict, total=False):
    """Durations are strings such as `"250ms"`. The network refuses a field of another fault type."""

    validators: Sequence[int] | ValidatorCount | Literal["leader", "all"]
    operators: Sequence[int]
    gateways: Sequence[int]
    duration: str
    behaviors: Sequence[Behavior]
    censored_key: str
    disk: Literal["keep", "wipe", "rollback"]
    one_way: bool
    delay: str
    jitter: str
    release_backlog: bool
    offset: str
    drift_ms_per_s: float
    colluding: bool
    kind: str
    key: str
    client: str
    skip: int
    count: int
    probability: float
    has_draw: bool
    per_key: bool
    once_per_kind: bool
    optional: bool
    mode: Literal["reset", "504", "hang", "refuse", "late", "any", "receipt", "page", "stream"]
    retry_window: str
    status: Literal[429, 503]
    retry_after: str
    limit: int
    after_events: int
    wait_for_event: bool


class SelectedRequest(TypedDict):
    """`key` and `kind` are those of a write's first selected record, or of a read's filter."""

    time_unix_ms: int
    key: str | None
    kind: str | None
    idempotency_key: str | None
    position: NotRequired[int]
    test: NotRequired[str]


class FaultRecord(TypedDict):
    """A fault that has started. `targets` are the indexes that its selector chose."""

    id: int
    fault: dict[str, Any]
    targets: list[int]
    start_unix_ms: int
    end_unix_ms: int | None
    is_disk_change_deferred: bool
    request_count: int | None
    selected_requests: list[SelectedRequest]
