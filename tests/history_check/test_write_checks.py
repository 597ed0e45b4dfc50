"""The statuses that the attempts of one draw may get."""

import pytest

from violation import ViolationError
from write_checks import check_statuses


def build_attempt(status, response="", *, allow_late=True):
    request = {"request": "a", "key": "a", "has_draw": True, "refusal_status": None}
    return request | {"status": status, "response": response, "allow_late": allow_late}


ROUND_DUE = build_attempt(422, "round_due", allow_late=False)
EXPIRED = build_attempt(422, "retry_window_expired")


def test_late_draw_whose_retries_have_expired_may_be_unsaved():
    check_statuses([ROUND_DUE, build_attempt(0), EXPIRED], is_saved=False)


@pytest.mark.parametrize(
    ("attempts", "promise"),
    [
        ([ROUND_DUE, build_attempt(0)], "draws"),
        ([ROUND_DUE, build_attempt(422, "round_due"), EXPIRED], "draws"),
        ([ROUND_DUE, build_attempt(200), EXPIRED], "durable"),
    ],
)
def test_any_other_unsaved_late_draw_breaks_a_promise(attempts, promise):
    with pytest.raises(ViolationError, match=f"^{promise}: "):
        check_statuses(attempts, is_saved=False)
