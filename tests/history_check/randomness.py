"""Recomputes beacon states, leaders and draws from committed blocks."""

import bisect
import itertools
import json
import struct
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from committee import compute_beacon_value
from encoding import BYTES, U16, U64, encode_value, hash_bytes, hash_tagged

MISSING = {"status": "missing"}
TAKEOVER_ROUND_COUNT = 20


def generate_words(seed: bytes) -> Iterator[int]:
    for index in itertools.count():
        yield from struct.unpack(">4Q", hash_bytes(seed + index.to_bytes(8, "big")))


def compute_outcome(value: bytes, record: bytes) -> list[int]:
    draw = json.loads(record)["draw"]
    words = generate_words(hash_tagged("draw", value + encode_value(BYTES, record.hex())))

    def sample_uniform(modulus: int) -> int:
        return next(word for word in words if word < 2**64 - 2**64 % modulus) % modulus

    if draw["type"] == "integers":
        return [draw["min"] + sample_uniform(draw["max"] - draw["min"] + 1) for _ in range(draw["count"])]
    if draw["type"] == "weighted":
        ends = list(itertools.accumulate(draw["weights"]))
        return [bisect.bisect_right(ends, sample_uniform(ends[-1])) for _ in range(draw["count"])]
    deck: dict[int, int] = {}
    for index in range(draw["count"]):
        other_index = index + sample_uniform(draw["size"] - index)
        deck[index], deck[other_index] = deck.get(other_index, other_index), deck.get(index, index)
    return [deck[index] for index in range(draw["count"])]


def is_possible_outcome(draw: Any, outcome: list[int]) -> bool:
    if len(outcome) != draw["count"]:
        return False
    if draw["type"] == "integers":
        return all(draw["min"] <= value <= draw["max"] for value in outcome)
    if draw["type"] == "weighted":
        return all(0 <= index < len(draw["weights"]) and draw["weights"][index] for index in outcome)
    return len(set(outcome)) == len(outcome) and all(0 <= value < draw["size"] for value in outcome)


@dataclass
class DrawBatch:
    first_position: int
    height: int
    header: Any
    cutoff: int | None

    def list_cutoffs(self, header: Any) -> list[int]:
        """Returns the rounds that a later header gives this batch, of which the first counts."""
        if "cutoffs" in header.get("notice", {}):
            cutoffs = header["notice"]["cutoffs"]
            clocks = [cutoff["clock"] for cutoff in cutoffs if cutoff["producer"] == self.header["producer"]]
        elif "clock" not in header:
            clocks = []
        else:
            is_abandoned = header["clock"]["round"] >= self.header["clock"]["round"] + TAKEOVER_ROUND_COUNT
            clocks = [header["clock"]] if header["producer"] == self.header["producer"] or is_abandoned else []
        return [clock["round"] for clock in clocks if clock["verified_height"] >= self.height]


class BeaconLedger:
    def __init__(self, genesis: Any) -> None:
        self.parameters = genesis["parameters"]
        self.format_version = genesis["format_version"]
        # In version 1, from the first block with a clock.
        self.has_writer_clocks = self.format_version >= 2
        self.is_on_demand = self.parameters.get("beacon_mode") == "on_demand"
        self.voting_keys = [bytes.fromhex(validator["voting_key"]) for validator in genesis["validators"]]
        # The height and the entry of each committed round.
        self.rounds: dict[int, tuple[int, Any]] = {}
        # Element h is the state that block h decides, which shows at height h + beacon_lag.
        self.decided_states: list[Any] = [MISSING]
        self.candidate: int | None = None
        self.clock_round = 0
        self.clock_height = 0
        self.draw_batches: list[DrawBatch] = []
        self.uncovered_batches: list[DrawBatch] = []

    def is_timely(self, beacon_round: int, block: Any) -> bool:
        period_ms = 1000 * self.parameters["beacon_period_s"]
        due_ms = min(1000 * self.parameters["beacon_genesis_time_s"] + (beacon_round - 1) * period_ms, 2**64 - 1)
        return bool(abs(block["proposer_time_ms"] - due_ms) <= 2 * period_ms)

    def select_round_by_leader_time(self, block: Any, new_entries: list[Any]) -> int | None:
        timely_rounds = [entry["round"] for entry in new_entries if self.is_timely(entry["round"], block)]
        self.candidate = max(timely_rounds, default=self.candidate)
        return self.candidate if self.candidate and self.is_timely(self.candidate, block) else None

    def select_round_by_writer_clocks(self, headers: list[Any]) -> int | None:
        for clock in (header["clock"] for header in headers if "clock" in header):
            may_lower = not self.is_on_demand and clock["verified_height"] >= self.clock_height
            if clock["round"] > self.clock_round or (may_lower and clock["round"] < self.clock_round):
                self.clock_round, self.clock_height = clock["round"], len(self.decided_states)
        self.candidate = max([self.candidate or 0, *(other for other in self.rounds if other <= self.clock_round)])
        return self.candidate if self.candidate and abs(self.candidate - self.clock_round) <= 2 else None

    def append_draws(self, height: int, position: int, headers: list[Any]) -> None:
        for batch in self.uncovered_batches:
            batch.cutoff = next((cutoff for header in headers for cutoff in batch.list_cutoffs(header)), None)
        for header in headers:
            if header["draw_count"]:
                cutoff = 0 if "clock" not in header else self.clock_round if self.is_on_demand else None
                self.draw_batches.append(DrawBatch(position, height, header, cutoff))
                self.uncovered_batches.append(self.draw_batches[-1])
            position += header["record_count"]
        self.uncovered_batches = [batch for batch in self.uncovered_batches if batch.cutoff is None]

    def append_block(self, block: Any, new_entries: list[Any]) -> None:
        height, headers = len(self.decided_states), [batch["header"] for batch in block["batches"]]
        self.rounds.update({entry["round"]: (height, entry) for entry in new_entries})
        self.append_draws(height, block["first_position"], headers)
        if not self.has_writer_clocks and any("clock" in header for header in headers):
            self.has_writer_clocks, self.candidate = True, None
        if self.has_writer_clocks:
            beacon_round = self.select_round_by_writer_clocks(headers)
        else:
            beacon_round = self.select_round_by_leader_time(block, new_entries)
        if beacon_round is None:
            self.decided_states.append(MISSING)
            return
        committed_height, entry = self.rounds[beacon_round]
        state = {"status": "value", "round": beacon_round, "value": compute_beacon_value(entry).hex()}
        operators = [signer["operator"] for signer in entry["signers"]]
        self.decided_states.append(state | {"committed_height": committed_height, "operators": operators})

    def get_state(self, height: int) -> Any:
        return self.decided_states[max(height - self.parameters["beacon_lag"], 0)]

    def compute_leader(self, view: Any) -> tuple[int, str]:
        """Returns the leader and the leader_source."""
        epoch, indexes = view["epoch"], range(len(self.voting_keys))
        value = self.get_state(epoch * self.parameters["epoch_length"]).get("value")
        prefix = encode_value(U64, epoch) + (b"\1" + bytes.fromhex(value) if value else b"\0")
        leaders = sorted(indexes, key=lambda index: hash_tagged("schedule", prefix + encode_value(U16, index)))
        if not value:
            first_leader = sorted(indexes, key=self.voting_keys.__getitem__)[epoch % len(indexes)]
            leaders.remove(first_leader)
            leaders.insert(0, first_leader)
        return leaders[view["attempt"] % len(indexes)], "beacon" if value else "rotation"

    def compute_draw(self, position: int, record: bytes) -> Any:
        """Returns the draw as an export shows it at the last appended height."""
        request = json.loads(record)["draw"]
        batch = self.draw_batches[bisect.bisect(self.draw_batches, position, key=lambda b: b.first_position) - 1]
        forced_outcomes = batch.header.get("forced_outcomes", [])
        uses = (use["outcome"] for use in forced_outcomes if use["record_index"] == position - batch.first_position)
        forced_outcome: list[int] = next(uses, [])
        draw = {"position": position, "status": "pending", "round": request["round"], "outcome": None}
        draw |= {"beacon_height": None, "late": (batch.cutoff or 0) >= request["round"]}
        if self.format_version >= 2:
            draw["forced"] = is_possible_outcome(request, forced_outcome)
        if request["round"] not in self.rounds:
            return draw
        beacon_height, entry = self.rounds[request["round"]]
        if batch.cutoff is not None and len(self.decided_states) > beacon_height + self.parameters["beacon_lag"]:
            outcome = forced_outcome if draw.get("forced") else compute_outcome(compute_beacon_value(entry), record)
            draw |= {"status": "ready", "outcome": outcome}
        return draw | {"beacon_height": beacon_height, "late": draw["late"] or batch.height >= beacon_height}
