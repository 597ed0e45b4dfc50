"""The SDK is a correct app: no fault that selects requests makes it lose, repeat or change a write."""

import itertools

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
        ("expire_round", {}),
        ("expire_round", {"mode": "late"}),
        ("refuse_read", {}),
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
    [record] = [record for record in wildgate_network.list_faults(0) if record["id"] == fault_id]
    assert (record["request_count"], [request["key"] for request in record["selected_requests"]]) == (1, [key])


def test_broken_stream_has_no_gap_or_repeat(wildgate_network: Network) -> None:
    client = wildgate_network.client
    records: list[Record] = [{"kind": "bet", "data": index} for index in range(7)]
    position = client.submit_records(records)["first_position"]
    with wildgate_network.inject_fault("break_stream", after_events=2):
        assert [record["data"] for record in itertools.islice(client.follow_records(position), 7)] == list(range(7))


@pytest.mark.wildgate(scenario="app-suite", validators=4)
def test_app_suite_loses_and_repeats_nothing(wildgate_fresh_network: Network) -> None:
    client = wildgate_fresh_network.client
    bet: Record = {"kind": "bet", "key": "a", "data": "Zoë"}
    client.submit_records([bet, bet])
    position = client.submit_draw({**bet, "kind": "deal"}, "1", {"type": "shuffle", "size": 2, "count": 1})
    assert client.wait_for_draw(position)["late"]
    client.submit_records([bet])
    records = list(client.read_records(key="a"))
    assert [(record["position"], record["data"]) for record in records] == list(enumerate(["Zoë"] * 4))
    assert list(itertools.islice(client.follow_records(key="a"), 4)) == records
    heights = [entry["height"] for entry in client.read_heights()]
    assert heights == list(range(max(len(heights), 5)))
    # The last three select later requests, which the seed chooses.
    assert 0 not in [record["request_count"] for record in wildgate_fresh_network.list_faults()[:-3]]


def test_failed_test_shows_only_its_own_requests(
    wildgate_network: Network, pytester: pytest.Pytester, monkeypatch: pytest.MonkeyPatch
) -> None:
    descriptor = wildgate_network.read_descriptor()
    monkeypatch.setenv("WILDGATE_URL", descriptor["gateway_url"])
    monkeypatch.setenv("WILDGATE_DATA_DIR", str(wildgate_network.data_dir))
    pytester.makepyfile(
        test_shop="""
        import os, urllib3, wildgate

        URL = os.environ["WILDGATE_URL"]

        def post_record(key):
            body = {"records": [{"kind": "sale", "key": key, "data": 1}]}
            return urllib3.request("POST", f"{URL}/v1/records", json=body, timeout=None)

        def test_with_client():
            post_record("other")
            wildgate.Client(URL).submit_records([{"kind": "sale", "key": "own", "data": 1}])
            assert False

        def test_with_key(wildgate_key):
            assert post_record(f"{wildgate_key}/1").status == 504

        def test_without_known_keys():
            assert post_record("unknown").status == 200
    """
    )
    with wildgate_network.inject_fault("lose_response", mode="504", kind="sale"):
        result = pytester.runpytest_subprocess("--tb=short")
    result.assert_outcomes(passed=1, failed=2)
    result.stdout.fnmatch_lines(
        ["*requests of the test:", '  +0 ms lose_response (504*key "own"*saved at position*'], consecutive=True
    )
    result.stdout.fnmatch_lines(["*during the test, whose keys are unknown:", '*key "unknown"*'])
    requests = wildgate_network.list_faults(0)[-1]["selected_requests"]
    tests = [request.get("test") for request in requests]
    assert tests == [None, "test_shop.py::test_with_client", "test_shop.py::test_with_key", None]
