"""Deals cards that only their player sees, from a deck that the dealer cannot arrange.

See docs/guides/draws.md#hidden-cards.
"""

import hashlib
import secrets
from collections.abc import Sequence
from dataclasses import asdict, dataclass

from wildgate import Client, DrawParameters, Record

DECK_SIZE = 52
HOLE_CARD_COUNT = 2


@dataclass(frozen=True)
class Opening:
    """Shows which card a commitment hides."""

    card: int
    salt: str

    def compute_commitment(self) -> str:
        return hashlib.sha256(f"{self.card}:{self.salt}".encode()).hexdigest()


class Dealer:
    """Deals one hand. Its openings are its secret."""

    def __init__(self, client: Client, hand_id: str, players: Sequence[str]) -> None:
        self.client, self.hand_id, self.players = client, hand_id, players
        cards = secrets.SystemRandom().sample(range(DECK_SIZE), DECK_SIZE)
        self.openings = [Opening(card, secrets.token_hex(16)) for card in cards]

    def deal_cards(self) -> dict[str, list[Opening]]:
        """Returns what to send to each player in private."""
        commitments = [opening.compute_commitment() for opening in self.openings]
        # The deck is part of the draw's record, so it is fixed before the round's value exists, unless it is late.
        record: Record = {"kind": "deal", "key": self.hand_id, "data": {"players": self.players, "deck": commitments}}
        position = self.client.submit_draw(record, self.hand_id, create_draw_parameters(self.players))
        slots = self.client.wait_for_draw(position)["outcome"]
        return {
            player: [self.openings[slot] for slot in select_slots(slots, seat)]
            for seat, player in enumerate(self.players)
        }


def create_draw_parameters(players: Sequence[str]) -> DrawParameters:
    return {"type": "shuffle", "size": DECK_SIZE, "count": HOLE_CARD_COUNT * len(players)}


def select_slots(slots: Sequence[int], seat: int) -> Sequence[int]:
    return slots[HOLE_CARD_COUNT * seat : HOLE_CARD_COUNT * (seat + 1)]


@dataclass(frozen=True)
class Deal:
    """The public part of a deal, which anyone can read from the log."""

    players: list[str]
    commitments: list[str]
    slots: list[int]

    def verify_cards(self, player: str, openings: Sequence[Opening]) -> bool:
        """Whether `openings` are the cards that the draw gave to `player`."""
        expected = [self.commitments[slot] for slot in select_slots(self.slots, self.players.index(player))]
        return [opening.compute_commitment() for opening in openings] == expected

    def verify_deck(self, openings: Sequence[Opening]) -> bool:
        """Whether the deck had each card once. This shows every card, so only an auditor gets `openings`."""
        is_committed = [opening.compute_commitment() for opening in openings] == self.commitments
        return is_committed and sorted(opening.card for opening in openings) == list(range(DECK_SIZE))


class ForfeitError(ValueError):
    """The dealer may have chosen the cards of `deal`. It pays each player the maximum win, and does not deal again."""

    def __init__(self, message: str, deal: Deal) -> None:
        super().__init__(message)
        self.deal = deal


def read_deal(client: Client, hand_id: str) -> Deal:
    """The first deal of the hand counts, also if it raises `ForfeitError`: a dealer gains nothing from a second one."""
    record = next(
        record for record in client.read_records() if (record["kind"], record.get("key")) == ("deal", hand_id)
    )
    expected = create_draw_parameters(record["data"]["players"])
    if not expected.items() <= record["draw"].items():
        raise ValueError(f"the draw of {hand_id} is {record['draw']}; expected {expected}")
    draw = client.wait_for_draw(record["position"])
    deal = Deal(record["data"]["players"], record["data"]["deck"], draw["outcome"])
    if draw["late"] or draw["forced"]:
        flags = f"late={draw['late']} and forced={draw['forced']}"
        raise ForfeitError(f"the dealer forfeits {hand_id}: its draw has {flags}; expected neither", deal)
    return deal


def show_cards(client: Client, hand_id: str, player: str, openings: Sequence[Opening]) -> int:
    """Publishes a player's cards at the showdown, and returns the record's position. A player who folds never does."""
    data = {"player": player, "openings": [asdict(opening) for opening in openings]}
    return client.submit_records([{"kind": "showdown", "key": hand_id, "data": data}])["first_position"]
