"""A pytest plugin that writes the collected tests to the JSON file named by WILDGATE_COLLECTION_PATH."""

import json
import os
from pathlib import Path

import pytest


def has_shared_fixture(item: pytest.Item) -> bool:
    """pytest's own fixtures, such as `tmp_path_factory`, are cheap to repeat."""
    definitions = item._fixtureinfo.name2fixturedefs.values() if isinstance(item, pytest.Function) else []
    return any(
        overrides[-1].scope != "function" and not overrides[-1].func.__module__.startswith("_pytest.")
        for overrides in definitions
    )


def get_nightly_stage(item: pytest.Item) -> str | None:
    if any(marker.kwargs.get("is_intermittent") for marker in item.iter_markers("open_bug")):
        return "intermittent"
    return "benchmarks" if item.get_closest_marker("benchmark") else None


def pytest_collection_finish(session: pytest.Session) -> None:
    tests = [
        {
            "path": os.path.relpath(item.path),
            "name": item.nodeid.partition("::")[2],
            "has_shared_fixture": has_shared_fixture(item),
            "stage": get_nightly_stage(item),
        }
        for item in session.items
    ]
    Path(os.environ["WILDGATE_COLLECTION_PATH"]).write_text(json.dumps(tests))
