"""The game that `poker.toml` in docs/guides/findings.md describes."""

import json
from contextlib import suppress

from plain_http import CONNECTION_ERRORS, open_connection

from wildgate import Network

network = Network.attach()
client = network.client


def create_record(kind, hand_id):
    return {"kind": kind, "key": "table/7", "data": {"hand_id": hand_id}}


def send_heartbeat():
    """Nobody retries it."""
    body = json.dumps({"records": [{"kind": "heartbeat", "key": "table/7", "data": {}}]})
    with suppress(*CONNECTION_ERRORS), open_connection() as connection:
        connection.request("POST", "/v1/records", body, {"Content-Type": "application/json"})
        connection.getresponse().read()


client.submit_records([create_record("bet", 1)])
with network.inject_fault("withhold_round", key="table/7"):
    position = client.submit_draw(create_record("deal", 1), "hand-1", {"type": "shuffle", "size": 52, "count": 5})
    for kind in ("bet", "raise"):
        send_heartbeat()
        client.submit_records([create_record(kind, 2)])
assert len(client.wait_for_draw(position)["outcome"]) == 5
