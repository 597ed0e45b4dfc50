"""Plays one hand. The test injects no fault: the scenario of `wildgate run` does."""

from pathlib import Path

from auditor import find_violations, read_settled_hands
from house import House
from wildgate import Network

STAKE_CENTS = 500


def test_hand_is_settled_fairly(house: House, wildgate_network: Network, tmp_path: Path) -> None:
    hand = house.open_hand()
    players = [player for player in ("ana", "ben") if house.place_bet(hand, player, STAKE_CENTS)]
    house.close_bets(hand)
    players += [player for player in ("cleo",) if house.place_bet(hand, player, STAKE_CENTS)]
    settlement = house.settle_hand(hand)

    assert settlement["stakes_cents"] == dict.fromkeys(players, STAKE_CENTS), "the settled stakes are not those placed"
    wildgate_network.export_log(tmp_path / "log.jsonl")
    assert list(find_violations(hand.id, read_settled_hands(tmp_path / "log.jsonl")[hand.id])) == []
