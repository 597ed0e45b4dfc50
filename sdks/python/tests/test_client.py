import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

from wildgate import ApiError, Client, Network, Record, UnknownOutcomeError

BET: Record = {"kind": "bet", "key": "table/1", "data": {"amount": 5}}


def test_64_bit_integers_and_text_survive(wildgate_client: Client) -> None:
    data = {"integers": [2**64 - 1, -(2**63), 2**53 + 1], "text": 'é🂡\n\ndata: "x"'}
    position = wildgate_client.submit_records([{"kind": "bet", "data": data}])["first_position"]
    assert next(wildgate_client.read_records(position))["data"] == data
    assert next(wildgate_client.follow_records(position))["data"] == data


def test_repeated_key_gives_the_same_receipt_and_refuses_other_records(wildgate_client: Client) -> None:
    receipt = wildgate_client.submit_records([BET], idempotency_key="repeated")
    assert wildgate_client.submit_records([BET], idempotency_key="repeated") == receipt
    with pytest.raises(ApiError, match="HTTP 422"):
        wildgate_client.submit_records([BET, BET], idempotency_key="repeated")


def test_malformed_record_is_refused_with_the_field_name(wildgate_client: Client) -> None:
    with pytest.raises(ApiError, match=r"HTTP 400.*kind"):
        wildgate_client.submit_records([{"kind": "", "data": {}}])


def test_input_above_the_request_limit_is_saved_in_order(wildgate_client: Client) -> None:
    receipts = wildgate_client.submit_in_batches({"kind": "bet", "data": [i, "x" * 1000]} for i in range(20_000))
    saved = wildgate_client.read_records(receipts[0]["first_position"])
    assert [record["data"][0] for record in saved] == list(range(20_000))


def test_write_and_follow_continue_across_gateway_crashes(wildgate_network: Network) -> None:
    client, record_count = wildgate_network.client, 60
    first_position = client.get_status()["record_count"]
    followed = []
    with ThreadPoolExecutor(1) as executor:
        writes = executor.map(client.submit_records, ([{"kind": "bet", "data": i}] for i in range(record_count)))
        for record in itertools.islice(client.follow_records(first_position), record_count):
            followed.append(record["data"])
            if record["data"] in (5, 30):
                wildgate_network.start_fault("gateway_crash", gateways=[0], duration="300ms")
        positions = [receipt["first_position"] - first_position for receipt in writes]
    assert followed == positions == list(range(record_count))
    assert client.get_status()["record_count"] == first_position + record_count


def test_write_without_a_quorum_has_an_unknown_outcome_and_is_saved_once(wildgate_network: Network) -> None:
    client = wildgate_network.client
    first_position = client.get_status()["record_count"]
    short_timeout_client = Client(wildgate_network.read_descriptor()["gateway_url"], timeout_s=1)
    with wildgate_network.inject_fault("pause", validators=[0, 1]), pytest.raises(UnknownOutcomeError) as caught:
        short_timeout_client.submit_records([BET])
    client.submit_records([BET], idempotency_key=caught.value.idempotency_key)
    assert len(list(client.read_records(first_position))) == 1


def test_draw_is_pending_during_a_beacon_stall_and_ready_after_it(wildgate_network: Network) -> None:
    client = wildgate_network.client
    with wildgate_network.inject_fault("beacon_stall", operators=[0, 1, 2]):
        position = client.submit_draw(BET, "hand-1", {"type": "shuffle", "size": 52, "count": 52})
        with pytest.raises(TimeoutError, match="still waits for beacon round"):
            client.wait_for_draw(position, timeout_s=6)
    draw = client.wait_for_draw(position)
    assert sorted(draw["outcome"]) == list(range(52))
    assert next(client.read_draws(position))["outcome"] == draw["outcome"]


def test_heights_cover_every_record(wildgate_client: Client) -> None:
    receipt = wildgate_client.submit_records([BET])
    assert sum(height["record_count"] for height in wildgate_client.read_heights()) == receipt["first_position"] + 1


def test_long_integer_and_unpaired_surrogate_survive(wildgate_client: Client) -> None:
    data = [-(7**20_000), "\ud800"]
    position = wildgate_client.submit_records([{"kind": "bet", "data": data}])["first_position"]
    assert next(wildgate_client.read_records(position))["data"] == data
    assert next(wildgate_client.follow_records(position))["data"] == data


@pytest.mark.parametrize("key", ["café-1", "🂡 à"])
def test_idempotency_key_is_sent_as_utf8(wildgate_client: Client, key: str) -> None:
    wildgate_client.submit_records([BET], idempotency_key=key)
    with pytest.raises(ApiError, match=key):
        wildgate_client.submit_records([BET, BET], idempotency_key=key)


def test_filters_select_records_and_draws(wildgate_client: Client) -> None:
    key = "table/é &kind=+%"
    first_position = wildgate_client.submit_records([BET, {**BET, "key": key}])["first_position"]
    for draw_key in ("other", key):
        deal: Record = {"kind": "deal", "key": draw_key, "data": 1}
        wildgate_client.submit_draw(deal, draw_key, {"type": "shuffle", "size": 2, "count": 1})
    assert [record["position"] - first_position for record in wildgate_client.read_records(key=key)] == [1, 3]
    assert [draw["position"] - first_position for draw in wildgate_client.read_draws(key=key)] == [3]
    assert next(wildgate_client.follow_records(key=key, kind="deal"))["position"] - first_position == 3
