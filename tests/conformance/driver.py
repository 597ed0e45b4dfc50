"""The Python SDK's driver of the conformance cases."""

import itertools
import json
import sys
from typing import Any

from wildgate import ApiError, Client, PartialWriteError, UnknownOutcomeError, WildgateError


def run_call(client: Client, method: str, records: list[Any], **arguments: Any) -> object:
    match method:
        case "submit_records" | "submit_in_batches":
            return getattr(client, method)(records, **arguments)
        case "submit_draw":
            rounds: list[int] = []
            return {"position": client.submit_draw(records[0], on_round=rounds.append, **arguments), "rounds": rounds}
        case "follow_records":
            record_count = arguments.pop("record_count")
            return list(itertools.islice(client.follow_records(**arguments), record_count))
        case "read_records" | "read_draws":
            return list(getattr(client, method)(**arguments))
        case _:
            return getattr(client, method)(**arguments)


def describe_error(error: Exception) -> dict[str, object]:
    match error:
        case UnknownOutcomeError():
            return {"type": "unknown_outcome", "idempotency_key": error.idempotency_key, "round": error.round}
        case PartialWriteError():
            return {"type": "partial_write", "saved_count": error.saved_count}
        case ApiError():
            return {"type": "api", "status": error.status, "code": error.code, "first_position": error.first_position}
        case _:
            return {"type": "timeout" if isinstance(error, TimeoutError) else "other"}


def run_driver() -> None:
    options = json.loads(sys.stdin.readline())
    timeout_s = options.pop("timeout_ms") / 1000
    client = Client(timeout_s=timeout_s, **options)
    for line in sys.stdin:
        try:
            outcome = {"result": run_call(client, **json.loads(line))}
        except (WildgateError, TimeoutError, ValueError) as error:
            outcome = {"error": {**describe_error(error), "message": str(error)}}
        print(json.dumps(outcome), flush=True)


if __name__ == "__main__":
    run_driver()
