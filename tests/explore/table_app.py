"""A test of a small app without an SDK: `table_app.py [DEFECT]`. It places three bets, and reads them back."""

import http.client
import json
import os
import signal
import sys
import time
import urllib.error
import urllib.request
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

DEFECT = sys.argv[1] if len(sys.argv) > 1 else ""
TEST_TIMEOUT_S = 9 if DEFECT == "hang_after_timeout" else 5
# It is in the failure's message, and must stay text in the reports.
TABLE_KEY = "<b>table</b>"


def send_request(path: str, body: object = None, idempotency_key: str = "", timeout_s: float = 60) -> Any:
    headers = {"Idempotency-Key": idempotency_key} if body else {}
    request = urllib.request.Request(os.environ["WILDGATE_URL"] + path, body and json.dumps(body).encode(), headers)  # type: ignore[arg-type]
    with urllib.request.urlopen(request, timeout=timeout_s) as response:
        return json.load(response)


def retry_request(send_attempt: Callable[[], Any]) -> Any:
    while True:
        try:
            return send_attempt()
        except urllib.error.HTTPError as error:
            if DEFECT == "hang_after_refused_read" and "from=" in error.url:
                signal.pause()
            if DEFECT == "exit_after_504_and_one_reset" and error.code == 504:
                sys.exit("error: no receipt")
            time.sleep(max(0.05, int(error.headers.get("Retry-After", 0))))
        except (OSError, http.client.HTTPException):
            if DEFECT == "exit_after_504_and_one_reset" and not Path("reset").exists():
                Path("reset").touch()
                sys.exit("error: no receipt")
            time.sleep(2 if DEFECT == "new_key_and_slow_reconnection" else 0.05)


def place_bet(amount: int) -> None:
    body, idempotency_key = {"records": [{"kind": "bet", "key": TABLE_KEY, "data": amount}]}, uuid.uuid4().hex

    def send_attempt() -> Any:
        nonlocal idempotency_key
        if (DEFECT, amount) in [("new_key_for_third_bet", 3), ("new_key_and_slow_reconnection", 1)]:
            idempotency_key = uuid.uuid4().hex
        try:
            return send_request("/v1/records", body, idempotency_key, 1 if DEFECT.endswith("after_timeout") else 60)
        except TimeoutError:
            if DEFECT == "hang_after_timeout":
                signal.pause()
            idempotency_key = uuid.uuid4().hex
            raise
        except urllib.error.HTTPError as error:
            if DEFECT == "new_key_after_refusal" and error.code in (429, 503):
                idempotency_key = uuid.uuid4().hex
            raise

    retry_request(send_attempt)


def read_amounts() -> list[int]:
    amounts: list[int] = []
    while records := retry_request(lambda: send_request(f"/v1/records?from={len(amounts)}"))["records"]:
        amounts.extend(record["data"] for record in records)
    return amounts


signal.signal(signal.SIGALRM, lambda *_: sys.exit(f"the test timed out after {TEST_TIMEOUT_S} s"))
signal.alarm(TEST_TIMEOUT_S)
for amount in (1, 2, 3):
    place_bet(amount)
assert (amounts := read_amounts()) == [1, 2, 3], f"{TABLE_KEY} has {amounts}"
# The interpreter's shutdown restores the signal's default action, which would end a test that has passed.
signal.alarm(0)
