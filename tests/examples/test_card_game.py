"""The example games' long tests under `app-hostile`: they pass, and expose each seeded defect."""

import os
import shutil
import sys
from pathlib import Path

import pytest

from game_runs import PASSED, RESULTS_NAME, SEEDS, Result, run_tests

# The records per second beside the game, with a stream consumer and the dashboard. 0 is a run without any of them.
TRAFFIC_RATES = [int(rate) for rate in os.environ.get("WILDGATE_TEST_TRAFFIC", "0,200").split(",")]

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


def run_game(report_directory: Path, scenario: str, seed: int, *pytest_arguments: str, traffic_rate: int = 0) -> Result:
    wrapper = [sys.executable, str(Path(__file__).with_name("other_traffic.py")), str(traffic_rate)]
    command = [*(wrapper if traffic_rate else []), sys.executable, "-m", "pytest", "-vv", "-p", "no:cacheprovider"]
    command += [f"--junit-xml={report_directory / RESULTS_NAME}", f"--basetemp={report_directory / 'temporary'}"]
    result = run_tests(report_directory, scenario, seed, [*command, *pytest_arguments], {})
    # It has the export, with the other traffic.
    shutil.rmtree(report_directory / "temporary", ignore_errors=True)
    return result


@pytest.mark.parametrize("name", ["card_game", "hole_cards", *DEFECTS])
@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("traffic_rate", TRAFFIC_RATES)
def test_app_hostile_fails_only_the_defective_games(tmp_path: Path, name: str, seed: int, traffic_rate: int) -> None:
    arguments = ["card_game/test_house.py", f"--defect={name}"] if name in DEFECTS else [name]
    result = run_game(tmp_path, "app-hostile", seed, *arguments, traffic_rate=traffic_rate)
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
def test_game_passes_without_its_defect_or_without_faults(tmp_path: Path, scenario: str, arguments: list[str]) -> None:
    assert run_game(tmp_path, scenario, 1, *arguments) == PASSED


def test_app_suite_exposes_a_retry_without_a_key(tmp_path: Path) -> None:
    result = run_game(tmp_path, "app-suite", 1, "card_game", "--defect=no_key")
    assert (result.exit_code, result.finding_names) == (1, {"duplicate_write"})
    assert "the settled stakes" in result.failures["test_hand_is_settled_fairly"]
    section = (tmp_path / "output.log").read_text().partition("- wildgate network -")[2].partition("\n=")[0]
    assert 'lose_response (reset, once per kind, count 8, per key): kind "bet"' in section
    assert "finding duplicate_write" in section


def test_app_suite_exposes_a_wrong_comparison_of_cards(tmp_path: Path) -> None:
    result = run_game(tmp_path, "app-suite", 1, "card_game", "--defect=inverted_ranks")
    assert (result.exit_code, list(result.failures)) == (1, ["test_timely_hand_is_paid_by_rank"])
