"""`expire_round` closes an on-demand round where draws are admitted."""

from concurrent.futures import ThreadPoolExecutor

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
