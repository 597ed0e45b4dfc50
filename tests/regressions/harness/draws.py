"""Assertions on the `late` flag, and faults of the operators' files that decide it."""

import contextlib
import functools

from harness.conditions import require_setup, wait_until


def assert_late_draw(network, receipt):
    draw = network.get_draw(receipt["first_position"], wait_s=45)
    require_setup(draw["status"] == "ready", f"the draw is {draw}")
    assert draw["late"], "a draw on a known value is not late"


def assert_timely_draw(network, receipt):
    draw = network.get_draw(receipt["first_position"], wait_s=60)
    require_setup(draw["status"] == "ready", f"the draw is {draw}")
    assert not draw["late"], "a timely draw is late"


@contextlib.contextmanager
def block_writes(network, file_name, indexes):
    """A directory at its path makes each write of an operator's file fail."""
    paths = [network.directory / f"operators/{index}/{file_name}" for index in indexes]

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
