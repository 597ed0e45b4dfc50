"""Plays a hand whose cards are compared. `app-suite` makes each key's first draw late, which forfeits the hand."""

from pathlib import Path

from auditor import find_violations, read_settled_hands
from house import House
from rules import RANK_COUNT, compute_settlement
from wildgate import Network

# At most three of them can have the house's rank.
STAKES_CENTS = {"ana": 100, "ben": 200, "cleo": 300, "dev": 400}


def test_higher_rank_wins_the_stake() -> None:
    for outcome in range(100):
        settlement = compute_settlement("secret", [outcome], STAKES_CENTS, None)
        for player, card in settlement["cards"].items():
            rank_difference = card % RANK_COUNT - settlement["house_card"] % RANK_COUNT
            assert settlement["winnings_cents"][player] == STAKES_CENTS[player] * max(-1, min(rank_difference, 1))


def test_timely_hand_is_paid_by_rank(house: House, wildgate_network: Network, tmp_path: Path) -> None:
    hand = house.open_hand()
    # The scenario's faults skip the requests that an injected fault selects.
    with wildgate_network.inject_fault("hold_write", key=hand.id, delay="1ms"):
        for player, stake_cents in STAKES_CENTS.items():
            house.place_bet(hand, player, stake_cents)
        house.close_bets(hand)
        house.settle_hand(hand)

    wildgate_network.export_log(tmp_path / "log.jsonl")
    assert list(find_violations(hand.id, read_settled_hands(tmp_path / "log.jsonl")[hand.id])) == []
