"""The timing lines of the level `debug`, and `scripts/analyze_timing.py`."""

import os
import re
import sys

import pytest

from harness.processes import BINARY, REPOSITORY, run_process, run_tool

SCRIPT = REPOSITORY / "scripts/analyze_timing.py"


def run_bench(directory, log_level):
    options = ["--validators", "7", "--rate", "4000", "--duration", "3s", "--seed", "1", "--data-dir", directory]
    return run_tool(BINARY, "bench", *options, env={**os.environ, "WILDGATE_LOG": log_level})


def test_phases_add_up_to_the_latency_in_the_gateway(tmp_path):
    bench_p50_ms = float(re.search(r"p50_ms=(\S+)", run_bench(tmp_path / "network", "debug"))[1])
    records_table = run_tool(sys.executable, SCRIPT, tmp_path / "network/logs").split("\n\n")[0]
    *phases_ms, p50_ms = (float(row.split("|")[2]) for row in records_table.splitlines()[2:])
    assert sum(phases_ms) == pytest.approx(p50_ms, rel=0.25)
    assert 0 < p50_ms < 1.25 * bench_p50_ms
    # A phase whose lines were not found would take no time.
    assert min(phases_ms[0], phases_ms[3], phases_ms[5]) > 0


def test_default_level_has_no_timing_lines(tmp_path):
    run_bench(tmp_path / "network", "info")
    result = run_process(sys.executable, SCRIPT, tmp_path / "network/logs")
    assert result.returncode == 1
    assert "WILDGATE_LOG=debug" in result.stderr
