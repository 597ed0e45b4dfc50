"""A correct house. The SDK retries each write under one idempotency key, and the gateway verifies each read."""

import secrets
from collections.abc import Iterable
from dataclasses import dataclass, field

from rules import (
    DRAW_PARAMETERS,
    Opening,
    Settlement,
    compute_bonus_suit,
    compute_commitment,
    compute_settlement,
    sum_stakes,
)
from wildgate import Height, Network, Record, SavedRecord


@dataclass
class Hand:
    id: str = field(default_factory=lambda: f"hand/{secrets.token_hex(8)}")
    secret: str = field(default_factory=lambda: secrets.token_hex(32))
    bonus_suit: int | None = None
    is_open: bool = True
    open_position: int = 0
    draw_position: int = 0


class House:
    def __init__(self, network: Network) -> None:
        self.network, self.client = network, network.client

    def open_hand(self) -> Hand:
        height = self.read_latest_height()
        hand = Hand(bonus_suit=self.select_bonus_suit(height))
        data = Opening(
            commitment=compute_commitment(hand.secret), bonus_height=height["height"], bonus_suit=hand.bonus_suit
        )
        receipt = self.client.submit_records([{"kind": "hand_opened", "key": hand.id, "data": data}])
        hand.open_position = receipt["first_position"]
        return hand

    def place_bet(self, hand: Hand, player: str, stake_cents: int) -> bool:
        """Returns whether the bet counts."""
        record: Record = {"kind": "bet", "key": hand.id, "data": {"player": player, "stake_cents": stake_cents}}
        return self.is_accepting_bets(hand) and self.save_bet(record)

    def close_bets(self, hand: Hand) -> None:
        hand.is_open = False
        hand.draw_position = self.submit_draw(hand, hand.id)

    def settle_hand(self, hand: Hand) -> Settlement:
        """Safe to call again after a timeout: it computes the same settlement, which is saved once."""
        outcome = self.fetch_outcome(hand)
        stakes_cents = sum_stakes(hand.id, self.read_hand(hand))
        settlement = self.build_settlement(hand, outcome, stakes_cents)
        record: Record = {"kind": "hand_settled", "key": hand.id, "data": settlement}
        self.client.submit_records([record], idempotency_key=f"{hand.id}/settlement")
        return settlement

    def read_latest_height(self) -> Height:
        return next(self.client.read_heights(self.client.get_status()["committed_height"]))

    def submit_draw(self, hand: Hand, draw_id: str) -> int:
        return self.client.submit_draw({"kind": "card_draw", "key": hand.id, "data": {}}, draw_id, DRAW_PARAMETERS)

    # Each class in defects.py overrides one of the methods below.

    def select_bonus_suit(self, height: Height) -> int | None:
        return compute_bonus_suit(height)

    def is_accepting_bets(self, hand: Hand) -> bool:
        return hand.is_open

    def save_bet(self, record: Record) -> bool:
        self.client.submit_records([record])
        return True

    def read_hand(self, hand: Hand) -> Iterable[SavedRecord]:
        return self.client.read_records(hand.open_position)

    def fetch_outcome(self, hand: Hand) -> list[int]:
        return self.client.wait_for_draw(hand.draw_position)["outcome"]

    def build_settlement(self, hand: Hand, outcome: list[int], stakes_cents: dict[str, int]) -> Settlement:
        is_late = self.client.get_draw(hand.draw_position)["late"]
        return compute_settlement(hand.secret, outcome, stakes_cents, hand.bonus_suit, is_late=is_late)
