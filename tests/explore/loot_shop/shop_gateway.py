"""The shop's HTTP client, on the standard library."""

import http.client
import json
import time
import uuid
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlencode, urlsplit

from shop_defects import has_defect

Json = dict[str, Any]
REFUSED_STATUSES = (429, 503)
UNKNOWN_STATUSES = (0, 408, 502, 504)
PAGE_LIMIT = 4
RETRY_DELAY_S = 0.2


class GatewayError(Exception):
    pass


@dataclass
class Response:
    """`status` is 0 if the connection failed."""

    status: int
    body: Json
    retry_after_s: float = RETRY_DELAY_S


class Gateway:
    def __init__(self, url: str, user_agent: str = "loot-shop") -> None:
        self.url = urlsplit(url)
        self.user_agent = user_agent

    def open_connection(self) -> http.client.HTTPConnection:
        return http.client.HTTPConnection(self.url.netloc, timeout=40)

    def send_request(self, path: str, records: list[Json] | None = None, key: str = "") -> Response:
        headers = {"User-Agent": self.user_agent}
        body = None
        if records:
            headers |= {"Content-Type": "application/json", "Idempotency-Key": key}
            body = json.dumps({"records": records}, ensure_ascii=False).encode()
        retried_errors = OSError if has_defect("incomplete_read") else (OSError, http.client.HTTPException)
        connection = self.open_connection()
        try:
            connection.request("POST" if records else "GET", self.url.path.rstrip("/") + path, body, headers)
            response = connection.getresponse()
            retry_after_s = float(response.getheader("Retry-After", RETRY_DELAY_S))
            return Response(response.status, json.loads(response.read()), retry_after_s)
        except retried_errors:
            return Response(0, {})
        finally:
            connection.close()

    def get_json(self, path: str, **query: object) -> Json:
        while True:
            response = self.send_request(f"{path}?{urlencode(query)}" if query else path)
            if response.status == 200:
                return response.body
            if response.status not in REFUSED_STATUSES + UNKNOWN_STATUSES:
                raise GatewayError(f"GET {path} returned {response.status}: {response.body}")
            time.sleep(response.retry_after_s)

    def read_records(self, **filters: str) -> list[Json]:
        records: list[Json] = []
        position = 0
        while True:
            page = self.get_json("/v1/records", **filters, limit=PAGE_LIMIT, **{"from": position})
            records += page["records"]
            if len(page["records"]) < (PAGE_LIMIT if has_defect("short_page_is_last") else 1):
                return records
            position = page["next_position"]

    def save_records(self, records: list[Json]) -> int:
        """Saves `records` once, and returns the position of the first."""
        key = str(uuid.uuid4())
        attempt_count = 0
        while True:
            if attempt_count == 0 or has_defect("timestamp_in_retry"):
                stamped = [{**record, "data": {**record["data"], "time": time.time()}} for record in records]
            response = self.send_request("/v1/records", stamped, key)
            attempt_count += 1
            if response.status == 200:
                return response.body["first_position"]
            if (
                response.status not in REFUSED_STATUSES + UNKNOWN_STATUSES
                or (response.status == 504 and has_defect("timeout_is_failure"))
                or (attempt_count == 5 and has_defect("five_attempts"))
            ):
                raise GatewayError(f"write {key} returned {response.status}: {response.body}")
            time.sleep(response.retry_after_s)
            if response.status in REFUSED_STATUSES and has_defect("refusal_resets_key"):
                key = str(uuid.uuid4())
            if response.status in UNKNOWN_STATUSES and has_defect("lookup_then_resend"):
                for saved in self.read_records(key=stamped[0]["key"], kind=stamped[0]["kind"]):
                    if saved["data"] == stamped[0]["data"]:
                        return saved["position"]
                key = str(uuid.uuid4())

    def save_draw(self, record: Json, draw: Json) -> int:
        """Saves `record` with `draw` on the next round, and returns its position."""
        beacon_round = None
        may_be_saved = False
        while True:
            beacon_round = beacon_round or self.get_json("/v1/status")["next_draw_round"]
            response = self.send_request(
                "/v1/records?allow_late=true" if may_be_saved else "/v1/records",
                [{**record, "draw": {**draw, "round": beacon_round}}],
                f"{draw['id']}/{beacon_round}" if has_defect("round_in_draw_key") else draw["id"],
            )
            if response.status == 200:
                return response.body["first_position"]
            if response.body.get("code") == "round_due" and not has_defect("round_due_is_fatal"):
                beacon_round = None
            elif response.status in UNKNOWN_STATUSES:
                may_be_saved = True
                if has_defect("round_in_draw_key"):
                    beacon_round = None
            elif response.status not in REFUSED_STATUSES:
                raise GatewayError(f"draw {draw['id']} returned {response.status}: {response.body}")
            time.sleep(response.retry_after_s)
