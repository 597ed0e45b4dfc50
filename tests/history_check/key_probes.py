"""Requests that the random load does not make: retries of old keys, and a valid request under a refused draw's key."""

import dataclasses
import random
import threading
import time

from network import Node
from writers import RETRY_INTERVAL_S, UNAVAILABLE_STATUSES, UNKNOWN_STATUSES, Request, Writers

OLD_RETRY_INTERVAL_S = 0.2
# In retry windows. A key may be removed from 1.25 on.
OLD_RETRY_AGES = (0.9, 3.0)
MAX_ATTEMPT_COUNT = 100
PROBE_KEY = "table/probe"
PROBE_FAULT = {"type": "lose_response", "key": PROBE_KEY, "mode": "504", "status": 503, "count": 1}


def retry_old_requests(writers: Writers, retry_window_s: int, seed: int, is_stopped: threading.Event) -> None:
    """Repeats saved requests without `Wildgate-Retry-Age`, as a restarted app does."""
    source, (min_age_s, max_age_s) = random.Random(seed), (age * retry_window_s for age in OLD_RETRY_AGES)
    while not is_stopped.wait(OLD_RETRY_INTERVAL_S):
        now = time.monotonic()
        requests = [r for r in list(writers.saved_requests) if min_age_s < now - r.creation_time < max_age_s]
        if requests:
            request = source.choice(requests).move_to_gateway(source.choice(writers.network.list_gateways()))
            writers.submit_request(dataclasses.replace(request, states_age=False))


def list_attempt_statuses(writers: Writers, request: Request) -> list[int]:
    statuses = [writers.send_attempt(request, allow_late=False)]
    while statuses[-1] in UNKNOWN_STATUSES + UNAVAILABLE_STATUSES and len(statuses) < MAX_ATTEMPT_COUNT:
        time.sleep(RETRY_INTERVAL_S)
        statuses.append(writers.send_attempt(request, allow_late=False))
    return statuses


def probe_refused_draw(writers: Writers, gateway: Node) -> None:
    """Under PROBE_FAULT, sends a draw on round 1, which must be due, and then a valid request with the same key."""
    draw_id, request_id = (f"{writers.run_id}-{gateway.index}-{suffix}" for suffix in "ab")
    record_start = f'{{"kind":"bet","key":"{PROBE_KEY}","data":{{"request":'
    draw = f'{record_start}"{draw_id}"}},"draw":{{"id":"{draw_id}","round":1,"type":"shuffle","size":52,"count":5}}}}'
    fault_id = writers.network.start_fault(PROBE_FAULT)
    list_attempt_statuses(writers, Request(draw_id, gateway, request_id, [draw.encode()], 422, has_draw=True))
    request = Request(request_id, gateway, request_id, [f'{record_start}"{request_id}"}}}}'.encode()])
    writers.history.append_event("fault_probe", node=str(gateway), statuses=list_attempt_statuses(writers, request))
    writers.network.end_fault(fault_id)
