"""A shop that sells loot boxes for deposited coins, and opens each with a weighted draw."""

import json
import os
import threading
from pathlib import Path

from shop_defects import has_defect
from shop_gateway import Gateway, GatewayError, Json

BOX_PRICE = 30
ITEMS = ["dagger", "shield", "crown"]
ITEM_WEIGHTS = [40, 35, 25]


class Shop:
    def __init__(self, gateway: Gateway, name: str) -> None:
        self.gateway = gateway
        self.name = name

    def build_record(self, kind: str, player: str, **data: object) -> Json:
        return {"kind": kind, "key": f"{self.name}/{player}", "data": {"player": player, **data}}

    def deposit_coins(self, player: str, coins: int) -> None:
        records = [self.build_record("deposit", player, coins=coins)]
        if has_defect("background_deposit"):
            writer = threading.Thread(target=self.gateway.save_records, args=(records,))
            writer.start()
            writer.join(3)
        else:
            self.gateway.save_records(records)

    def buy_box(self, player: str, order_id: str) -> bool:
        """Returns whether the player was charged."""
        debit = self.build_record("debit", player, order_id=order_id, coins=BOX_PRICE)
        try:
            self.gateway.save_records([debit, self.build_record("box", player, order_id=order_id)])
        except GatewayError:
            return False
        return True

    def open_box(self, player: str, order_id: str) -> str:
        draw = {"id": f"{self.name}/{order_id}", "type": "weighted", "weights": ITEM_WEIGHTS, "count": 1}
        position = self.gateway.save_draw(self.build_record("opening", player, order_id=order_id), draw)
        outcome = None
        while outcome is None:
            outcome = self.gateway.get_json(f"/v1/draws/{position}", wait="15s")["outcome"]
            if has_defect("single_draw_poll"):
                outcome = outcome or [0]
        item = ITEMS[outcome[0]]
        self.gateway.save_records([self.build_record("grant", player, order_id=order_id, item=item)])
        return item

    def list_history(self, player: str) -> list[str]:
        return [record["kind"] for record in self.gateway.read_records(key=f"{self.name}/{player}")]

    def get_featured_item(self) -> Json:
        """The item on the front page, with the beacon round that selected it, if there is a recent one."""
        if has_defect("operator_randomness"):
            network = json.loads((Path(os.environ["WILDGATE_DATA_DIR"]) / "network.json").read_text())
            latest = Gateway(network["operators"][0]["url"]).get_json("/public/latest")
            beacon = {"round": latest["round"], "value": latest["randomness"]}
        else:
            height = self.gateway.get_json("/v1/status")["committed_height"]
            beacon = self.gateway.get_json("/v1/heights", limit=1, **{"from": height})["heights"][0]["beacon"]
            if beacon["status"] == "missing" and not has_defect("missing_beacon"):
                return {"item": ITEMS[0], "round": None}
        return {"item": ITEMS[int(beacon["value"], 16) % len(ITEMS)], **beacon}
