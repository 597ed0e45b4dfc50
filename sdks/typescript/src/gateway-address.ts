/** Checks the gateway's address, whose port a container engine may have mapped to another number. */

import type { NetworkDescriptor } from "./descriptor.js";
import { ApiError, ConnectionError, WildgateError } from "./errors.js";
import { Endpoint } from "./http.js";
import type { Status } from "./model.js";
import { RETRYABLE_STATUSES } from "./retry.js";

const PROBE_TIMEOUT_MS = 5_000;

/** A gateway that is down under a fault still accepts connections. One of several machines may be down. */
function isWrongAddress(error: Error, machineCount: number): boolean {
  if (error instanceof ApiError) return !RETRYABLE_STATUSES.has(error.status);
  return !(error instanceof ConnectionError && (error.wasConnected || machineCount > 1));
}

async function probeGateway(gateway: Endpoint, networkId: string): Promise<void> {
  try {
    // Unlike `/v1/status`, no request fault selects this route.
    const status = await gateway.requestJson<Partial<Status> | null>("/readyz", PROBE_TIMEOUT_MS);
    if (status?.network_id !== networkId)
      throw new WildgateError(`the server does not report network_id ${networkId}`);
  } catch (error) {
    // A node that is not ready may be a validator too.
    if (!(error instanceof ApiError && error.status === 503)) throw error;
  }
  try {
    await gateway.requestJson("/v1/evidence", PROBE_TIMEOUT_MS);
  } catch (error) {
    if (error instanceof ApiError) return;
    throw error;
  }
  throw new WildgateError("the server is a validator");
}

export async function checkGatewayAddress(descriptor: NetworkDescriptor): Promise<void> {
  const gateway = new Endpoint(descriptor.gateway_url, null, descriptor.instance_id);
  await probeGateway(gateway, descriptor.network_id)
    .finally(() => gateway.close())
    .catch((cause: Error) => {
      if (!isWrongAddress(cause, descriptor.machines.length)) return;
      const remedy =
        "if its port is published under another number, pass that address as gatewayUrl, or set WILDGATE_URL";
      throw new WildgateError(`the network's gateway is not at ${gateway.url}; ${remedy}: ${cause.message}`, {
        cause,
      });
    });
}
