"""The dice example's tests under `app-suite`."""

from pathlib import Path

import pytest

from game_runs import PASSED, RESULTS_NAME, SEEDS, run_tests


@pytest.mark.parametrize("seed", SEEDS)
def test_dice_pass_under_app_suite(tmp_path: Path, seed: int) -> None:
    command = ["npx", "--no", "--", "tsx", "--test", "--test-reporter=junit"]
    command += [f"--test-reporter-destination={tmp_path / RESULTS_NAME}", "dice/dice.test.ts"]
    assert run_tests(tmp_path, "app-suite", seed, command, {}) == PASSED
