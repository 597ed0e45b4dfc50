"""Runs the cases in cases/ against each SDK's driver. README.md has their format."""

import json
import os
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

from mock_gateway import Response, serve_gateways

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parents[1]
DEFINITIONS = tomllib.loads((DIRECTORY / "definitions.toml").read_text())
DRIVER_COMMANDS = {
    "python": [sys.executable, DIRECTORY / "driver.py"],
    "typescript": ["node", "--import=tsx", DIRECTORY / "driver.ts"],
    "rust": [REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target") / "debug/examples/conformance_driver"],
    "csharp": ["dotnet", REPOSITORY / "target/csharp/bin/ConformanceDriver/release/ConformanceDriver.dll"],
}


def expand_records(records):
    definitions = [DEFINITIONS["records"][record] if isinstance(record, str) else record for record in records]
    return [
        {"kind": record["kind"], "data": "x" * record["data_bytes"]} if "data_bytes" in record else record
        for record in definitions
    ]


def create_response(exchange):
    text = DEFINITIONS["responses"].get(exchange["response"], exchange["response"])
    return Response(text, exchange.get("is_held", exchange["response"] == "hang"), exchange.get("response_delay_ms", 0))


def parse_age_ms(request):
    return int(re.match(r"age_ms=(\d+)", request.headers["wildgate-call"])[1])


def select_fields(actual, expected):
    """Returns `actual` without the fields that `expected` does not name. Missing and null fields are false."""
    if isinstance(expected, dict) and isinstance(actual, dict):
        return {name: select_fields(actual.get(name), value) for name, value in expected.items()}
    if isinstance(expected, list) and isinstance(actual, list) and len(actual) == len(expected):
        return list(map(select_fields, actual, expected))
    return False if actual is None else actual


class CaseChecker:
    def __init__(self):
        self.keys_by_variable = {}
        self.first_writes = {}

    def substitute_key(self, fields):
        if "idempotency_key" not in fields:
            return fields
        return fields | {"idempotency_key": self.keys_by_variable.get(key := fields["idempotency_key"], key)}

    def check_key(self, expected, actual):
        if expected.startswith("$"):
            variable, separator, index = expected.partition("#")
            if variable not in self.keys_by_variable:
                assert actual not in self.keys_by_variable.values()
                self.keys_by_variable[variable] = actual
            expected = self.keys_by_variable[variable] + separator + index
        assert actual == expected

    def check_write(self, arguments, exchange, request):
        self.check_key(exchange["key"], request.headers["idempotency-key"])
        records = expand_records(exchange.get("records", arguments["records"]))
        if "round" in exchange:
            draw = {**arguments["parameters"], "id": arguments["draw_id"], "round": exchange["round"]}
            records = [records[0] | {"draw": draw}]
        is_body_expected = json.loads(request.body) == {"records": records}
        assert is_body_expected, request.body[:200]
        varying_names = ("wildgate-call", "wildgate-retry-age", "host")
        headers = {name: value for name, value in request.headers.items() if name not in varying_names}
        write = headers, hash(request.body)
        assert self.first_writes.setdefault((exchange["key"], json.dumps(records)), write) == write

    def check_call(self, call, requests, outcome):
        exchanges = call.get("exchanges", [])
        assert [(request.gateway_index, request.line) for request in requests] == [
            (exchange.get("gateway", 0), DEFINITIONS["requests"].get(exchange["request"], exchange["request"]))
            for exchange in exchanges
        ], outcome
        for index, (exchange, request) in enumerate(zip(exchanges, requests, strict=True)):
            for name, pattern in exchange.get("headers", {}).items():
                assert re.fullmatch(pattern, request.headers.get(name, "")), (index, name)
            if min_delay_ms := exchange.get("min_delay_ms"):
                previous = requests[index - 1]
                assert (request.time_s - previous.time_s) * 1000 >= min_delay_ms
                assert parse_age_ms(request) - parse_age_ms(previous) >= min_delay_ms
            if request.line.startswith("POST"):
                self.check_write(call["arguments"], exchange, request)
        if "result" in call:
            expected = {"result": call["result"]}
        else:
            expected = {"error": self.substitute_key(dict(call["error"]))}
            assert re.search(expected["error"].pop("message", ""), outcome.get("error", {}).get("message", ""))
        assert select_fields(outcome, expected) == expected, outcome


def run_case(driver, case):
    def send_line(value):
        print(json.dumps(value), file=driver.stdin, flush=True)

    exchanges = [exchange for call in case["call"] for exchange in call.get("exchanges", [])]
    checker = CaseChecker()
    with serve_gateways(1 + max((exchange.get("gateway", 0) for exchange in exchanges), default=0)) as mock:
        url = mock.urls[0].replace("//", f"//{case.get('url_credentials', '')}")
        # A client ignores a repeated URL.
        gateway_urls = [f"{url}/", *mock.urls[1:]]
        send_line({"url": url, "gateway_urls": gateway_urls, "timeout_ms": 60_000, **case.get("client", {})})
        for call in case["call"]:
            arguments = checker.substitute_key(call.get("arguments", {}))
            mock.responses.extend(map(create_response, call.get("exchanges", [])))
            send_line({"method": call["method"], **arguments, "records": expand_records(arguments.get("records", []))})
            outcome = json.loads(driver.stdout.readline())
            checker.check_call(call, mock.requests, outcome)
            mock.requests.clear()


@pytest.mark.parametrize("group", sorted(path.stem for path in DIRECTORY.glob("cases/*.toml")))
@pytest.mark.parametrize("sdk", DRIVER_COMMANDS)
def test_sdk_passes_cases(sdk, group, subtests):
    if sdk == "csharp" and not shutil.which("dotnet"):
        pytest.skip("dotnet is not on PATH")
    cases = tomllib.loads((DIRECTORY / f"cases/{group}.toml").read_text())["case"]
    for case in (case for case in cases if sdk not in case.get("excluded_sdks", [])):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with (
            subtests.test(case["name"]),
            subprocess.Popen(DRIVER_COMMANDS[sdk], cwd=REPOSITORY, encoding="utf-8", **pipes) as driver,
        ):
            try:
                run_case(driver, case)
            except Exception as error:
                error.add_note(f"case: {case['name']}")
                raise
            finally:
                driver.kill()
