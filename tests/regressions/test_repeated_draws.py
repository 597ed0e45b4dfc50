"""A draw's idempotency key has one round."""

import pytest

import wildgate
from harness.draws import wait_for_public_round
from harness.records import DIE

DEAL = {"kind": "deal", "key": "table", "data": {}}


@pytest.mark.parametrize(
    "passes_round", [True, pytest.param(False, marks=pytest.mark.open_bug("the repeat took a later round"))]
)
def test_lost_draw_keeps_its_round_on_a_new_client(start_network, passes_round):
    network = start_network('beacon_period = "1s"')
    fault_id = network.inject_fault("drop_request", key="table")
    with pytest.raises(wildgate.UnknownOutcomeError) as raised:
        wildgate.Client(network.get_url(), timeout_s=3).submit_draw(DEAL, "hand", DIE, idempotency_key="hand/deal")
    network.end_fault(fault_id)
    wait_for_public_round(network, raised.value.round)
    client, stored_round = wildgate.Client(network.get_url()), raised.value.round if passes_round else None
    position = client.submit_draw(DEAL, "hand", DIE, idempotency_key="hand/deal", round=stored_round)
    assert client.wait_for_draw(position)["round"] == raised.value.round, "the repeat took a later round"
