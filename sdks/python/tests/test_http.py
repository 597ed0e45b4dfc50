"""The retry rules against a mock gateway, beyond the cases in tests/conformance."""

import email.utils
import io
import json
import pickle
import random
import re
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace
from typing import Any, NamedTuple

import pytest

from wildgate import ApiError, Client, PartialWriteError, Record, UnknownOutcomeError, WildgateError
from wildgate._events import read_event_data
from wildgate._json import encode_json, parse_json

BET: Record = {"kind": "bet", "data": 1}
RECEIPT = '200 OK\r\n\r\n{"first_position": 5, "record_count": 1, "height": 2}'
ROUND_DUE = '422 Unprocessable Entity\r\n\r\n{"detail": "due", "code": "round_due"}'
CLOSE, HANG = "close", "hang"


class Request(NamedTuple):
    path: str
    headers: dict[str, str]
    body: bytes


def parse_call_header(request: Request) -> dict[str, int]:
    return {name: int(value) for name, value in re.findall(r"(\w+)=(\d+)", request.headers["Wildgate-Call"])}


def create_status(next_draw_round: int) -> str:
    return f'200 OK\r\n\r\n{{"next_draw_round": {next_draw_round}}}'


@contextmanager
def serve_gateway(*responses: str) -> Iterator[tuple[str, list[Request]]]:
    """Each response is the text after `HTTP/1.0 `. All of them must be requested."""
    requests: list[Request] = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            requests.append(Request(self.path, dict(self.headers), body))
            response = responses[len(requests) - 1]
            if response not in (CLOSE, HANG):
                self.wfile.write(f"HTTP/1.0 {response.removesuffix(HANG)}".encode())
            if response.endswith(HANG):
                self.rfile.read()

        def do_POST(self) -> None:
            self.do_GET()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", requests
        finally:
            server.shutdown()
    assert len(requests) == len(responses)


@contextmanager
def serve_responses(*responses: str, **client_options: Any) -> Iterator[tuple[Client, list[Request]]]:
    with serve_gateway(*responses) as (url, requests):
        yield Client(url, **client_options), requests


def test_client_obeys_retry_after_once_all_gateways_have_failed() -> None:
    refusal = "503 Unavailable\r\nRetry-After: 1\r\n\r\n"
    with serve_gateway(refusal, RECEIPT) as (first_url, first), serve_gateway(CLOSE) as (second_url, _):
        Client(first_url, gateway_urls=[second_url]).submit_records([BET])
    assert parse_call_header(first[1])["age_ms"] >= 1000


def test_headers_name_the_client_the_operation_and_the_height_before_the_call() -> None:
    responses = RECEIPT, RECEIPT, RECEIPT, '200 OK\r\n\r\n{"records": []}'
    with serve_responses(*responses, name="dealer") as (client, requests):
        client.submit_records([BET])
        client.submit_records([BET], operation="bet-1")
        client.submit_records([BET], allow_late=True)
        assert not list(client.read_records(operation="bet-1"))
        with pytest.raises(ValueError, match="operation="):
            client.submit_records([BET], operation="bet\n")
    assert [parse_call_header(request)["seen_height"] for request in requests[:2]] == [0, 2]
    assert "Wildgate-Call" not in requests[2].headers
    assert [request.headers.get("Wildgate-Operation") for request in requests] == [None, "bet-1", None, "bet-1"]
    assert {request.headers["Wildgate-Client"] for request in requests} == {"dealer"}


def test_retry_after_may_be_a_date() -> None:
    retry_time = int(time.time()) + 2
    response = f"503 Service Unavailable\r\nRetry-After: {email.utils.formatdate(retry_time, usegmt=True)}\r\n\r\n"
    with serve_responses(response, RECEIPT) as (client, _):
        client.submit_records([BET])
        assert time.time() >= retry_time


@pytest.mark.parametrize(
    ("response", "message"),
    [
        ("301 Moved Permanently\r\nLocation: /moved\r\n\r\n", "HTTP 301.*/moved"),
        ("200 OK\r\n\r\n<html>", "<html>.*expected JSON"),
    ],
)
def test_response_of_another_server_is_an_error(response: str, message: str) -> None:
    with serve_responses(response) as (client, _), pytest.raises(WildgateError, match=message):
        client.submit_records([BET])


def test_draw_goes_on_after_one_refused_attempt_that_took_a_third_of_its_timeout() -> None:
    responses = create_status(3), "503 Busy\r\nRetry-After: 2\r\n\r\n", ROUND_DUE, create_status(4), RECEIPT
    with serve_responses(*responses, timeout_s=5.9) as (client, _):
        assert client.submit_draw(BET, "hand-1", {"type": "shuffle", "size": 2, "count": 1}) == 5


def test_draw_with_only_refused_attempts_is_not_an_unknown_result() -> None:
    with (
        serve_responses(create_status(3), ROUND_DUE, timeout_s=2) as (client, _),
        pytest.MonkeyPatch.context() as patch,
    ):
        patch.setattr("wildgate._writer.FIRST_RETRY_DELAY_S", 1)
        with pytest.raises(TimeoutError, match="was not saved") as raised:
            client.submit_draw(BET, "hand-1", {"type": "shuffle", "size": 2, "count": 1})
    assert not isinstance(raised.value, UnknownOutcomeError)


KEY_REUSED = '422 Unprocessable Entity\r\n\r\n{"detail": "", "code": "idempotency_key_reused", "receipt": %s}'
INTERNAL_ERROR = '500 Error\r\n\r\n{"title": "Error", "status": 500, "detail": "failed"}'
UNAUTHORIZED = "401 Unauthorized\r\n\r\n"
# Each fills a request of `submit_in_batches`.
LARGE_BET: Record = {"kind": "bet", "data": "x" * (3 << 20)}


@pytest.mark.parametrize(
    "responses",
    [
        [KEY_REUSED % '{"first_position": 5}', UNAUTHORIZED],
        [KEY_REUSED % '{"first_position": 5}', '200 OK\r\n\r\n{"records": []}'],
        [KEY_REUSED % "null", create_status(4), UNAUTHORIZED],
        ["422 Unproces", UNAUTHORIZED],
    ],
)
def test_failure_of_a_draw_with_a_used_key_is_an_unknown_outcome(responses: list[str]) -> None:
    with serve_responses(create_status(3), *responses) as (client, _), pytest.raises(UnknownOutcomeError):
        client.submit_draw(BET, "hand-1", {"type": "shuffle", "size": 2, "count": 1}, idempotency_key="hand-1")


def test_on_round_gets_each_round_before_it_is_sent_without_allow_late() -> None:
    calls: list[tuple[int, int]] = []
    with serve_responses(create_status(3), ROUND_DUE, create_status(4), RECEIPT) as (client, requests):
        client.submit_draw(
            BET,
            "hand-1",
            {"type": "shuffle", "size": 2, "count": 1},
            on_round=lambda round: calls.append((round, len(requests))),
        )
    assert calls == [(3, 1), (4, 3)]
    assert not any("allow_late" in request.path for request in requests)


def test_partial_write_has_the_saved_count_and_the_index_in_the_whole_input() -> None:
    refusal = '400 Bad Request\r\n\r\n{"detail": "records[0]: invalid"}'
    with serve_responses(RECEIPT, refusal, RECEIPT) as (client, _):
        with pytest.raises(PartialWriteError, match=r"first 1 records.*records\[1\]: invalid"):
            client.submit_in_batches([LARGE_BET] * 2)
        with pytest.raises(PartialWriteError, match=r"first 1 records.*float"):
            client.submit_in_batches([LARGE_BET, LARGE_BET, {"kind": "bet", "data": float("nan")}])


def test_batches_are_repeated_with_the_key_of_their_unknown_outcome() -> None:
    with serve_responses(RECEIPT, INTERNAL_ERROR, UNAUTHORIZED, RECEIPT, RECEIPT) as (client, requests):
        with pytest.raises(UnknownOutcomeError) as raised:
            client.submit_in_batches([LARGE_BET] * 2)
        assert len(raised.value.receipts) == 1
        with pytest.raises(UnknownOutcomeError):
            client.submit_in_batches([LARGE_BET] * 2, idempotency_key=raised.value.idempotency_key)
        client.submit_in_batches([LARGE_BET] * 2, idempotency_key=raised.value.idempotency_key)
    keys = [request.headers["Idempotency-Key"] for request in requests]
    assert keys[0] != keys[1]
    assert keys[:2] == keys[3:]


@pytest.mark.parametrize("record_count", [0, 2])
def test_partial_write_error_omits_unresolved_request(record_count: int) -> None:
    def generate_records() -> Iterator[Record]:
        yield from [LARGE_BET] * record_count
        raise OSError("the source failed")

    with serve_responses(RECEIPT, INTERNAL_ERROR, *[RECEIPT] * (record_count // 2)) as (client, _):
        for records in [LARGE_BET] * 2, generate_records():
            with pytest.raises(UnknownOutcomeError):
                client.submit_in_batches(records, idempotency_key="import")


def test_interrupted_batches_report_too_few_records() -> None:
    def generate_records(record_count: int, error: BaseException) -> Iterator[Record]:
        yield from [LARGE_BET] * record_count
        raise error

    with serve_responses(*[RECEIPT] * 3) as (client, _):
        with pytest.raises(KeyboardInterrupt):
            client.submit_in_batches(generate_records(3, KeyboardInterrupt()), idempotency_key="import")
        with pytest.raises(UnknownOutcomeError):
            client.submit_in_batches(generate_records(2, OSError("the source failed")), idempotency_key="import")


def test_concurrent_receipt_keeps_the_other_call_unresolved(monkeypatch: pytest.MonkeyPatch) -> None:
    """The second call runs during the backoff of the first."""
    with serve_responses(CLOSE, RECEIPT, UNAUTHORIZED) as (client, _):
        clock = SimpleNamespace(
            monotonic=time.monotonic, sleep=lambda _: client.submit_records([BET], idempotency_key="bet")
        )
        monkeypatch.setattr("wildgate._retry.time", clock)
        with pytest.raises(UnknownOutcomeError):
            client.submit_records([BET], idempotency_key="bet")


def test_refused_connection_is_not_an_unknown_result() -> None:
    with socket.socket() as unlistened:
        unlistened.bind(("127.0.0.1", 0))
        client = Client(f"http://127.0.0.1:{unlistened.getsockname()[1]}", timeout_s=0.2)
        with pytest.raises(UnknownOutcomeError, match="refused"):
            client.submit_records([BET])
    assert not client._writer._unresolved_rounds


def test_stream_without_chunks_is_read_at_once_and_resumes_after_a_partial_event() -> None:
    first = '200 OK\r\n\r\n\ufeffdata: {"position": 0}\r\n\r\ndata: {"position": 1}\r\n'
    with serve_responses(first, f'200 OK\r\n\r\ndata:{{"position": 1}}\n\n{HANG}') as (client, requests):
        records = client.follow_records()
        assert [next(records)["position"] for _ in range(2)] == [0, 1]
        del records
    assert requests[1].path == "/v1/records/stream?from=1"


@pytest.mark.parametrize("newline", ["\n", "\r\n", "\r"])
def test_events_are_parsed_with_any_line_ending(newline: str) -> None:
    text = ':\n\nid: 0\ndata: ["é\u2028",\ndata: 1]\n\nid: 1\ndata: 2\n\nid: 2\ndata: 3'.replace("\n", newline)
    assert list(read_event_data(io.BytesIO(text.encode()))) == ['["é\u2028",\n1]', "2"]


def test_integers_of_any_length_survive_encoding() -> None:
    generator = random.Random(1)
    for _ in range(50):
        value = {"é\ud800": [generator.randrange(-(10**9000), 10**9000) >> generator.randrange(30_000), 1.5, None]}
        assert parse_json(encode_json(value)) == value


@pytest.mark.parametrize("key", [True, False, None, 1.5, 7, 'é"'])
def test_long_integer_changes_no_key(key: object) -> None:
    assert parse_json(encode_json({key: 10**5000})).keys() == parse_json(encode_json({key: 1})).keys()


def test_long_integer_is_a_valid_key() -> None:
    assert parse_json(encode_json({10**5000: 1})) == {"1" + "0" * 5000: 1}


@pytest.mark.parametrize(("key", "error_type"), [((1, 2), TypeError), (float("nan"), ValueError)])
def test_long_integer_admits_no_invalid_key(key: object, error_type: type[Exception]) -> None:
    with pytest.raises(error_type):
        encode_json({"first": 10**5000, key: 1})


def test_invalid_arguments_are_refused_at_once() -> None:
    with pytest.raises(ValueError, match="url='localhost:80'"):
        Client("localhost:80")
    with serve_responses() as (client, _):
        for key in ["a\nb", " a", "a ", "a\0"]:
            with pytest.raises(ValueError, match="idempotency_key"):
                client.submit_records([BET], idempotency_key=key)
        with pytest.raises(ValueError, match="float"):
            client.submit_records([{"kind": "bet", "data": float("nan")}])


def test_errors_survive_pickling() -> None:
    for error in [
        ApiError(422, "due", "round_due"),
        UnknownOutcomeError("key", TimeoutError("late"), 7),
        PartialWriteError([], ValueError("NaN")),
    ]:
        copy = pickle.loads(pickle.dumps(error))
        assert (type(copy), str(copy)) == (type(error), str(error))


@pytest.mark.parametrize("name", ["records", "draws", "heights"])
def test_read_stops_at_the_end_that_the_log_had_at_its_start(name: str) -> None:
    def create_page(*indexes: int) -> str:
        return "200 OK\r\n\r\n" + json.dumps({name: [{"position": index, "height": index} for index in indexes]})

    status = '200 OK\r\n\r\n{"record_count": 3, "committed_height": 2}'
    with serve_responses(create_page(0), status, create_page(1, 2, 3)) as (client, _):
        assert [entry["position"] for entry in getattr(client, f"read_{name}")()] == [0, 1, 2]
