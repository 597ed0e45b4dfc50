"""The example games' long tests under `app-hostile`: they pass, and expose each seeded defect."""

import os
import sys
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import pytest

from game_runs import PASSED, RESULTS_NAME, SEEDS, Result, run_tests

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


def run_game(report_directory: Path, scenario: str, seed: int, *pytest_arguments: str) -> Result:
    command = [sys.executable, "-m", "pytest", "-vv", "-p", "no:cacheprovider"]
    command += [f"--junit-xml={report_directory / RESULTS_NAME}", f"--basetemp={report_directory / 'temporary'}"]
    return run_tests(report_directory, scenario, seed, [*command, *pytest_arguments], {})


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
        assert result == PASSED
        return
    finding_names, failure_text = DEFECTS[name]
    assert result.exit_code == (1 if result.failures else 4)
    assert result.finding_names == finding_names
    assert failure_text in "".join(result.failures.values())


@pytest.mark.parametrize(
    ("scenario", "arguments"),
    [("healthy", ["card_game", "--defect=no_key"]), ("app-suite", ["card_game"]), ("app-suite", ["hole_cards"])],
)
def test_tutorial_passes_without_its_defect_or_without_faults(
    tmp_path: Path, scenario: str, arguments: list[str]
) -> None:
    assert run_game(tmp_path, scenario, 1, *arguments) == PASSED


def test_app_suite_exposes_the_defect_of_the_tutorial(tmp_path: Path) -> None:
    result = run_game(tmp_path, "app-suite", 1, "card_game", "--defect=no_key")
    assert (result.exit_code, result.finding_names) == (1, {"duplicate_write"})
    assert "the settled stakes" in result.failures["test_hand_is_settled_fairly"]
    section = (tmp_path / "output.log").read_text().partition("- wildgate network -")[2].partition("\n=")[0]
    assert 'lose_response (reset, once per kind, count 8, per key): kind "bet"' in section
    assert "finding duplicate_write" in section
