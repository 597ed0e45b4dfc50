"""`expire_round` closes an on-demand round where draws are admitted."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.conditions import require_setup, wait_until
from harness.records import build_draw


def test_expiry_on_another_gateway_refuses_draws_at_the_holder(start_network):
    """Without a quorum no closure commits, so the holder knows of it only if it closes the round itself."""
    network = start_network('gateways = 2\nbeacon_mode = "on_demand"')
    network.wait_for_draw(network.save_draw("first", index=1), 30, "ready")
    network.inject_fault("expire_round", key="selected", mode="refuse")
    round_number = network.get_status()["next_draw_round"]
    require_setup(wait_until(lambda: network.get_status(index=1)["next_draw_round"] == round_number, 30), "it lags")
    pause_id = network.inject_fault("pause", validators=[0, 1])
    with ThreadPoolExecutor(1) as executor:
        selected = executor.submit(network.write_records, [build_draw("a", round_number, "selected")], key="a", index=1)
        is_closed = wait_until(lambda: network.get_status()["next_draw_round"] > round_number, 10)
        network.end_fault(pause_id)

    assert is_closed, "the holder still offers the round"
    assert selected.result().status == 422


@pytest.mark.parametrize("index", [0, 1])
def test_expired_draw_withholds_its_round_only_if_the_holder_admits_it(start_network, index):
    network = start_network('gateways = 2\nbeacon_mode = "on_demand"\nretain = "64MiB"\nretry_window = "1m"')
    network.wait_for_draw(network.save_draw("first", index=index), 30, "ready")
    network.inject_fault("expire_round", key="selected", mode="late")
    fault_id = network.inject_fault("withhold_round", key="selected")
    round_number = network.get_status(index=index)["next_draw_round"]
    # Only the holder checks the age.
    headers = {"Idempotency-Key": "refused", "Wildgate-Retry-Age": "3600000"}
    body = {"records": [build_draw("refused", round_number, "selected")]}
    response = network.call_node("/v1/records", body, index=index, headers=headers)
    require_setup(response.body.get("code") == "retry_window_expired", f"the draw got {response}")
    receipt = network.save_records([build_draw("other", round_number)], query="?allow_late=true")
    assert network.get_draw(receipt["first_position"], 20)["status"] == "ready", "a refused draw withholds its round"

    record = build_draw("admitted", network.get_status(index=index)["next_draw_round"], "selected")
    position = network.save_records([record], "admitted", index=index)["first_position"]
    assert network.get_draw(position, 2)["status"] == "pending"
    network.end_fault(fault_id)
    network.wait_for_draw(position, 30, "ready")
