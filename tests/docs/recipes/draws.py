"""The recipes of docs/guides/draws.md. `snippets` has that guide's Python blocks."""

import os

import pytest
from plain_http import send_request, submit_record
from snippets import client, deal, five_cards, position, stored_rounds

from wildgate import Client, Network, UnknownOutcomeError

network = Network.attach()


def check_repeat_after_crash():
    options = {"idempotency_key": "hand-83/deal", "round": stored_rounds["hand-83"]}
    assert client.submit_draw(deal, "hand-83", five_cards, **options) == position


def check_repeat_after_unknown_outcome():
    """`app-suite` alone does not reach the guide's `except` branch."""
    with (
        network.inject_fault("lose_response", key=deal["key"], retry_window="1h"),
        pytest.raises(UnknownOutcomeError) as raised,
    ):
        Client(os.environ["WILDGATE_URL"], timeout_s=5).submit_draw(deal, "hand-84", five_cards)
    options = {"idempotency_key": raised.value.idempotency_key, "round": raised.value.round}
    client.wait_for_draw(client.submit_draw(deal, "hand-84", five_cards, **options))
    assert [record["draw"]["id"] for record in client.read_records(key=deal["key"])].count("hand-84") == 1


def submit_draw(key, draw_id, round_offset=0):
    """The first two steps without an SDK."""
    while True:
        round_number = send_request("/v1/status")[1]["next_draw_round"] + round_offset
        record = {
            "kind": "card_draw",
            "key": key,
            "data": {},
            "draw": {"id": draw_id, "round": round_number, **five_cards},
        }
        status, body = submit_record(record, f"{draw_id}/{round_number}", retry_path="/v1/records?allow_late=true")
        if status == 200:
            return body["first_position"]
        assert body["code"] == "round_due", body


def wait_for_outcome(draw_position):
    while (draw := send_request(f"/v1/draws/{draw_position}?wait=10s")[1])["status"] != "ready":
        pass
    return draw["outcome"]


def check_plain_hands():
    """Each hand's bets have their receipts before its draw."""
    for hand in range(3):
        bet = {"kind": "bet", "key": "plain/table", "data": {"hand": hand}}
        assert submit_record(bet, f"plain/{hand}/bet")[0] == 200
        assert len(set(wait_for_outcome(submit_draw("plain/table", f"plain/{hand}")))) == 5


def check_lottery():
    """From the reference of `bet_after_draw`: the draw names a later round, and its tickets follow it.

    A round on demand is due at once, so only the fault keeps the draw pending during the sale.
    """
    with network.inject_fault("withhold_round", key="lottery"):
        draw_position = submit_draw("lottery", "week-1", round_offset=100)
        for ticket in range(5):
            assert submit_record({"kind": "bet", "key": "lottery", "data": ticket}, f"ticket/{ticket}")[0] == 200
        assert client.get_draw(draw_position)["status"] == "pending"
    assert len(set(wait_for_outcome(draw_position))) == 5


check_repeat_after_crash()
check_repeat_after_unknown_outcome()
check_plain_hands()
check_lottery()
