"""Runs the consumer and the competing instances of docs/guides/clients.md."""

import re
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from wildgate import Client, Network

PAGE = (Path(__file__).resolve().parents[3] / "docs/guides/clients.md").read_text()
EXAMPLES = {"Client": Client}
exec("".join(code for code in re.findall(r"```python\n(.*?)```", PAGE, re.DOTALL) if "def " in code), EXAMPLES)


@pytest.fixture(scope="module")
def clients(tmp_path_factory):
    scenario = tmp_path_factory.mktemp("services") / "scenario.toml"
    scenario.write_text("validators = 4\ngateways = 2")
    with Network.start(scenario=scenario) as network:
        yield [Client(url) for url in network.read_descriptor()["gateway_urls"]]


def test_one_instance_wins_each_term(clients):
    def claim_term(index, term):
        return EXAMPLES["claim_table"](clients[index % 2], "table/1", term, f"instance-{index}")

    for term in (1, 2):
        with ThreadPoolExecutor(6) as pool:
            results = list(pool.map(claim_term, range(6), [term] * 6))
        assert results.count(True) == 1
        assert [claim_term(index, term) for index in range(6)] == results
        assert [EXAMPLES["get_current_term"](client, "table/1") for client in clients] == [term, term]


def test_restarted_consumer_applies_each_bet_once(clients):
    database = sqlite3.connect(":memory:")
    for client in clients:
        bets = [{"kind": "bet", "key": key, "data": {"cents": 5}} for key in ("lobby", "table/2", "table/3", "table/2")]
        EXAMPLES["apply_bets"](client, database, clients[0].submit_records(bets)["first_position"] + 3)
    totals = dict(database.execute("SELECT * FROM totals WHERE name != 'checkpoint'"))
    database.close()
    assert totals == {"table/2": 20, "table/3": 10}
