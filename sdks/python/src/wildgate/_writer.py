"""Saves requests exactly once."""

import re
import secrets
import time
from collections.abc import Iterable, Iterator, Sequence
from typing import cast

from wildgate._http import Endpoint
from wildgate._json import encode_json
from wildgate._retry import FIRST_RETRY_DELAY_S, Deadline, is_outcome_unknown, retry_request
from wildgate.errors import ApiError, UnknownOutcomeError
from wildgate.model import DrawParameters, Receipt, Record

MAX_BATCH_BYTES = 4 << 20


def split_batches(records: Iterable[Record]) -> Iterator[list[bytes]]:
    batch: list[bytes] = []
    byte_count = 0
    for encoded in map(encode_json, records):
        if batch and byte_count + len(encoded) > MAX_BATCH_BYTES:
            yield batch
            batch, byte_count = [], 0
        batch.append(encoded)
        byte_count += len(encoded)
    if batch:
        yield batch


def select_idempotency_key(idempotency_key: str | None) -> str:
    if idempotency_key is None:
        return secrets.token_hex(16)
    # HTTP would remove the spaces, and two different keys would become one.
    if re.search(r"[\x00-\x1f\x7f]|\A | \Z", idempotency_key):
        raise ValueError(f"{idempotency_key=} has a control character, or a leading or trailing space")
    return idempotency_key


class Writer:
    def __init__(self, endpoint: Endpoint) -> None:
        self._endpoint = endpoint
        # The keys that have an attempt with an unknown result and no receipt yet, each with its draw's round.
        self._unresolved_rounds: dict[str, int | None] = {}

    def submit_request(
        self, records: Sequence[bytes], key: str, deadline: Deadline, allow_late: bool, draw_round: int | None = None
    ) -> Receipt:
        body = b'{"records":[' + b",".join(records) + b"]}"

        def send_attempt(timeout_s: float) -> Receipt:
            path = "/v1/records?allow_late=true" if allow_late or key in self._unresolved_rounds else "/v1/records"
            try:
                receipt = self._endpoint.request_json("POST", path, timeout_s, body, {"Idempotency-Key": key})
            except BaseException as error:
                if is_outcome_unknown(error):
                    self._unresolved_rounds[key] = draw_round
                raise
            self._unresolved_rounds.pop(key, None)
            return cast(Receipt, receipt)

        try:
            return retry_request(send_attempt, deadline, f"POST {self._endpoint.url}/v1/records")
        except TimeoutError as error:
            unresolved_round = draw_round if allow_late or key in self._unresolved_rounds else None
            raise UnknownOutcomeError(key, error, unresolved_round) from error

    def submit_draw(
        self,
        record: Record,
        draw_id: str,
        parameters: DrawParameters,
        key: str,
        earlier_round: int | None,
        deadline: Deadline,
    ) -> int:
        earlier_round = earlier_round or self._unresolved_rounds.get(key)
        refused_round, previous_duration_s = None, 0.0
        while True:
            start_time = time.monotonic()
            draw_round = earlier_round or self._endpoint.get_json("/v1/status", deadline)["next_draw_round"]
            encoded = encode_json({**record, "draw": {"id": draw_id, "round": draw_round, **parameters}})
            try:
                receipt = self.submit_request([encoded], key, deadline, earlier_round is not None, draw_round)
                return receipt["first_position"]
            except ApiError as error:
                # After `round_due` no attempt is saved, so a later round does not repeat a draw.
                if error.code not in ("round_due", "idempotency_key_reused"):
                    raise
                # The shorter of the last two attempts, because a single one may have waited through an outage.
                duration_s = time.monotonic() - start_time
                expected_duration_s, previous_duration_s = min(duration_s, previous_duration_s), duration_s
                if error.receipt:
                    # An earlier call saved a request with this key. If it differs only in its round,
                    # the gateway answers the next attempt with its receipt.
                    earlier_round = self._read_draw_round(error.receipt["first_position"], deadline)
                    if earlier_round in (None, draw_round):
                        raise
                elif deadline.get_remaining_s() <= 2 * max(FIRST_RETRY_DELAY_S, expected_duration_s):
                    # A further attempt could reach the deadline in flight, with an unknown outcome.
                    if error.code != "round_due":
                        raise UnknownOutcomeError(key, error, earlier_round) from error
                    message = f"draw {draw_id!r} was not saved, as each attempt was refused: {error}"
                    raise TimeoutError(message) from error
                elif draw_round == refused_round:
                    time.sleep(FIRST_RETRY_DELAY_S)
                refused_round = draw_round

    def _read_draw_round(self, position: int, deadline: Deadline) -> int | None:
        [record] = self._endpoint.get_json(f"/v1/records?from={position}&limit=1", deadline)["records"]
        return int(record["draw"]["round"]) if record.get("draw") else None
