"""HTTP requests to one server."""

from __future__ import annotations

import os
import re
from collections.abc import Mapping
from contextlib import suppress
from http import HTTPStatus
from typing import Any

import urllib3

from wildgate._json import parse_json
from wildgate._retry import Deadline, retry_request
from wildgate.errors import ApiError, WildgateError

MAX_IDLE_CONNECTION_COUNT = 512


def check_header_value(name: str, value: str) -> str:
    # HTTP would remove the spaces, and two different values would become one.
    if re.search(r"[\x00-\x1f\x7f]|\A | \Z", value):
        raise ValueError(f"{name}={value!r} has a control character, or a leading or trailing space")
    return value


def build_operation_header(operation: str | None) -> dict[str, str]:
    return {} if operation is None else {"Wildgate-Operation": check_header_value("operation", operation)}


def check_truncation(response: urllib3.BaseHTTPResponse) -> None:
    """For a response that must be JSON. `http.client` takes a lost connection as the end of the headers or the body."""
    is_framed = response.length_remaining is not None or response.chunked
    if not is_framed and response.data[:1] in (b"", b"{"):
        try:
            parse_json(response.data)
        except ValueError:
            raise urllib3.exceptions.ProtocolError("the connection closed before the end of the response") from None


def read_problem(response: urllib3.BaseHTTPResponse) -> ApiError:
    """A proxy answers with its own kind of body, and may give `Retry-After` as a date."""
    # Only the body of a 422 tells whether the key's write is saved.
    if response.status == HTTPStatus.UNPROCESSABLE_ENTITY:
        check_truncation(response)
    error = ApiError(response.status, " ".join(filter(None, [response.reason, response.headers.get("Location")])))
    is_from_gateway = False
    with suppress(ValueError, KeyError, TypeError):
        problem = parse_json(response.data)
        error = ApiError(response.status, problem["detail"], problem.get("code"), problem.get("receipt"))
        error.first_position = problem.get("first_position")
        is_from_gateway = "title" in problem and problem["status"] == response.status
    if response.status in (HTTPStatus.INTERNAL_SERVER_ERROR, HTTPStatus.SERVICE_UNAVAILABLE) and not is_from_gateway:
        # Only the gateway's own 503 proves that it has not admitted a write. A proxy's 500 is a lost connection.
        error = ApiError(HTTPStatus.BAD_GATEWAY.value, f"a proxy answered {response.status} {error.detail}")
    with suppress(urllib3.exceptions.InvalidHeader):
        error.retry_after_s = urllib3.Retry().get_retry_after(response) or 0
    return error


def check_status(response: urllib3.BaseHTTPResponse) -> urllib3.BaseHTTPResponse:
    if not 200 <= response.status < 300:
        raise read_problem(response)
    return response


class Endpoint:
    """Safe to share between threads, and with forked processes."""

    def __init__(self, url: str, token: str | None, instance_id: str | None, client_name: str | None = None) -> None:
        self._request_url = url.rstrip("/")
        # Messages omit all before the last `@`, since an unescaped password can have any character.
        url = re.sub(r"(?s)^(https?://)?.*@", r"\1", url)
        try:
            parts = urllib3.util.parse_url(self._request_url)
        except urllib3.exceptions.LocationParseError:
            parts = urllib3.util.Url()
        if parts.scheme not in ("http", "https") or not parts.host:
            raise ValueError(f"{url=} is not an http or https URL")
        self.url = url.rstrip("/")
        self._headers = {"Content-Type": "application/json", "User-Agent": "wildgate-sdk"}
        if token:
            self._headers["Authorization"] = f"Bearer {token.strip()}"
        if instance_id:
            self._headers["Wildgate-Instance"] = instance_id
        if client_name is not None:
            self._headers["Wildgate-Client"] = check_header_value("name", client_name)
        # A forked child must not read responses from its parent's connections.
        self._pools_by_pid: dict[int, urllib3.PoolManager] = {}

    def _get_pool(self) -> urllib3.PoolManager:
        pid = os.getpid()
        return self._pools_by_pid.get(pid) or self._pools_by_pid.setdefault(
            pid, urllib3.PoolManager(maxsize=MAX_IDLE_CONNECTION_COUNT, retries=False)
        )

    def close(self) -> None:
        self._get_pool().clear()

    def fetch_response(
        self,
        method: str,
        path: str,
        timeout_s: float,
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
        is_stream: bool = False,
    ) -> urllib3.BaseHTTPResponse:
        """One attempt, with any status. `timeout_s` limits each wait for the server."""
        # `http.client` encodes a header as Latin-1, so these characters become the value's UTF-8 bytes.
        utf8_headers = {
            name: value.encode().decode("latin-1") for name, value in {**self._headers, **(headers or {})}.items()
        }
        return self._get_pool().request(
            method,
            self._request_url + path,
            body=body,
            headers=utf8_headers,
            timeout=timeout_s,
            preload_content=not is_stream,
            redirect=False,
        )

    def request_json(
        self,
        method: str,
        path: str,
        timeout_s: float,
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> Any:
        """One attempt."""
        return self.read_json(check_status(self.fetch_response(method, path, timeout_s, body, headers)), method, path)

    def read_json(self, response: urllib3.BaseHTTPResponse, method: str, path: str) -> Any:
        check_truncation(response)
        text = response.data
        try:
            return parse_json(text)
        except ValueError:
            raise WildgateError(f"{method} {self.url}{path} returned {text[:80]!r}; expected JSON") from None

    def get_json(self, path: str, deadline: Deadline) -> Any:
        description = f"GET {self.url}{path}"
        return retry_request(lambda timeout_s: self.request_json("GET", path, timeout_s), deadline, description)
