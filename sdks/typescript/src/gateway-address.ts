/** Checks the gateway's address, whose port a container engine may have mapped to another number. */

import type { NetworkDescriptor } from "./descriptor.js";
import { ApiError, ConnectionError, WildgateError } from "./errors.js";
import { Endpoint } from "./http.js";
import { RETRYABLE_STATUSES } from "./retry.js";

const PROBE_TIMEOUT_MS = 5_000;

/** A gateway that is down under a fault still accepts connections. */
function isWrongAddress(error: Error): boolean {
  if (error instanceof ApiError) return !RETRYABLE_STATUSES.has(error.status);
  return !(error instanceof ConnectionError && error.wasConnected);
}

export async function checkGatewayAddress(descriptor: NetworkDescriptor): Promise<void> {
  // One of several machines may be down.
  if (descriptor.machines.length > 1) return;
  const gateway = new Endpoint(descriptor.gateway_url, null, descriptor.instance_id);
  await gateway
    .requestJson("/v1/genesis", PROBE_TIMEOUT_MS)
    .finally(() => gateway.close())
    .catch((cause: Error) => {
      if (!isWrongAddress(cause)) return;
      const remedy =
        "if its port is published under another number, pass that address as gatewayUrl, or set WILDGATE_URL";
      throw new WildgateError(`the network's gateway is not at ${gateway.url}; ${remedy}: ${cause.message}`, {
        cause,
      });
    });
}
