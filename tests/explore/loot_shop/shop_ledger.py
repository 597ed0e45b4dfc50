"""Projects the shop's records into SQLite, with the checkpoint in the same transaction."""

import codecs
import contextlib
import http.client
import json
import sqlite3
import time
from collections.abc import Iterator
from urllib.parse import urlencode

from shop_defects import has_defect
from shop_gateway import RETRY_DELAY_S, Gateway, Json


class Ledger:
    def __init__(self, gateway: Gateway, shop_name: str, database: sqlite3.Connection) -> None:
        self.gateway = gateway
        self.key_prefix = f"{shop_name}/"
        self.database = database
        database.execute("CREATE TABLE IF NOT EXISTS totals (owner, name, amount, PRIMARY KEY (owner, name))")
        self.next_position = self.get_total("", "checkpoint")
        self.pending_debit: Json | None = None

    def get_total(self, owner: str, name: str) -> int:
        row = self.database.execute("SELECT amount FROM totals WHERE owner = ? AND name = ?", (owner, name)).fetchone()
        return row[0] if row else 0

    def add_amount(self, owner: str, name: str, amount: int) -> None:
        self.database.execute(
            "REPLACE INTO totals VALUES (?, ?, ?)", (owner, name, self.get_total(owner, name) + amount)
        )

    def consume_until(self, last_kind: str) -> None:
        """Applies records up to the next one with `last_kind`."""
        while True:
            with contextlib.suppress(OSError, http.client.HTTPException):
                for record in self.read_stream():
                    self.apply_record(record)
                    self.next_position = record["position"] + 1
                    if record["kind"] == last_kind:
                        return
            time.sleep(RETRY_DELAY_S)
            if has_defect("resume_at_head"):
                self.next_position = self.gateway.get_json("/v1/status")["record_count"]
            if has_defect("order_buffer_reset"):
                self.pending_debit = None

    def read_stream(self) -> Iterator[Json]:
        query = urlencode({"from": self.next_position, "key_prefix": self.key_prefix})
        with contextlib.closing(self.gateway.open_connection()) as connection:
            connection.request("GET", f"/v1/records/stream?{query}")
            response = connection.getresponse()
            if response.status != 200:
                time.sleep(float(response.getheader("Retry-After", 0)))
                return
            decoder = codecs.getincrementaldecoder("utf-8")("replace")
            text = data = ""
            while chunk := response.read1():
                text += decoder.decode(chunk, final=has_defect("decode_per_chunk"))
                *lines, text = text.split("\n")
                for line in lines:
                    if line.startswith("id:") and has_defect("id_before_data"):
                        self.next_position = int(line.removeprefix("id:")) + 1
                    elif line.startswith("data:"):
                        data += line.removeprefix("data:")
                    elif not line and data:
                        yield json.loads(data)
                        data = ""

    def apply_record(self, record: Json) -> None:
        kind, data = record["kind"], record["data"]
        if kind == "debit":
            # A debit and its box are consecutive, and are applied in one transaction.
            self.pending_debit = data
            return
        player = data["player"]
        with self.database:
            if kind == "deposit":
                self.add_amount(player, "coins", data["coins"])
            elif kind == "box" and self.pending_debit:
                if self.get_total(player, "coins") >= self.pending_debit["coins"]:
                    self.add_amount(player, "coins", -self.pending_debit["coins"])
                    self.add_amount(player, "boxes", 1)
                self.pending_debit = None
            elif kind == "grant":
                self.add_amount(player, "boxes", -1)
                self.add_amount(player, data["item"], 1)
            self.database.execute("REPLACE INTO totals VALUES ('', 'checkpoint', ?)", (record["position"] + 1,))
