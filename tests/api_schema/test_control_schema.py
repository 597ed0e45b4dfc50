"""Checks the control API's OpenAPI document, and that each documented operation answers as documented."""

import json
import urllib.request
from pathlib import Path
from typing import Any

from openapi_schema_validator import OAS30Validator
from openapi_spec_validator import validate

from wildgate import Network

REQUEST_BODIES = {
    "start_fault": {"type": "Delay", "validators": [0], "delay": "1ms", "jitter": None},
    "report_test": {"name": "pays out", "keys": ["table/*"], "duration_ms": 1000, "is_failed": True},
    "force_draw": {"key": "a", "outcome": [1]},
}
SCENARIO = """
beacon_mode = "on_demand"
allow_forced_draws = true

[[faults]]
type = "beacon_stall"
at = "15s"
duration = "30s"
every = "1m"
"""
METHOD_ORDER = ["post", "get", "delete"]


def read_json(request: urllib.request.Request | str) -> Any:
    with urllib.request.urlopen(request) as response:
        return json.load(response)


def test_each_operation_answers_as_documented(tmp_path: Path) -> None:
    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text(SCENARIO)
    with Network.start(validators=4, scenario=str(scenario_path)) as network:
        descriptor = network.read_descriptor()
        document = read_json(f"{descriptor['control_url']}/openapi.json")
        validate(document)
        assert not any(keyword in json.dumps(document) for keyword in ["oneOf", "anyOf", '"uint'])
        for path, path_names in [("/v1/faults", []), ("/v1/faults/{id}", ["id"])]:
            parameters = document["paths"][path]["delete"]["parameters"]
            assert [parameter["name"] for parameter in parameters] == [*path_names, "request_id"]
        operations = [
            (method, path, item[method])
            for method in METHOD_ORDER
            for path, item in document["paths"].items()
            if method in item
        ]
        assert len(operations) >= 9
        for method, path, operation in operations:
            body = REQUEST_BODIES.get(operation["operationId"])
            request = urllib.request.Request(
                descriptor["control_url"] + path.replace("{id}", "1"),
                data=None if body is None else json.dumps(body).encode(),
                headers={"Authorization": f"Bearer {descriptor['control_token']}"},
                method=method.upper(),
            )
            with urllib.request.urlopen(request) as response:
                media_type, text = response.headers.get_content_type(), response.read().decode()
                assert all(name in response.headers for name in operation["responses"]["200"].get("headers", {}))
            schema = operation["responses"]["200"]["content"][media_type]["schema"]
            value = json.loads(text) if media_type == "application/json" else text
            OAS30Validator(schema | {"components": document["components"]}).validate(value)
