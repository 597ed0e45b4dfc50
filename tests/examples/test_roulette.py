"""The example's suite of short tests under `app-suite`: it passes, and exposes each seeded defect."""

import json
from pathlib import Path

import pytest

from game_runs import PASSED, RESULTS_NAME, SEEDS, Result, run_tests

DISPLAY_TEST = "with two players > the display shows each bet once"
LIST_TEST = "with two players > the table lists its bets"
SAVE_TEST = "with two players > each bet is saved once"
# One test that each defect fails.
FAILED_TESTS = {
    "no_reconnection": DISPLAY_TEST,
    "resume_at_head": DISPLAY_TEST,
    "repeated_event": DISPLAY_TEST,
    "unbuffered_event": DISPLAY_TEST,
    "first_page": LIST_TEST,
    "no_read_retry": LIST_TEST,
    "refusal_as_saved": SAVE_TEST,
    "no_write_retry": SAVE_TEST,
    "no_later_round": "the settlement is saved once",
    "new_key": SAVE_TEST,
    "early_draw": "a bet that is still being saved takes part in the spin",
    "ignored_late": "the settlement follows the table's only draw",
}
DEFECTS = [*FAILED_TESTS, "tight_loop"]


def run_suite(report_directory: Path, seed: int, defect: str, *vitest_arguments: str) -> Result:
    command = ["npx", "--no", "--", "vitest", "run", "--root=roulette", "--no-cache", "--reporter=default"]
    command += ["--reporter=junit", f"--outputFile={report_directory / RESULTS_NAME}", *vitest_arguments]
    return run_tests(report_directory, "app-suite", seed, command, {"DEFECT": defect, "NO_COLOR": "1"})


def test_suite_passes_with_all_its_tests_at_once(tmp_path: Path) -> None:
    assert run_suite(tmp_path, 1, "", "--maxConcurrency=32") == PASSED


@pytest.mark.parametrize("defect", ["", *DEFECTS])
@pytest.mark.parametrize("seed", SEEDS)
def test_app_suite_fails_only_the_defective_services(tmp_path: Path, defect: str, seed: int) -> None:
    result = run_suite(tmp_path, seed, defect)
    if defect in FAILED_TESTS:
        assert result.exit_code == 1
        assert FAILED_TESTS[defect] in result.failures
        assert "a new table has no bets" not in result.failures or defect == "no_read_retry"
    else:
        assert result == (Result(4, "failed", {"retry_storm"}, {}) if defect else PASSED)


def test_seed_fails_the_same_tests_again(tmp_path_factory: pytest.TempPathFactory) -> None:
    first, second = (run_suite(tmp_path_factory.mktemp("run"), 1, "new_key") for _ in range(2))
    assert first.failures.keys() == second.failures.keys()


def test_failed_test_is_shown_and_named_with_its_own_faults_and_findings(tmp_path: Path) -> None:
    assert (
        SAVE_TEST
        in run_suite(tmp_path, 1, "new_key", "--testNamePattern=with two players (each bet|the spin)").failures
    )
    diagnostics = (tmp_path / "output.log").read_text().partition(f"{SAVE_TEST}: seed 1")[2].partition("\n\n")[0]
    assert "lose_response (504" in diagnostics
    assert "finding duplicate_write" in diagnostics
    assert "the_spin" not in diagnostics
    report = json.loads((tmp_path / "report.json").read_bytes())
    assert SAVE_TEST in {request.get("test") for fault in report["faults"] for request in fault["selected_requests"]}
    assert SAVE_TEST in {finding["test"] for finding in report["findings"]}
