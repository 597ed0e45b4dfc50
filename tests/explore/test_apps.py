"""The loot shop and the tournament service of `measure_apps.py`."""

import os
import shutil
from argparse import Namespace
from pathlib import Path

import pytest

from measure_apps import compile_tournament, measure_case, start_wildgate

BINARY_NAME = os.environ.get("WILDGATE_BINARY") or "wildgate"
BINARY = Path(shutil.which(BINARY_NAME) or BINARY_NAME).resolve()


@pytest.mark.parametrize("case", ["shop/none", "cup/none"])
def test_correct_app_passes_on_a_healthy_network(case):
    if case.startswith("cup/"):
        compile_tournament()
    process = start_wildgate(BINARY, case, ["run", "--validators=4", "--beacon-mode=on_demand", "--fail-on-findings"])
    output, _ = process.communicate()
    assert process.returncode == 0, output


@pytest.mark.parametrize(
    ("case", "mode_option", "expected_fault"),
    [
        ("shop/single_draw_poll", "--beacon-mode=on_demand", "withhold_round (17s"),
        ("shop/missing_beacon", "", "beacon_delay"),
    ],
)
def test_search_exposes_defect(tmp_path, case, mode_option, expected_fault):
    options = Namespace(
        binary=BINARY,
        output_directory=tmp_path,
        explore_options=f"--seed=1 --jobs=6 --runs=0 {mode_option}",
        stop_at_first_failure=True,
        replays=0,
    )
    [failure] = measure_case(options, case)["failures"]
    assert failure["faults"][0].startswith(expected_fault)
