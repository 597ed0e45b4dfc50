"""The recipes of docs/guides/draws.md. `snippets` has that guide's Python blocks."""

from plain_http import send_request, submit_record
from snippets import client, deal, five_cards, position, stored_rounds


def check_repeat_after_crash():
    options = {"idempotency_key": "hand-83/deal", "round": stored_rounds["hand-83"]}
    assert client.submit_draw(deal, "hand-83", five_cards, **options) == position


def draw_cards(key, draw_id):
    """The three steps without an SDK."""
    while True:
        round_number = send_request("/v1/status")[1]["next_draw_round"]
        record = {
            "kind": "card_draw",
            "key": key,
            "data": {},
            "draw": {"id": draw_id, "round": round_number, **five_cards},
        }
        status, body = submit_record(record, f"{draw_id}/{round_number}", retry_path="/v1/records?allow_late=true")
        if status == 200:
            break
        assert body["code"] == "round_due", body
    while (draw := send_request(f"/v1/draws/{body['first_position']}?wait=10s")[1])["status"] != "ready":
        pass
    return draw["outcome"]


def check_plain_hands():
    """Each hand's bets have their receipts before its draw."""
    for hand in range(3):
        bet = {"kind": "bet", "key": "plain/table", "data": {"hand": hand}}
        assert submit_record(bet, f"plain/{hand}/bet")[0] == 200
        assert len(set(draw_cards("plain/table", f"plain/{hand}"))) == 5


check_repeat_after_crash()
check_plain_hands()
