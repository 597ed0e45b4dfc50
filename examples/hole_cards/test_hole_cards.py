import json
import secrets
from dataclasses import replace

from hole_cards import DECK_SIZE, Dealer, Opening, read_deal, show_cards
from wildgate import Client


def test_players_verify_their_cards_and_folded_ones_stay_hidden(wildgate_client: Client) -> None:
    hand_id = f"hand/{secrets.token_hex(8)}"
    dealer = Dealer(wildgate_client, hand_id, ["ana", "ben"])
    cards = dealer.deal_cards()
    deal = read_deal(wildgate_client, hand_id)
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
    assert not read_deal(wildgate_client, hand_id).verify_deck(dealer.openings)
