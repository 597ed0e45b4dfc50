"""Runs the `wildgate` binary."""

import functools
import importlib.metadata
import os
import selectors
import subprocess
import tempfile
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from wildgate._json import parse_json
from wildgate.errors import WildgateError

STOP_TIMEOUT_S = 30.0
# `select` refuses an infinite timeout.
MAX_START_TIMEOUT_S = 86_400.0


@functools.cache
def find_packaged_binary() -> str | None:
    """The binary that the wheel installed, which is not on `PATH` unless its environment is activated."""
    with suppress(importlib.metadata.PackageNotFoundError):
        for file in importlib.metadata.files("wildgate") or []:
            if file.name == "wildgate" and (path := Path(file.locate())).is_file():
                return str(path.resolve())
    return None


def get_binary() -> str:
    return os.environ.get("WILDGATE_BINARY") or find_packaged_binary() or "wildgate"


def create_spawn_error(error: OSError) -> WildgateError:
    return WildgateError(f"cannot run {get_binary()!r}: {error}; check PATH or WILDGATE_BINARY")


def run_command(*arguments: str | Path, input_bytes: bytes = b"") -> bytes:
    """Returns the command's standard output."""
    try:
        result = subprocess.run([get_binary(), *arguments], input=input_bytes, capture_output=True, check=False)
    except OSError as error:
        raise create_spawn_error(error) from error
    if result.returncode:
        output = (result.stdout + result.stderr).decode(errors="replace").strip()
        raise WildgateError(f"wildgate {arguments[0]} exited with code {result.returncode}: {output}")
    return result.stdout


class Supervisor:
    """A `wildgate up` that stops when its standard input closes, as it does when this process dies."""

    def __init__(self, arguments: Sequence[str]) -> None:
        # An unnamed file, because a pipe that nobody reads would block the supervisor.
        self._error_output = tempfile.TemporaryFile()  # noqa: SIM115 (closed by `stop`)
        command = [get_binary(), "up", "--json", "--exit-on-stdin-close", *arguments]
        try:
            self._process = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=self._error_output
            )
        except OSError as error:
            self._error_output.close()
            raise create_spawn_error(error) from error

    def wait_until_ready(self, timeout_s: float) -> Any:
        """Returns the descriptor, which `up --json` prints as one line when the network is ready."""
        assert self._process.stdout is not None
        with selectors.DefaultSelector() as selector:
            selector.register(self._process.stdout, selectors.EVENT_READ)
            if not selector.select(min(timeout_s, MAX_START_TIMEOUT_S)):
                raise TimeoutError(f"the network was not ready within {timeout_s=:g}")
        if line := self._process.stdout.readline():
            return parse_json(line)
        exit_code = self._process.wait()
        self._error_output.seek(0)
        output = self._error_output.read().decode(errors="replace").strip()
        raise WildgateError(f"wildgate up exited with code {exit_code}: {output}")

    def stop(self) -> None:
        with self._error_output, self._process:
            self._process.terminate()
            try:
                self._process.wait(STOP_TIMEOUT_S)
            except subprocess.TimeoutExpired:
                self._process.kill()
