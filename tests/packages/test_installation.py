import os
import re
import shlex
import shutil
from pathlib import Path

import pytest

from conftest import REPOSITORY, create_virtual_environment, find_package, run_command

START_NETWORK = """
import wildgate
with wildgate.Network.start(validators=4) as network:
    network.client.submit_records([{"kind": "bet", "data": 1}])
    network.audit_log()
"""

GAME_TEST = """
def test_hand(wildgate_client):
    wildgate_client.submit_records([{"kind": "bet", "key": "table/1", "data": {}}])
    deal = {"kind": "card_draw", "key": "table/1", "data": {}}
    position = wildgate_client.submit_draw(deal, "hand-1", {"type": "shuffle", "size": 52, "count": 5})
    assert len(wildgate_client.wait_for_draw(position)["outcome"]) == 5
"""


def read_template_command(name: str) -> str:
    [command] = re.findall(r"wildgate run .*", (REPOSITORY / "examples/ci" / name).read_text())
    return str(command)


def test_wheel_runs_the_command_of_the_ci_templates(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    bin_directory = create_virtual_environment(tmp_path / "venv", "pytest", find_package("*.whl"))
    # The environment is not activated, so the SDK must find its own binary.
    run_command(bin_directory / "python", "-c", START_NETWORK, cwd=tmp_path)

    monkeypatch.setenv("PATH", str(bin_directory), prepend=os.pathsep)
    (tmp_path / "test_game.py").write_text(GAME_TEST)
    command = read_template_command("github-actions.yml")
    assert command == read_template_command("gitlab-ci.yml")
    run_command(*shlex.split(command), cwd=tmp_path)
    assert (tmp_path / "wildgate-report/junit.xml").exists()


def test_npm_package_runs_the_dice_example(tmp_path: Path) -> None:
    project = shutil.copytree(REPOSITORY / "examples/dice", tmp_path / "dice", ignore=shutil.ignore_patterns("node_*"))
    run_command("npm", "install", "--ignore-scripts", "--no-audit", "--no-fund", find_package("*.tgz"), cwd=project)
    # Without npm's PATH, the SDK must find its own binary.
    script = 'await (await (await import("wildgate")).Network.start({ validators: 4 })).close()'
    run_command("node", "--input-type=module", "--eval", script, cwd=project)
    run_command("npx", "--no", "--", "wildgate", "run", "--validators=7", "--", "npm", "test", cwd=project)
