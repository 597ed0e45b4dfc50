"""The findings of a running network."""

from contextlib import closing

import pytest
import urllib3

from wildgate import Client, Network


def test_findings_are_listed_by_key() -> None:
    """On the shared network, a proof that another test has read would make this finding only suspected."""
    key = "findings/1 & 2"
    with Network.start(validators=4) as network:
        with closing(Client(network.read_descriptor()["validators"][0]["url"])) as validator:
            assert list(validator.read_records(key=key)) == []
        (finding,) = network.list_findings("findings/1 & *")
        assert (finding["name"], finding["key"]) == ("unverified_read", key)
        assert finding in network.list_findings()
        assert network.list_findings("findings/1") == []


def test_suspected_findings_have_their_open_fact(wildgate_network: Network) -> None:
    """The rule of this finding does not depend on gaps in the trace, which any stall of the gateway causes."""
    key, gateway_url = "findings/resent draw", wildgate_network.read_descriptor()["gateway_url"]
    round_number = wildgate_network.client.get_status()["next_draw_round"] + 1_000
    draw = {"id": "1", "round": round_number, "type": "shuffle", "size": 5, "count": 1}
    body, headers = {"records": [{"kind": "spin", "key": key, "data": {}, "draw": draw}]}, {"Idempotency-Key": key}
    with wildgate_network.inject_fault("lose_response", key=key, mode="504", count=1):
        url = f"{gateway_url}/v1/records"
        statuses = [urllib3.request("POST", url, json=body, headers=headers, timeout=None).status for _ in range(2)]
    assert statuses == [504, 200]
    (finding,) = wildgate_network.list_suspected_findings(key)
    assert (finding["name"], len(finding["requests"])) == ("unsafe_draw_retry", 4)
    assert "allow_late" in str(finding["open_fact"])
    assert wildgate_network.list_findings(key) == []


def test_separate_calls_on_one_connection_are_no_retry_storm(wildgate_network: Network) -> None:
    key = "findings/spectators"
    client = Client(wildgate_network.read_descriptor()["gateway_url"], timeout_s=0.02)
    with (
        closing(client),
        wildgate_network.inject_fault("refuse_read", key=key, retry_after="60s"),
        wildgate_network.inject_fault("refuse_write", key=key, retry_after="60s"),
    ):
        for _ in range(100):
            with pytest.raises(TimeoutError):
                list(client.read_records(key=key))
            with pytest.raises(TimeoutError):
                client.submit_records([{"kind": "bet", "key": key, "data": 1}], idempotency_key=key)
    assert "retry_storm" not in [finding["name"] for finding in wildgate_network.list_findings(key)]
