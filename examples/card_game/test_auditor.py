"""The auditor names each way in which a house can cheat. These tests need no network."""

from collections.abc import Callable
from typing import cast

import pytest

from auditor import HandHistory, find_violations
from rules import DRAW_PARAMETERS, compute_commitment, compute_settlement
from wildgate import Draw, DrawRequest, Height


def create_history() -> HandHistory:
    opening = {"commitment": compute_commitment("secret"), "bonus_height": 7, "bonus_suit": 2}
    outcome, request = [1, 2, 3, 4], cast(DrawRequest, {"id": "1", "round": 9, **DRAW_PARAMETERS})
    return HandHistory(
        records=[
            {"kind": "hand_opened", "key": "1", "data": opening},
            {"kind": "bet", "key": "1", "data": {"player": "ana", "stake_cents": 500}},
            {"kind": "card_draw", "key": "1", "data": {}, "draw": request},
            {"kind": "hand_settled", "key": "1", "data": compute_settlement("secret", outcome, {"ana": 500}, 2)},
        ],
        draws=[cast(Draw, {"round": 9, "outcome": outcome, "late": False})],
        bonus_height=cast(Height, {"beacon": {"status": "value", "value": "06"}}),
    )


def test_fair_hand_has_no_violation() -> None:
    assert list(find_violations("1", create_history())) == []


@pytest.mark.parametrize(
    ("alter_history", "expected_message"),
    [
        (lambda history: history.records[3]["data"].update(secret="other"), "does not match the commitment"),
        (lambda history: history.records[3]["data"].update(winnings_cents={"ana": -1}), "the log gives"),
        (lambda history: history.records.insert(3, history.records[2]), "'card_draw', 'card_draw'"),
        (lambda history: history.records[2]["draw"].update(max=0), "the draw is"),
        (lambda history: history.draws[0].update(outcome=None), "is pending"),
        (lambda history: history.draws[0].update(late=True), "'winnings_cents': {'ana': 1000}}, with is_late=True"),
        (lambda history: history.bonus_height.update(beacon={"status": "missing"}), "the bonus suit 2"),
    ],
)
def test_cheating_is_reported(alter_history: Callable[[HandHistory], None], expected_message: str) -> None:
    history = create_history()
    alter_history(history)
    assert expected_message in next(find_violations("1", history))
