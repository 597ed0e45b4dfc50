"""Runs the `wildgate` binary."""

import functools
import importlib.metadata
import os
import selectors
import subprocess
import tempfile
import warnings
import weakref
from collections.abc import Sequence
from pathlib import Path
from typing import IO, Any

from wildgate._json import parse_json
from wildgate.errors import WildgateError

STOP_TIMEOUT_S = 30.0
# `select` refuses an infinite timeout.
MAX_START_TIMEOUT_S = 86_400.0


@functools.cache
def find_packaged_binary() -> str | None:
    """The binary that the wheel installed, which is not on `PATH` unless its environment is activated."""
    site_directory = Path(__file__).parent.parent
    # `pip install --target` moves the scripts to `bin` after it has recorded their paths.
    paths = [site_directory / "bin/wildgate"]
    for distribution in importlib.metadata.distributions(name="wildgate", path=[str(site_directory)]):
        paths += [Path(file.locate()) for file in distribution.files or [] if file.name == "wildgate"]
    return next((str(path.resolve()) for path in paths if path.is_file()), None)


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


_SUPERVISOR_INPUTS: weakref.WeakSet[IO[bytes]] = weakref.WeakSet()


def close_supervisor_inputs() -> None:
    """A forked child's copy of a pipe would keep the network running after its owner has died."""
    for pipe in _SUPERVISOR_INPUTS:
        pipe.close()


if hasattr(os, "register_at_fork"):  # Windows has no fork.
    os.register_at_fork(after_in_child=close_supervisor_inputs)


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
        assert self._process.stdin is not None
        _SUPERVISOR_INPUTS.add(self._process.stdin)
        self._owner_pid = os.getpid()

    def wait_until_ready(self, timeout_s: float) -> Any:
        """Returns the descriptor, which `up --json` prints as one line when the network is ready."""
        assert self._process.stdout is not None
        with selectors.DefaultSelector() as selector:
            selector.register(self._process.stdout, selectors.EVENT_READ)
            if not selector.select(min(timeout_s, MAX_START_TIMEOUT_S)):
                raise TimeoutError(f"the network was not ready within {timeout_s=:g}")
        if line := self._process.stdout.readline():
            for error_line in self._read_error_output().splitlines():
                if error_line.startswith("warning: "):
                    warnings.warn(error_line.removeprefix("warning: "), RuntimeWarning, stacklevel=3)
            return parse_json(line)
        exit_code = self._process.wait()
        raise WildgateError(f"wildgate up exited with code {exit_code}: {self._read_error_output()}")

    def _read_error_output(self) -> str:
        """Keeps the file's offset, which the process shares."""
        descriptor = self._error_output.fileno()
        return os.pread(descriptor, os.fstat(descriptor).st_size, 0).decode(errors="replace").strip()

    def stop(self) -> None:
        """Does nothing in a forked child."""
        if os.getpid() != self._owner_pid:
            return
        with self._error_output, self._process:
            self._process.terminate()
            try:
                self._process.wait(STOP_TIMEOUT_S)
            except subprocess.TimeoutExpired:
                self._process.kill()
