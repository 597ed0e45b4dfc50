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

/** Where a response came from. Only the heights of one network instance are comparable. */
export interface Source {
  endpoint: Endpoint;
  instanceId: string;
}

/** Keeps the requests of one iterator on the network instance that its position is from. Any other answers 421. */
export class InstancePin {
  readonly headers: Record<string, string> = {};

  setInstance(response: IncomingMessage): void {
    const instanceId = response.headers["wildgate-instance"];
    if (instanceId) this.headers["wildgate-instance"] = String(instanceId);
  }
}

interface InstanceHeights {
  /** The highest height in each gateway's responses. */
  byEndpoint: Map<Endpoint, number>;
  /** The highest height that the app has been shown. */
  seenHeight: number;
}

function checkHeight({ endpoint }: Source, height: number, minHeight: number): void {
  if (height < minHeight)
    throw new ApiError(503, `${endpoint.url} is at height ${height}; expected at least ${minHeight}`);
}

/** Uses one gateway until it fails. */
export class GatewayPool {
  readonly #endpoints: Endpoint[];
  #currentIndex = 0;
  /** Of the latest response that has named one. */
  #instanceId = "";
  readonly #instances = new Map<string, InstanceHeights>();
  #nextProbeTime = 0;

  constructor(endpoints: Endpoint[]) {
    this.#endpoints = [...new Map(endpoints.map((endpoint) => [endpoint.url, endpoint])).values()];
  }

  close(): void {
    for (const endpoint of this.#endpoints) endpoint.close();
  }

  identifySource(endpoint: Endpoint, response: IncomingMessage): Source {
    this.#instanceId = String(response.headers["wildgate-instance"] ?? this.#instanceId);
    return { endpoint, instanceId: this.#instanceId };
  }

  #getInstance(instanceId: string): InstanceHeights {
    const instance = this.#instances.get(instanceId) ?? { byEndpoint: new Map(), seenHeight: 0 };
    this.#instances.set(instanceId, instance);
    return instance;
  }

  getSeenHeight(): number {
    return this.#getInstance(this.#instanceId).seenHeight;
  }

  #getHeight({ endpoint, instanceId }: Source): number {
    return this.#getInstance(instanceId).byEndpoint.get(endpoint) ?? 0;
  }

  recordHeight(source: Source, height: number): void {
    this.raiseHeight(source, height);
    const instance = this.#getInstance(source.instanceId);
    if (height > instance.seenHeight) instance.seenHeight = height;
  }

  /** No later read from the instance of `source` is below `height`. */
  raiseHeight(source: Source, height: number): void {
    if (height > this.#getHeight(source))
      this.#getInstance(source.instanceId).byEndpoint.set(source.endpoint, height);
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

  #fetchHeight(endpoint: Endpoint, timeoutMs: number, signal?: AbortSignal): Promise<Source> {
    const fetchStatus = async (path: string) => {
      const response = await checkStatus(await endpoint.fetchResponse(path, timeoutMs, { signal }));
      const source = this.identifySource(endpoint, response);
      this.raiseHeight(source, (await endpoint.readJson<Status>(response, path)).committed_height);
      return source;
    };
    // Unlike `/v1/status`, no request fault selects this route.
    return fetchStatus("/readyz").catch((error: unknown) => {
      if (!(error instanceof ApiError && error.status === 503)) throw error;
      // A gateway that is not ready may still answer reads.
      return fetchStatus("/v1/status");
    });
  }

  /** Fails if another gateway is ahead. Otherwise the whole network may be stalled, and reads continue. */
  async #checkStalledGateway(
    stalled: Source,
    response: IncomingMessage,
    signal?: AbortSignal,
  ): Promise<void> {
    if (performance.now() < this.#nextProbeTime) return;
    this.#nextProbeTime = performance.now() + PROBE_INTERVAL_MS;
    // A load balancer can give a new connection another gateway.
    stalled.endpoint.closeIdleConnections();
    const { socket } = response;
    response.once("end", () => socket.destroy());
    for (const endpoint of this.#endpoints.filter((endpoint) => endpoint !== stalled.endpoint)) {
      await this.#fetchHeight(endpoint, PROBE_TIMEOUT_MS, signal).catch(() => signal?.throwIfAborted());
      checkHeight(stalled, this.#getHeight(stalled), this.#getHeight({ ...stalled, endpoint }));
    }
  }

  /** One attempt. It fails if the response, an error too, may lack a height that the client has learned. */
  async sendRead(
    endpoint: Endpoint,
    path: string,
    timeoutMs: number,
    options: RequestOptions,
  ): Promise<{ source: Source; response: IncomingMessage }> {
    const minHeights = new Map(
      [...this.#instances].map(([id, { byEndpoint }]) => [id, Math.max(0, ...byEndpoint.values())]),
    );
    const getMinHeight = ({ instanceId }: Source) => minHeights.get(instanceId) ?? 0;
    let source: Source = { endpoint, instanceId: this.#instanceId };
    if (this.#getHeight(source) < getMinHeight(source))
      source = await this.#fetchHeight(endpoint, timeoutMs, options.signal);
    checkHeight(source, this.#getHeight(source), getMinHeight(source));
    const response = await endpoint.fetchResponse(path, timeoutMs, options);
    source = this.identifySource(endpoint, response);
    const minHeight = getMinHeight(source);
    this.raiseHeight(source, Number(response.headers["wildgate-height"]));
    try {
      if ("wildgate-stalled" in response.headers)
        await this.#checkStalledGateway(source, response, options.signal);
      // Behind a load balancer, each response can come from another gateway.
      checkHeight(source, Number(response.headers["wildgate-start-height"] ?? minHeight), minHeight);
    } catch (error) {
      response.destroy();
      throw error;
    }
    return { source, response: await checkStatus(response) };
  }

  getJson<T>(
    path: string,
    deadline: Deadline,
    headers?: Record<string, string>,
    pin?: InstancePin,
  ): Promise<T> {
    const sendAttempt: SendAttempt<T> = async (endpoint, timeoutMs) => {
      const { source, response } = await this.sendRead(endpoint, path, timeoutMs, {
        headers: { ...headers, ...pin?.headers },
      });
      const body = await endpoint.readJson<T>(response, path);
      pin?.setInstance(response);
      if (path === "/v1/status") this.recordHeight(source, (body as Status).committed_height);
      return body;
    };
    return this.retryRequest(sendAttempt, deadline, "GET", path);
  }
}
