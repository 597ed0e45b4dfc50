/** Saves requests exactly once. */

import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import { ApiError, TimeoutError, UnknownOutcomeError } from "./errors.js";
import type { Endpoint } from "./http.js";
import { encodeJson } from "./json.js";
import type { DrawParameters, LogRecord, Receipt, SavedRecord, Status } from "./model.js";
import { type Deadline, FIRST_RETRY_DELAY_MS, isOutcomeUnknown, retryRequest } from "./retry.js";
import { noteKey } from "./test-keys.js";

const MAX_BATCH_BYTES = 4 << 20;

export interface WriteOptions {
  /** Pass it if the call itself may be repeated, such as after a crash of the caller. */
  idempotencyKey?: string;
  /** Pass it if another client has already sent these records, with a draw, and got no result. */
  allowLate?: boolean;
}

/** An `UnknownOutcomeError` has both fields, so it can be passed as the options of the repeated call. */
export interface DrawOptions {
  /** A repeated call with the same key returns the position of the first draw. */
  idempotencyKey?: string;
  /**
   * The round of an earlier attempt whose result is unknown. The draw then keeps its outcome even if that
   * attempt was lost, and is saved as `late` if the round is due.
   */
  round?: number;
}

export function encodeRecord(record: LogRecord): string {
  noteKey(record?.key);
  return encodeJson(record);
}

export function* splitBatches(records: Iterable<LogRecord>): Generator<string[]> {
  let batch: string[] = [];
  let byteCount = 0;
  for (const record of records) {
    const encoded = encodeRecord(record);
    const recordBytes = Buffer.byteLength(encoded);
    if (batch.length > 0 && byteCount + recordBytes > MAX_BATCH_BYTES) {
      yield batch;
      batch = [];
      byteCount = 0;
    }
    batch.push(encoded);
    byteCount += recordBytes;
  }
  if (batch.length > 0) yield batch;
}

function selectIdempotencyKey(key: string = randomUUID()): string {
  // HTTP would remove the spaces, and UTF-8 the surrogate, so that two different keys would become one.
  if (/[^ -~\u0080-\u{10ffff}]|\p{Surrogate}|^ | $/u.test(key)) {
    const cause = "a control character, an unpaired surrogate, or a leading or trailing space";
    throw new TypeError(`idempotencyKey ${JSON.stringify(key)} has ${cause}`);
  }
  return key;
}

export class Writer {
  readonly #endpoint: Endpoint;
  /** The keys that have an attempt with an unknown result and no receipt yet, each with its draw's round. */
  readonly #unresolvedRounds = new Map<string, number | undefined>();

  constructor(endpoint: Endpoint) {
    this.#endpoint = endpoint;
  }

  async submitRequest(
    records: string[],
    options: WriteOptions,
    deadline: Deadline,
    drawRound?: number,
  ): Promise<Receipt> {
    const key = selectIdempotencyKey(options.idempotencyKey);
    const body = `{"records":[${records.join(",")}]}`;
    const request = { method: "POST", body, headers: { "idempotency-key": key } } as const;
    const isResend = () => options.allowLate || this.#unresolvedRounds.has(key);
    const sendAttempt = async (timeoutMs: number) => {
      try {
        const path = isResend() ? "/v1/records?allow_late=true" : "/v1/records";
        const receipt = await this.#endpoint.requestJson<Receipt>(path, timeoutMs, request);
        this.#unresolvedRounds.delete(key);
        return receipt;
      } catch (error) {
        if (isOutcomeUnknown(error)) this.#unresolvedRounds.set(key, drawRound);
        throw error;
      }
    };
    try {
      return await retryRequest(sendAttempt, deadline, `POST ${this.#endpoint.url}/v1/records`);
    } catch (error) {
      if (!(error instanceof TimeoutError)) throw error;
      throw new UnknownOutcomeError(key, error, isResend() ? drawRound : undefined);
    }
  }

  async submitDraw(
    record: LogRecord,
    drawId: string,
    parameters: DrawParameters,
    options: DrawOptions,
    deadline: Deadline,
  ): Promise<number> {
    const idempotencyKey = selectIdempotencyKey(options.idempotencyKey);
    let earlierRound = options.round ?? this.#unresolvedRounds.get(idempotencyKey);
    let refusedRound: number | undefined;
    let previousDurationMs = 0;
    for (;;) {
      const startMs = performance.now();
      const round =
        earlierRound ?? (await this.#endpoint.getJson<Status>("/v1/status", deadline)).next_draw_round;
      const encoded = encodeRecord({ ...record, draw: { id: drawId, round, ...parameters } });
      try {
        const writeOptions = { idempotencyKey, allowLate: earlierRound !== undefined };
        return (await this.submitRequest([encoded], writeOptions, deadline, round)).first_position;
      } catch (error) {
        // After `round_due` no attempt is saved, so a later round does not repeat a draw.
        if (!(error instanceof ApiError)) throw error;
        if (error.code !== "round_due" && error.code !== "idempotency_key_reused") throw error;
        // The shorter of the last two attempts, because a single one may have waited through an outage.
        const durationMs = performance.now() - startMs;
        const expectedDurationMs = Math.min(durationMs, previousDurationMs);
        previousDurationMs = durationMs;
        if (error.receipt) {
          // An earlier call saved a request with this key. If it differs only in its round,
          // the gateway answers the next attempt with its receipt.
          earlierRound = await this.#readDrawRound(error.receipt.first_position, deadline);
          if (earlierRound === undefined || earlierRound === round) throw error;
        } else if (deadline.getRemainingMs() <= 2 * Math.max(FIRST_RETRY_DELAY_MS, expectedDurationMs)) {
          // A further attempt could reach the deadline in flight, with an unknown outcome.
          if (error.code !== "round_due") throw new UnknownOutcomeError(idempotencyKey, error, earlierRound);
          const message = `draw "${drawId}" was not saved, as each attempt was refused: ${error.message}`;
          throw new TimeoutError(message, { cause: error });
        } else if (round === refusedRound) {
          await sleep(FIRST_RETRY_DELAY_MS);
        }
        refusedRound = round;
      }
    }
  }

  async #readDrawRound(position: number, deadline: Deadline): Promise<number | undefined> {
    const path = `/v1/records?from=${position}&limit=1`;
    return (await this.#endpoint.getJson<{ records: SavedRecord[] }>(path, deadline)).records[0]?.draw?.round;
  }
}
