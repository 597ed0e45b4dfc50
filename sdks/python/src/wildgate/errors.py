"""The exceptions that the SDK raises, besides `TimeoutError` and, for an invalid argument, `ValueError`."""

from wildgate.model import Receipt


class WildgateError(Exception):
    """The base class; also raised when the `wildgate` binary fails."""


class ApiError(WildgateError):
    """The server refused the request. A refused write is not saved.

    `code` tells the causes of a 422 apart. With `idempotency_key_reused`, `receipt` is that of the key's
    first request. With 410, `retain` has removed the log below `first_position`.
    """

    def __init__(self, status: int, detail: str, code: str | None = None, receipt: Receipt | None = None) -> None:
        super().__init__(status, detail)
        self.status = status
        self.detail = detail
        self.code = code
        self.receipt = receipt
        self.retry_after_s = 0.0
        self.first_position: int | None = None

    def __str__(self) -> str:
        return f"HTTP {self.status}: {self.detail}"


class UnconfirmedFaultError(WildgateError):
    """A majority has stored the start or the end of faults, but `unreachable_machines` may not have applied it.

    They apply it once they answer. `fault_id` is `None` after `heal_faults`.
    """

    def __init__(self, fault_id: int | None, unreachable_machines: list[str]) -> None:
        super().__init__(fault_id, unreachable_machines)
        self.fault_id = fault_id
        self.unreachable_machines = unreachable_machines

    def __str__(self) -> str:
        hosts = ", ".join(self.unreachable_machines)
        return f"the change of faults is stored, but these machines have not confirmed it: {hosts}"


class UnknownOutcomeError(WildgateError, TimeoutError):
    """A write got no receipt, and may still be saved.

    Repeating the call with `idempotency_key`, and for `submit_draw` with `round`, saves it at most once; on a
    network with `retain`, only within `retry_window_s` of the first attempt.
    `round` is `None` unless an attempt of `submit_draw` may have been admitted. After `submit_in_batches`,
    `receipts` are those of the requests before the unresolved one.
    """

    def __init__(self, idempotency_key: str, cause: Exception, round: int | None = None) -> None:
        arguments = f"{idempotency_key=}" if round is None else f"{idempotency_key=} and {round=}"
        if isinstance(cause, ApiError) and cause.code == "retry_window_expired":
            super().__init__(f"{cause}; a repeat with {arguments} could save it twice")
        else:
            super().__init__(f"{cause}; the write may still be saved, so repeat the call with {arguments}")
        self.idempotency_key = idempotency_key
        self.round = round
        self.receipts: list[Receipt] = []
        self.cause = cause

    def __reduce__(self) -> tuple[type, tuple[object, ...], object]:
        """Lets a process pool return the error."""
        return type(self), (self.idempotency_key, self.cause, self.round), vars(self)


class PartialWriteError(WildgateError):
    """`submit_in_batches` saved its first `saved_count` records, with `receipts`, and then failed with `cause`."""

    def __init__(self, receipts: list[Receipt], cause: Exception) -> None:
        super().__init__(receipts, cause)
        self.receipts = receipts
        self.saved_count = sum(receipt["record_count"] for receipt in receipts)
        self.cause = cause

    def __str__(self) -> str:
        return f"only the first {self.saved_count} records are saved: {self.cause}"
