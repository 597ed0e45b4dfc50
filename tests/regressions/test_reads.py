"""What reads cost."""

import os
import re

from harness.records import build_bet


def test_lookup_on_a_validator_fetches_no_whole_batch(network):
    values = [os.urandom(200).hex() for _ in range(1_000)]
    receipt = network.save_records([build_bet(value) for value in values])
    network.wait_for_height(receipt["height"], "validators", range(4))
    for validator_index, index in enumerate((0, 31, 500, 997)):
        path = f"/v1/records?from={receipt['first_position'] + index}&limit=3"
        page = network.get_json(path, role="validators", index=validator_index)
        assert [record["data"] for record in page["records"]] == values[index : index + 3]
    metrics = network.call_node("/metrics").require_body()
    byte_count = int(re.search(r'message_bytes_sent_total{name="payload_response"} (\d+)', metrics)[1])
    assert byte_count < 20_000, f"4 lookups of 3 records fetched {byte_count} bytes"
