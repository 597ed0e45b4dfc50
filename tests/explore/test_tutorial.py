"""Runs the commands of the tutorial's section on `wildgate explore`, as they are printed."""

import os
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
SECTION = (REPOSITORY / "docs/tutorial.md").read_text().partition("## 5. Search")[2].partition("\n## ")[0]


def test_search_ends_with_a_committed_regression_scenario(tmp_path):
    shutil.copytree(REPOSITORY / "examples/card_game", tmp_path / "examples/card_game")
    (tmp_path / "bin").mkdir()
    (tmp_path / "bin/wildgate").symlink_to(
        Path(os.environ.get("WILDGATE_BINARY") or shutil.which("wildgate")).resolve()
    )
    path = os.pathsep.join([str(tmp_path / "bin"), str(Path(sys.executable).parent), os.environ["PATH"]])
    environment = {**os.environ, "PATH": path, "WILDGATE_DEFAULT_SEED": "1", "GIT_CONFIG_GLOBAL": os.devnull}

    def run_script(script, expected_code=0):
        result = subprocess.run(["sh", "-ec", script], cwd=tmp_path, env=environment, capture_output=True, text=True)
        assert result.returncode == expected_code, result.stdout + result.stderr
        return result.stdout + result.stderr

    run_script("git init && git config user.name test && git config user.email test@localhost")
    search, copy, failing_run, passing_run = re.findall(r"```sh\n(.*?)```", SECTION, re.DOTALL)
    assert "failure-1 (reproduced): finding duplicate_write" in run_script(search, 4)
    run_script(copy)
    assert "finding duplicate_write" in run_script(failing_run, 1)
    run_script(passing_run)
    [fault] = tomllib.loads(run_script("git show HEAD:regressions/lost-receipt.toml"))["faults"]
    assert (fault["kind"], fault["count"], "optional" in fault) == ("bet", 1, False)
