"""Follows each guide from top to bottom, in an empty directory with a copy of `examples/card_game`.

- A block whose first line is a comment with a file name is saved as that file.
- An `sh` block must exit with 0, or with the code in a preceding `<!-- exit code N -->`. `<!-- not run: REASON -->`
  skips it. Exported variables carry over to the next block.
- A `text` block after an `sh` block must occur in that block's output. Whitespace and numbers may differ, and `...`
  stands for any text.
- The other `python` blocks run as one script, against a new network under `app-suite`. `recipes/GUIDE.py` imports
  that script, calls the guide's functions, and has the recipes that the guide gives only in words.
- The test files of a guide also run under `app-suite`, except the tutorial's, which its own commands run.
"""

import os
import re
import shlex
import shutil
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import get_args

import pytest

from wildgate import FaultType, FindingName

REPOSITORY = Path(__file__).resolve().parents[2]
GUIDES = sorted(page for page in REPOSITORY.glob("docs/guides/*.md") if "```sh" in page.read_text())

RECIPES = Path(__file__).with_name("recipes")
RUN_APP_SUITE = "wildgate run --validators 4 --scenario app-suite --fail-on-findings"


@dataclass
class Block:
    directive: str
    language: str
    text: str

    def get_file_name(self) -> str | None:
        match = re.match(r"# ([\w-]+\.(?:py|toml))\n", self.text)
        return match[1] if match else None


def list_blocks(page: Path) -> list[Block]:
    pattern = r"(?:^<!-- ([^\n]*) -->\n)?^```(\w+)\n(.*?)^```"
    return [Block(*groups) for groups in re.findall(pattern, page.read_text(), re.MULTILINE | re.DOTALL)]


def is_in_output(expected: str, output: str) -> bool:
    def normalize_text(text: str) -> str:
        return re.sub(r"\d+", "0", " ".join(text.split()))

    pattern = ".*".join(re.escape(normalize_text(part)) for part in expected.split("..."))
    return re.search(pattern, normalize_text(output)) is not None


class Shell:
    def __init__(self, root: Path) -> None:
        self.directory, self.exports_path = root / "project", root / "exports.sh"
        shutil.copytree(REPOSITORY / "examples/card_game", self.directory / "examples/card_game")
        self.exports_path.touch()
        (root / "wildgate").symlink_to(Path(shutil.which(os.environ.get("WILDGATE_BINARY", "wildgate"))).resolve())
        (root / "gitconfig").write_text("[user]\nname = test\nemail = test@localhost\n")
        self.environment = {
            "WILDGATE_DEFAULT_SEED": "1",
            **os.environ,
            "PATH": os.pathsep.join([str(root), str(Path(sys.executable).parent), os.environ["PATH"]]),
            "GIT_CONFIG_GLOBAL": str(root / "gitconfig"),
            # The other installed plugins would double the CPU time of each start.
            "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1",
            "PYTEST_ADDOPTS": "-p wildgate --ignore=examples",
        }

    def run_script(self, script: str, expected_code: int = 0) -> str:
        exports_path = shlex.quote(str(self.exports_path))
        command = ["bash", "-ec", f"set -o pipefail; source {exports_path}\n{script}\nexport -p > {exports_path}"]
        result = subprocess.run(
            command, cwd=self.directory, env=self.environment, stdin=subprocess.DEVNULL, capture_output=True, text=True
        )
        output = result.stdout + result.stderr
        assert result.returncode == expected_code, f"{script}\n{output}"
        return output


@pytest.fixture
def shell(tmp_path: Path) -> Iterator[Shell]:
    shell = Shell(tmp_path)
    yield shell
    for descriptor_path in shell.directory.glob("*/network.json"):
        shell.run_script(f"wildgate down --data-dir {shlex.quote(str(descriptor_path.parent))}")


@pytest.mark.parametrize("page", GUIDES, ids=lambda page: page.stem)
def test_examples_do_what_the_guide_says(page: Path, shell: Shell) -> None:
    output, python_blocks = None, []
    for block in list_blocks(page):
        if block.directive.startswith("not run: "):
            continue
        if file_name := block.get_file_name():
            (shell.directory / file_name).write_text(block.text)
            if block.language == "toml":
                shell.run_script(f"wildgate init --scenario {file_name} --hosts 127.0.0.1 --data-dir ../{file_name}")
        elif block.language == "sh":
            output = shell.run_script(block.text, int(block.directive.removeprefix("exit code ") or 0))
        elif block.language == "text" and output is not None:
            assert is_in_output(block.text, output), f"{block.text}\nis not in\n{output}"
        elif block.language == "python":
            python_blocks.append(block.text)
    if python_blocks:
        shutil.copy(RECIPES / "plain_http.py", shell.directory)
        (shell.directory / "snippets.py").write_text("\n".join(python_blocks))
        shutil.copy(RECIPES / f"{page.stem}.py", shell.directory / "recipes.py")
        shell.run_script(f"{RUN_APP_SUITE} -- python recipes.py")
    if page.stem != "tutorial" and any(shell.directory.glob("test_*.py")):
        shell.run_script(f"{RUN_APP_SUITE} --allow-forced-draws -- pytest")


def run_recipe(shell: Shell, name: str, scenario: str) -> None:
    (shell.directory / "scenario.toml").write_text(scenario)
    command = "wildgate run --validators 4 --scenario scenario.toml --fail-on-findings"
    shell.run_script(f"{command} -- python -B {shlex.quote(str(RECIPES / name))}")


def test_client_of_several_gateways_has_no_finding(shell: Shell) -> None:
    run_recipe(shell, "several_gateways.py", 'preset = "app-suite"\ngateways = 2\n')


def test_game_with_the_settings_of_the_guide_has_no_finding(shell: Shell) -> None:
    blocks = list_blocks(REPOSITORY / "docs/guides/findings.md")
    [scenario] = (block.text for block in blocks if block.get_file_name() == "poker.toml")
    run_recipe(shell, "poker.py", scenario)


def test_examples_of_the_sdk_reference_run(shell: Shell) -> None:
    blocks = list_blocks(REPOSITORY / "docs/reference/sdks.md")
    script, test = (block.text for block in blocks if block.language == "python")
    [typescript] = (block.text for block in blocks if block.language == "typescript")
    (shell.directory / "test_sdk.py").write_text(f"import pytest\n{script}\n{test}")
    (shell.directory / "sdk.mts").write_text(typescript)
    (shell.directory / "node_modules").symlink_to(REPOSITORY / "node_modules")
    assert "1 passed" in shell.run_script("pytest test_sdk.py")
    assert f"wallet: {2**63 - 1}n" in shell.run_script("NO_COLOR=1 node_modules/.bin/tsx sdk.mts")


def test_guides_name_every_fault_and_finding() -> None:
    for page_name, names in [("faults.md", get_args(FaultType)), ("findings.md", get_args(FindingName))]:
        text = (REPOSITORY / "docs/guides" / page_name).read_text()
        assert [name for name in names if f"`{name}`" not in text] == []
