"""The findings of a running network."""

from contextlib import closing

from wildgate import Client, Network


def test_findings_are_listed_by_key(wildgate_network: Network) -> None:
    key = "findings/1 & 2"
    with closing(Client(wildgate_network.read_descriptor()["validators"][0]["url"])) as validator:
        assert list(validator.read_records(key=key)) == []
    (finding,) = wildgate_network.list_findings("findings/1 & *")
    assert (finding["name"], finding["key"]) == ("unverified_read", key)
    assert finding in wildgate_network.list_findings()
    assert wildgate_network.list_findings("findings/1") == []
