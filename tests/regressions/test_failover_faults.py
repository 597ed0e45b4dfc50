"""A retry through another gateway meets the request fault that has selected its first attempt."""

import json
import socket

import pytest

from harness.conditions import require_setup, wait_until
from harness.connections import build_write_head, parse_address
from harness.records import BET, build_bet

# Gateway 0 holds the write lease.
pytestmark = pytest.mark.parametrize(("first_index", "second_index"), [(0, 1), (1, 0), (1, 2)])


@pytest.fixture
def network(start_network):
    network = start_network("gateways = 3")
    for index in range(3):
        network.retry_write(index=index).require_body()
    return network


@pytest.mark.parametrize(("fault_type", "expected_status"), [("refuse_write", 429), ("lose_response", 0)])
def test_failover_escapes_retry_window(network, first_index, second_index, fault_type, expected_status):
    fault_id = network.inject_fault(fault_type, count=1, retry_window="100s")
    statuses = [network.write_records(key="key", index=first_index).status for _ in range(2)]
    require_setup(statuses == [expected_status] * 2, f"the fault has not selected the write: {statuses}")
    assert network.write_records(key="key", index=second_index).status == expected_status, "the retry escapes the fault"
    assert network.write_records([build_bet("other")], key="other", index=second_index).status == 200
    network.end_fault(fault_id)
    assert network.write_records(key="key", index=second_index).status == 200


def test_failover_escapes_hold(network, first_index, second_index):
    fault_id = network.inject_fault("hold_write", count=1)
    require_setup(network.write_records(key="key", index=first_index, timeout_s=2).status == 0, "the write is not held")
    require_setup(wait_until(lambda: network.list_started_faults()[0]["request_count"] == 1, 60), "no count arrived")
    # Its lookup follows the held write's message to the holder.
    position = network.save_records(key="other", index=first_index)["first_position"]
    assert network.write_records(key="key", index=second_index, timeout_s=1).status == 0, "the retry escapes the fault"
    network.end_fault(fault_id)
    assert network.save_records(key="key", index=second_index)["first_position"] == position + 1
    assert network.get_status(index=second_index)["record_count"] == position + 2


def test_saved_key_is_not_held_at_another_gateway(network, first_index, second_index):
    network.inject_fault("hold_write", count=1, gateways=[first_index, second_index])
    with socket.create_connection(parse_address(network.get_url(index=first_index))) as client:
        body = json.dumps({"records": [BET]}).encode()
        client.sendall(build_write_head(body, "Idempotency-Key: key\r\n") + body)
        require_setup(wait_until(lambda: network.list_started_faults()[0]["request_count"] == 1, 60), "no hold")
    # Its lookup follows the held write's message to the holder.
    network.save_records(key="other", index=first_index)
    (untargeted_index,) = {0, 1, 2} - {first_index, second_index}
    receipt = network.save_records(key="key", index=untargeted_index)
    assert network.write_records(key="key", index=second_index) == (200, receipt)
