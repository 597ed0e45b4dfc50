"""Checks the gateway's address, whose port a container engine may have mapped to another number."""

from contextlib import closing, suppress
from http import HTTPStatus

import urllib3

from wildgate._http import Endpoint, check_status
from wildgate._retry import RETRYABLE_STATUSES
from wildgate.descriptor import NetworkDescriptor
from wildgate.errors import ApiError, WildgateError

PROBE_TIMEOUT_S = 5.0


def is_wrong_address(error: Exception, machine_count: int) -> bool:
    """A gateway that is down under a fault still accepts connections. One of several machines may be down."""
    if isinstance(error, ApiError):
        return error.status not in RETRYABLE_STATUSES
    if isinstance(error, urllib3.exceptions.ConnectTimeoutError):
        return machine_count == 1
    return isinstance(error, WildgateError)


def probe_gateway(gateway: Endpoint, network_id: str) -> None:
    try:
        # Unlike `/v1/status`, no request fault selects this route.
        status = gateway.request_json("GET", "/readyz", PROBE_TIMEOUT_S)
        if not isinstance(status, dict) or status.get("network_id") != network_id:
            raise WildgateError(f"the server does not report {network_id=}")
    except ApiError as error:
        # A node that is not ready may be a validator too.
        if error.status != HTTPStatus.SERVICE_UNAVAILABLE:
            raise
    with suppress(ApiError):
        check_status(gateway.fetch_response("GET", "/v1/evidence", PROBE_TIMEOUT_S))
        raise WildgateError("the server is a validator")


def check_gateway_address(descriptor: NetworkDescriptor) -> None:
    with closing(Endpoint(descriptor["gateway_url"], None, descriptor.get("instance_id"))) as gateway:
        try:
            probe_gateway(gateway, descriptor["network_id"])
        except (WildgateError, urllib3.exceptions.HTTPError) as error:
            if is_wrong_address(error, len(descriptor["machines"])):
                raise WildgateError(
                    f"the network's gateway is not at {gateway.url}; if its port is published under another number, "
                    f"pass that address as gateway_url, or set WILDGATE_URL: {error}"
                ) from error
