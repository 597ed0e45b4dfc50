"""Requests to whichever of a network's gateways answers."""

from collections.abc import Callable, Iterable, Mapping
from http import HTTPStatus
from typing import Any, TypeVar

import urllib3

from wildgate._http import Endpoint
from wildgate._retry import Deadline, is_attempt_timeout, retry_request
from wildgate.errors import ApiError

# A 429 is absent, because all gateways share one queue for keyed writes.
FAILOVER_STATUSES = {502, 503, 504}

Result = TypeVar("Result")


def rank_failure(error: Exception) -> tuple[float, bool]:
    """Of the failures on all gateways, the highest decides the delay and the timeout of the next attempts."""
    return error.retry_after_s if isinstance(error, ApiError) else 0, is_attempt_timeout(error)


class GatewayPool:
    """Uses one gateway until it fails. Safe to share between threads."""

    def __init__(self, endpoints: Iterable[Endpoint]) -> None:
        self._endpoints = list({endpoint.url: endpoint for endpoint in endpoints}.values())
        self._current_index = 0
        # The highest height in each gateway's responses.
        self._heights = dict.fromkeys(self._endpoints, 0)

    def close(self) -> None:
        for endpoint in self._endpoints:
            endpoint.close()

    def get_seen_height(self) -> int:
        return max(self._heights.values())

    def record_height(self, endpoint: Endpoint, height: object) -> None:
        if isinstance(height, int) and height > self._heights[endpoint]:
            self._heights[endpoint] = height

    def retry_request(
        self, send_attempt: Callable[[Endpoint, float], Result], deadline: Deadline, method: str, path: str
    ) -> Result:
        """Waits only after `send_attempt(endpoint, timeout_s)` has failed on every gateway."""

        def send_to_each(timeout_s: float) -> Result:
            errors: list[Exception] = []
            index = self._current_index
            while True:
                try:
                    return send_attempt(self._endpoints[index], timeout_s)
                except (ApiError, urllib3.exceptions.HTTPError) as error:
                    if isinstance(error, ApiError) and error.status not in FAILOVER_STATUSES:
                        raise
                    errors.append(error)
                index = self._current_index = (index + 1) % len(self._endpoints)
                timeout_s = min(timeout_s, deadline.get_remaining_s())
                if len(errors) == len(self._endpoints) or not timeout_s:
                    raise max(errors, key=rank_failure)

        return retry_request(send_to_each, deadline, f"{method} {self._endpoints[self._current_index].url}{path}")

    def retry_read(self, send_attempt: Callable[[Endpoint, float], Result], deadline: Deadline, path: str) -> Result:
        """Skips a gateway that lacks a height which another has shown, so that a client reads its own writes."""

        def send_if_current(endpoint: Endpoint, timeout_s: float) -> Result:
            seen_height = self.get_seen_height()
            if self._heights[endpoint] < seen_height:
                # Unlike `/v1/status`, no request fault selects this route.
                self.record_height(endpoint, endpoint.request_json("GET", "/readyz", timeout_s)["committed_height"])
            if (height := self._heights[endpoint]) < seen_height:
                detail = f"{endpoint.url} is at {height=}; expected at least {seen_height}"
                raise ApiError(HTTPStatus.SERVICE_UNAVAILABLE.value, detail)
            return send_attempt(endpoint, timeout_s)

        return self.retry_request(send_if_current, deadline, "GET", path)

    def get_json(self, path: str, deadline: Deadline, headers: Mapping[str, str] | None = None) -> Any:
        def send_attempt(endpoint: Endpoint, timeout_s: float) -> Any:
            response = endpoint.request_json("GET", path, timeout_s, headers=headers)
            if path == "/v1/status":
                self.record_height(endpoint, response.get("committed_height"))
            return response

        return self.retry_read(send_attempt, deadline, path)
