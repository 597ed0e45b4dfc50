"""The recorder's limits on its own backlog, and on the time for which it waits."""

import contextlib
import itertools
import json
import threading
from pathlib import Path
from unittest.mock import Mock

import pytest

import faults
from history import HistoryWriter
from network import NO_RESPONSE, Network, Node, wait_until
from readers import READ_TIMEOUT_S, Reader
from recorder import MIN_READ_POSITION_COUNT, wait_for_readers
from writers import MAX_QUEUED_REQUEST_COUNT, Writers

TIMEOUT_S = 0.2
THREAD_COUNT = 4
GATEWAYS = [Node("gateways", 0), Node("gateways", 1)]


def read_to_end(step_sizes: list[int], position_count: int) -> list[int]:
    """Each reader advances by its step size whenever the readers are polled."""
    poll_counts = itertools.count()

    def list_remaining_counts() -> list[int]:
        poll_count = next(poll_counts)
        return [max(position_count - poll_count * step_size, 0) for step_size in step_sizes]

    return wait_for_readers(list_remaining_counts, TIMEOUT_S)


def test_readers_that_keep_advancing_pass() -> None:
    assert read_to_end([MIN_READ_POSITION_COUNT, 3 * MIN_READ_POSITION_COUNT], 10**6) == [0, 0]


def test_stalled_reader_fails_while_another_advances() -> None:
    assert all(read_to_end([0, MIN_READ_POSITION_COUNT], 10**9))


def test_reader_below_the_minimum_rate_fails() -> None:
    assert all(read_to_end([1], MIN_READ_POSITION_COUNT))


def create_blocked_writers(monkeypatch: pytest.MonkeyPatch, is_released: threading.Event) -> Writers:
    """No request gets a response before `is_released` is set."""
    monkeypatch.setattr("writers.MAX_CONCURRENT_REQUEST_COUNT", THREAD_COUNT)
    network = Mock(Network)
    network.list_gateways.return_value = GATEWAYS
    network.post_records.side_effect = lambda *_, **__: is_released.wait() and (400, b"")
    return Writers(network, Mock(HistoryWriter), seed=1, rate=100)


def test_overdue_requests_are_not_queued_without_limit(monkeypatch: pytest.MonkeyPatch) -> None:
    is_released = threading.Event()
    writers = create_blocked_writers(monkeypatch, is_released)
    # A request may be submitted together with a duplicate or an invalid one.
    limit = THREAD_COUNT + MAX_QUEUED_REQUEST_COUNT + 1
    try:
        writers.offer_load(Mock(wait=Mock(side_effect=[False] * (2 * limit) + [True])))
        assert MAX_QUEUED_REQUEST_COUNT <= len(writers.futures) <= limit
    finally:
        is_released.set()
        writers.close()


def test_unresponsive_gateway_leaves_threads_for_the_other(monkeypatch: pytest.MonkeyPatch) -> None:
    is_released = threading.Event()
    writers = create_blocked_writers(monkeypatch, is_released)
    try:
        request = writers.create_request(1)
        for _ in range(THREAD_COUNT // len(GATEWAYS)):
            writers.submit_request(request)
        assert request.gateway not in {writers.create_request(1).gateway for _ in range(50)}
        is_released.set()
        assert wait_until(lambda: writers.create_request(1).gateway == request.gateway, faults.PROGRESS_TIMEOUT_S)
    finally:
        is_released.set()
        writers.close()


def test_event_is_appended_while_another_thread_is_in_its_write(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    history = HistoryWriter(tmp_path / "history")
    file, barrier = history.file, threading.Barrier(2, timeout=faults.PROGRESS_TIMEOUT_S)

    def write_at_barrier(line: bytes) -> int:
        barrier.wait()
        return file.write(line)

    monkeypatch.setattr(history, "file", Mock(write=write_at_barrier))
    thread = threading.Thread(target=history.append_event, args=["page"])
    thread.start()
    history.append_event("write")
    thread.join()
    file.close()
    lines = (tmp_path / "history").read_text().splitlines()
    assert sorted(json.loads(line)["type"] for line in lines) == ["page", "write"]


@pytest.mark.parametrize(("request_count", "step"), [(0, "a request that fault"), (1, "a new receipt under faults")])
def test_first_timeout_ends_the_schedule_and_names_its_step(
    monkeypatch: pytest.MonkeyPatch, request_count: int, step: str
) -> None:
    monkeypatch.setattr(faults, "PROGRESS_TIMEOUT_S", 0)
    monkeypatch.setattr(faults, "MIN_WITHHOLDING_DURATION_S", 0)
    network, history = Mock(Network), Mock(HistoryWriter)
    network.list_validators.side_effect = lambda is_hostile: [] if is_hostile else list(range(10))
    network.list_gateways.return_value = GATEWAYS
    network.get_request_count.return_value = request_count
    injector = faults.FaultInjector(network, history, Mock(newest_saved_time=0), seed=1, duration_s=0)
    injector.run_schedule(can_kill_network=False)
    network.start_fault.assert_called_once()
    network.end_fault.assert_called_once()
    (detail,) = [call.kwargs["detail"] for call in history.append_event.call_args_list if call.args == ("timeout",)]
    assert step in detail
    assert "withhold_round" in detail


def test_reader_advances_on_a_node_that_is_slower_than_the_first_timeout(monkeypatch: pytest.MonkeyPatch) -> None:
    latency_s, clock, stream_socket = 3 * READ_TIMEOUT_S, Mock(return_value=0.0), Mock()
    monkeypatch.setattr("readers.time", Mock(monotonic=clock))

    def wait_for_response(timeout_s: float) -> bool:
        clock.return_value += min(latency_s, timeout_s)
        return latency_s < timeout_s

    def fetch_page(_node: Node, _path: str, timeout_s: float) -> tuple[int, bytes]:
        return (200, b'{"records":[1,2]}') if wait_for_response(timeout_s) else (NO_RESPONSE, b"")

    def connect_stream(_node: Node, timeout_s: float) -> contextlib.nullcontext[Mock]:
        if not wait_for_response(timeout_s):
            raise TimeoutError
        response = Mock(status=200, read1=Mock(side_effect=[b"id: 0\ndata: 1\n\nid: 1\ndata: 2\n\n", b""]))
        return contextlib.nullcontext(Mock(sock=stream_socket, getresponse=lambda: response))

    reader = Reader(Mock(fetch_path=fetch_page, connect=connect_stream), Mock(), Mock(end_position=2), GATEWAYS[0])
    reader.follow_pages(Mock(is_set=Mock(side_effect=[False, False, False, True])))
    reader.follow_stream(Mock(is_set=lambda: False, wait=Mock(side_effect=[False, False, False, True])))
    assert (reader.page_position, reader.stream_position) == (2, 2)
    stream_socket.settimeout.assert_called_once_with(READ_TIMEOUT_S)
