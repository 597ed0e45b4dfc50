"""Follows the log on gateways and honest validators, and records every successful read."""

import contextlib
import json
import random
import threading
import time
from collections.abc import Iterator
from typing import Any
from urllib.parse import urlencode

from history import HistoryWriter, digest_texts
from network import CONNECTION_ERRORS, NO_RESPONSE, POLL_INTERVAL_S, REQUEST_TIMEOUT_S, Network, Node
from writers import Writers

# A paused node never answers, and a reader must move on.
READ_TIMEOUT_S = 3.0
PAGE_PREFIX = b'{"records":['
MAX_STREAM_EVENT_GROUP_SIZE = 1000
STREAM_LIFETIME_S = 5.0
SAMPLE_INTERVAL_S = 0.2


class Reader:
    """Reads one gateway, or, if `gateway` is None, a random honest validator for each request."""

    def __init__(self, network: Network, history: HistoryWriter, writers: Writers, gateway: Node | None) -> None:
        self.network, self.history, self.writers, self.gateway = network, history, writers, gateway
        self.page_position = self.stream_position = self.next_height = self.draw_position = 0
        self.record_count = 0
        self.stream_filter: dict[str, str] = {}
        # The duration of the last read, by thread and event type.
        self.read_durations_s: dict[tuple[int, str], float] = {}

    def get_timeout(self, event_type: str) -> float:
        """Doubles after a timeout, so that a read that takes longer than READ_TIMEOUT_S is not repeated forever."""
        duration_s = self.read_durations_s.get((threading.get_ident(), event_type), 0)
        return min(max(READ_TIMEOUT_S, 2 * duration_s), REQUEST_TIMEOUT_S)

    def record_duration(self, event_type: str, start: float) -> None:
        self.read_durations_s[threading.get_ident(), event_type] = time.monotonic() - start

    def select_node(self) -> Node:
        return self.gateway or Node("validators", random.choice(self.network.list_validators(is_hostile=False)))

    def fetch_body(self, event_type: str, path: str, **fields: Any) -> Any:
        """Returns the parsed body, or None if the node is unavailable."""
        node, start = self.select_node(), time.monotonic()
        status, text = self.network.fetch_path(node, path, self.get_timeout(event_type))
        self.record_duration(event_type, start)
        fields |= {"node": str(node), "start": start, "end": time.monotonic()}
        if status != 200:
            if status != NO_RESPONSE:
                self.history.append_event("read_error", path=path, status=status, response=text.decode(), **fields)
            if status == 410:
                self.skip_removed(event_type, json.loads(text), fields)
            return None
        body = json.loads(text)
        if "records" in body:
            digest = digest_texts([text.removeprefix(PAGE_PREFIX).rpartition(b"]")[0]])
            if event_type == "filtered_page":
                fields["positions"] = [record["position"] for record in body["records"]]
                fields["next_position"] = body.get("next_position")
            self.history.append_event(event_type, record_count=len(body["records"]), digest=digest, **fields)
        else:
            self.history.append_event(event_type, body=body, **fields)
        return body

    def skip_removed(self, event_type: str, problem: Any, fields: dict[str, Any]) -> None:
        """Moves the cursor that has met removed history to the start of the node's log."""
        if event_type == "heights":
            self.next_height = problem["first_height"]
        elif event_type == "draws":
            self.draw_position = problem["first_position"]
        elif event_type == "stream":
            self.stream_position = problem["first_position"]
        elif fields.get("is_cursor"):
            self.page_position = problem["first_position"]

    def read_page(self, position: int, limit: int, *, is_cursor: bool = False) -> int:
        path = f"/v1/records?from={position}&limit={limit}"
        body = self.fetch_body("page", path, position=position, is_cursor=is_cursor)
        return len(body["records"]) if body else 0

    def follow_pages(self, is_stopped: threading.Event) -> None:
        while not is_stopped.is_set():
            record_count = self.read_page(self.page_position, 10_000, is_cursor=True)
            self.page_position += record_count
            is_stopped.wait(0 if record_count > 1000 else POLL_INTERVAL_S)

    def follow_stream(self, is_stopped: threading.Event) -> None:
        while not is_stopped.wait(POLL_INTERVAL_S):
            node, start, deadline = self.select_node(), time.monotonic(), None
            group: list[tuple[int, bytes]] = []
            with contextlib.suppress(*CONNECTION_ERRORS):
                for event in self.read_stream_events(node, is_stopped):
                    if deadline is None:
                        self.record_duration("stream", start)
                        deadline = time.monotonic() + STREAM_LIFETIME_S
                    group.append(event)
                    if time.monotonic() > deadline:
                        break
                    if len(group) == MAX_STREAM_EVENT_GROUP_SIZE:
                        self.record_stream_events(node, group)
            if deadline is None:
                self.record_duration("stream", start)
            self.record_stream_events(node, group)

    def read_stream_events(self, node: Node, is_stopped: threading.Event) -> Iterator[tuple[int, bytes]]:
        headers = {"Last-Event-ID": str(self.stream_position - 1)} if self.stream_position else {}
        with self.network.connect(node, self.get_timeout("stream")) as connection:
            connection.request(
                "GET", f"/v1/records/stream?{urlencode({'from': 0} | self.stream_filter)}", headers=headers
            )
            stream_socket, response, remainder = connection.sock, connection.getresponse(), b""
            if response.status == 410:
                text, now = response.read().decode(), time.monotonic()
                fields = {"node": str(node), "position": self.stream_position, "start": now, "end": now}
                self.history.append_event("read_error", path="/v1/records/stream", status=410, response=text, **fields)
                self.skip_removed("stream", json.loads(text), fields)
            while response.status == 200 and not is_stopped.is_set() and (chunk := response.read1()):
                *events, remainder = (remainder + chunk).split(b"\n\n")
                for event in events:
                    lines = [line.partition(b": ") for line in event.split(b"\n")]
                    if data := b"\n".join(value for name, _, value in lines if name == b"data"):
                        position = next(int(value) for name, _, value in lines if name == b"id")
                        if position + 1 >= self.writers.end_position and stream_socket.gettimeout() != READ_TIMEOUT_S:
                            # The last events are recorded when the idle stream times out.
                            stream_socket.settimeout(READ_TIMEOUT_S)
                        yield position, data

    def record_stream_events(self, node: Node, group: list[tuple[int, bytes]]) -> None:
        """Empties `group`. Each id is digested with its data, and `position` is what the reader expects."""
        if group:
            digest = digest_texts(b"%d %s" % event for event in group)
            position, self.stream_position = self.stream_position, group[-1][0] + 1
            self.history.append_event(
                "stream",
                node=str(node),
                position=position,
                record_count=len(group),
                digest=digest,
                filter=self.stream_filter,
            )
            group.clear()

    def sample_routes(self, is_stopped: threading.Event) -> None:
        while not is_stopped.wait(SAMPLE_INTERVAL_S):
            if status := self.fetch_body("status", "/v1/status"):
                self.writers.next_draw_round = status["next_draw_round"]
                self.record_count = max(self.record_count, status["record_count"])
            if page := self.fetch_body("heights", f"/v1/heights?from={self.next_height}", height=self.next_height):
                self.next_height += len(page["heights"])
            self.read_draws()
            self.fetch_body("drand", "/drand/public/latest")
            if self.record_count:
                position = random.choice([self.record_count - 1, random.randrange(self.record_count)])
                self.fetch_body("proof", f"/v1/proofs/{position}", position=position)
                self.read_page(position, 100)

    def read_draws(self) -> None:
        """Advances up to the first pending draw, so that each draw is also read once it is ready."""
        page = self.fetch_body("draws", f"/v1/draws?from={self.draw_position}&limit=100", position=self.draw_position)
        for draw in page["draws"] if page else []:
            if draw["status"] != "ready":
                break
            self.draw_position = draw["position"] + 1


class FailoverReader(Reader):
    """Sends each request to a random gateway or honest validator. Its stream has a filter."""

    def __init__(self, network: Network, history: HistoryWriter, writers: Writers) -> None:
        super().__init__(network, history, writers, None)
        self.stream_filter = {"key_prefix": "table/3"}

    def select_node(self) -> Node:
        return random.choice([*self.network.list_gateways(), super().select_node()])

    def sample_routes(self, is_stopped: threading.Event) -> None:
        while not is_stopped.wait(SAMPLE_INTERVAL_S):
            self.read_filtered_page()
            if end_position := self.writers.draw_end_position:
                self.fetch_body("draw", f"/v1/draws/{end_position - 1}?wait=100ms", position=end_position - 1)

    def sample_operators(self, is_stopped: threading.Event) -> None:
        while not is_stopped.wait(SAMPLE_INTERVAL_S):
            for operator in self.network.list_nodes("operators"):
                self.read_operator(Node("operators", operator["index"]))

    def read_filtered_page(self) -> None:
        record_filter = {random.choice(["key", "key_prefix"]): f"table/{2 ** random.randrange(10)}"}
        record_filter |= random.choice([{}, {"kind": "bet"}])
        end_position, order = self.writers.end_position, random.choice(["asc", "desc"])
        position = random.choice([end_position, max(end_position - 100, 0), random.randint(0, end_position)])
        # A descending page continues one from the node that has confirmed this position.
        position = max(position - 1, 0) if order == "desc" else position
        path = f"/v1/records?{urlencode(record_filter)}&from={position}&order={order}&limit={random.choice([1, 50])}"
        self.fetch_body("filtered_page", path, position=position, filter=record_filter, order=order)

    def read_operator(self, operator: Node) -> None:
        """An operator may lie or stall, so its response only shows that a true value was public."""
        status, text = self.network.fetch_path(operator, "/public/latest", SAMPLE_INTERVAL_S)
        if status == 200 and (body := json.loads(text))["round"] != self.writers.public_round:
            self.history.append_event("public_round", end=time.monotonic(), body=body)
            self.writers.public_round = body["round"]


class RestartProbe:
    """Polls each restarted node, so that the history has its first successful read."""

    def __init__(self, network: Network, history: HistoryWriter, writers: Writers) -> None:
        self.network, self.history, self.writers = network, history, writers
        self.restarted_nodes: set[Node] = set()

    def record_restart(self, nodes: list[Node]) -> None:
        """`nodes` must be down, and start afterwards."""
        self.history.append_event("restart", nodes=list(map(str, nodes)), end=time.monotonic())
        self.restarted_nodes.update(nodes)

    def poll_nodes(self, is_stopped: threading.Event) -> None:
        while not is_stopped.wait(POLL_INTERVAL_S):
            for node in self.restarted_nodes.copy():
                reader = Reader(self.network, self.history, self.writers, node)
                if not is_stopped.is_set() and reader.fetch_body("status", "/v1/status"):
                    self.restarted_nodes.discard(node)
