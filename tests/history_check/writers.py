"""Offers writes at a fixed rate and records every attempt, including those that must be refused."""

import contextlib
import dataclasses
import json
import queue
import random
import secrets
import threading
import time
from collections import defaultdict
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass

from history import HistoryWriter, digest_texts
from network import NO_RESPONSE, POLL_INTERVAL_S, REQUEST_TIMEOUT_S, Network, Node

REQUESTS_PER_SECOND = 100
MAX_CONCURRENT_REQUEST_COUNT = 512
# Requests that are created, and that no thread has started.
MAX_QUEUED_REQUEST_COUNT = 8
RETRY_INTERVAL_S = 0.3
UNKNOWN_STATUSES = (NO_RESPONSE, 504)
UNAVAILABLE_STATUSES = (429, 503)
CENSORED_KEY = "table/3"
SELECTED_KEY = "table/2"
# Values that change if a server parses and serializes them again.
EXACT_VALUES = ["18446744073709551615", "1.10", "1e3", '{ "b": 1,  "a": [ ] }', '"\\u00e9 é \\/"', "-0", "null"]


@dataclass(frozen=True)
class Request:
    request_id: str
    gateway: Node
    key: str | None
    records: list[bytes]
    refusal_status: int | None = None
    """The status that the request must get, if it is invalid."""
    has_draw: bool = False
    creation_time: float = dataclasses.field(default_factory=time.monotonic)
    key_time: float | None = None
    """The `creation_time` of an earlier request with the same key."""
    allow_late: bool = False
    """Applies to the first attempt."""
    timeout_s: float = REQUEST_TIMEOUT_S
    """Applies to the first attempt."""
    is_pinned: bool = True
    """With SELECTED_KEY it stays at its gateway, because only the gateway that selected it has its `retry_window`."""
    states_age: bool = True
    """Whether its attempts have `Wildgate-Retry-Age`."""

    def has_selected_key(self) -> bool:
        return any(f'"key":"{SELECTED_KEY}"'.encode() in record for record in self.records)

    def move_to_gateway(self, gateway: Node) -> "Request":
        return self if self.is_pinned and self.has_selected_key() else dataclasses.replace(self, gateway=gateway)


class Writers:
    def __init__(self, network: Network, history: HistoryWriter, seed: int, rate: int) -> None:
        self.network, self.history, self.rate = network, history, rate
        self.random = random.Random(seed)
        # Separate, so that the timing of retries does not change the requests of a seed.
        self.retry_random = random.Random(seed)
        self.run_id = secrets.token_hex(4)
        self.request_count = 0
        self.executor = ThreadPoolExecutor(MAX_CONCURRENT_REQUEST_COUNT)
        self.futures: list[Future[None]] = []
        self.unresolved_futures: defaultdict[Node, set[Future[None]]] = defaultdict(set)
        # Has one item for each request that a thread has started, until `offer_load` counts it.
        self.start_notifications: queue.SimpleQueue[None] = queue.SimpleQueue()
        self.is_aborted = threading.Event()
        # A sample of the saved requests, for retries long after their receipts.
        self.saved_requests: list[Request] = []
        self.sampled_request_ids: set[str] = set()
        # The latest creation_time among the saved requests, so that a duplicate does not count as progress.
        self.newest_saved_time = 0.0
        # The positions after the last record and the last draw that have a receipt.
        self.end_position = self.draw_end_position = 0
        # Written by the status readers.
        self.next_draw_round = 0
        # The latest round that an operator has served.
        self.public_round = 0
        # Public rounds that are not due. `VariedWriters` sends one draw on each.
        self.early_rounds: list[int] = []
        # `newest_saved_time` of each gateway.
        self.gateway_saved_times: defaultdict[Node, float] = defaultdict(float)

    def offer_load(self, is_stopped: threading.Event) -> None:
        """Creates an overdue request only when a thread can send it, because its draw round would expire in a queue."""
        send_time, started_count = time.monotonic(), 0
        while not is_stopped.wait(max(send_time - time.monotonic(), 0)):
            if len(self.futures) - started_count >= MAX_QUEUED_REQUEST_COUNT:
                with contextlib.suppress(queue.Empty):
                    self.start_notifications.get(timeout=POLL_INTERVAL_S)
                    started_count += 1
                continue
            mean_count = max(self.rate // REQUESTS_PER_SECOND, 1)
            record_count = self.random.choice([1, self.random.randint(1, 4 * mean_count)])
            for request in self.create_requests(record_count):
                self.submit_request(request)
            send_time += record_count / self.rate

    def submit_request(self, request: Request) -> None:
        future = self.executor.submit(self.send_until_resolved, request)
        self.futures.append(future)
        self.unresolved_futures[request.gateway].add(future)
        future.add_done_callback(self.unresolved_futures[request.gateway].discard)

    def select_gateway(self) -> Node:
        """Skips a gateway that has its share of the threads, so that retries at a crashed one do not occupy all."""
        gateways = self.network.list_gateways()
        limit = MAX_CONCURRENT_REQUEST_COUNT // len(gateways)
        return self.random.choice([node for node in gateways if len(self.unresolved_futures[node]) < limit] or gateways)

    def create_requests(self, record_count: int) -> list[Request]:
        """Returns a new valid request, and sometimes a duplicate or an invalid one."""
        variant = self.random.randrange(40)
        draw_round = self.next_draw_round + variant % 2 if variant < 6 and self.next_draw_round else None
        request = self.create_request(record_count, draw_round)
        if variant in (6, 7, 8):
            return [dataclasses.replace(request, key=None)]
        if variant in (9, 10):
            return [request, request.move_to_gateway(self.select_gateway())]
        if variant == 11:
            invalid = self.create_request(2)
            return [request, dataclasses.replace(invalid, records=[*invalid.records, b"{}"], refusal_status=400)]
        if variant == 12 and self.next_draw_round > 8:
            return [request, dataclasses.replace(self.create_request(2, draw_round=1), refusal_status=422)]
        if variant in (13, 14, 15) and self.saved_requests:
            saved = dataclasses.replace(self.random.choice(self.saved_requests), gateway=self.select_gateway())
            conflict = dataclasses.replace(
                self.create_request(1), gateway=saved.gateway, key=saved.key, key_time=saved.creation_time
            )
            return [request, dataclasses.replace(conflict, refusal_status=422) if variant == 13 else saved]
        return [request]

    def create_request(self, record_count: int, draw_round: int | None = None) -> Request:
        self.request_count += 1
        request_id = f"{self.run_id}-{self.request_count}"
        texts = [
            f'{{"kind":"bet","key":"table/{int(self.random.paretovariate(1))}","data":{{"request":"{request_id}",'
            f'"nonce":"{self.random.getrandbits(128):x}", "value": {EXACT_VALUES[index % len(EXACT_VALUES)]}}}}}'
            for index in range(record_count)
        ]
        if has_draw := draw_round is not None:
            shapes = ['"shuffle","size":52', '"integers","min":1,"max":6', f'"integers","min":{-(2**63)},"max":9']
            draw = f'{{"id":"{request_id}","round":{draw_round},"type":{self.random.choice(shapes)},"count":5}}'
            texts[-1] = f'{texts[-1][:-1]},"draw":{draw}}}'
        gateway = self.select_gateway()
        return Request(request_id, gateway, request_id, [text.encode() for text in texts], has_draw=has_draw)

    def send_until_resolved(self, request: Request) -> None:
        """A request without a key is sent once, so that an unavailable status is final for it.

        Each retry goes to a random gateway, because an idempotency key applies to the whole network.
        """
        self.start_notifications.put(None)
        allow_late = request.allow_late
        while (status := self.send_attempt(request, allow_late=allow_late)) in UNKNOWN_STATUSES + UNAVAILABLE_STATUSES:
            allow_late |= status in UNKNOWN_STATUSES and request.has_draw and not request.refusal_status
            if request.key is None or self.is_aborted.wait(RETRY_INTERVAL_S):
                return
            request = request.move_to_gateway(self.retry_random.choice(self.network.list_gateways()))
            request = dataclasses.replace(request, timeout_s=REQUEST_TIMEOUT_S)
        if status == 200 and request.key and request.request_id not in self.sampled_request_ids:
            if request.request_id.endswith("0"):
                self.sampled_request_ids.add(request.request_id)
                self.saved_requests.append(request)
            self.newest_saved_time = max(self.newest_saved_time, request.creation_time)
            saved_time = max(self.gateway_saved_times[request.gateway], request.creation_time)
            self.gateway_saved_times[request.gateway] = saved_time

    def send_attempt(self, request: Request, *, allow_late: bool) -> int:
        start, body = time.monotonic(), b'{"records":[%s]}' % b",".join(request.records)
        age_s = start - (request.key_time or request.creation_time)
        status, response = self.network.post_records(
            request.gateway,
            body,
            request.key,
            age_s if request.states_age else None,
            request.timeout_s,
            allow_late=allow_late,
        )
        if receipt := json.loads(response) if status == 200 else None:
            end_position = receipt["first_position"] + receipt["record_count"]
            self.end_position = max(self.end_position, end_position)
            self.draw_end_position = max(self.draw_end_position, end_position if request.has_draw else 0)
        self.history.append_event(
            "write",
            node=str(request.gateway),
            start=start,
            end=time.monotonic(),
            request=request.request_id,
            key=request.key,
            record_count=len(request.records),
            digest=digest_texts(request.records),
            has_draw=request.has_draw,
            has_selected_key=request.has_selected_key(),
            allow_late=allow_late,
            age_s=age_s,
            refusal_status=request.refusal_status,
            status=status,
            response=receipt or response.decode(errors="replace"),
        )
        return status

    def is_idle(self) -> bool:
        return all(future.done() for future in reversed(self.futures))

    def close(self) -> None:
        self.is_aborted.set()
        self.executor.shutdown(cancel_futures=True)
        for future in self.futures:
            if not future.cancelled():
                future.result()


class VariedWriters(Writers):
    """Adds large records, short timeouts and draws on public rounds, and keeps each request for retries on a copy."""

    def __init__(self, network: Network, history: HistoryWriter, seed: int, rate: int) -> None:
        super().__init__(network, history, seed, rate)
        self.keyed_requests: dict[str, Request] = {}

    def create_requests(self, record_count: int) -> list[Request]:
        requests = super().create_requests(record_count)
        if self.public_round and self.random.randrange(40) == 0:
            requests.append(dataclasses.replace(self.create_request(1, self.public_round), allow_late=True))
        if self.early_rounds:
            requests.append(dataclasses.replace(self.create_request(1, self.early_rounds.pop()), allow_late=True))
        self.keyed_requests |= {r.request_id: r for r in requests if r.key and not r.refusal_status}
        return requests

    def create_request(self, record_count: int, draw_round: int | None = None) -> Request:
        request = super().create_request(record_count, draw_round)
        if self.random.randrange(40) == 0:
            index, padding = self.random.randrange(record_count), self.random.randbytes(2 ** self.random.randrange(17))
            request.records[index] = request.records[index].replace(b'"nonce":"', b'"nonce":"' + padding.hex().encode())
        timeout_s = self.random.choice([REQUEST_TIMEOUT_S, 2 ** self.random.uniform(-6, 1)])
        return dataclasses.replace(request, timeout_s=timeout_s, is_pinned=False)
