"""Assertions on the `late` flag, and the operators' file that decides it."""

import contextlib
import functools
import json

from harness.conditions import require_setup, wait_until


def assert_late_draw(network, receipt):
    draw = network.get_draw(receipt["first_position"], wait_s=45)
    require_setup(draw["status"] == "ready", f"the draw is {draw}")
    assert draw["late"], "a draw on a known value is not late"


def assert_timely_draw(network, receipt):
    draw = network.get_draw(receipt["first_position"], wait_s=45)
    require_setup(draw["status"] == "ready", f"the draw is {draw}")
    assert not draw["late"], "a timely draw is late"


def get_log_path(network, index):
    return network.directory / f"operators/{index}/signed-rounds.jsonl"


def list_log_entries(network, index, kind):
    """The `rounds` or `commit` entries of an operator's file."""
    path = get_log_path(network, index)
    entries = map(json.loads, path.read_text().split("\n")[1:-1] if path.is_file() else [])
    return [entry[kind] for entry in entries if kind in entry]


def wait_for_stored_round(network, round_number, indexes=range(3)):
    def has_round(index):
        ranges = [entry["range"] for entry in list_log_entries(network, index, "rounds")]
        return any(stored["first"] <= round_number <= stored["last"] for stored in ranges)

    require_setup(wait_until(lambda: all(map(has_round, indexes)), 30), f"round {round_number} is not stored")


def wait_for_public_round(network, round_number, index=0):
    path = f"/public/{round_number}"
    is_public = wait_until(lambda: network.call_node(path, role="operators", index=index).status == 200, 120)
    require_setup(is_public, f"round {round_number} is not public")


@contextlib.contextmanager
def block_writes(network, indexes):
    """A directory at its path makes each write of an operator's file fail."""
    paths = [get_log_path(network, index) for index in indexes]

    def replace_file(path):
        with contextlib.suppress(FileExistsError):
            path.unlink(missing_ok=True)
            path.mkdir(parents=True)
        return path.is_dir()

    for path in paths:
        require_setup(wait_until(functools.partial(replace_file, path), 10), f"{path} is no directory")
    yield
    for path in paths:
        path.rmdir()
