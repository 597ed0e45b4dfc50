"""One rule for all clients: success has a checked receipt, a definite error means that no attempt is saved, and
any other result is an unknown outcome that can be repeated. `submit` stands for the Rust SDK, on which it is built.
"""

import collections
import json
import re
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

import wildgate
from harness.connections import (
    build_internal_error,
    build_response,
    build_write_head,
    format_headers,
    forward_request,
    parse_address,
    run_proxy,
)
from harness.processes import BINARY, run_process, run_typescript
from harness.records import BET, build_bet, build_draw

# Above the length of each client's request, and of the gateway's response.
MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES = 320, 200


def submit_with_python(url, record):
    try:
        wildgate.Client(url).submit_records([record])
    except wildgate.UnknownOutcomeError as error:
        wildgate.Client(url).submit_records([record], idempotency_key=error.idempotency_key)
        return "unknown"
    except wildgate.ApiError:
        return "refused"
    return "saved"


def submit_with_command(url, record):
    def run_submit(*options):
        return run_process(BINARY, "submit", "--url", url, *options, input_text=json.dumps(record))

    result = run_submit()
    if match := re.search("may still be saved.*?`(.*?)`", result.stderr):
        assert run_submit(*match[1].split()).returncode == 0
        return "unknown"
    return "refused" if result.returncode else "saved"


@pytest.fixture(params=["python", "typescript", "submit"])
def submit_values(request):
    """Writes the values below `count` separately, and repeats an unknown outcome. Returns the first outcomes."""

    def submit_values(url, count):
        records = [{"kind": "bet", "data": value} for value in range(count)]
        if request.param == "typescript":
            source = """
                const submit = (record, options) => new sdk.Client(argv[0]).submitRecords([record], options);
                const records = JSON.parse(argv[1]), outcomes = [];
                while (records.length > 0) {
                  outcomes.push(...await Promise.all(records.splice(0, 4).map((record) => submit(record).then(
                    () => "saved",
                    (error) => error.idempotencyKey ? submit(record, error).then(() => "unknown") : "refused"))));
                }
                return outcomes;"""
            return run_typescript(source, url, json.dumps(records), timeout_s=400)
        submit_record = submit_with_python if request.param == "python" else submit_with_command
        with ThreadPoolExecutor(4) as executor:
            return list(executor.map(lambda record: submit_record(url, record), records))

    return submit_values


def run_write_proxy(network, *handlers):
    """The nth attempt to write each value goes to the nth `handler(request, value)`, and all else to the gateway."""
    remaining_handlers = collections.defaultdict(lambda: iter(handlers))

    def handle_request(request):
        match = re.search(rb'"data": ?(\d+)', request)
        if match and (handler := next(remaining_handlers[match[1]], None)):
            return handler(request, int(match[1])), True
        return forward_request(network.get_url(), request), False

    return run_proxy(handle_request)


def refuse_attempt(*_):
    return build_response(401, "Connection: close\r\n")


def read_values(network):
    return sorted(record["data"] for record in wildgate.Client(network.get_url()).read_records())


@pytest.mark.parametrize(("later_handlers", "expected_outcome"), [([], "saved"), ([refuse_attempt], "unknown")])
def test_connection_cut_at_every_byte(network, submit_values, later_handlers, expected_outcome):
    def cut_connection(request, offset):
        if offset >= MAX_REQUEST_BYTES:
            response = forward_request(network.get_url(), request)
            lengths.append((len(request), len(response)))
            return response[:-1][: offset - MAX_REQUEST_BYTES]
        with socket.create_connection(parse_address(network.get_url())) as upstream:
            upstream.sendall(request[:offset])
        return b""

    count, lengths = MAX_REQUEST_BYTES + MAX_RESPONSE_BYTES, []
    with run_write_proxy(network, cut_connection, *later_handlers) as url:
        assert submit_values(url, count) == [expected_outcome] * count
    assert read_values(network) == list(range(count))
    assert all(sent <= MAX_REQUEST_BYTES and received <= MAX_RESPONSE_BYTES for sent, received in lengths)


def test_replaced_response_is_an_unknown_outcome(network, submit_values):
    receipt = {"first_position": 0, "record_count": 1, "height": 1}
    bodies = [None, [], {"status": "ok"}, receipt | {"record_count": 2}, receipt | {"first_position": "0"}]
    texts = ["", "<html>", *map(json.dumps, bodies)]
    responses = [build_internal_error(), *(build_response(200, body=text) for text in texts)]

    def replace_response(request, index):
        forward_request(network.get_url(), request)
        return responses[index]

    with run_write_proxy(network, replace_response) as url:
        assert submit_values(url, len(responses)) == ["unknown"] * len(responses)
    assert read_values(network) == list(range(len(responses)))


def test_refusal_after_unsaved_attempts_is_definite(network, submit_values):
    problem = json.dumps({"title": "Service Unavailable", "status": 503, "detail": "the node is not ready"})
    response = build_response(503, "Connection: close\r\n", problem)
    with run_write_proxy(network, lambda *_: response, refuse_attempt) as url:
        assert submit_values(url, 1) == ["refused"]
    assert read_values(network) == []


def test_clients_classify_each_refusal_of_the_gateway(start_network, submit_values):
    """After an attempt with an unknown outcome, only a refusal of the body or the key is definite."""
    network = start_network('beacon_mode = "on_demand"', environment={"WILDGATE_WRITE_TOKEN": "test-token"})
    network.save_records([build_draw("hand-1", 5)])
    network.get_json("/v1/draws/0?wait=30s")

    def send_write(body=(BET,), headers=None, target="/v1/records"):
        body = body if isinstance(body, bytes) else json.dumps({"records": body}).encode()
        headers = network.build_headers("write_token") | (headers or {})
        head = build_write_head(body, format_headers(headers))
        return forward_request(network.get_url(), head.replace(b"/v1/records", target.encode()) + body)

    receipt = send_write(headers={"Idempotency-Key": "used"})
    definite_refusals = {
        "not_utf8": send_write(b"\xff"),
        "not_json": send_write(b"bet"),
        "no_records": send_write([]),
        "invalid_record": send_write([BET, {"kind": ""}]),
        "large_record": send_write([build_bet("x" * (1 << 20))]),
        "large_body": send_write(b" " * (17 << 20)),
        "long_key": send_write(headers={"Idempotency-Key": "k" * 256}),
        "reused_key": send_write([BET, BET], {"Idempotency-Key": "used"}),
        "due_round": send_write([build_draw("hand-2", 1)]),
        "distant_round": send_write([build_draw("hand-2", 1 << 39)]),
    }
    other_refusals = {
        "token": send_write(headers={"Authorization": "Bearer other"}),
        "origin": send_write(headers={"Origin": "http://other.invalid"}),
        "instance": send_write(headers={"Wildgate-Instance": "other"}),
        "encoding": send_write(headers={"Content-Encoding": "gzip"}),
        "incomplete_body": send_write(headers={"Transfer-Encoding": "chunked"}),
        "repeated_key": send_write(headers={"Idempotency-Key": "a", "idempotency-key": "a"}),
        "malformed_header": send_write(headers={"Bad Name": "1"}),
        "large_header": send_write(headers={"Cookie": "a" * 100_000}),
        "unknown_parameter": send_write(target="/v1/records?allowlate=true"),
        "invalid_parameter": send_write(target="/v1/records?allow_late=2"),
        "path": send_write(target="/v1/record"),
        "method": send_write(target="/v1/status"),
    }
    refusals = definite_refusals | other_refusals
    responses = list(refusals.values())
    assert [name for name, response in refusals.items() if not response.startswith(b"HTTP/1.1 4")] == []

    def replay_response(response):
        return response.replace(b"\r\n", b"\r\nConnection: close\r\n", 1)

    with run_write_proxy(
        network,
        lambda *_: replay_response(build_response(504)),
        lambda _, index: replay_response(responses[index]),
        lambda *_: replay_response(receipt),
    ) as url:
        outcomes = dict(zip(refusals, submit_values(url, len(refusals)), strict=True))
    assert outcomes == dict.fromkeys(definite_refusals, "refused") | dict.fromkeys(other_refusals, "unknown")


def test_submit_resumes_a_long_input_at_its_unresolved_request(network):
    def lose_later_receipt(request, value):
        response = forward_request(network.get_url(), request)
        return build_internal_error() if value > 0 else response

    text = "".join(json.dumps({"kind": "bet", "key": "x" * 1000, "data": value}) + "\n\n" for value in range(9_000))
    options, failure_count = [], 0
    with run_write_proxy(network, lose_later_receipt) as url:
        while (result := run_process(BINARY, "submit", "--url", url, *options, input_text=text)).returncode:
            options, failure_count = result.stderr.split("`")[1].split(), failure_count + 1
            assert failure_count < 10, result.stderr
    assert failure_count > 0
    network.require_command("submit", *options, input_text=text)
    assert read_values(network) == list(range(9_000))
    assert "--resume needs" in network.run_command("submit", *options, input_text=text.split("\n")[0]).stderr


def list_error_kinds(client_name, url, key):
    """Makes each kind of write call, and returns whether each failed with an "unknown" or a "definite" error."""
    record, parameters = {"kind": "bet", "data": 0}, {"type": "shuffle", "size": 2, "count": 1}
    if client_name == "typescript":
        source = """
            const client = new sdk.Client(argv[0]), [record, parameters, key] = JSON.parse(argv[1]);
            const options = { idempotencyKey: key ?? undefined };
            const calls = [client.submitRecords([record], options), client.submitInBatches([record], options),
              client.submitDraw(record, "hand-1", parameters, options)];
            return Promise.all(calls.map((call) => call.catch(
              (error) => ({ UnknownOutcomeError: "unknown", ApiError: "definite" })[error.name])));"""
        return run_typescript(source, url, json.dumps([record, parameters, key]))
    if client_name == "command":
        options = ["--url", url, *([f"--idempotency-key={key}"] if key else [])]
        commands = [["submit"], ["draw", "--shuffle=2", "--id=hand-1", "--data=0"]]
        results = [run_process(BINARY, *command, *options, input_text=json.dumps(record)) for command in commands]
        assert all(re.search("40[01]", result.stderr) for result in results), results
        return ["unknown" if "may still be saved" in result.stderr else "definite" for result in results]
    client, error_kinds = wildgate.Client(url), []
    for submit, arguments in [
        (client.submit_records, [[record]]),
        (client.submit_in_batches, [[record]]),
        (client.submit_draw, [record, "hand-1", parameters]),
    ]:
        with pytest.raises((wildgate.UnknownOutcomeError, wildgate.ApiError)) as raised:
            submit(*arguments, idempotency_key=key)
        error_kinds.append("definite" if raised.type is wildgate.ApiError else "unknown")
    return error_kinds


@pytest.mark.parametrize("client_name", ["python", "typescript", "command"])
def test_new_client_reports_saved_key_as_refused(network, client_name):
    for key in "bet", "bet#1":
        network.save_records([{"kind": "bet", "data": 0}], key)
    with run_write_proxy(network, *[refuse_attempt] * 6) as url:
        assert set(list_error_kinds(client_name, url, "bet")) == {"unknown"}, "a saved write got a definite error"
        assert set(list_error_kinds(client_name, url, None)) == {"definite"}
    assert set(list_error_kinds(client_name, network.get_url(), "x" * 256)) == {"definite"}


def test_invalid_request_with_a_supplied_key_is_a_definite_error(network):
    client = wildgate.Client(network.get_url())
    for records in [], [{"kind": "", "data": 0}], *([{"kind": "bet", "data": "x" * (size << 20)}] for size in (2, 17)):
        with pytest.raises(wildgate.ApiError):
            client.submit_records(records, idempotency_key="bet")
