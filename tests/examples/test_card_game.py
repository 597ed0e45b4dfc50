"""Runs the example games' tests as a pipeline would. WILDGATE_TEST_SEEDS=20 checks 20 seeds, not one."""

import json
import os
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

import pytest

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples"
SEEDS = range(1, int(os.environ.get("WILDGATE_TEST_SEEDS", "1")) + 1)
VALIDATOR_COUNT = os.environ.get("WILDGATE_TEST_VALIDATORS", "7")
# A run mostly waits for its faults.
PARALLEL_RUN_COUNT = int(os.environ.get("WILDGATE_TEST_JOBS", "9"))

# The findings of each defect, and a part of the test's own failure message if it always fails.
DEFECTS: dict[str, tuple[set[str], str]] = {
    "new_key": ({"duplicate_write"}, "the settled stakes"),
    "abandoned_bet": (set(), "the settled stakes"),
    "redraw": ({"redraw"}, "the house saved"),
    "late_bet": ({"bet_after_draw"}, "the settled stakes"),
    "public_value": (set(), "hand/"),
    "ignored_missing": (set(), "the bonus suit"),
    "one_validator": ({"unverified_read"}, ""),
}


@dataclass(frozen=True)
class Result:
    exit_code: int
    verdict: str
    finding_names: set[str]
    failure_text: str


def run_game(report_directory: Path, scenario: str, seed: int, *pytest_arguments: str) -> Result:
    results_path = report_directory / "pytest.xml"
    command = [os.environ.get("WILDGATE_BINARY") or "wildgate", "run", "--scenario", scenario, "--seed", str(seed)]
    command += ["--validators", VALIDATOR_COUNT, "--fail-on-findings", "--report-dir", str(report_directory), "--"]
    command += [sys.executable, "-m", "pytest", "-vv", "-p", "no:cacheprovider", f"--junit-xml={results_path}"]
    command += [f"--basetemp={report_directory / 'temporary'}", *pytest_arguments]
    with (report_directory / "output.log").open("wb") as output:
        exit_code = subprocess.run(command, cwd=EXAMPLE_DIRECTORY, stdout=output, stderr=output, check=False).returncode
    report = json.loads((report_directory / "report.json").read_bytes())
    assert {check["verdict"] for check in report["checks"] if check["kind"] == "promise"} == {"passed"}
    failures = (result for case in ElementTree.parse(results_path).iter("testcase") for result in case)
    finding_names = {finding["name"] for finding in report["findings"]}
    return Result(exit_code, report["verdict"], finding_names, "".join(result.attrib["message"] for result in failures))


@pytest.fixture(scope="module")
def results(tmp_path_factory: pytest.TempPathFactory) -> Iterator[dict[tuple[str, int], Future[Result]]]:
    arguments = {defect: ["card_game/test_house.py", f"--defect={defect}"] for defect in DEFECTS}
    arguments |= {"card_game": ["card_game"], "hole_cards": ["hole_cards"]}
    with ThreadPoolExecutor(PARALLEL_RUN_COUNT) as executor:
        yield {
            (name, seed): executor.submit(run_game, tmp_path_factory.mktemp(name), "app-hostile", seed, *words)
            for seed in SEEDS
            for name, words in arguments.items()
        }


@pytest.mark.parametrize("name", ["card_game", "hole_cards", *DEFECTS])
@pytest.mark.parametrize("seed", SEEDS)
def test_app_hostile_fails_only_the_defective_games(
    results: dict[tuple[str, int], Future[Result]], name: str, seed: int
) -> None:
    result = results[name, seed].result()
    if name not in DEFECTS:
        assert result == Result(0, "passed", set(), "")
        return
    finding_names, failure_text = DEFECTS[name]
    assert result.exit_code == (1 if result.failure_text else 4)
    assert result.finding_names == finding_names
    assert failure_text in result.failure_text


def test_defect_of_the_tutorial_passes_on_a_healthy_network(tmp_path: Path) -> None:
    assert run_game(tmp_path, "healthy", 1, "card_game", "--defect=new_key") == Result(0, "passed", set(), "")
