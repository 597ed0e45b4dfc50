"""The recipes of docs/guides/clients.md. `snippets` has that guide's Python blocks."""

import json
import os
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from plain_http import CONNECTION_ERRORS, RETRY_DELAY_S, open_connection, send_request, submit_record, wait_for_retry
from snippets import apply_bets, claim_table, client, get_current_term

from wildgate import Client, Network, UnknownOutcomeError

INSTANCES = ["north", "south", "west"]


def check_repeat_after_unknown_outcome():
    """`app-suite` alone does not reach the guide's `except` branch."""
    bet = {"kind": "bet", "key": "table/7", "data": {"player": "dora", "cents": 100}}
    with (
        Network.attach().inject_fault("lose_response", key="table/7", retry_window="1h"),
        pytest.raises(UnknownOutcomeError) as raised,
    ):
        Client(os.environ["WILDGATE_URL"], timeout_s=5).submit_records([bet])
    client.submit_records([bet], idempotency_key=raised.value.idempotency_key)
    assert [record["data"] for record in client.read_records(key="table/7")].count(bet["data"]) == 1


def check_checkpoint():
    database = sqlite3.connect(":memory:")
    for cents in (1, 20, 300):
        receipt = client.submit_records([{"kind": "bet", "key": "table/8", "data": {"cents": cents}}])
        apply_bets(client, database, receipt["first_position"])
    assert database.execute("SELECT value FROM totals WHERE name = 'table/8'").fetchone() == (321,)


def check_claims():
    for term in (1, 2):
        assert get_current_term(client, "owned") == term - 1
        with ThreadPoolExecutor() as executor:
            claims = [executor.submit(claim_table, client, "owned", term, instance) for instance in INSTANCES]
        results = [claim.result() for claim in claims]
        assert results.count(True) == 1
        assert claim_table(client, "owned", term, INSTANCES[results.index(True)])


def check_plain_claims():
    def send_claim(instance):
        claim = {"kind": "claim", "key": "plain/owned", "data": {"term": 1, "instance": instance}}
        return submit_record(claim, "plain/owned/claim/1")[0]

    with ThreadPoolExecutor() as executor:
        assert sorted(executor.map(send_claim, INSTANCES)) == [200, 422, 422]


def read_pages(key):
    records, position = [], 0
    while (page := send_request(f"/v1/records?key={key}&from={position}")[1])["records"]:
        records, position = records + page["records"], page["next_position"]
    return records


def read_events(response):
    """Yields the fields of each complete event."""
    fields = {}
    while (line := response.readline().decode()).endswith("\n"):
        if line == "\n":
            yield fields
            fields = {}
        elif not line.startswith(":"):
            name, _, value = line.rstrip("\n").partition(": ")
            fields[name] = value


def follow_stream(key, record_count):
    records, headers = [], {}
    while True:
        try:
            with open_connection() as connection:
                connection.request("GET", f"/v1/records/stream?key={key}&from=0", headers=headers)
                if (response := connection.getresponse()).status != 200:
                    wait_for_retry(response)
                    continue
                for event in read_events(response):
                    headers |= {"Last-Event-ID": event["id"]} if "id" in event else {}
                    records += [json.loads(event["data"])] if "data" in event else []
                    if len(records) == record_count:
                        return records
        except CONNECTION_ERRORS:
            time.sleep(RETRY_DELAY_S)


def check_plain_reads():
    """Equal bets have their own operations, and the consumer derives each payout's key from a position."""
    with ThreadPoolExecutor() as executor:
        consumer = executor.submit(follow_stream, "plain/table", 3)
        for index in range(3):
            bet = {"kind": "bet", "key": "plain/table", "data": 500}
            assert submit_record(bet, f"plain/bet/{index}", f"hand-1/bet/{index}")[0] == 200
    assert consumer.result() == read_pages("plain/table")
    for record in 2 * consumer.result():
        payout = {"kind": "payout", "key": "plain/wallet", "data": record["position"]}
        assert submit_record(payout, f"payout/{record['position']}")[0] == 200
    assert len(read_pages("plain/wallet")) == 3


def check_operation_with_two_writes():
    """From "Finding bugs": every request of one action has its `Wildgate-Operation`."""
    records = [{"kind": "debit", "key": "wallet/ana", "data": 500}, {"kind": "bet", "key": "action", "data": 500}]
    with ThreadPoolExecutor() as executor:
        writes = [executor.submit(submit_record, record, record["key"], "hand-81/bet/ana") for record in records]
    assert [write.result()[0] for write in writes] == [200, 200]


check_repeat_after_unknown_outcome()
check_checkpoint()
check_claims()
check_plain_claims()
check_plain_reads()
check_operation_with_two_writes()
