"""Writes, reads and draws through a gateway's HTTP API."""

from __future__ import annotations

import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, suppress
from functools import partial
from typing import Any, BinaryIO, Literal, cast
from urllib.parse import urlencode

import urllib3

from wildgate._events import read_event_data
from wildgate._gateways import GatewayPool, InstancePin, Source
from wildgate._http import Endpoint, build_operation_header
from wildgate._json import encode_json, parse_json
from wildgate._retry import DEFAULT_TIMEOUT_S, FIRST_RETRY_DELAY_S, Deadline
from wildgate._test_keys import note_key, note_record_keys
from wildgate._writer import Writer, select_idempotency_key
from wildgate.model import (
    BeaconRound,
    Draw,
    DrawParameters,
    Genesis,
    Height,
    Proof,
    ReadyDraw,
    Receipt,
    Record,
    SavedRecord,
    Status,
)

PAGE_LIMIT = 10_000
# A descending read usually stops after a few entries, so its limit starts at this value and grows by this factor.
DESCENDING_LIMIT_FACTOR = 10
# Below the timeout of an attempt.
MAX_DRAW_WAIT_S = 5.0
# An idle stream has a comment every 15 s.
STREAM_IDLE_TIMEOUT_S = 40.0


def format_path(route: str, **parameters: object) -> str:
    """Omits the parameters that are `None`."""
    return f"{route}?{urlencode({name.rstrip('_'): value for name, value in parameters.items() if value is not None})}"


def open_stream(
    gateways: GatewayPool, path: str, headers: dict[str, str], endpoint: Endpoint, timeout_s: float
) -> tuple[Source, urllib3.BaseHTTPResponse]:
    source, base_response = gateways.send_read(endpoint, path, timeout_s, headers, is_stream=True)
    response = cast(urllib3.HTTPResponse, base_response)
    response.auto_close = False
    if response.connection and response.connection.sock:
        response.connection.sock.settimeout(STREAM_IDLE_TIMEOUT_S)
    return source, response


class Client:
    """A client of a network's gateways, or of one validator's read routes. Safe to share between threads.

    Every call retries through overload, restarts and lost connections for up to `timeout_s`.
    `token` is the write token of a gateway that is not on loopback. With the `instance_id` of `network.json`,
    any other network at `url` refuses the client. When `url` fails, the client retries on `gateway_urls`, which must
    be of the same network. A fault's `client` selects the requests of the clients with that `name`.
    """

    def __init__(
        self,
        url: str,
        *,
        token: str | None = None,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        instance_id: str | None = None,
        gateway_urls: Iterable[str] = (),
        name: str | None = None,
    ) -> None:
        self._gateways = GatewayPool(Endpoint(url, token, instance_id, name) for url in [url, *gateway_urls])
        self._writer = Writer(self._gateways)
        self.timeout_s = timeout_s

    def close(self) -> None:
        self._gateways.close()

    def _get_json(self, path: str, operation: str | None = None, pin: InstancePin | None = None) -> Any:
        return self._gateways.get_json(path, Deadline(self.timeout_s), build_operation_header(operation), pin)

    def get_status(self) -> Status:
        return cast(Status, self._get_json("/v1/status"))

    def submit_records(
        self,
        records: Iterable[Record],
        *,
        idempotency_key: str | None = None,
        allow_late: bool = False,
        operation: str | None = None,
    ) -> Receipt:
        """Saves `records` at consecutive positions, all or none, exactly once.

        Pass `idempotency_key` if the call itself may be repeated, such as after a crash of the caller.
        Pass `allow_late` if another client has already sent these records, with a draw, and got no result.
        `operation` tells the findings which calls are one write, or its lookups.
        """
        key = select_idempotency_key(idempotency_key)
        encoded = list(map(encode_json, note_record_keys(records)))
        call = self._writer.start_call(key.text, self.timeout_s, allow_late, operation)
        return self._writer.submit_request(encoded, key, call, allow_late)

    def submit_in_batches(self, records: Iterable[Record], *, idempotency_key: str | None = None) -> list[Receipt]:
        """Saves any number of records in order, in requests of up to 4 MiB. Returns their receipts.

        A repeated call with the same `idempotency_key` and all the same `records` saves only the remaining ones.
        A definite failure after the first request raises `PartialWriteError`.
        """
        key = select_idempotency_key(idempotency_key)
        return self._writer.submit_batches(note_record_keys(records), key, self.timeout_s)

    def submit_draw(
        self,
        record: Record,
        draw_id: str,
        parameters: DrawParameters,
        *,
        idempotency_key: str | None = None,
        round: int | None = None,
        on_round: Callable[[int], object] | None = None,
        operation: str | None = None,
    ) -> int:
        """Saves `record` as a draw on the next beacon round that is not due. Returns its position.

        A repeated call with the same `idempotency_key` returns the position of the first draw. After an
        `UnknownOutcomeError`, also pass its `round`: the draw then keeps its outcome even if the first attempt
        was lost, and is saved as `late` if that round is due. `on_round` gets each round that the call selects,
        before it is sent: store it, and pass it as `round` after a crash.
        """
        note_key(record.get("key"))
        call = self._writer.start_call(idempotency_key, self.timeout_s, round is not None, operation)
        return self._writer.submit_draw(record, draw_id, parameters, idempotency_key, round, on_round, call)

    def _read_in_order(
        self, name: str, start: int | None, order: str, operation: str | None, **filters: str | None
    ) -> Iterator[Any]:
        note_key(filters["key"] or filters["key_prefix"])
        if order == "asc":
            return self._read_pages(name, "position", start or 0, operation, **filters)
        if order == "desc":
            return self._read_descending_pages(name, start, operation, **filters)
        raise ValueError(f"order is {order!r}; expected 'asc' or 'desc'")

    def _read_descending_pages(
        self, name: str, start: int | None, operation: str | None, **filters: str | None
    ) -> Iterator[Any]:
        limit, pin = 1, InstancePin()
        while True:
            limit = min(limit * DESCENDING_LIMIT_FACTOR, PAGE_LIMIT)
            path = format_path(f"/v1/{name}", from_=start, limit=limit, order="desc", **filters)
            page = self._get_json(path, operation, pin)
            yield from page[name]
            if (start := page.get("next_position")) is None:
                return

    def _read_pages(
        self, name: str, index_field: str, start: int, operation: str | None = None, **filters: str | None
    ) -> Iterator[Any]:
        end: int | None = None
        pin = InstancePin()
        while end is None or start < end:
            page = self._get_json(format_path(f"/v1/{name}", from_=start, limit=PAGE_LIMIT, **filters), operation, pin)
            if not page[name]:
                return
            start = page.get("next_position", page[name][-1][index_field] + 1)
            if end is None:
                status = self._get_json("/v1/status", pin=pin)
                end = max(start, status["committed_height"] + 1 if name == "heights" else status["record_count"])
            yield from (entry for entry in page[name] if entry[index_field] < end)

    def read_records(
        self,
        from_position: int | None = None,
        *,
        key: str | None = None,
        kind: str | None = None,
        key_prefix: str | None = None,
        order: Literal["asc", "desc"] = "asc",
        operation: str | None = None,
    ) -> Iterator[SavedRecord]:
        """Yields the records from `from_position` to the present end of the log that pass every given filter.

        With `order="desc"`, it starts at `from_position` or else at the last record, and ends at position 0.
        """
        return self._read_in_order(
            "records", from_position, order, operation, key=key, kind=kind, key_prefix=key_prefix
        )

    def read_heights(self, from_height: int = 0) -> Iterator[Height]:
        return self._read_pages("heights", "height", from_height)

    def read_draws(
        self,
        from_position: int | None = None,
        *,
        key: str | None = None,
        kind: str | None = None,
        key_prefix: str | None = None,
        order: Literal["asc", "desc"] = "asc",
        operation: str | None = None,
    ) -> Iterator[Draw]:
        """Yields the draws, pending or ready, of the records that `read_records` yields."""
        return self._read_in_order("draws", from_position, order, operation, key=key, kind=kind, key_prefix=key_prefix)

    def follow_records(
        self, from_position: int = 0, *, key: str | None = None, kind: str | None = None, key_prefix: str | None = None
    ) -> Iterator[SavedRecord]:
        """Yields records without end. After a lost connection it resumes with no gap and no repeat.

        If another network has taken over the URL, it raises `ApiError` with status 421.
        """
        note_key(key or key_prefix)
        pin = InstancePin()
        while True:
            path = format_path("/v1/records/stream", from_=from_position, key=key, kind=kind, key_prefix=key_prefix)
            send_attempt = partial(open_stream, self._gateways, path, pin.headers)
            source, response = self._gateways.retry_request(send_attempt, Deadline(self.timeout_s), "GET", path)
            # A stream may end inside a character.
            with closing(response), suppress(urllib3.exceptions.HTTPError, UnicodeDecodeError):
                for event in read_event_data(cast(BinaryIO, response)):
                    if isinstance(event, int):
                        from_position = event
                        continue
                    record = parse_json(event)
                    from_position = record["position"] + 1
                    self._gateways.record_height(source, record.get("height"))
                    yield record
            # Only position 0 is the same in every log.
            if from_position:
                pin.set_instance(response)
            self._gateways.leave_gateway(source.endpoint)
            time.sleep(FIRST_RETRY_DELAY_S)

    def get_draw(self, position: int) -> Draw:
        return cast(Draw, self._get_json(f"/v1/draws/{position}"))

    def wait_for_draw(self, position: int, *, timeout_s: float | None = None) -> ReadyDraw:
        """Waits for the draw's outcome. After a `TimeoutError`, wait again: never submit another draw."""
        deadline = Deadline(self.timeout_s if timeout_s is None else timeout_s)
        while True:
            remaining_s = deadline.get_remaining_s()
            path = f"/v1/draws/{position}?wait={round(min(remaining_s, MAX_DRAW_WAIT_S) * 1000)}ms"
            draw = self._gateways.get_json(path, Deadline(remaining_s + MAX_DRAW_WAIT_S))
            if draw["status"] == "ready":
                return cast(ReadyDraw, draw)
            if not deadline.get_remaining_s():
                raise TimeoutError(
                    f"the draw at {position=} still waits for beacon round {draw['round']} "
                    f"after timeout_s={deadline.timeout_s:g}"
                )

    def get_beacon_round(self, round: int) -> BeaconRound:
        """A committed beacon round in drand's format."""
        return cast(BeaconRound, self._get_json(f"/drand/public/{round}"))

    def get_genesis(self) -> Genesis:
        return cast(Genesis, self._get_json("/v1/genesis"))

    def get_proof(self, position: int) -> Proof:
        """Check the result with `verify_proof`."""
        return cast(Proof, self._get_json(f"/v1/proofs/{position}"))
