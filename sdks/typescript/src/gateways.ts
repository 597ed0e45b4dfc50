/** Requests to whichever of a network's gateways answers. */

import type { IncomingMessage } from "node:http";

import { ApiError, ConnectionError } from "./errors.js";
import { checkStatus, type Endpoint, type RequestOptions } from "./http.js";
import type { Status } from "./model.js";
import { type Deadline, isAttemptTimeout, retryRequest } from "./retry.js";

/** A 429 is absent, because all gateways share one queue for keyed writes. */
const FAILOVER_STATUSES = new Set([502, 503, 504]);
/** Another server may have taken a gateway's address, so these are final only if all gateways answer so. */
const ACCESS_STATUSES = new Set([401, 403, 421]);
/** While its gateway is stalled, a client asks the others for their heights once per interval. */
const PROBE_INTERVAL_MS = 5000;
const PROBE_TIMEOUT_MS = 1000;

type SendAttempt<T> = (endpoint: Endpoint, timeoutMs: number) => Promise<T>;

/** Of the failures on all gateways, the highest decides whether and when the attempts repeat. */
function rankFailure(error: Error): number {
  if (!(error instanceof ApiError)) return 0;
  return ACCESS_STATUSES.has(error.status) ? -1 : Math.max(0, error.retryAfterMs);
}

function checkHeight(endpoint: Endpoint, height: number, minHeight: number): void {
  if (height < minHeight)
    throw new ApiError(503, `${endpoint.url} is at height ${height}; expected at least ${minHeight}`);
}

/** Uses one gateway until it fails. */
export class GatewayPool {
  readonly #endpoints: Endpoint[];
  #currentIndex = 0;
  /** The highest height in each gateway's responses. */
  readonly #heights = new Map<Endpoint, number>();
  /** The highest height that the app has been shown. */
  #seenHeight = 0;
  #nextProbeTime = 0;

  constructor(endpoints: Endpoint[]) {
    this.#endpoints = [...new Map(endpoints.map((endpoint) => [endpoint.url, endpoint])).values()];
  }

  close(): void {
    for (const endpoint of this.#endpoints) endpoint.close();
  }

  getSeenHeight(): number {
    return this.#seenHeight;
  }

  #getHeight(endpoint: Endpoint): number {
    return this.#heights.get(endpoint) ?? 0;
  }

  recordHeight(endpoint: Endpoint, height: number): void {
    this.raiseHeight(endpoint, height);
    if (height > this.#seenHeight) this.#seenHeight = height;
  }

  /** No later read is below `height`. */
  raiseHeight(endpoint: Endpoint, height: number): void {
    if (height > this.#getHeight(endpoint)) this.#heights.set(endpoint, height);
  }

  /** For a stream of `endpoint` that has ended. */
  leaveGateway(endpoint: Endpoint): void {
    if (this.#endpoints[this.#currentIndex] === endpoint)
      this.#currentIndex = (this.#currentIndex + 1) % this.#endpoints.length;
  }

  /** Waits only after `sendAttempt` has failed on every gateway. */
  retryRequest<T>(
    sendAttempt: SendAttempt<T>,
    deadline: Deadline,
    method: string,
    path: string,
    signal?: AbortSignal,
  ): Promise<T> {
    let errors: Error[] = [];
    const sendToEach = async (timeoutMs: number): Promise<T> => {
      errors = [];
      let index = this.#currentIndex;
      do {
        try {
          return await sendAttempt(this.#endpoints[index]!, timeoutMs);
        } catch (error) {
          const isUnavailable =
            error instanceof ApiError &&
            (FAILOVER_STATUSES.has(error.status) || ACCESS_STATUSES.has(error.status));
          if (signal?.aborted || !(isUnavailable || error instanceof ConnectionError)) throw error;
          errors.push(error);
        }
        index = this.#currentIndex = (index + 1) % this.#endpoints.length;
        timeoutMs = Math.min(timeoutMs, deadline.getRemainingMs());
      } while (errors.length < this.#endpoints.length && timeoutMs > 0);
      throw errors.reduce((highest, error) => (rankFailure(error) > rankFailure(highest) ? error : highest));
    };
    const description = `${method} ${this.#endpoints[this.#currentIndex]?.url}${path}`;
    return retryRequest(sendToEach, deadline, description, signal, () => errors.some(isAttemptTimeout));
  }

  async #fetchHeight(endpoint: Endpoint, timeoutMs: number, signal?: AbortSignal): Promise<void> {
    const fetchStatus = (path: string) => endpoint.requestJson<Status>(path, timeoutMs, { signal });
    // Unlike `/v1/status`, no request fault selects this route.
    const status = await fetchStatus("/readyz").catch((error: unknown) => {
      if (!(error instanceof ApiError && error.status === 503)) throw error;
      // A gateway that is not ready may still answer reads.
      return fetchStatus("/v1/status");
    });
    this.raiseHeight(endpoint, status.committed_height);
  }

  /** Fails if another gateway is ahead. Otherwise the whole network may be stalled, and reads continue. */
  async #checkStalledGateway(stalled: Endpoint, signal?: AbortSignal): Promise<void> {
    if (performance.now() < this.#nextProbeTime) return;
    this.#nextProbeTime = performance.now() + PROBE_INTERVAL_MS;
    for (const endpoint of this.#endpoints.filter((endpoint) => endpoint !== stalled)) {
      await this.#fetchHeight(endpoint, PROBE_TIMEOUT_MS, signal).catch(() => signal?.throwIfAborted());
      checkHeight(stalled, this.#getHeight(stalled), this.#getHeight(endpoint));
    }
  }

  /** One attempt. It fails if the response, an error too, may lack a height that the client has learned. */
  async sendRead(
    endpoint: Endpoint,
    path: string,
    timeoutMs: number,
    options: RequestOptions,
  ): Promise<IncomingMessage> {
    const minHeight = Math.max(0, ...this.#heights.values());
    if (this.#getHeight(endpoint) < minHeight) await this.#fetchHeight(endpoint, timeoutMs, options.signal);
    checkHeight(endpoint, this.#getHeight(endpoint), minHeight);
    const response = await endpoint.fetchResponse(path, timeoutMs, options);
    try {
      // Behind a load balancer, each response can come from another gateway.
      checkHeight(endpoint, Number(response.headers["wildgate-start-height"] ?? minHeight), minHeight);
      this.raiseHeight(endpoint, Number(response.headers["wildgate-height"]));
      if ("wildgate-stalled" in response.headers) await this.#checkStalledGateway(endpoint, options.signal);
    } catch (error) {
      response.destroy();
      throw error;
    }
    return checkStatus(response);
  }

  getJson<T>(path: string, deadline: Deadline, headers?: Record<string, string>): Promise<T> {
    const sendAttempt: SendAttempt<T> = async (endpoint, timeoutMs) => {
      const response = await endpoint.readJson<T>(
        await this.sendRead(endpoint, path, timeoutMs, { headers }),
        path,
      );
      if (path === "/v1/status") this.recordHeight(endpoint, (response as Status).committed_height);
      return response;
    };
    return this.retryRequest(sendAttempt, deadline, "GET", path);
  }
}
