"""Checks the gateway's address, whose port a container engine may have mapped to another number."""

from contextlib import closing

import urllib3

from wildgate._http import Endpoint
from wildgate._retry import RETRYABLE_STATUSES
from wildgate.descriptor import NetworkDescriptor
from wildgate.errors import ApiError, WildgateError

PROBE_TIMEOUT_S = 5.0


def is_wrong_address(error: Exception) -> bool:
    """A gateway that is down under a fault still accepts connections."""
    if isinstance(error, ApiError):
        return error.status not in RETRYABLE_STATUSES
    return isinstance(error, WildgateError | urllib3.exceptions.ConnectTimeoutError)


def check_gateway_address(descriptor: NetworkDescriptor) -> None:
    # One of several machines may be down.
    if len(descriptor["machines"]) > 1:
        return
    with closing(Endpoint(descriptor["gateway_url"], None, descriptor.get("instance_id"))) as gateway:
        try:
            gateway.request_json("GET", "/v1/genesis", PROBE_TIMEOUT_S)
        except (WildgateError, urllib3.exceptions.HTTPError) as error:
            if is_wrong_address(error):
                raise WildgateError(
                    f"the network's gateway is not at {gateway.url}; if its port is published under another number, "
                    f"pass that address as gateway_url, or set WILDGATE_URL: {error}"
                ) from error
