"""The exceptions that the SDK raises, besides `TimeoutError` and, for an invalid argument, `ValueError`."""

from wildgate.model import Receipt


class WildgateError(Exception):
    """The base class; also raised when the `wildgate` binary fails."""


class ApiError(WildgateError):
    """The server refused the request. A refused write is not saved.

    `code` tells the causes of a 422 apart. With `idempotency_key_reused`, `receipt` is that of the key's
    first request, once it is saved.
    """

    def __init__(self, status: int, detail: str, code: str | None = None, receipt: Receipt | None = None) -> None:
        super().__init__(status, detail)
        self.status = status
        self.detail = detail
        self.code = code
        self.receipt = receipt
        self.retry_after_s = 0.0

    def __str__(self) -> str:
        return f"HTTP {self.status}: {self.detail}"


class UnknownOutcomeError(WildgateError, TimeoutError):
    """A write got no receipt before its timeout, and may still be saved.

    Repeating the call with `idempotency_key`, and for `submit_draw` with `round`, saves it at most once.
    `round` is `None` unless an attempt of `submit_draw` may have been admitted.
    """

    def __init__(self, idempotency_key: str, cause: Exception, round: int | None = None) -> None:
        arguments = f"{idempotency_key=}" if round is None else f"{idempotency_key=} and {round=}"
        super().__init__(f"{cause}; the write may still be saved, so repeat the call with {arguments}")
        self.idempotency_key = idempotency_key
        self.round = round
        self._cause = cause

    def __reduce__(self) -> tuple[type, tuple[object, ...]]:
        """Lets a process pool return the error."""
        return type(self), (self.idempotency_key, self._cause, self.round)
