"""Houses with one deliberate defect each. Do not copy them: house.py has the correct methods."""

import itertools
import time
from collections.abc import Iterable
from contextlib import closing, suppress
from typing import cast

import urllib3

from house import Hand, House
from rules import SUIT_COUNT, Settlement
from wildgate import Client, Height, Record, SavedRecord, UnknownOutcomeError

BET_TIMEOUT_S = 5
DRAW_TIMEOUT_S = 10
POLL_INTERVAL_S = 0.2


def submit_with_timeout(house: House, record: Record) -> None:
    with closing(Client(house.network.read_descriptor()["gateway_url"], timeout_s=BET_TIMEOUT_S)) as client:
        client.submit_records([record])


class NoKeyHouse(House):
    """Lets its HTTP library repeat a failed request, with no idempotency key, so the bet can be saved twice."""

    def save_bet(self, record: Record) -> bool:
        url = self.network.read_descriptor()["gateway_url"] + "/v1/records"
        retries = urllib3.Retry(total=20, allowed_methods=["POST"], status_forcelist=[429, 503, 504])
        return urllib3.request("POST", url, json={"records": [record]}, retries=retries, timeout=60).status == 200


class NewKeyHouse(House):
    """Repeats the call after a timeout. Each call has a new idempotency key, so the bet can be saved twice."""

    def save_bet(self, record: Record) -> bool:
        while True:
            with suppress(UnknownOutcomeError):
                submit_with_timeout(self, record)
                return True


class AbandonedBetHouse(House):
    """Tells the player that the bet failed after a timeout, although it may be saved."""

    def save_bet(self, record: Record) -> bool:
        try:
            submit_with_timeout(self, record)
        except UnknownOutcomeError:
            return False
        return True


class RedrawHouse(House):
    """Draws again when a round is slow, so whoever delays a round chooses between two decks."""

    def fetch_outcome(self, hand: Hand) -> list[int]:
        attempt_count = 1
        while True:
            with suppress(TimeoutError):
                return self.client.wait_for_draw(hand.draw_position, timeout_s=DRAW_TIMEOUT_S)["outcome"]
            attempt_count += 1
            hand.draw_position = self.submit_draw(hand, f"{hand.id}/{attempt_count}")


class LateBetHouse(House):
    """Takes bets until the draw is ready, although its value is public before that."""

    def is_accepting_bets(self, hand: Hand) -> bool:
        return hand.is_open or next(self.client.read_draws(hand.draw_position))["status"] == "pending"


class PublicValueHouse(House):
    """Saves the wait for the draw: it deals from the latest value, which may have been public during the bets."""

    def fetch_outcome(self, hand: Hand) -> list[int]:
        while (beacon := self.read_latest_height()["beacon"])["status"] != "value":
            time.sleep(POLL_INTERVAL_S)
        return list(bytes.fromhex(beacon["value"]))


class IgnoredMissingHouse(House):
    """Reads a missing value as zero, so the bonus suit is always the same during an outage."""

    def select_bonus_suit(self, height: Height) -> int | None:
        return int(cast(str, height["beacon"].get("value", "0")), 16) % SUIT_COUNT


class OneValidatorHouse(House):
    """Takes load off the gateway: it reads the bets from one validator, which may lie."""

    def read_hand(self, hand: Hand) -> Iterable[SavedRecord]:
        with closing(Client(self.network.read_descriptor()["validators"][0]["url"])) as validator:
            records = validator.follow_records(hand.open_position)
            return list(itertools.islice(records, hand.draw_position - hand.open_position))


class InvertedRanksHouse(House):
    """Pays the lower rank. A late draw hides that, because the house then forfeits without a comparison."""

    def build_settlement(self, hand: Hand, outcome: list[int], stakes_cents: dict[str, int]) -> Settlement:
        settlement = super().build_settlement(hand, outcome, stakes_cents)
        if not self.client.get_draw(hand.draw_position)["late"]:
            settlement["winnings_cents"] = {player: -cents for player, cents in settlement["winnings_cents"].items()}
        return settlement


DEFECTS: dict[str, type[House]] = {
    "no_key": NoKeyHouse,
    "new_key": NewKeyHouse,
    "abandoned_bet": AbandonedBetHouse,
    "redraw": RedrawHouse,
    "late_bet": LateBetHouse,
    "public_value": PublicValueHouse,
    "ignored_missing": IgnoredMissingHouse,
    "one_validator": OneValidatorHouse,
    "inverted_ranks": InvertedRanksHouse,
}
