"""Runs an example's tests as a pipeline would. WILDGATE_TEST_SEEDS=20 checks 20 seeds, not one."""

import json
import os
import subprocess
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples"
SEEDS = range(1, int(os.environ.get("WILDGATE_TEST_SEEDS", "1")) + 1)
VALIDATOR_COUNT = os.environ.get("WILDGATE_TEST_VALIDATORS", "7")
# Where the test command writes its JUnit file, in the report directory.
RESULTS_NAME = "results.xml"


@dataclass(frozen=True)
class Result:
    exit_code: int
    verdict: str
    finding_names: set[str]
    failures: dict[str, str]
    """The message of each failed test, by its name."""


PASSED = Result(0, "passed", set(), {})


def run_tests(
    report_directory: Path, scenario: str, seed: int, test_command: Sequence[str], environment: Mapping[str, str]
) -> Result:
    command = [os.environ.get("WILDGATE_BINARY") or "wildgate", "run", "--scenario", scenario, "--seed", str(seed)]
    command += ["--fail-on-findings", "--fail-on-inconclusive"]
    command += ["--validators", VALIDATOR_COUNT, "--report-dir", str(report_directory), "--"]
    with (report_directory / "output.log").open("wb") as output:
        exit_code = subprocess.run(
            [*command, *test_command],
            cwd=EXAMPLE_DIRECTORY,
            env={**os.environ, **environment},
            stdout=output,
            stderr=output,
            check=False,
        ).returncode
    report = json.loads((report_directory / "report.json").read_bytes())
    assert {check["verdict"] for check in report["checks"] if check["kind"] == "promise"} == {"passed"}
    failures = {
        case.attrib["name"]: result.attrib["message"]
        for case in ElementTree.parse(report_directory / RESULTS_NAME).iter("testcase")
        for result in case
        if result.tag in ("failure", "error")
    }
    return Result(exit_code, report["verdict"], {finding["name"] for finding in report["findings"]}, failures)
