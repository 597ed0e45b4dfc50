import json
import secrets
from dataclasses import replace

import pytest

from hole_cards import DECK_SIZE, Deal, Dealer, ForfeitError, Opening, create_draw_parameters, read_deal, show_cards
from wildgate import Client, Network, Record


def read_possibly_forfeited_deal(client: Client, hand_id: str) -> Deal:
    """A scenario can make an honest dealer's draw late."""
    try:
        return read_deal(client, hand_id)
    except ForfeitError as error:
        deal = error.deal
    assert next(client.read_draws(key=hand_id))["late"]
    return deal


def test_players_verify_their_cards_and_folded_ones_stay_hidden(wildgate_client: Client) -> None:
    hand_id = f"hand/{secrets.token_hex(8)}"
    dealer = Dealer(wildgate_client, hand_id, ["ana", "ben"])
    cards = dealer.deal_cards()
    deal = read_possibly_forfeited_deal(wildgate_client, hand_id)
    assert all(deal.verify_cards(player, openings) for player, openings in cards.items())
    assert deal.verify_deck(dealer.openings)

    showdown = next(wildgate_client.read_records(show_cards(wildgate_client, hand_id, "ana", cards["ana"])))
    assert deal.verify_cards("ana", [Opening(**opening) for opening in showdown["data"]["openings"]])
    log_text = json.dumps(list(wildgate_client.read_records()))
    assert not any(opening.salt in log_text for opening in cards["ben"])

    first, second = cards["ana"]
    assert not deal.verify_cards("ana", [replace(first, card=(first.card + 1) % DECK_SIZE), second])
    assert not deal.verify_cards("ana", cards["ben"])


def test_auditor_finds_a_deck_with_a_repeated_card(wildgate_client: Client) -> None:
    hand_id = f"hand/{secrets.token_hex(8)}"
    dealer = Dealer(wildgate_client, hand_id, ["ana"])
    dealer.openings[0] = replace(dealer.openings[0], card=dealer.openings[1].card)
    dealer.deal_cards()
    assert not read_possibly_forfeited_deal(wildgate_client, hand_id).verify_deck(dealer.openings)


def test_dealer_forfeits_a_late_deal_despite_a_second_deal(wildgate_network: Network) -> None:
    client, hand_id = wildgate_network.client, f"hand/{secrets.token_hex(8)}"
    record: Record = {"kind": "deal", "key": hand_id, "data": {"players": ["ana"], "deck": []}}
    with wildgate_network.inject_fault("expire_round", mode="late", key=hand_id, count=1):
        for draw_id in ["first", "second"]:
            client.wait_for_draw(client.submit_draw(record, draw_id, create_draw_parameters(["ana"])))
            with pytest.raises(ForfeitError, match="late=True"):
                read_deal(client, hand_id)
