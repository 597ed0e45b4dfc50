"""Requests to the control API, through any machine that answers."""

import secrets
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import closing, suppress
from http import HTTPStatus
from typing import Any, cast

import urllib3

from wildgate._http import Endpoint
from wildgate._json import encode_json
from wildgate._retry import DEFAULT_TIMEOUT_S, is_attempt_timeout
from wildgate.descriptor import NetworkDescriptor
from wildgate.errors import ApiError, WildgateError

# The second pass is for machines that accept connections but are overloaded.
PROBE_TIMEOUTS_S = (2.0, 30.0)
# Longer than a machine of the majority needs to replace a lost controller.
MAJORITY_PROBE_TIMEOUT_S = 8.0
# Makes a probe fail unless the machine reaches a controller that has a majority.
MAJORITY_QUERY = "?majority=true"


class ControlClient:
    def __init__(self, descriptor: NetworkDescriptor) -> None:
        self.url = descriptor["control_url"]
        self._descriptor = descriptor

    def _send_request(self, url: str, method: str, path: str, timeout_s: float, body: bytes | None = None) -> Any:
        # A new connection, because the server may have closed an idle one, and a request is sent only once.
        with closing(Endpoint(url, self._descriptor["control_token"], self._descriptor.get("instance_id"))) as endpoint:
            return endpoint.request_json(method, path, timeout_s, body)

    def _list_urls(self) -> list[str]:
        return list(dict.fromkeys([self.url, *(machine["control_url"] for machine in self._descriptor["machines"])]))

    def select_machine(self) -> NetworkDescriptor:
        """Sets `url` to that of a supervisor that answers, and returns its descriptor."""
        urls = self._list_urls()
        errors_by_url: dict[str, Exception] = {}
        for timeout_s in PROBE_TIMEOUTS_S:
            for url in urls:
                try:
                    descriptor = self._send_request(url, "GET", "/v1/descriptor", timeout_s)
                except (WildgateError, urllib3.exceptions.HTTPError) as error:
                    errors_by_url[url] = error
                else:
                    self.url = url
                    return cast(NetworkDescriptor, descriptor)
            urls = [url for url in urls if is_attempt_timeout(errors_by_url[url])]
        causes = "; ".join(f"{url}: {error}" for url, error in errors_by_url.items())
        raise WildgateError(f"the network is stopped or unreachable; start it with `wildgate up` ({causes})")

    def select_majority(self) -> NetworkDescriptor:
        """As `select_machine`, but prefers a machine that reaches those with more than half of the validators."""
        descriptor = self.select_machine()

        def probe_machine(url: str) -> NetworkDescriptor:
            response = self._send_request(url, "GET", "/v1/descriptor" + MAJORITY_QUERY, MAJORITY_PROBE_TIMEOUT_S)
            return cast(NetworkDescriptor, response)

        # One machine first, because each probe causes a request to every machine.
        with suppress(WildgateError, urllib3.exceptions.HTTPError):
            return probe_machine(self.url)
        other_urls = self._list_urls()[1:]
        executor = ThreadPoolExecutor(len(other_urls))
        urls_by_probe = {executor.submit(probe_machine, url): url for url in other_urls}
        executor.shutdown(wait=False)
        for probe in as_completed(urls_by_probe):
            if probe.exception() is None:
                self.url = urls_by_probe[probe]
                return probe.result()
        return descriptor

    def change_faults(self, method: str, path: str, body: object = None) -> Any:
        """Only a machine of the majority accepts a change. One that it could not confirm is repeated once."""
        if len(self._descriptor["machines"]) == 1:
            return self.request_json(method, path, body)
        path = f"{path}?request_id={secrets.randbits(32)}"
        self.select_majority()
        try:
            return self.request_json(method, path, body)
        except ApiError as error:
            if error.status != HTTPStatus.GATEWAY_TIMEOUT:
                raise
            self.select_majority()
            try:
                return self.request_json(method, path, body)
            except ApiError as second_error:
                # A status of 503 would claim that nothing has changed.
                raise (error if second_error.status == HTTPStatus.SERVICE_UNAVAILABLE else second_error) from None

    def request_json(self, method: str, path: str, body: object = None) -> Any:
        """Not retried, because starting a fault is not idempotent."""
        if len(self._descriptor["machines"]) > 1:
            # Unlike a probe, a request that a paused machine has accepted cannot be repeated elsewhere.
            self.select_machine()
        url = self.url
        try:
            return self._send_request(url, method, path, DEFAULT_TIMEOUT_S, None if body is None else encode_json(body))
        except urllib3.exceptions.HTTPError as error:
            raise WildgateError(f"{method} {url}{path} got no response: {error}") from error
