"""The shop's own tests. Run them with `wildgate run -- python shop_suite.py`."""

import os
import sqlite3
import unittest
from concurrent.futures import Future
from threading import Thread

from shop import BOX_PRICE, ITEMS, Shop
from shop_gateway import Gateway
from shop_ledger import Ledger

CONSUMER_TIMEOUT_S = 90
checker = Gateway(os.environ["WILDGATE_URL"], user_agent="wildgate-internal")


def start_thread(function, *arguments):
    future = Future()

    def run_function():
        try:
            future.set_result(function(*arguments))
        except Exception as error:
            future.set_exception(error)

    Thread(target=run_function, daemon=True).start()
    return future


def close_day(shop, consumer):
    shop.gateway.save_records([shop.build_record("day_end", "house")])
    consumer.result(CONSUMER_TIMEOUT_S)


def create_shop(name):
    return Shop(Gateway(os.environ["WILDGATE_URL"]), name)


class ShopTests(unittest.TestCase):
    def test_all_purchases_reach_the_ledger_across_a_restart(self):
        shop = create_shop("restart")
        database = sqlite3.connect(":memory:", check_same_thread=False)
        for day, player in enumerate(["ann", "zoë"]):
            ledger = Ledger(shop.gateway, shop.name, database)
            consumer = start_thread(ledger.consume_until, "day_end")
            shop.deposit_coins(player, 100)
            assert shop.buy_box(player, f"order-{day}-a")
            assert shop.buy_box(player, f"order-{day}-b")
            close_day(shop, consumer)

        for player in ["ann", "zoë"]:
            assert ledger.get_total(player, "coins") == 100 - 2 * BOX_PRICE
            assert ledger.get_total(player, "boxes") == 2
        assert shop.list_history("ann") == ["deposit", "debit", "box", "debit", "box"]

    def test_opened_box_grants_the_drawn_item(self):
        shop = create_shop("opening")
        shop.deposit_coins("bob", BOX_PRICE)
        assert shop.buy_box("bob", "order-1")
        item = shop.open_box("bob", "order-1")

        [opening] = checker.get_json("/v1/records", key=f"{shop.name}/bob", kind="opening")["records"]
        outcome = checker.get_json(f"/v1/draws/{opening['position']}")["outcome"]
        assert outcome is not None
        assert item == ITEMS[outcome[0]]

    def test_weekly_featured_item_follows_the_beacon(self):
        featured = create_shop("featured").get_featured_item()
        assert featured["item"] in ITEMS
        if featured["round"] is not None:
            assert featured["value"] == checker.get_json(f"/drand/public/{featured['round']}")["randomness"]


if __name__ == "__main__":
    unittest.main()
