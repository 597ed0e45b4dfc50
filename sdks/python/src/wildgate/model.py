"""The JSON objects of the HTTP API, as typed dictionaries."""

from typing import Any, Literal, NotRequired, TypedDict


class ShuffleParameters(TypedDict):
    """`count` distinct values from 0 to `size - 1`."""

    type: Literal["shuffle"]
    size: int
    count: int


class IntegersParameters(TypedDict):
    """`count` independent values from `min` to `max`, both inclusive."""

    type: Literal["integers"]
    min: int
    max: int
    count: int


class WeightedParameters(TypedDict):
    """`count` independent indexes into `weights`, each with a probability in proportion to its weight."""

    type: Literal["weighted"]
    weights: list[int]
    count: int


class ShuffleRequest(ShuffleParameters):
    id: str
    round: int


class IntegersRequest(IntegersParameters):
    id: str
    round: int


class WeightedRequest(WeightedParameters):
    id: str
    round: int


DrawParameters = ShuffleParameters | IntegersParameters | WeightedParameters
DrawRequest = ShuffleRequest | IntegersRequest | WeightedRequest


class Record(TypedDict):
    kind: str
    key: NotRequired[str]
    data: Any
    draw: NotRequired[DrawRequest]


class SavedRecord(Record):
    position: int
    height: int


class Receipt(TypedDict):
    first_position: int
    record_count: int
    height: int


class Draw(TypedDict):
    position: int
    status: Literal["pending", "ready"]
    round: int
    outcome: list[int] | None
    beacon_height: int | None
    late: bool
    late_unproven: NotRequired[bool]
    forced: bool


class ReadyDraw(TypedDict):
    position: int
    status: Literal["ready"]
    round: int
    outcome: list[int]
    beacon_height: int
    late: bool
    late_unproven: NotRequired[bool]
    forced: bool


class View(TypedDict):
    epoch: int
    attempt: int


class BeaconValue(TypedDict):
    status: Literal["value"]
    round: int
    value: str
    committed_height: int
    operators: list[int]


class BeaconMissing(TypedDict):
    status: Literal["missing"]


class Height(TypedDict):
    height: int
    hash: str
    view: View
    leader: int
    leader_source: Literal["beacon", "rotation"]
    signer_count: int
    first_position: int
    record_count: int
    beacon: BeaconValue | BeaconMissing


class Status(TypedDict):
    network_id: str
    ready: bool
    committed_height: int
    record_count: int
    view: View
    leader: int | None
    next_draw_round: int
    beacon_period_s: int
    # Only with `retain`.
    first_position: NotRequired[int]
    retry_window_s: NotRequired[int]


class BeaconRound(TypedDict):
    round: int
    randomness: str
    signature: str


Genesis = dict[str, Any]
"""The network's public keys and parameters."""


class DrawProof(TypedDict):
    round: int
    signature: str
    outcome: list[int]
    forced: bool


class Proof(TypedDict):
    format_version: int
    network_id: str
    position: int
    height: int
    record: str
    path: list[str]
    segment: str
    draw: NotRequired[DrawProof]


class VerifiedRecord(TypedDict):
    """What a valid proof establishes. `draw` is `None` unless the proof is that of a ready draw."""

    network_id: str
    position: int
    height: int
    record: Record
    draw: DrawProof | None
