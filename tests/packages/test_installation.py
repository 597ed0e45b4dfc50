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

JEST_TEST = """
const assert = require("node:assert");
const { runWithFreshNetwork } = require("wildgate");
test("a failure shows the seed", async () => {
  const result = runWithFreshNetwork({ validators: 4, seed: 12 }, async ({ client }) => {
    const receipt = await client.submitRecords([{ kind: "bet", data: 2n ** 63n }]);
    for await (const { data } of client.followRecords(receipt.first_position)) assert.fail(`read ${data}`);
  });
  await expect(result).rejects.toThrow(/read 9223372036854775808[^]*seed 12/);
}, 120_000);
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


@pytest.mark.parametrize("option", ["--target", "--prefix", "--user"])
def test_sdk_finds_its_binary_outside_an_environment(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, option: str
) -> None:
    monkeypatch.setenv("PYTHONUSERBASE", str(tmp_path / "user"))
    monkeypatch.setenv("PIP_BREAK_SYSTEM_PACKAGES", "1")
    options = [option] if option == "--user" else [option, str(tmp_path / "packages")]
    run_command("python3", "-m", "pip", "install", "--quiet", "--ignore-installed", *options, find_package("*.whl"))
    [module] = tmp_path.rglob("wildgate/__init__.py")
    monkeypatch.setenv("PYTHONPATH", str(module.parent.parent))
    run_command("python3", "-c", START_NETWORK, cwd=tmp_path)


def test_npm_package_works_in_jest_and_in_every_module_setting_of_typescript(tmp_path: Path) -> None:
    (tmp_path / "package.json").write_text("{}")
    (tmp_path / "game.test.js").write_text(JEST_TEST)
    (tmp_path / "game.ts").write_text('import { Network } from "wildgate"; void Network.start;')
    packages = ["jest@29", "jest-environment-jsdom@29", "typescript@5", "@types/node@20"]
    run_command("npm", "install", "--no-audit", "--no-fund", find_package("*.tgz"), *packages, cwd=tmp_path)
    for options in [[], ["--env=jsdom"]]:
        run_command("npx", "--no", "--", "jest", *options, cwd=tmp_path)
    for module in ["commonjs", "node16", "preserve"]:
        options = ["--noEmit", "--strict", "--target", "es2022", "--module", module]
        run_command("npx", "--no", "--", "tsc", *options, "game.ts", cwd=tmp_path)
