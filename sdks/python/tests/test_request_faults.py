"""The SDK is a correct app: no fault that selects requests makes it lose, repeat or change a write."""

import itertools
import time

import pytest

from wildgate import FaultOptions, FaultType, Network, Record


@pytest.mark.parametrize(
    ("fault_type", "options"),
    [
        ("lose_response", {"mode": "reset", "retry_window": "500ms"}),
        ("lose_response", {"mode": "504"}),
        ("lose_response", {"mode": "hang"}),
        ("refuse_write", {"status": 503}),
        ("hold_write", {"delay": "5500ms"}),
        ("withhold_round", {"delay": "1s"}),
        ("leak_round", {}),
    ],
)
def test_draw_is_saved_once(
    wildgate_network: Network,
    fault_type: FaultType,
    options: FaultOptions,
    request: pytest.FixtureRequest,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("wildgate._retry.FIRST_ATTEMPT_TIMEOUT_S", 2)
    client, key = wildgate_network.client, request.node.name
    options = {**options, "key": key, "count": 1}
    fault_id = wildgate_network.start_fault(fault_type, **options)
    position = client.submit_draw(
        {"kind": "deal", "key": key, "data": 1}, key, {"type": "shuffle", "size": 2, "count": 1}
    )
    assert [draw["position"] for draw in client.read_draws(key=key)] == [position]
    # The gateway reports the count with a delay.
    deadline = time.monotonic() + 30
    while [record["request_count"] for record in wildgate_network.list_faults(0) if record["id"] == fault_id] != [1]:
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_broken_stream_has_no_gap_or_repeat(wildgate_network: Network) -> None:
    client = wildgate_network.client
    records: list[Record] = [{"kind": "bet", "data": index} for index in range(7)]
    position = client.submit_records(records)["first_position"]
    with wildgate_network.inject_fault("break_stream", after_events=2):
        assert [record["data"] for record in itertools.islice(client.follow_records(position), 7)] == list(range(7))
