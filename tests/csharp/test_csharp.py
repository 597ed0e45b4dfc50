"""Runs the C# SDK's tests and its example, which `scripts/test csharp` builds."""

import os
import re
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
TEST_SOURCE = (REPOSITORY / "sdks/csharp/tests/NetworkTests.cs").read_text()
MACHINES_TEST_NAME = "UseNetworkWithoutItsFirstMachine"
BINARY = os.environ.get("WILDGATE_BINARY", "wildgate")

pytestmark = pytest.mark.skipif(not shutil.which("dotnet"), reason="dotnet is not on PATH")


def build_command(project):
    return ["dotnet", REPOSITORY / f"target/csharp/bin/{project}/release/{project}.dll"]


def run_command(*command, cwd):
    result = subprocess.run(command, cwd=cwd, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.mark.parametrize(
    "name", sorted(set(re.findall(r"public static async Task (\w+)", TEST_SOURCE)) - {MACHINES_TEST_NAME})
)
def test_sdk_on_a_network(name, tmp_path):
    run_command(*build_command("NetworkTests"), name, cwd=tmp_path)


def test_sdk_uses_the_other_machines_after_the_first_has_stopped(tmp_path, monkeypatch):
    hosts = [f"127.0.41.{index}" for index in range(1, 5)]
    (tmp_path / "scenario.toml").write_text("validators = 4\ngateways = 2\n")
    run_command(
        BINARY, "init", "--data-dir=net", "--scenario=scenario.toml", f"--hosts={','.join(hosts)}", cwd=tmp_path
    )
    with ExitStack() as resources:
        supervisors = [
            resources.enter_context(
                subprocess.Popen(
                    [BINARY, "up", "--data-dir=net", f"--host={host}", "--exit-on-stdin-close"],
                    cwd=tmp_path,
                    stdin=subprocess.PIPE,
                )
            )
            for host in hosts
        ]
        run_command(BINARY, "status", "--data-dir=net", "--wait=2m", cwd=tmp_path)
        supervisors[0].communicate()
        monkeypatch.setenv("WILDGATE_DATA_DIR", "net")
        run_command(*build_command("NetworkTests"), MACHINES_TEST_NAME, cwd=tmp_path)


def test_example_has_no_finding_under_app_suite(tmp_path):
    options = ["--scenario=app-suite", "--fail-on-findings"]
    assert "2 tests passed" in run_command(BINARY, "run", *options, "--", *build_command("HighCard"), cwd=tmp_path)
