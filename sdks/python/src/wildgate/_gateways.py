"""Requests to whichever of a network's gateways answers."""

from __future__ import annotations

import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from http import HTTPStatus
from typing import Any, NamedTuple, TypeVar

import urllib3

from wildgate._http import Endpoint, check_status
from wildgate._retry import Deadline, is_attempt_timeout, retry_request
from wildgate.errors import ApiError, WildgateError

# A 429 is absent, because all gateways share one queue for keyed writes.
FAILOVER_STATUSES = {502, 503, 504}
# Another server may have taken a gateway's address, so these are final only if all gateways answer so.
ACCESS_STATUSES = {401, 403, 421}
# While its gateway is stalled, a client asks the others for their heights once per interval.
PROBE_INTERVAL_S = 5.0
PROBE_TIMEOUT_S = 1.0

Result = TypeVar("Result")


def rank_failure(error: Exception) -> tuple[bool, float]:
    """Of the failures on all gateways, the highest decides whether and when the attempts repeat."""
    if isinstance(error, ApiError):
        return error.status not in ACCESS_STATUSES, error.retry_after_s
    return True, 0


def parse_height(response: urllib3.BaseHTTPResponse, header_name: str, default: int) -> int:
    with suppress(KeyError, ValueError):
        return int(response.headers[header_name])
    return default


class Source(NamedTuple):
    """Where a response came from. Only the heights of one network instance are comparable."""

    endpoint: Endpoint
    instance_id: str


class InstancePin:
    """Keeps the requests of one iterator on the network instance that its position is from. Any other answers 421."""

    def __init__(self) -> None:
        self.headers: dict[str, str] = {}

    def set_instance(self, response: urllib3.BaseHTTPResponse) -> None:
        if instance_id := response.headers.get("Wildgate-Instance"):
            self.headers["Wildgate-Instance"] = instance_id


def get_max_height(heights: Mapping[Source, int], instance_id: str) -> int:
    return max((height for source, height in heights.items() if source.instance_id == instance_id), default=0)


def check_height(source: Source, height: int, min_height: int) -> None:
    if height < min_height:
        detail = f"{source.endpoint.url} is at {height=}; expected at least {min_height}"
        raise ApiError(HTTPStatus.SERVICE_UNAVAILABLE.value, detail)


class GatewayPool:
    """Uses one gateway until it fails. Safe to share between threads."""

    def __init__(self, endpoints: Iterable[Endpoint]) -> None:
        self._endpoints = list({endpoint.url: endpoint for endpoint in endpoints}.values())
        self._current_index = 0
        # Of the latest response that has named one.
        self._instance_id = ""
        # The highest height in each source's responses.
        self._heights: dict[Source, int] = {}
        # The highest of those that the app has been shown.
        self._seen_heights: dict[Source, int] = {}
        self._next_probe_time = 0.0

    def close(self) -> None:
        for endpoint in self._endpoints:
            endpoint.close()

    def identify_source(self, endpoint: Endpoint, response: urllib3.BaseHTTPResponse) -> Source:
        instance_id = self._instance_id = response.headers.get("Wildgate-Instance", self._instance_id)
        return Source(endpoint, instance_id)

    def get_seen_height(self) -> int:
        return get_max_height(self._seen_heights.copy(), self._instance_id)

    def record_height(self, source: Source, height: object) -> None:
        if isinstance(height, int):
            self.raise_height(source, height)
            self._seen_heights[source] = max(self._seen_heights.get(source, 0), height)

    def raise_height(self, source: Source, height: object) -> None:
        """No later read from the instance of `source` is below `height`."""
        if isinstance(height, int):
            self._heights[source] = max(self._get_height(source), height)

    def _get_height(self, source: Source) -> int:
        return self._heights.get(source, 0)

    def leave_gateway(self, endpoint: Endpoint) -> None:
        """For a stream of `endpoint` that has ended."""
        if self._endpoints[index := self._current_index] is endpoint:
            self._current_index = (index + 1) % len(self._endpoints)

    def retry_request(
        self, send_attempt: Callable[[Endpoint, float], Result], deadline: Deadline, method: str, path: str
    ) -> Result:
        """Waits only after `send_attempt(endpoint, timeout_s)` has failed on every gateway."""
        errors: list[Exception] = []

        def send_to_each(timeout_s: float) -> Result:
            errors.clear()
            index = self._current_index
            while True:
                try:
                    return send_attempt(self._endpoints[index], timeout_s)
                except (ApiError, urllib3.exceptions.HTTPError) as error:
                    if isinstance(error, ApiError) and error.status not in FAILOVER_STATUSES | ACCESS_STATUSES:
                        raise
                    errors.append(error)
                index = self._current_index = (index + 1) % len(self._endpoints)
                timeout_s = min(timeout_s, deadline.get_remaining_s())
                if len(errors) == len(self._endpoints) or not timeout_s:
                    raise max(errors, key=rank_failure)

        description = f"{method} {self._endpoints[self._current_index].url}{path}"
        return retry_request(send_to_each, deadline, description, lambda _: any(map(is_attempt_timeout, errors)))

    def _fetch_height(self, endpoint: Endpoint, timeout_s: float) -> Source:
        def fetch_status(path: str) -> Source:
            response = check_status(endpoint.fetch_response("GET", path, timeout_s))
            source = self.identify_source(endpoint, response)
            self.raise_height(source, endpoint.read_json(response, "GET", path)["committed_height"])
            return source

        try:
            # Unlike `/v1/status`, no request fault selects this route.
            return fetch_status("/readyz")
        except ApiError as error:
            if error.status != HTTPStatus.SERVICE_UNAVAILABLE:
                raise
            # A gateway that is not ready may still answer reads.
            return fetch_status("/v1/status")

    def _check_stalled_gateway(self, stalled: Source) -> None:
        """Fails if another gateway is ahead. Otherwise the whole network may be stalled, and reads continue."""
        if time.monotonic() < self._next_probe_time:
            return
        self._next_probe_time = time.monotonic() + PROBE_INTERVAL_S
        # A load balancer can give a new connection another gateway.
        stalled.endpoint.close()
        for endpoint in self._endpoints:
            if endpoint is not stalled.endpoint:
                with suppress(WildgateError, urllib3.exceptions.HTTPError):
                    self._fetch_height(endpoint, PROBE_TIMEOUT_S)
                check_height(
                    stalled, self._get_height(stalled), self._get_height(Source(endpoint, stalled.instance_id))
                )

    def send_read(
        self,
        endpoint: Endpoint,
        path: str,
        timeout_s: float,
        headers: Mapping[str, str] | None = None,
        is_stream: bool = False,
    ) -> tuple[Source, urllib3.BaseHTTPResponse]:
        """One attempt. It fails if the response, an error too, may lack a height that the client has learned."""
        known_heights, source = self._heights.copy(), Source(endpoint, self._instance_id)
        if self._get_height(source) < get_max_height(known_heights, source.instance_id):
            source = self._fetch_height(endpoint, timeout_s)
            check_height(source, self._get_height(source), get_max_height(known_heights, source.instance_id))
        response = endpoint.fetch_response("GET", path, timeout_s, headers=headers, is_stream=is_stream)
        source = self.identify_source(endpoint, response)
        min_height = get_max_height(known_heights, source.instance_id)
        self.raise_height(source, parse_height(response, "Wildgate-Height", 0))
        try:
            if "Wildgate-Stalled" in response.headers:
                self._check_stalled_gateway(source)
            # Behind a load balancer, each response can come from another gateway.
            check_height(source, parse_height(response, "Wildgate-Start-Height", min_height), min_height)
        except ApiError:
            response.close()
            raise
        return source, check_status(response)

    def get_json(
        self, path: str, deadline: Deadline, headers: Mapping[str, str] | None = None, pin: InstancePin | None = None
    ) -> Any:
        pin = pin or InstancePin()

        def send_attempt(endpoint: Endpoint, timeout_s: float) -> Any:
            source, response = self.send_read(endpoint, path, timeout_s, {**(headers or {}), **pin.headers})
            body = endpoint.read_json(response, "GET", path)
            pin.set_instance(response)
            if path == "/v1/status":
                self.record_height(source, body.get("committed_height"))
            return body

        return self.retry_request(send_attempt, deadline, "GET", path)
