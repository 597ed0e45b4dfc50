"""Saves requests exactly once."""

import hashlib
import re
import secrets
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, nullcontext
from http import HTTPStatus
from typing import NamedTuple, cast

from wildgate._gateways import GatewayPool
from wildgate._http import Endpoint, build_operation_header, check_header_value, check_status
from wildgate._json import encode_json
from wildgate._retry import FIRST_RETRY_DELAY_S, Deadline, is_outcome_unknown
from wildgate.errors import ApiError, PartialWriteError, UnknownOutcomeError, WildgateError
from wildgate.model import DrawParameters, Receipt, Record

MAX_BATCH_BYTES = 4 << 20
MAX_REQUEST_BYTES = 16 << 20
MAX_KEY_BYTES = 255
# The start of the `detail` with which the gateway refuses one record of a request.
RECORD_INDEX_PATTERN = re.compile(r"\Arecords\[(\d+)\]")
# The starts of the `detail` with which the gateway refuses a request's body or key at every attempt.
CONTENT_REFUSAL_PATTERN = re.compile(
    r"records\[|request body: |the request (body )?has |the JSON text |the header Idempotency-Key starts "
)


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


class IdempotencyKey(NamedTuple):
    text: str
    # Another process may have saved the write under a key that the caller has supplied.
    is_from_caller: bool


def select_idempotency_key(idempotency_key: str | None) -> IdempotencyKey:
    if idempotency_key is None:
        return IdempotencyKey(secrets.token_hex(16), is_from_caller=False)
    return IdempotencyKey(check_header_value("idempotency_key", idempotency_key), is_from_caller=True)


class Call(NamedTuple):
    """What all attempts of one call of the app share."""

    deadline: Deadline
    # The highest height that the client had received before the call; `None` if it repeats an earlier call.
    seen_height: int | None
    operation_header: dict[str, str]
    # The start of an earlier call that got a receipt for the request.
    confirmed_call_time: float | None = None

    def build_headers(self) -> dict[str, str]:
        if self.seen_height is None:
            return self.operation_header
        age_ms = int(self.deadline.get_elapsed_s() * 1000)
        return {**self.operation_header, "Wildgate-Call": f"age_ms={age_ms}, seen_height={self.seen_height}"}


def derive_request_key(key: str, index: int) -> str:
    """The key of the request that starts at record `index`. A `key` that leaves no space for the suffix is hashed."""
    request_key = f"{key}#{index}"
    if len(request_key.encode()) <= MAX_KEY_BYTES:
        return request_key
    return f"{hashlib.sha256(key.encode()).hexdigest()}#{index}"


def check_receipt(response: object, record_count: int) -> Receipt:
    if (
        not isinstance(response, dict)
        or not all(type(response.get(name)) is int and response[name] >= 0 for name in Receipt.__annotations__)
        or response["record_count"] != record_count
    ):
        raise WildgateError(f"the response is {response!r:.80}; expected a receipt with {record_count=}")
    return cast(Receipt, response)


def is_content_refused(error: Exception) -> bool:
    """Whether the gateway refused the records themselves, so that it has saved no earlier attempt either."""
    return isinstance(error, ApiError) and (
        error.code in ("round_due", "idempotency_key_reused") or bool(CONTENT_REFUSAL_PATTERN.match(str(error.detail)))
    )


def is_body_invalid(error: BaseException) -> bool:
    """Whether no gateway can have admitted an attempt with the same body."""
    return isinstance(error, ApiError) and error.code is None and is_content_refused(error)


def is_key_checked(error: Exception) -> bool:
    """Whether the gateway refused the records after a lookup of their key. It reads no oversized body."""
    return is_content_refused(error) and not str(cast(ApiError, error).detail).startswith("the request body has ")


@contextmanager
def report_unknown_outcome(key: str) -> Iterator[None]:
    """For a read whose failure leaves it unknown whether the write with `key` is saved."""
    try:
        yield
    except (TimeoutError, WildgateError) as error:
        raise UnknownOutcomeError(key, error) from error


class Writer:
    def __init__(self, gateways: GatewayPool) -> None:
        self._gateways = gateways
        # The keys that have an attempt with an unknown result and no receipt yet, each with its draw's round.
        self._unresolved_rounds: dict[str, int | None] = {}
        # When the first such attempt of each of those keys started.
        self._unresolved_times: dict[str, float] = {}
        # The hash of the body of those attempts; `None` if they differ.
        self._unresolved_hashes: dict[str, bytes | None] = {}
        # By the key of each incomplete `submit_batches`: its first start, and how many of its records are confirmed.
        self._incomplete_loads: dict[str, tuple[float, int]] = {}

    def start_call(self, key: str | None, timeout_s: float, is_resend: bool, operation: str | None = None) -> Call:
        seen_height = None if is_resend or key in self._unresolved_rounds else self._gateways.get_seen_height()
        return Call(Deadline(timeout_s), seen_height, build_operation_header(operation))

    def _resolve_key(self, key: str) -> None:
        for entries in (self._unresolved_rounds, self._unresolved_times, self._unresolved_hashes):
            entries.pop(key, None)

    def submit_request(
        self,
        records: Sequence[bytes],
        idempotency_key: IdempotencyKey,
        call: Call,
        allow_late: bool,
        draw_round: int | None = None,
    ) -> Receipt:
        key, is_from_caller = idempotency_key
        body = b'{"records":[' + b",".join(records) + b"]}"
        if len(body) > MAX_REQUEST_BYTES:
            detail = f"the request body has {len(body)} bytes; the limit is {MAX_REQUEST_BYTES}"
            raise ApiError(HTTPStatus.REQUEST_ENTITY_TOO_LARGE.value, detail)

        # It stays true if a concurrent call's receipt removes `key` from `_unresolved_rounds`.
        is_resend = allow_late

        def send_attempt(endpoint: Endpoint, timeout_s: float) -> Receipt:
            nonlocal is_resend
            is_resend = is_resend or key in self._unresolved_rounds
            path = "/v1/records?allow_late=true" if is_resend else "/v1/records"
            headers = {"Idempotency-Key": key, **call.build_headers()}
            start_time = time.monotonic()
            if (first_time := call.confirmed_call_time or self._unresolved_times.get(key)) is not None:
                headers["Wildgate-Retry-Age"] = str(int(max(0, start_time - first_time) * 1000))
            try:
                response = endpoint.fetch_response("POST", path, timeout_s, body, headers)
                source = self._gateways.identify_source(endpoint, response)
                receipt = check_receipt(endpoint.read_json(check_status(response), "POST", path), len(records))
            except BaseException as error:
                if isinstance(error, ApiError) and isinstance(error.receipt, dict):
                    self._gateways.raise_height(source, error.receipt.get("height"))
                if is_outcome_unknown(error):
                    self._unresolved_rounds[key], is_resend = draw_round, True
                    self._unresolved_times.setdefault(key, start_time)
                    body_hash = hashlib.sha256(body).digest()
                    if self._unresolved_hashes.setdefault(key, body_hash) != body_hash:
                        self._unresolved_hashes[key] = None
                elif is_body_invalid(error) and self._unresolved_hashes.get(key) == hashlib.sha256(body).digest():
                    self._resolve_key(key)
                raise
            self._resolve_key(key)
            self._gateways.record_height(source, receipt["height"])
            return receipt

        try:
            return self._gateways.retry_request(send_attempt, call.deadline, "POST", "/v1/records")
        except (TimeoutError, WildgateError) as error:
            is_resend = is_resend or key in self._unresolved_rounds
            if isinstance(error, TimeoutError) or ((is_resend or is_from_caller) and not is_content_refused(error)):
                raise UnknownOutcomeError(key, error, draw_round if is_resend else None) from error
            raise

    def submit_batches(self, records: Iterable[Record], key: IdempotencyKey, timeout_s: float) -> list[Receipt]:
        receipts: list[Receipt] = []
        saved_count, request_key = 0, key
        first_time, confirmed_count = self._incomplete_loads.get(key.text, (time.monotonic(), 0))
        try:
            for batch in split_batches(records):
                call = self.start_call(request_key.text, timeout_s, is_resend=False)
                if saved_count < confirmed_count:
                    call = call._replace(confirmed_call_time=first_time)
                receipts.append(self.submit_request(batch, request_key, call, False))
                saved_count += len(batch)
                self._incomplete_loads[key.text] = first_time, max(saved_count, confirmed_count)
                request_key = key._replace(text=derive_request_key(key.text, saved_count))
        except Exception as error:
            # `records` may have raised `error` before the resend of an earlier call's request.
            is_definite = is_key_checked(error) if saved_count else is_content_refused(error)
            if isinstance(error, UnknownOutcomeError) or (key.is_from_caller and not is_definite):
                cause = error.cause if isinstance(error, UnknownOutcomeError) else error
                call_error = UnknownOutcomeError(key.text, cause)
                call_error.receipts = receipts
                raise call_error from call_error.cause
            # No other error reveals a generated key, so no call can repeat it.
            if not key.is_from_caller:
                self._incomplete_loads.pop(key.text, None)
            # After a reused key, an earlier call has saved an unknown number of the remaining records.
            if not saved_count or (isinstance(error, ApiError) and error.code == "idempotency_key_reused"):
                raise
            if isinstance(error, ApiError) and (match := RECORD_INDEX_PATTERN.match(str(error.detail))):
                error.detail = f"records[{saved_count + int(match[1])}]{error.detail[match.end() :]}"
                error.args = (error.status, error.detail)
            raise PartialWriteError(receipts, error) from error
        self._incomplete_loads.pop(key.text, None)
        return receipts

    def submit_draw(
        self,
        record: Record,
        draw_id: str,
        parameters: DrawParameters,
        idempotency_key: str | None,
        earlier_round: int | None,
        on_round: Callable[[int], object] | None,
        call: Call,
    ) -> int:
        request_key = select_idempotency_key(idempotency_key)
        key, deadline = request_key.text, call.deadline
        earlier_round = earlier_round or self._unresolved_rounds.get(key)
        refused_round, previous_duration_s = None, 0.0
        while True:
            start_time = time.monotonic()
            # The caller's key may be that of a saved draw.
            with nullcontext() if idempotency_key is None else report_unknown_outcome(key):
                draw_round = earlier_round or self._gateways.get_json("/v1/status", deadline)["next_draw_round"]
            if on_round and not earlier_round:
                on_round(draw_round)
            # `parameters` may be the `draw` of a saved record. The order of the fields is part of the record's text.
            identity = {"id": draw_id, "round": draw_round}
            encoded = encode_json({**record, "draw": {**identity, **parameters, **identity}})
            try:
                receipt = self.submit_request([encoded], request_key, call, earlier_round is not None, draw_round)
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
                    with report_unknown_outcome(key):
                        earlier_round = self._read_draw_round(error.receipt["first_position"], deadline)
                    if earlier_round in (None, draw_round):
                        raise
                elif deadline.get_remaining_s() <= 2 * max(FIRST_RETRY_DELAY_S, expected_duration_s):
                    # A further attempt could reach the deadline in flight, with an unknown outcome.
                    if error.code == "idempotency_key_reused":
                        raise UnknownOutcomeError(key, error, earlier_round) from error
                    message = f"draw {draw_id!r} was not saved, as each attempt was refused: {error}"
                    raise TimeoutError(message) from error
                elif draw_round == refused_round:
                    time.sleep(FIRST_RETRY_DELAY_S)
                refused_round = draw_round

    def _read_draw_round(self, position: int, deadline: Deadline) -> int | None:
        records = self._gateways.get_json(f"/v1/records?from={position}&limit=1", deadline)["records"]
        if not records:
            raise WildgateError(f"the gateway returned no record at {position=}")
        return int(records[0]["draw"]["round"]) if records[0].get("draw") else None
