/** Saves requests exactly once. */

import { createHash, randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect } from "node:util";

import { ApiError, PartialWriteError, TimeoutError, UnknownOutcomeError, WildgateError } from "./errors.js";
import type { GatewayPool, Source } from "./gateways.js";
import { buildOperationHeader, checkHeaderValue, checkStatus, type Endpoint } from "./http.js";
import { encodeJson } from "./json.js";
import type { DrawParameters, LogRecord, Receipt, SavedRecord, Status } from "./model.js";
import { Deadline, FIRST_RETRY_DELAY_MS, isOutcomeUnknown } from "./retry.js";
import { noteKey } from "./test-keys.js";

const MAX_BATCH_BYTES = 4 << 20;
const MAX_REQUEST_BYTES = 16 << 20;
const MAX_KEY_BYTES = 255;
/** The index at the start of the `detail` with which the gateway refuses one record of a request. */
const RECORD_INDEX_PATTERN = /(?<=^records\[)\d+/;
/** The starts of the `detail` with which the gateway refuses a request's body or key at every attempt. */
const CONTENT_REFUSAL_PATTERN =
  /^(records\[|request body: |the request (body )?has |the JSON text |the header Idempotency-Key starts )/;

export interface WriteOptions {
  /** Pass it if the call itself may be repeated, such as after a crash of the caller. */
  idempotencyKey?: string;
  /** Pass it if another client has already sent these records, with a draw, and got no result. */
  allowLate?: boolean;
  /** Tells the findings which calls are one write, or its lookups. */
  operation?: string;
}

/** An `UnknownOutcomeError` has the key and the round, so it can be passed as the options of the repeated call. */
export interface DrawOptions {
  /** A repeated call with the same key returns the position of the first draw. */
  idempotencyKey?: string;
  /**
   * The round of an earlier attempt whose result is unknown. The draw then keeps its outcome even if that
   * attempt was lost, and is saved as `late` if the round is due.
   */
  round?: number;
  /** Gets each round that the call selects, before it is sent: store it, and pass it as `round` after a crash. */
  onRound?: (round: number) => unknown;
  /** Tells the findings which calls are one draw, or its lookups. */
  operation?: string;
}

/** What all attempts of one call of the app share. */
interface Call {
  deadline: Deadline;
  buildHeaders(): Record<string, string>;
}

interface RequestOptions extends WriteOptions {
  /** Whether the SDK has generated `idempotencyKey`. Under any other, another process may have saved the write. */
  isKeyGenerated?: boolean;
  /** The start of an earlier call that got a receipt for the request. */
  confirmedCallTime?: number;
}

export function encodeRecord(record: LogRecord): string {
  noteKey(record?.key);
  return encodeJson(record);
}

function* splitBatches(records: Iterable<LogRecord>): Generator<string[]> {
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

/** Encodes an array or a set before its first batch, so that the caller may mutate it while the call is pending. */
function* encodeBatches(records: Iterable<LogRecord>): Generator<string[]> {
  if (!(Array.isArray(records) || records instanceof Set)) {
    yield* splitBatches(records);
    return;
  }
  // Buffers are outside the heap, and `encodeJson` writes no line break.
  const batches: Buffer[] = [];
  try {
    for (const batch of splitBatches(records)) batches.push(Buffer.from(batch.join("\n")));
  } finally {
    // An encoding error follows the complete batches, as with any other iterable.
    for (const batch of batches) yield batch.toString().split("\n");
  }
}

function selectIdempotencyKey(key: string = randomUUID()): string {
  return checkHeaderValue("idempotencyKey", key);
}

function hashText(text: string): string {
  return createHash("sha256").update(text).digest("hex");
}

/** The key of the request that starts at record `index`. A `key` that leaves no space for the suffix is hashed. */
function deriveRequestKey(key: string, index: number): string {
  const requestKey = `${key}#${index}`;
  if (Buffer.byteLength(requestKey) <= MAX_KEY_BYTES) return requestKey;
  return `${hashText(key)}#${index}`;
}

function checkReceipt(response: Partial<Receipt> | null, recordCount: number): Receipt {
  const isIndex = (value = -1) => Number.isInteger(value) && value >= 0;
  if (response?.record_count === recordCount && isIndex(response.first_position) && isIndex(response.height))
    return response as Receipt;
  const excerpt = inspect(response).slice(0, 80);
  throw new WildgateError(`the response is ${excerpt}; expected a receipt with record_count ${recordCount}`);
}

/** Whether the gateway refused the records themselves, so that it has saved no earlier attempt either. */
function isContentRefused(error: unknown): boolean {
  if (!(error instanceof ApiError)) return false;
  return (
    error.code === "round_due" ||
    error.code === "idempotency_key_reused" ||
    CONTENT_REFUSAL_PATTERN.test(error.detail)
  );
}

/** Whether no gateway can have admitted an attempt with the same body. */
function isBodyInvalid(error: unknown): boolean {
  return isContentRefused(error) && !(error as ApiError).code;
}

/** Whether the gateway refused the records after a lookup of their key. It reads no oversized body. */
function isKeyChecked(error: unknown): boolean {
  return isContentRefused(error) && !(error as ApiError).detail.startsWith("the request body has ");
}

/** Makes the record index in a request's error relative to the whole input. */
function offsetRecordIndex(error: unknown, offset: number): unknown {
  if (!(error instanceof ApiError && RECORD_INDEX_PATTERN.test(error.detail))) return error;
  const detail = error.detail.replace(RECORD_INDEX_PATTERN, (index) => String(offset + Number(index)));
  return new ApiError(error.status, detail, error.code, error.receipt);
}

/** Encodes the arguments now, so that the caller may mutate them while the call is pending. */
function createDrawEncoder(record: LogRecord, drawId: string, parameters: DrawParameters) {
  noteKey(record.key);
  const roundMarker = randomUUID();
  // `parameters` may be the `draw` of a saved record. The order of the fields is part of the record's text.
  const identity = { id: drawId, round: roundMarker };
  const template = encodeJson({ ...record, draw: { ...identity, ...parameters, ...identity } });
  return (round: number) => template.replace(`"${roundMarker}"`, String(round));
}

export class Writer {
  readonly #gateways: GatewayPool;
  /** The keys that have an attempt with an unknown result and no receipt yet, each with its draw's round. */
  readonly #unresolvedRounds = new Map<string, number | undefined>();
  /** When the first such attempt of each of those keys started. */
  readonly #unresolvedTimes = new Map<string, number>();
  /** The hash of the body of those attempts; empty if they differ. */
  readonly #unresolvedHashes = new Map<string, string>();
  /** By the key of each incomplete `submitBatches`: its first start, and how many of its records are confirmed. */
  readonly #incompleteLoads = new Map<string, [number, number]>();

  constructor(gateways: GatewayPool) {
    this.#gateways = gateways;
  }

  startCall(timeoutMs: number, options: WriteOptions & DrawOptions): Call {
    const deadline = new Deadline(timeoutMs);
    const operationHeader = buildOperationHeader(options.operation);
    const { allowLate, round, idempotencyKey = "" } = options;
    // The age and the height of a repeated call would say nothing about the first one.
    if (allowLate || round !== undefined || this.#unresolvedRounds.has(idempotencyKey))
      return { deadline, buildHeaders: () => operationHeader };
    const seenHeight = this.#gateways.getSeenHeight();
    const buildHeaders = () => ({
      ...operationHeader,
      "wildgate-call": `age_ms=${Math.floor(deadline.getElapsedMs())}, seen_height=${seenHeight}`,
    });
    return { deadline, buildHeaders };
  }

  #resolveKey(key: string): void {
    for (const entries of [this.#unresolvedRounds, this.#unresolvedTimes, this.#unresolvedHashes])
      entries.delete(key);
  }

  async submitRequest(
    records: string[],
    options: RequestOptions,
    call: Call,
    drawRound?: number,
  ): Promise<Receipt> {
    const key = selectIdempotencyKey(options.idempotencyKey);
    const isKeyGenerated = options.isKeyGenerated ?? options.idempotencyKey === undefined;
    const body = `{"records":[${records.join(",")}]}`;
    const byteCount = Buffer.byteLength(body);
    if (byteCount > MAX_REQUEST_BYTES)
      throw new ApiError(413, `the request body has ${byteCount} bytes; the limit is ${MAX_REQUEST_BYTES}`);
    // It stays true if a concurrent call's receipt removes `key` from `#unresolvedRounds`.
    let isUnresolved = false;
    const isResend = () => options.allowLate || (isUnresolved ||= this.#unresolvedRounds.has(key));
    const sendAttempt = async (endpoint: Endpoint, timeoutMs: number) => {
      const headers: Record<string, string> = { "idempotency-key": key, ...call.buildHeaders() };
      const startTime = performance.now();
      const firstTime = options.confirmedCallTime ?? this.#unresolvedTimes.get(key);
      if (firstTime !== undefined) headers["wildgate-retry-age"] = String(Math.floor(startTime - firstTime));
      let source: Source | undefined;
      try {
        const path = isResend() ? "/v1/records?allow_late=true" : "/v1/records";
        const response = await endpoint.fetchResponse(path, timeoutMs, { method: "POST", body, headers });
        source = this.#gateways.identifySource(endpoint, response);
        const receipt = checkReceipt(
          await endpoint.readJson(await checkStatus(response), path, "POST"),
          records.length,
        );
        this.#resolveKey(key);
        this.#gateways.recordHeight(source, receipt.height);
        return receipt;
      } catch (error) {
        if (source && error instanceof ApiError && error.receipt)
          this.#gateways.raiseHeight(source, error.receipt.height);
        // Only the body of a 422 tells whether the key's write is saved, and a proxy may have cut it.
        const isTruncated = error instanceof ApiError && error.status === 422 && !isContentRefused(error);
        if (isTruncated || isOutcomeUnknown(error)) {
          this.#unresolvedRounds.set(key, drawRound);
          this.#unresolvedTimes.set(key, this.#unresolvedTimes.get(key) ?? startTime);
          const bodyHash = hashText(body);
          this.#unresolvedHashes.set(
            key,
            (this.#unresolvedHashes.get(key) ?? bodyHash) === bodyHash ? bodyHash : "",
          );
          isUnresolved = true;
        } else if (isBodyInvalid(error) && this.#unresolvedHashes.get(key) === hashText(body)) {
          this.#resolveKey(key);
        }
        throw error;
      }
    };
    try {
      return await this.#gateways.retryRequest(sendAttempt, call.deadline, "POST", "/v1/records");
    } catch (error) {
      if (error instanceof TimeoutError || ((isResend() || !isKeyGenerated) && !isContentRefused(error)))
        throw new UnknownOutcomeError(key, error as Error, isResend() ? drawRound : undefined);
      throw error;
    }
  }

  async submitBatches(
    records: Iterable<LogRecord>,
    callerKey: string | undefined,
    timeoutMs: number,
  ): Promise<Receipt[]> {
    const key = selectIdempotencyKey(callerKey);
    const isKeyGenerated = callerKey === undefined;
    const receipts: Receipt[] = [];
    let savedCount = 0;
    let idempotencyKey = key;
    const [firstTime, confirmedCount] = this.#incompleteLoads.get(key) ?? [performance.now(), 0];
    try {
      for (const batch of encodeBatches(records)) {
        const confirmedCallTime = savedCount < confirmedCount ? firstTime : undefined;
        const options = { idempotencyKey, isKeyGenerated, confirmedCallTime };
        receipts.push(await this.submitRequest(batch, options, this.startCall(timeoutMs, options)));
        savedCount += batch.length;
        this.#incompleteLoads.set(key, [firstTime, Math.max(savedCount, confirmedCount)]);
        idempotencyKey = deriveRequestKey(key, savedCount);
      }
    } catch (error) {
      // `records` may have thrown `error` before the resend of an earlier call's request.
      const isDefinite = savedCount > 0 ? isKeyChecked(error) : isContentRefused(error);
      if (error instanceof UnknownOutcomeError || (!isKeyGenerated && !isDefinite)) {
        const thrown = error instanceof UnknownOutcomeError ? error.cause : error;
        const cause = thrown instanceof Error ? thrown : new Error(inspect(thrown));
        throw Object.assign(new UnknownOutcomeError(key, cause), { receipts });
      }
      // No other error reveals a generated key, so no call can repeat it.
      if (isKeyGenerated) this.#incompleteLoads.delete(key);
      // After a reused key, an earlier call has saved an unknown number of the remaining records.
      const isKeyReused = error instanceof ApiError && error.code === "idempotency_key_reused";
      if (savedCount === 0 || isKeyReused) throw error;
      throw new PartialWriteError(receipts, savedCount, offsetRecordIndex(error, savedCount));
    }
    this.#incompleteLoads.delete(key);
    return receipts;
  }

  async submitDraw(
    record: LogRecord,
    drawId: string,
    parameters: DrawParameters,
    options: DrawOptions,
    call: Call,
  ): Promise<number> {
    const { deadline } = call;
    const idempotencyKey = selectIdempotencyKey(options.idempotencyKey);
    let earlierRound = options.round ?? this.#unresolvedRounds.get(idempotencyKey);
    let refusedRound: number | undefined;
    let previousDurationMs = 0;
    const { idempotencyKey: callerKey, onRound } = options;
    const encodeDraw = createDrawEncoder(record, drawId, parameters);
    const throwUnknownOutcome = (cause: Error): never => {
      throw new UnknownOutcomeError(idempotencyKey, cause, earlierRound);
    };
    const selectRound = async () => {
      const request = this.#gateways.getJson<Status>("/v1/status", deadline);
      // The caller's key may be that of a saved draw.
      const status = await (callerKey === undefined ? request : request.catch(throwUnknownOutcome));
      await onRound?.(status.next_draw_round);
      return status.next_draw_round;
    };
    for (;;) {
      const startMs = performance.now();
      const round = earlierRound ?? (await selectRound());
      try {
        const writeOptions = {
          idempotencyKey,
          isKeyGenerated: callerKey === undefined,
          allowLate: earlierRound !== undefined,
        };
        return (await this.submitRequest([encodeDraw(round)], writeOptions, call, round)).first_position;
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
          earlierRound = await this.#readDrawRound(error.receipt.first_position, deadline).catch(
            throwUnknownOutcome,
          );
          if (earlierRound === undefined || earlierRound === round) throw error;
        } else if (deadline.getRemainingMs() <= 2 * Math.max(FIRST_RETRY_DELAY_MS, expectedDurationMs)) {
          // A further attempt could reach the deadline in flight, with an unknown outcome.
          if (error.code === "idempotency_key_reused") throwUnknownOutcome(error);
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
    const [record] = (await this.#gateways.getJson<{ records: SavedRecord[] }>(path, deadline)).records;
    if (!record) throw new WildgateError(`the gateway returned no record at position ${position}`);
    return record.draw?.round;
  }
}
