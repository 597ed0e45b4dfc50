"""Replays every settled hand from an export, with no network: `python auditor.py EXPORT_FILE`."""

import json
import os
import subprocess
import sys
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from rules import DRAW_PARAMETERS, compute_bonus_suit, compute_commitment, compute_settlement, sum_stakes
from wildgate import Draw, Height, Record

HOUSE_RECORD_KINDS = ["hand_opened", "card_draw", "hand_settled"]


@dataclass
class HandHistory:
    records: list[Record] = field(default_factory=list)
    draws: list[Draw] = field(default_factory=list)
    bonus_height: Height | None = None
    """The height that the opening names, if it is in the log."""


def read_settled_hands(export_path: Path) -> dict[str, HandHistory]:
    """`wildgate audit` first checks every record and outcome in the file against the validators' signatures."""
    binary = os.environ.get("WILDGATE_BINARY") or "wildgate"
    subprocess.run([binary, "audit", export_path], check=True)
    hands: dict[str, HandHistory] = defaultdict(HandHistory)
    heights: dict[int, Height] = {}
    with export_path.open("rb") as lines:
        # All heights precede the first record.
        for line in map(json.loads, lines):
            if line["type"] == "height":
                heights[line["summary"]["height"]] = line["summary"]
            elif line["type"] == "record":
                record = json.loads(line["record"])
                history = hands[record.get("key", "")]
                history.records.append(record)
                history.draws += [line["draw"]] if "draw" in line else []
                if record["kind"] == "hand_opened":
                    history.bonus_height = heights.get(record["data"]["bonus_height"])
    return {
        key: hand for key, hand in hands.items() if any(record["kind"] == "hand_settled" for record in hand.records)
    }


def find_violations(hand_id: str, history: HandHistory) -> Iterator[str]:
    house_records = [record for record in history.records if record["kind"] in HOUSE_RECORD_KINDS]
    kinds = [record["kind"] for record in house_records]
    # A second draw would let the house choose between two decks.
    if kinds != HOUSE_RECORD_KINDS or len(history.draws) != 1:
        yield f"{hand_id}: the house saved {kinds}; expected {HOUSE_RECORD_KINDS}, with one draw"
        return
    (opening, closing, settled), (draw,) = house_records, history.draws
    secret, bonus_suit = settled["data"]["secret"], opening["data"]["bonus_suit"]
    if history.bonus_height is None or bonus_suit != compute_bonus_suit(history.bonus_height):
        yield f"{hand_id}: the bonus suit {bonus_suit} does not follow from height {opening['data']['bonus_height']}"
    if compute_commitment(secret) != opening["data"]["commitment"]:
        yield f"{hand_id}: the revealed secret does not match the commitment"
    if not DRAW_PARAMETERS.items() <= closing["draw"].items():
        yield f"{hand_id}: the draw is {closing['draw']}; expected {DRAW_PARAMETERS}"
    if draw["outcome"] is None:
        yield f"{hand_id}: the draw on round {draw['round']} is pending"
        return
    stakes_cents, is_late = sum_stakes(hand_id, history.records), draw["late"]
    expected = compute_settlement(secret, draw["outcome"], stakes_cents, bonus_suit, is_late=is_late)
    if settled["data"] != expected:
        yield f"{hand_id}: the house settled {settled['data']}; the log gives {expected}, with {is_late=}"


def main() -> int:
    hands = read_settled_hands(Path(sys.argv[1]))
    violations = [violation for hand in hands.items() for violation in find_violations(*hand)]
    print(*violations, f"{len(hands)} hands replayed, {len(violations)} violations", sep="\n")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
