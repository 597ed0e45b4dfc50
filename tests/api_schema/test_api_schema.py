"""Checks the OpenAPI document, and with generated requests that a gateway returns nothing outside of it."""

import os
import subprocess
import sys
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest

from wildgate import Network

CONFIG_PATH = Path(__file__).with_name("schemathesis.toml")


@pytest.fixture(scope="module")
def gateway_url() -> Iterator[str]:
    with Network.start(validators=4) as network:
        # Gives the draw and proof routes a result at position 0.
        binary = os.environ.get("WILDGATE_BINARY") or "wildgate"
        subprocess.run([binary, "draw", "--shuffle", "52", "--data-dir", network.data_dir], check=True)
        yield network.read_descriptor()["gateway_url"]


def test_document_is_valid_openapi(gateway_url: str) -> None:
    with urllib.request.urlopen(f"{gateway_url}/openapi.json") as response:
        subprocess.run([sys.executable, "-m", "openapi_spec_validator", "-"], input=response.read(), check=True)


def test_generated_requests_get_documented_responses(gateway_url: str, tmp_path: Path) -> None:
    executable = Path(sys.executable).with_name("schemathesis")
    command = [str(executable), "--config-file", str(CONFIG_PATH), "run", f"{gateway_url}/openapi.json"]
    environment = os.environ | {"SCHEMATHESIS_HOOKS": str(CONFIG_PATH.with_name("schema_checks.py"))}
    subprocess.run(command, cwd=tmp_path, env=environment, check=True)
