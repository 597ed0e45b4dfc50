"""The retry policy, which is the same in every SDK."""

import random
import time
from collections.abc import Callable
from typing import TypeVar

import urllib3

from wildgate.errors import ApiError

DEFAULT_TIMEOUT_S = 120.0
RETRYABLE_STATUSES = {408, 429, 502, 503, 504}
FIRST_RETRY_DELAY_S = 0.05
MAX_RETRY_DELAY_S = 1.0
# Doubles each time that it expires, so that a slow server still succeeds and a lost response is noticed early.
FIRST_ATTEMPT_TIMEOUT_S = 10.0

Result = TypeVar("Result")

# The app's own generator may be seeded, and must not advance by a number of steps that depends on timing.
_JITTER_SOURCE = random.SystemRandom()


class Deadline:
    def __init__(self, timeout_s: float) -> None:
        self.timeout_s = timeout_s
        self._start_time = time.monotonic()

    def get_elapsed_s(self) -> float:
        return time.monotonic() - self._start_time

    def get_remaining_s(self) -> float:
        return max(0, self.timeout_s - self.get_elapsed_s())


def is_outcome_unknown(error: BaseException) -> bool:
    """Whether a write may have been admitted although its attempt ended with `error`."""
    if isinstance(error, ApiError):
        return error.status >= 500 and error.status != 503
    return not isinstance(error, urllib3.exceptions.ConnectTimeoutError)  # Includes a refused connection.


def is_attempt_timeout(error: Exception) -> bool:
    """urllib3 reports the timeout of an upload as a `ProtocolError` around the socket's error."""
    is_upload_timeout = any(isinstance(argument, TimeoutError) for argument in error.args)
    return is_upload_timeout or isinstance(error, urllib3.exceptions.ReadTimeoutError)


def retry_request(
    send_attempt: Callable[[float], Result],
    deadline: Deadline,
    description: str,
    has_timed_out: Callable[[Exception], bool] = is_attempt_timeout,
) -> Result:
    """Repeats `send_attempt(attempt_timeout_s)` until it succeeds, is refused, or `deadline` has passed."""
    backoff_s, attempt_timeout_s = FIRST_RETRY_DELAY_S, FIRST_ATTEMPT_TIMEOUT_S
    cause: Exception | None = None
    while remaining_s := deadline.get_remaining_s():
        delay_s = backoff_s * _JITTER_SOURCE.uniform(0.5, 1)
        try:
            return send_attempt(min(attempt_timeout_s, remaining_s))
        except ApiError as error:
            if error.status not in RETRYABLE_STATUSES:
                raise
            cause, delay_s = error, max(delay_s, error.retry_after_s)
        except urllib3.exceptions.HTTPError as error:
            cause = error
        if has_timed_out(cause):
            attempt_timeout_s *= 2
        time.sleep(min(delay_s, deadline.get_remaining_s()))
        backoff_s = min(2 * backoff_s, MAX_RETRY_DELAY_S)
    raise TimeoutError(f"{description} did not succeed within timeout_s={deadline.timeout_s:g}: {cause}")
