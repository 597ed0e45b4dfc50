/** Writes, reads and draws through a gateway's HTTP API. */

import type { IncomingMessage } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

// Jest's jsdom environment has no such global.
import { TextDecoder } from "node:util";

import { createParser } from "eventsource-parser";

import { TimeoutError } from "./errors.js";
import { GatewayPool, InstancePin } from "./gateways.js";
import { buildOperationHeader, Endpoint } from "./http.js";
import { parseJson } from "./json.js";
import type {
  BeaconRound,
  Draw,
  DrawParameters,
  Genesis,
  Height,
  LogRecord,
  Proof,
  ReadyDraw,
  Receipt,
  SavedRecord,
  Status,
} from "./model.js";
import { Deadline, DEFAULT_TIMEOUT_MS, FIRST_RETRY_DELAY_MS } from "./retry.js";
import { noteKey } from "./test-keys.js";
import { type DrawOptions, encodeRecord, type WriteOptions, Writer } from "./writer.js";

const PAGE_LIMIT = 10_000;
/** A descending read usually stops after a few entries, so its limit starts at this value and grows by this factor. */
const DESCENDING_LIMIT_FACTOR = 10;
/** Below the timeout of an attempt. */
const MAX_DRAW_WAIT_MS = 5000;
/** An idle stream has a comment every 15 s. */
const STREAM_IDLE_TIMEOUT_MS = 40_000;

export interface ClientOptions {
  /** The write token of a gateway that is not on loopback. */
  token?: string | null;
  /** How long each call retries through overload, restarts and lost connections. */
  timeoutMs?: number;
  /** With the `instance_id` of `network.json`, any other network at the URL refuses the client. */
  instanceId?: string;
  /** The gateways of the same network on which the client retries when the URL fails. */
  gatewayUrls?: readonly string[];
  /** A fault's `client` selects the requests of the clients with this name. */
  name?: string;
}

/** Selects the records with exactly this `key` and `kind`, and with a key that starts with `keyPrefix`. */
export interface RecordFilter {
  key?: string;
  kind?: string;
  keyPrefix?: string;
}

export interface ReadOptions extends RecordFilter {
  /** With `desc`, a read starts at `fromPosition` or else at the last record, and ends at position 0. */
  order?: "asc" | "desc";
  /** Tells the findings that this read looks up the write or draw with that `operation`. */
  operation?: string;
}

function formatFilter({ key, kind, keyPrefix }: RecordFilter): string {
  noteKey(key ?? keyPrefix);
  const formatParameter = (name: string, value?: string) =>
    value === undefined ? "" : `&${name}=${encodeURIComponent(value)}`;
  return (
    formatParameter("key", key) + formatParameter("kind", kind) + formatParameter("key_prefix", keyPrefix)
  );
}

/** Yields the `data` of the server-sent events in each chunk, until the connection ends or is lost. */
async function* readEvents(response: IncomingMessage): AsyncGenerator<(string | number)[]> {
  // A number is a position that a filtered stream has passed without a match.
  const events: (string | number)[] = [];
  const parser = createParser({
    onEvent: (event) => events.push(event.data),
    onComment: (comment) => {
      const match = /^next_position (\d+)$/.exec(comment);
      if (match) events.push(Number(match[1]));
    },
  });
  const decoder = new TextDecoder();
  try {
    for await (const chunk of response.setTimeout(STREAM_IDLE_TIMEOUT_MS)) {
      parser.feed(decoder.decode(chunk as Buffer, { stream: true }));
      yield events.splice(0);
    }
  } catch {
    // The caller reconnects.
  }
}

/** A client of a network's gateways, or of one validator's read routes. */
export class Client {
  readonly #gateways: GatewayPool;
  readonly #writer: Writer;
  timeoutMs: number;

  constructor(url: string, options: ClientOptions = {}) {
    const { token, instanceId, name, gatewayUrls = [] } = options;
    this.#gateways = new GatewayPool(
      [url, ...gatewayUrls].map((url) => new Endpoint(url, token, instanceId, name)),
    );
    this.#writer = new Writer(this.#gateways);
    this.timeoutMs = options.timeoutMs ?? DEFAULT_TIMEOUT_MS;
  }

  /** Closes the connections. Idle ones do not keep a process alive. */
  close(): void {
    this.#gateways.close();
  }

  #getJson<T>(path: string, operation?: string, pin?: InstancePin): Promise<T> {
    return this.#gateways.getJson(path, new Deadline(this.timeoutMs), buildOperationHeader(operation), pin);
  }

  getStatus(): Promise<Status> {
    return this.#getJson("/v1/status");
  }

  /** Saves `records` at consecutive positions, all or none, exactly once. */
  async submitRecords(records: LogRecord[], options: WriteOptions = {}): Promise<Receipt> {
    const encoded = records.map(encodeRecord);
    return this.#writer.submitRequest(encoded, options, this.#writer.startCall(this.timeoutMs, options));
  }

  /**
   * Saves any number of records in order, in requests of up to 4 MiB. A repeated call with the same
   * `idempotencyKey` and all the same `records` saves only the remaining ones. A definite failure after the
   * first request throws `PartialWriteError`.
   */
  submitInBatches(
    records: Iterable<LogRecord>,
    { idempotencyKey }: Pick<WriteOptions, "idempotencyKey"> = {},
  ): Promise<Receipt[]> {
    return this.#writer.submitBatches(records, idempotencyKey, this.timeoutMs);
  }

  /** Saves `record` as a draw on the next beacon round that is not due. Returns its position. */
  async submitDraw(
    record: LogRecord,
    drawId: string,
    parameters: DrawParameters,
    options: DrawOptions = {},
  ): Promise<number> {
    const call = this.#writer.startCall(this.timeoutMs, options);
    return this.#writer.submitDraw(record, drawId, parameters, options, call);
  }

  #readInOrder<T extends { position: number }>(
    name: string,
    from: number | undefined,
    options: ReadOptions,
  ): AsyncGenerator<T, void> {
    const order: string = options.order ?? "asc";
    if (order === "asc") return this.#readPages(name, from ?? 0, (item: T) => item.position, options);
    if (order === "desc") return this.#readDescendingPages(name, from, options);
    throw new TypeError(`order is ${JSON.stringify(order)}; expected "asc" or "desc"`);
  }

  async *#readDescendingPages<Name extends string, T>(
    name: Name,
    from: number | undefined,
    { operation, ...filter }: ReadOptions,
  ): AsyncGenerator<T, void> {
    const pin = new InstancePin();
    let limit = 1;
    do {
      limit = Math.min(limit * DESCENDING_LIMIT_FACTOR, PAGE_LIMIT);
      const start = from === undefined ? "" : `from=${from}&`;
      const path = `/v1/${name}?${start}limit=${limit}&order=desc${formatFilter(filter)}`;
      const page = await this.#getJson<Record<Name, T[]> & { next_position?: number }>(path, operation, pin);
      yield* page[name];
      from = page.next_position;
    } while (from !== undefined);
  }

  async *#readPages<Name extends string, T>(
    name: Name,
    from: number,
    getIndex: (item: T) => number,
    { operation, ...filter }: ReadOptions = {},
  ): AsyncGenerator<T, void> {
    const pin = new InstancePin();
    let end = Infinity;
    do {
      const path = `/v1/${name}?from=${from}&limit=${PAGE_LIMIT}${formatFilter(filter)}`;
      const page = await this.#getJson<Record<Name, T[]> & { next_position?: number }>(path, operation, pin);
      const items: T[] = page[name];
      const lastItem = items.at(-1);
      if (lastItem === undefined) return;
      from = page.next_position ?? getIndex(lastItem) + 1;
      if (end === Infinity) {
        const status = await this.#getJson<Status>("/v1/status", undefined, pin);
        end = Math.max(from, name === "heights" ? status.committed_height + 1 : status.record_count);
      }
      yield* items.filter((item) => getIndex(item) < end);
    } while (from < end);
  }

  /** Yields the records from `fromPosition` to the present end of the log, or in descending `order` to its start. */
  readRecords(fromPosition?: number, options: ReadOptions = {}): AsyncGenerator<SavedRecord, void> {
    return this.#readInOrder("records", fromPosition, options);
  }

  readHeights(fromHeight = 0): AsyncGenerator<Height, void> {
    return this.#readPages("heights", fromHeight, (entry) => entry.height);
  }

  /** Yields the draws, pending or ready, of the records that `readRecords` yields. */
  readDraws(fromPosition?: number, options: ReadOptions = {}): AsyncGenerator<Draw, void> {
    return this.#readInOrder("draws", fromPosition, options);
  }

  /**
   * Yields records until the loop is left, or throws the reason of `signal`.
   * After a lost connection it resumes with no gap and no repeat.
   * If another network has taken over the URL, it throws an `ApiError` with status 421.
   */
  async *followRecords(
    fromPosition = 0,
    { signal, ...filter }: RecordFilter & { signal?: AbortSignal } = {},
  ): AsyncGenerator<SavedRecord, never> {
    const pin = new InstancePin();
    for (;;) {
      const path = `/v1/records/stream?from=${fromPosition}${formatFilter(filter)}`;
      const { source, response } = await this.#gateways.retryRequest(
        (endpoint, timeoutMs) =>
          this.#gateways.sendRead(endpoint, path, timeoutMs, { signal, headers: pin.headers }),
        new Deadline(this.timeoutMs),
        "GET",
        path,
        signal,
      );
      for await (const events of readEvents(response)) {
        for (const event of events) {
          if (typeof event === "number") {
            fromPosition = event;
            continue;
          }
          const record = parseJson(event) as SavedRecord;
          fromPosition = record.position + 1;
          this.#gateways.recordHeight(source, record.height);
          yield record;
        }
      }
      signal?.throwIfAborted();
      // Only position 0 is the same in every log.
      if (fromPosition > 0) pin.setInstance(response);
      this.#gateways.leaveGateway(source.endpoint);
      await sleep(FIRST_RETRY_DELAY_MS);
    }
  }

  getDraw(position: number): Promise<Draw> {
    return this.#getJson(`/v1/draws/${position}`);
  }

  /** Waits for the draw's outcome. After a `TimeoutError`, wait again: never submit another draw. */
  async waitForDraw(position: number, { timeoutMs = this.timeoutMs } = {}): Promise<ReadyDraw> {
    const deadline = new Deadline(timeoutMs);
    for (;;) {
      const remainingMs = deadline.getRemainingMs();
      const path = `/v1/draws/${position}?wait=${Math.min(remainingMs, MAX_DRAW_WAIT_MS)}ms`;
      const draw = await this.#gateways.getJson<Draw>(path, new Deadline(remainingMs + MAX_DRAW_WAIT_MS));
      if (draw.status === "ready") return draw;
      if (deadline.getRemainingMs() === 0) {
        throw new TimeoutError(
          `the draw at position ${position} still waits for beacon round ${draw.round} after ${timeoutMs} ms`,
        );
      }
    }
  }

  /** A committed beacon round in drand's format. */
  getBeaconRound(round: number): Promise<BeaconRound> {
    return this.#getJson(`/drand/public/${round}`);
  }

  getGenesis(): Promise<Genesis> {
    return this.#getJson("/v1/genesis");
  }

  /** Check the result with `verifyProof`. */
  getProof(position: number): Promise<Proof> {
    return this.#getJson(`/v1/proofs/${position}`);
  }
}
