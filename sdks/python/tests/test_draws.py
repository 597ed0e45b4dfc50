import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from wildgate import ApiError, Client, DrawParameters, Network, Record, UnknownOutcomeError, WildgateError, verify_proof

DEAL: Record = {"kind": "card_draw", "key": "table/1", "data": {}}
SHUFFLE: DrawParameters = {"type": "shuffle", "size": 52, "count": 5}


def create_client(network: Network, timeout_s: float = 60) -> Client:
    return Client(network.read_descriptor()["gateway_url"], timeout_s=timeout_s)


def wait_until_due(client: Client, beacon_round: int) -> None:
    while client.get_status()["next_draw_round"] <= beacon_round + 1:
        time.sleep(0.1)


def test_repeated_key_gives_the_first_draw_in_a_later_round(wildgate_network: Network) -> None:
    client = wildgate_network.client
    position = client.submit_draw(DEAL, "hand-1", SHUFFLE, idempotency_key="hand-1")
    client.wait_for_draw(position)
    assert create_client(wildgate_network).submit_draw(DEAL, "hand-1", SHUFFLE, idempotency_key="hand-1") == position
    with pytest.raises(ApiError, match="already used with other records"):
        client.submit_draw(DEAL, "hand-2", SHUFFLE, idempotency_key="hand-1")
    assert len(list(client.read_draws(position))) == 1


def test_repeated_key_waits_for_a_first_draw_that_is_not_saved_yet(wildgate_network: Network) -> None:
    client = wildgate_network.client
    with ThreadPoolExecutor(1) as executor, wildgate_network.inject_fault("pause", validators=[0, 1]):
        with pytest.raises(UnknownOutcomeError) as caught:
            create_client(wildgate_network, 2).submit_draw(DEAL, "hand-3", SHUFFLE, idempotency_key="hand-3")
        wait_until_due(client, caught.value.round or 0)
        position = executor.submit(client.submit_draw, DEAL, "hand-3", SHUFFLE, idempotency_key="hand-3")
        time.sleep(0.3)
    assert [draw["round"] for draw in client.read_draws(position.result())] == [caught.value.round]


@pytest.mark.parametrize("is_same_client", [True, False])
def test_lost_draw_keeps_its_round_and_is_saved_late(wildgate_network: Network, is_same_client: bool) -> None:
    client = create_client(wildgate_network, 2)
    with wildgate_network.inject_fault("crash", validators="all"):
        with pytest.raises(UnknownOutcomeError, match=r"idempotency_key='\w+' and round=\d+") as caught:
            client.submit_draw(DEAL, f"lost-{is_same_client}", SHUFFLE)
        client.timeout_s, error = 60, caught.value
        wait_until_due(client, (error.round or 0) + 1)
        wildgate_network.end_fault(wildgate_network.start_fault("gateway_crash", gateways=[0]))
    position = (client if is_same_client else wildgate_network.client).submit_draw(
        DEAL,
        f"lost-{is_same_client}",
        SHUFFLE,
        idempotency_key=error.idempotency_key,
        round=None if is_same_client else error.round,
    )
    draw = client.wait_for_draw(position)
    assert (draw["round"], draw["late"]) == (error.round, True)


def test_proof_covers_a_weighted_draw_and_refuses_another_outcome(wildgate_client: Client) -> None:
    position = wildgate_client.submit_draw(DEAL, "slot-1", {"type": "weighted", "weights": [0, 2**63, 0], "count": 2})
    draw = wildgate_client.wait_for_draw(position)
    proof, genesis = wildgate_client.get_proof(position), wildgate_client.get_genesis()
    verified = verify_proof(proof, genesis)
    assert verified["record"]["draw"]["id"] == "slot-1"
    assert verified["draw"]
    assert verified["draw"]["outcome"] == draw["outcome"] == [1, 1]
    assert verified["draw"]["signature"] == wildgate_client.get_beacon_round(draw["round"])["signature"]
    proof["draw"]["outcome"] = [1, 0]
    with pytest.raises(WildgateError, match=r"invalid: .*draw\.outcome"):
        verify_proof(proof, genesis)


def test_rounds_on_demand_and_forced_draws() -> None:
    with Network.start(validators=4, beacon_mode="on_demand", allow_forced_draws=True) as network:
        client = network.client
        assert network.advance_round() == 1
        network.force_draw("table/1", [12, 25, 38, 51, 11])
        draw = client.wait_for_draw(client.submit_draw(DEAL, "hand-1", SHUFFLE))
        assert (draw["round"], draw["outcome"], draw["forced"]) == (2, [12, 25, 38, 51, 11], True)
        verified_draw = verify_proof(client.get_proof(0), client.get_genesis())["draw"]
        assert verified_draw
        assert (verified_draw["outcome"], verified_draw["forced"]) == (draw["outcome"], True)

        with ThreadPoolExecutor(20) as executor:
            positions = list(executor.map(lambda index: client.submit_draw(DEAL, str(index), SHUFFLE), range(100)))
        assert sorted(positions) == list(range(1, 101))
        assert not any(draw["late"] or draw["forced"] for draw in map(client.wait_for_draw, positions))
