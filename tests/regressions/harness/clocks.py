"""Wall clocks of single processes, shifted with libfaketime."""

from pathlib import Path

import pytest


def build_clock_environment(offset_path):
    library_paths = list(Path("/usr").glob("lib*/*/faketime/libfaketimeMT.so.1"))
    if not library_paths:
        pytest.skip("needs libfaketime")
    return {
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
