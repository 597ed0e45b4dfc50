"""Preconditions, waits and concurrency."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor


class SetupError(Exception):
    """The test did not reach the state that it examines."""


def require_setup(value, message):
    if not value:
        raise SetupError(message)
    return value


def wait_until(predicate, timeout_s, interval_s=0.1):
    """Returns the first true result of `predicate`, or its last result after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def map_concurrently(function, arguments):
    """Calls `function` in one thread for each of `arguments`, and returns the results in order."""
    arguments = list(arguments)
    with ThreadPoolExecutor(len(arguments)) as executor:
        return list(executor.map(function, arguments))


@contextlib.contextmanager
def repeat_in_background(function, interval_s=0.0, thread_count=1):
    """Calls `function` repeatedly until the block ends, and then raises its exception, if any."""
    stop_event = threading.Event()

    def repeat_call():
        while not stop_event.wait(interval_s):
            function()

    with ThreadPoolExecutor(thread_count) as executor:
        futures = [executor.submit(repeat_call) for _ in range(thread_count)]
        try:
            yield
        finally:
            stop_event.set()
    for future in futures:
        future.result()
