"""Tests of the output of `scripts/package`, which is in WILDGATE_PACKAGE_DIR or else in dist/."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]


def find_package(pattern: str) -> Path:
    [path] = Path(os.environ.get("WILDGATE_PACKAGE_DIR", REPOSITORY / "dist")).resolve().glob(pattern)
    return path


def run_command(*command: str | Path, cwd: Path | None = None) -> str:
    result = subprocess.run(command, cwd=cwd, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def create_virtual_environment(directory: Path, *requirements: str | Path) -> Path:
    """Returns its `bin` directory."""
    run_command("python3", "-m", "venv", directory)
    run_command(directory / "bin/pip", "install", "--quiet", *requirements)
    return directory / "bin"


@pytest.fixture(autouse=True)
def _remove_checkout_from_environment(monkeypatch: pytest.MonkeyPatch) -> None:
    """Leaves no Rust on `PATH`, and no other `wildgate` to fall back to."""
    directories = [
        directory
        for directory in os.environ["PATH"].split(os.pathsep)
        if not any(shutil.which(name, path=directory) for name in ("cargo", "rustc", "wildgate"))
        and not Path(directory).is_relative_to(REPOSITORY)
    ]
    monkeypatch.setenv("PATH", os.pathsep.join(directories))
    for name in ("WILDGATE_BINARY", "WILDGATE_DATA_DIR", "PYTHONPATH"):
        monkeypatch.delenv(name, raising=False)
