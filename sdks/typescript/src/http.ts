/**
 * HTTP requests to one server. It uses `node:http`, because `fetch` refuses ports such as 6000 and 10080,
 * repeats a redirected POST as a GET, and does not tell whether a failed request was sent.
 */

import http, { type IncomingMessage } from "node:http";
import https from "node:https";
import { text as readText } from "node:stream/consumers";
// The global of Jest's jsdom environment lacks `canParse`.
import { URL } from "node:url";

import { ApiError, ConnectionError, TimeoutError, WildgateError } from "./errors.js";
import { parseJson } from "./json.js";
import { type Deadline, retryRequest } from "./retry.js";

export interface RequestOptions {
  method?: "GET" | "POST" | "DELETE";
  body?: string;
  headers?: Record<string, string>;
  signal?: AbortSignal;
}

export function checkHeaderValue(name: string, value: string): string {
  // HTTP would remove the spaces, and UTF-8 the surrogate, so that two different values would become one.
  if (/[^ -~\u0080-\u{10ffff}]|\p{Surrogate}|^ | $/u.test(value)) {
    const cause = "a control character, an unpaired surrogate, or a leading or trailing space";
    throw new TypeError(`${name} ${JSON.stringify(value)} has ${cause}`);
  }
  return value;
}

export function buildOperationHeader(operation?: string): Record<string, string> {
  return operation === undefined ? {} : { "wildgate-operation": checkHeaderValue("operation", operation) };
}

function isJson(text: string): boolean {
  try {
    JSON.parse(text);
    return true;
  } catch {
    return false;
  }
}

async function readBody(response: IncomingMessage, mustBeJson: boolean): Promise<string> {
  try {
    const text = await readText(response);
    // Without these headers, a lost connection is the end of the body.
    const isFramed = "content-length" in response.headers || "transfer-encoding" in response.headers;
    if (mustBeJson && !isFramed && /^(\{|$)/.test(text) && !isJson(text))
      throw new Error("the connection closed before the end of the response");
    return text;
  } catch (error) {
    throw new ConnectionError(error as Error, true);
  }
}

/** A proxy answers with its own kind of body, and may give `Retry-After` as a date. */
async function readProblem(response: IncomingMessage): Promise<ApiError> {
  const { statusCode = 0, statusMessage, headers } = response;
  // Only the body of a 422 tells whether the key's write is saved.
  const text = await readBody(response, statusCode === 422);
  let problem: (Partial<ApiError> & { title?: string; first_position?: number }) | null;
  try {
    problem = parseJson(text) as Partial<ApiError> | null;
  } catch {
    problem = null;
  }
  const detail = problem?.detail ?? [statusMessage, headers.location].join(" ").trim();
  const isFromGateway = problem?.status === statusCode && "title" in problem && "detail" in problem;
  // Only the gateway's own 503 proves that it has not admitted a write. A proxy's 500 is a lost connection.
  const error =
    (statusCode === 500 || statusCode === 503) && !isFromGateway
      ? new ApiError(502, `a proxy answered ${String(statusCode)} ${detail}`)
      : new ApiError(statusCode, detail, problem?.code, problem?.receipt);
  error.firstPosition = problem?.first_position;
  const retryAfter = headers["retry-after"] ?? "";
  const delayMs = /^\d+$/.test(retryAfter) ? Number(retryAfter) * 1000 : Date.parse(retryAfter) - Date.now();
  error.retryAfterMs = delayMs || 0;
  return error;
}

export async function checkStatus(response: IncomingMessage): Promise<IncomingMessage> {
  if (Math.floor((response.statusCode ?? 0) / 100) !== 2) throw await readProblem(response);
  return response;
}

export class Endpoint {
  /** For messages. It omits all before the last `@`, since an unescaped password can have any character. */
  readonly url: string;
  readonly #requestUrl: string;
  readonly #transport: typeof http | typeof https;
  /** Its own, so that no proxy setting of the global agent applies. */
  readonly #agent: http.Agent;
  readonly #headers: Record<string, string>;

  constructor(url: string, token?: string | null, instanceId?: string, clientName?: string) {
    this.#requestUrl = url.replace(/\/+$/, "");
    this.url = this.#requestUrl.replace(/^(https?:\/\/)?.*@/s, "$1");
    if (!/^https?:\/\//i.test(url) || !URL.canParse(url))
      throw new TypeError(`url ${JSON.stringify(this.url)} is not an http or https URL`);
    this.#transport = new URL(url).protocol === "https:" ? https : http;
    this.#agent = new this.#transport.Agent({ keepAlive: true });
    this.#headers = {
      "content-type": "application/json",
      "user-agent": "wildgate-sdk",
      ...(token && { authorization: `Bearer ${token.trim()}` }),
      ...(instanceId && { "wildgate-instance": instanceId }),
      ...(clientName !== undefined && { "wildgate-client": checkHeaderValue("name", clientName) }),
    };
  }

  close(): void {
    this.#agent.destroy();
  }

  /** A NAT that has lost its state drops the bytes of all pooled connections, and each would cost a timeout. */
  closeIdleConnections(): void {
    for (const socket of Object.values(this.#agent.freeSockets).flat()) socket?.destroy();
  }

  /** One attempt, with any status. `timeoutMs` limits each wait for the server. */
  async fetchResponse(
    path: string,
    timeoutMs: number,
    options: RequestOptions = {},
  ): Promise<IncomingMessage> {
    const { method, body, signal } = options;
    const request = this.#transport.request(this.#requestUrl + path, {
      method,
      signal,
      agent: this.#agent,
      timeout: timeoutMs,
    });
    return new Promise<IncomingMessage>((resolve, reject) => {
      let wasConnected = false;
      request.on("socket", (socket) => {
        // After a complete response, the rest of the upload can fail on a socket that has left its request.
        if (!request.reusedSocket) socket.on("error", () => socket.destroy());
        wasConnected = !socket.connecting;
        if (!wasConnected) socket.once("connect", () => (wasConnected = true));
      });
      request.on("timeout", () => {
        request.destroy(new TimeoutError(`no response within ${timeoutMs} ms`));
        this.closeIdleConnections();
      });
      request.on("error", (error) => reject(new ConnectionError(error, wasConnected)));
      request.on("response", resolve);
      // Headers are written as Latin-1 before a binary body, so these characters become the UTF-8 bytes.
      for (const [name, value] of Object.entries({ ...this.#headers, ...options.headers }))
        request.setHeader(name, Buffer.from(value).toString("latin1"));
      request.end(body === undefined ? undefined : Buffer.from(body));
    });
  }

  /** One attempt. */
  async requestJson<T>(path: string, timeoutMs: number, options: RequestOptions = {}): Promise<T> {
    const response = await checkStatus(await this.fetchResponse(path, timeoutMs, options));
    return this.readJson(response, path, options.method);
  }

  async readJson<T>(response: IncomingMessage, path: string, method = "GET"): Promise<T> {
    const text = await readBody(response, true);
    try {
      return parseJson(text) as T;
    } catch (cause) {
      const target = `${method} ${this.url}${path}`;
      throw new WildgateError(`${target} returned ${JSON.stringify(text.slice(0, 80))}; expected JSON`, {
        cause,
      });
    }
  }

  getJson<T>(path: string, deadline: Deadline): Promise<T> {
    return retryRequest(
      (timeoutMs) => this.requestJson<T>(path, timeoutMs),
      deadline,
      `GET ${this.url}${path}`,
    );
  }
}
