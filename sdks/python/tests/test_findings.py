"""The findings of a running network."""

from contextlib import closing

import pytest

from wildgate import Client, Network


def test_findings_are_listed_by_key(wildgate_network: Network) -> None:
    key = "findings/1 & 2"
    with closing(Client(wildgate_network.read_descriptor()["validators"][0]["url"])) as validator:
        assert list(validator.read_records(key=key)) == []
    (finding,) = wildgate_network.list_findings("findings/1 & *")
    assert (finding["name"], finding["key"]) == ("unverified_read", key)
    assert finding in wildgate_network.list_findings()
    assert wildgate_network.list_findings("findings/1") == []


def test_suspected_findings_have_their_open_fact(wildgate_network: Network) -> None:
    client, key = wildgate_network.client, "findings/late draw"
    round_number = client.get_status()["next_draw_round"]
    client.submit_draw(
        {"kind": "spin", "key": key, "data": {}}, "1", {"type": "shuffle", "size": 5, "count": 1}, round=round_number
    )
    (finding,) = wildgate_network.list_suspected_findings(key)
    assert (finding["name"], len(finding["requests"])) == ("needless_allow_late", 2)
    assert "earlier attempt" in str(finding["open_fact"])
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
