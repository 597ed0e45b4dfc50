/** Requests to the control API, through any machine that answers. */

import { spawnSync } from "node:child_process";
import { randomInt } from "node:crypto";

import type { NetworkDescriptor } from "./descriptor.js";
import { ApiError, ConnectionError, TimeoutError, WildgateError } from "./errors.js";
import { Endpoint, type RequestOptions } from "./http.js";
import { encodeJson, parseJson } from "./json.js";
import { DEFAULT_TIMEOUT_MS } from "./retry.js";

const PROBE_PATH = "/v1/descriptor";
/** The second pass is for machines that accept connections but are overloaded. */
const PROBE_TIMEOUTS_MS = [2000, 30_000] as const;
/** Longer than a machine of the majority needs to replace a lost controller. */
const MAJORITY_PROBE_TIMEOUT_MS = 8000;
/** Makes a probe fail unless the machine reaches a controller that has a majority. */
const MAJORITY_QUERY = "?majority=true";
/** Prints the first response with status 200 and exits with 0, or else prints each failure. */
const PROBE_PROGRAM = `
  const { urls, options } = JSON.parse(require("node:fs").readFileSync(0, "utf8"));
  process.exitCode = 1;
  for (const url of urls) {
    const request = require(url.startsWith("https:") ? "node:https" : "node:http").get(url, options);
    const fail = (cause) => request.destroy(new Error(cause));
    request.on("response", async (response) => {
      if (response.statusCode !== 200) return fail("HTTP " + response.statusCode);
      const text = await require("node:stream/consumers").text(response);
      if (process.exitCode) process.stdout.write(text, () => process.exit());
      process.exitCode = 0;
    });
    request.on("timeout", () => fail("no response"));
    request.on("error", (error) => console.error(url + ": " + (error.message || error.code)));
  }`;

function createStoppedError(causes: string): WildgateError {
  return new WildgateError(
    `the network is stopped or unreachable; start it with \`wildgate up\` (${causes})`,
  );
}

export class ControlClient {
  url: string;
  readonly #descriptor: NetworkDescriptor;

  constructor(descriptor: NetworkDescriptor) {
    this.url = descriptor.control_url;
    this.#descriptor = descriptor;
  }

  #listUrls(): string[] {
    return [...new Set([this.url, ...this.#descriptor.machines.map((machine) => machine.control_url)])];
  }

  #sendRequest<T>(url: string, path: string, timeoutMs: number, options?: RequestOptions): Promise<T> {
    // A new connection, because the server may have closed an idle one, and a request is sent only once.
    const endpoint = new Endpoint(url, this.#descriptor.control_token, this.#descriptor.instance_id);
    return endpoint.requestJson<T>(path, timeoutMs, options).finally(() => endpoint.close());
  }

  /** Throws unless a supervisor answers. Node.js has no synchronous socket, hence the child process. */
  fetchDescriptorSync(
    urls = this.#listUrls(),
    path = PROBE_PATH,
    timeout: number = PROBE_TIMEOUTS_MS[1],
  ): NetworkDescriptor {
    const { control_token: token, instance_id: instanceId } = this.#descriptor;
    const headers = {
      authorization: `Bearer ${token}`,
      ...(instanceId && { "wildgate-instance": instanceId }),
    };
    const options = { headers, agent: false, timeout };
    const { status, stdout, stderr, error } = spawnSync(process.execPath, ["--eval", PROBE_PROGRAM], {
      input: JSON.stringify({ urls: urls.map((url) => url + path), options }),
      encoding: "utf8",
      // The app's loaders and debugger must not start in the child.
      env: { ...process.env, NODE_OPTIONS: "" },
    });
    if (error) throw error;
    if (status !== 0) throw createStoppedError(stderr.trim());
    return parseJson(stdout) as NetworkDescriptor;
  }

  #tryFetchDescriptorSync(urls: string[], path: string, timeoutMs: number): NetworkDescriptor | undefined {
    try {
      return this.fetchDescriptorSync(urls, path, timeoutMs);
    } catch (error) {
      if (!(error instanceof WildgateError)) throw error;
      return undefined;
    }
  }

  /** As `selectMajority`, but blocks. `url` comes first, because the fastest machine may be on any side of a partition. */
  fetchMajorityDescriptorSync(): NetworkDescriptor {
    const descriptor =
      this.#tryFetchDescriptorSync([this.url], PROBE_PATH, PROBE_TIMEOUTS_MS[0]) ??
      this.fetchDescriptorSync();
    for (const urls of this.#groupUrls(descriptor.control_url)) {
      const selection = this.#tryFetchDescriptorSync(
        urls,
        PROBE_PATH + MAJORITY_QUERY,
        MAJORITY_PROBE_TIMEOUT_MS,
      );
      if (selection) return selection;
    }
    return descriptor;
  }

  /** One machine first, because each probe for a majority causes a request to every machine. */
  #groupUrls(firstUrl: string): string[][] {
    return [[firstUrl], this.#listUrls().filter((url) => url !== firstUrl)];
  }

  /**
   * Selects a machine that reaches those with more than half of the validators, and returns its descriptor.
   * Returns `undefined` if no such machine answers, and on one machine.
   */
  async selectMajority(): Promise<NetworkDescriptor | undefined> {
    if (this.#descriptor.machines.length === 1) return undefined;
    const probeMachine = async (url: string) => {
      const path = PROBE_PATH + MAJORITY_QUERY;
      return {
        url,
        descriptor: await this.#sendRequest<NetworkDescriptor>(url, path, MAJORITY_PROBE_TIMEOUT_MS),
      };
    };
    for (const urls of this.#groupUrls(await this.#selectMachine())) {
      const selection = await Promise.any(urls.map(probeMachine)).catch(() => undefined);
      if (!selection) continue;
      this.url = selection.url;
      return selection.descriptor;
    }
    return undefined;
  }

  /** Only a machine of the majority accepts a change. One that it could not confirm is repeated once. */
  async changeFaults<T>(method: RequestOptions["method"], path: string, body?: object): Promise<T> {
    if (this.#descriptor.machines.length === 1) return this.requestJson(method, path, body);
    const query = `?request_id=${String(randomInt(2 ** 32))}`;
    const sendChange = async () => {
      await this.selectMajority();
      return this.requestJson<T>(method, path + query, body);
    };
    const hasStatus = (error: unknown, status: number) =>
      error instanceof ApiError && error.status === status;
    return sendChange().catch((error: unknown) => {
      if (!hasStatus(error, 504)) throw error;
      return sendChange().catch((secondError: unknown) => {
        // A status of 503 would claim that nothing has changed.
        throw hasStatus(secondError, 503) ? error : secondError;
      });
    });
  }

  /** Returns the URL of a supervisor that answers. Unlike a probe, a request cannot be repeated elsewhere. */
  async #selectMachine(): Promise<string> {
    const urls = new Set(this.#listUrls());
    const causes = [];
    for (const timeoutMs of PROBE_TIMEOUTS_MS) {
      for (const url of urls) {
        try {
          await this.#sendRequest(url, PROBE_PATH, timeoutMs);
          return (this.url = url);
        } catch (error) {
          causes.push(`${url}: ${String(error)}`);
          const isSlow =
            error instanceof ConnectionError && error.wasConnected && error.cause instanceof TimeoutError;
          if (!isSlow) urls.delete(url);
        }
      }
    }
    throw createStoppedError(causes.join("; "));
  }

  /** Not retried, because starting a fault is not idempotent. */
  async requestJson<T>(method: RequestOptions["method"], path: string, body?: object): Promise<T> {
    const options = { method, body: body && encodeJson(body) };
    const url = this.#descriptor.machines.length > 1 ? await this.#selectMachine() : this.url;
    return this.#sendRequest(url, path, DEFAULT_TIMEOUT_MS, options);
  }
}
