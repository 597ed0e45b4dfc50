/** Requests to whichever of a network's gateways answers. */

import { ApiError, ConnectionError } from "./errors.js";
import type { Endpoint } from "./http.js";
import type { Status } from "./model.js";
import { type Deadline, isAttemptTimeout, retryRequest } from "./retry.js";

/** A 429 is absent, because all gateways share one queue for keyed writes. */
const FAILOVER_STATUSES = new Set([502, 503, 504]);

type SendAttempt<T> = (endpoint: Endpoint, timeoutMs: number) => Promise<T>;

/** Of the failures on all gateways, the highest decides the delay and the timeout of the next attempts. */
function rankFailure(error: Error): number {
  return error instanceof ApiError ? error.retryAfterMs : Number(isAttemptTimeout(error));
}

/** Uses one gateway until it fails. */
export class GatewayPool {
  readonly #endpoints: Endpoint[];
  #currentIndex = 0;
  /** The highest height in each gateway's responses. */
  readonly #heights = new Map<Endpoint, number>();

  constructor(endpoints: Endpoint[]) {
    this.#endpoints = [...new Map(endpoints.map((endpoint) => [endpoint.url, endpoint])).values()];
  }

  close(): void {
    for (const endpoint of this.#endpoints) endpoint.close();
  }

  getSeenHeight(): number {
    return Math.max(0, ...this.#heights.values());
  }

  #getHeight(endpoint: Endpoint): number {
    return this.#heights.get(endpoint) ?? 0;
  }

  recordHeight(endpoint: Endpoint, height: number): void {
    if (height > this.#getHeight(endpoint)) this.#heights.set(endpoint, height);
  }

  /** Waits only after `sendAttempt` has failed on every gateway. */
  retryRequest<T>(
    sendAttempt: SendAttempt<T>,
    deadline: Deadline,
    method: string,
    path: string,
    signal?: AbortSignal,
  ): Promise<T> {
    const sendToEach = async (timeoutMs: number): Promise<T> => {
      const errors: Error[] = [];
      let index = this.#currentIndex;
      do {
        try {
          return await sendAttempt(this.#endpoints[index]!, timeoutMs);
        } catch (error) {
          const isUnavailable = error instanceof ApiError && FAILOVER_STATUSES.has(error.status);
          if (signal?.aborted || !(isUnavailable || error instanceof ConnectionError)) throw error;
          errors.push(error);
        }
        index = this.#currentIndex = (index + 1) % this.#endpoints.length;
        timeoutMs = Math.min(timeoutMs, deadline.getRemainingMs());
      } while (errors.length < this.#endpoints.length && timeoutMs > 0);
      throw errors.reduce((highest, error) => (rankFailure(error) > rankFailure(highest) ? error : highest));
    };
    const description = `${method} ${this.#endpoints[this.#currentIndex]?.url}${path}`;
    return retryRequest(sendToEach, deadline, description, signal);
  }

  /** Skips a gateway that lacks a height which another has shown, so that a client reads its own writes. */
  retryRead<T>(
    sendAttempt: SendAttempt<T>,
    deadline: Deadline,
    path: string,
    signal?: AbortSignal,
  ): Promise<T> {
    const sendIfCurrent: SendAttempt<T> = async (endpoint, timeoutMs) => {
      const seenHeight = this.getSeenHeight();
      if (this.#getHeight(endpoint) < seenHeight) {
        // Unlike `/v1/status`, no request fault selects this route.
        const status = await endpoint.requestJson<Status>("/readyz", timeoutMs, { signal });
        this.recordHeight(endpoint, status.committed_height);
      }
      const height = this.#getHeight(endpoint);
      if (height < seenHeight)
        throw new ApiError(503, `${endpoint.url} is at height ${height}; expected at least ${seenHeight}`);
      return sendAttempt(endpoint, timeoutMs);
    };
    return this.retryRequest(sendIfCurrent, deadline, "GET", path, signal);
  }

  getJson<T>(path: string, deadline: Deadline, headers?: Record<string, string>): Promise<T> {
    const sendAttempt: SendAttempt<T> = async (endpoint, timeoutMs) => {
      const response = await endpoint.requestJson<T>(path, timeoutMs, { headers });
      if (path === "/v1/status") this.recordHeight(endpoint, (response as Status).committed_height);
      return response;
    };
    return this.retryRead(sendAttempt, deadline, path);
  }
}
