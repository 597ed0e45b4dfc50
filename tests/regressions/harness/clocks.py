"""Wall clocks of single processes, shifted with libfaketime."""

import functools
import json
import subprocess
import sys
from pathlib import Path

import pytest

from harness.processes import skip_without_loader


@functools.cache
def start_semaphore_owner(library_path):
    """Returns a process that keeps libfaketime's semaphore until this one exits, and the variables that name it.

    Otherwise the semaphore ends with `up`. A restarted node then creates one that is named for its pid, and exits if
    a killed process with that pid has left one.
    """
    source = "import json, os, sys; print(json.dumps(dict(os.environ)), flush=True); sys.stdin.read()"
    pipe, environment = subprocess.PIPE, {"LD_PRELOAD": str(library_path)}
    owner = subprocess.Popen([sys.executable, "-c", source], env=environment, stdin=pipe, stdout=pipe)
    variables = json.loads(owner.stdout.readline())
    return owner, {name: value for name, value in variables.items() if name == "FAKETIME_SHARED"}


def build_clock_environment(offset_path):
    skip_without_loader()
    library_paths = list(Path("/usr").glob("lib*/*/faketime/libfaketimeMT.so.1"))
    if not library_paths:
        pytest.skip("needs libfaketime")
    return start_semaphore_owner(library_paths[0])[1] | {
        "LD_PRELOAD": str(library_paths[0]),
        "FAKETIME_TIMESTAMP_FILE": str(offset_path),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }


def set_clock_offset(offset_path, offset_s):
    partial_path = offset_path.with_suffix(".new")
    partial_path.write_text(f"{offset_s:+d}\n")
    partial_path.replace(offset_path)


def advance_clock(network, offset_path, offset_s):
    """Raises the offset from 0 in steps that are small enough for a running operator to follow them at once."""
    for step_offset_s in [*range(14, offset_s, 14), offset_s]:
        set_clock_offset(offset_path, step_offset_s)
        for index in range(3):
            network.call_node("/health", role="operators", index=index)
