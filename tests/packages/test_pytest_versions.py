"""pytest loads the wheel's plugin in every run, whatever else the environment has installed."""

import subprocess
from pathlib import Path

import pytest

from conftest import create_virtual_environment, find_package, run_command

TESTS = """
def test_unrelated():
    pass

def test_failure(wildgate_network):
    assert wildgate_network.client.submit_records([{"kind": "bet", "data": 1}])["record_count"] == 0
"""


@pytest.mark.parametrize(
    "requirements",
    ["pytest==6.2.5 pluggy==0.13.1", "pytest==7.2.1 pluggy==1.0.0", "pytest==7.2.1 urllib3==1.26.12", "pytest"],
)
def test_plugin_reports_the_seed_of_a_failure(tmp_path: Path, requirements: str) -> None:
    bin_directory = create_virtual_environment(tmp_path / "venv", find_package("*.whl"))
    # A later installation can replace a dependency with a version that the wheel excludes.
    run_command(bin_directory / "pip", "install", "--quiet", *requirements.split())
    (tmp_path / "test_game.py").write_text(TESTS)
    options = ["--wildgate-validators=4", "--wildgate-seed=11", "-Werror::pytest.PytestWarning"]
    result = subprocess.run([bin_directory / "pytest", *options], cwd=tmp_path, capture_output=True, text=True)
    assert "1 failed, 1 passed" in result.stdout, result.stdout + result.stderr
    assert "assert 1 == 0" in result.stdout
    assert "seed 11, 4 validators" in result.stdout
