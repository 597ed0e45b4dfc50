"""The rules of High Card, as pure functions that the house and the auditor share.

Each player and the house get one card. A higher rank than the house's wins the stake, a lower rank
loses it, and an equal rank does neither. A win in the bonus suit pays double. The records of a hand
have the hand's id as their key:

    hand_opened    the house commits to a secret, and announces the bonus suit
    bet            any number of them; a player's stakes add up
    card_draw      closes the bets, and names a beacon round that is not yet public
    hand_settled   the house reveals its secret, the cards and the winnings

If the draw is late, the house may have chosen the deck. It then forfeits: each player gets the maximum win.
"""

import hashlib
import json
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import TypedDict

from wildgate import DrawParameters, Height, Record

DECK_SIZE = 52
RANK_COUNT = 13
SUIT_COUNT = 4
# 128 public random bits. A `shuffle` draw would show the cards to everyone.
DRAW_PARAMETERS: DrawParameters = {"type": "integers", "min": 0, "max": 2**32 - 1, "count": 4}


class Opening(TypedDict):
    commitment: str
    bonus_height: int
    bonus_suit: int | None


class Settlement(TypedDict):
    secret: str
    house_card: int
    cards: dict[str, int]
    stakes_cents: dict[str, int]
    winnings_cents: dict[str, int]


def compute_commitment(secret: str) -> str:
    return hashlib.sha256(secret.encode()).hexdigest()


def compute_bonus_suit(height: Height) -> int | None:
    """A public value will do, because everyone knows the suit before betting. Without one there is no bonus."""
    beacon = height["beacon"]
    return None if beacon["status"] == "missing" else int(beacon["value"], 16) % SUIT_COUNT


def shuffle_deck(secret: str, outcome: Sequence[int]) -> list[int]:
    """Players cannot compute the deck without the secret, and the house chose the secret before the outcome existed."""

    def compute_sort_key(card: int) -> bytes:
        return hashlib.sha256(json.dumps([secret, outcome, card]).encode()).digest()

    return sorted(range(DECK_SIZE), key=compute_sort_key)


def sum_stakes(hand_id: str, records: Iterable[Record]) -> dict[str, int]:
    """The stakes that precede the hand's draw in `records`, in the order of each player's first bet."""
    stakes_cents: Counter[str] = Counter()
    for record in (record for record in records if record.get("key") == hand_id):
        if record["kind"] == "card_draw":
            break
        if record["kind"] == "bet":
            stakes_cents[record["data"]["player"]] += record["data"]["stake_cents"]
    return dict(stakes_cents)


def compute_settlement(
    secret: str,
    outcome: Sequence[int],
    stakes_cents: Mapping[str, int],
    bonus_suit: int | None,
    *,
    is_late: bool = False,
) -> Settlement:
    house_card, *deck = shuffle_deck(secret, outcome)
    cards = dict(zip(stakes_cents, deck, strict=False))

    def compute_multiplier(card: int) -> int:
        if is_late:
            return 1 if bonus_suit is None else 2
        if card % RANK_COUNT > house_card % RANK_COUNT:
            return 2 if card // RANK_COUNT == bonus_suit else 1
        return -1 if card % RANK_COUNT < house_card % RANK_COUNT else 0

    return {
        "secret": secret,
        "house_card": house_card,
        "cards": cards,
        "stakes_cents": dict(stakes_cents),
        "winnings_cents": {player: stakes_cents[player] * compute_multiplier(card) for player, card in cards.items()},
    }
