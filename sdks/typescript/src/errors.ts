import type { Receipt } from "./model.js";

/** The base class; also thrown when the `wildgate` binary fails. */
export class WildgateError extends Error {
  override name = this.constructor.name;
}

/** The server refused the request. A refused write is not saved. */
export class ApiError extends WildgateError {
  retryAfterMs = 0;
  /** With 410, `retain` has removed the position, and the log starts at this one. */
  firstPosition?: number;

  constructor(
    readonly status: number,
    readonly detail: string,
    /** Tells the causes of a 422 apart. */
    readonly code?: string,
    /** With `idempotency_key_reused`, the receipt of the key's first request. */
    readonly receipt?: Receipt,
  ) {
    super(`HTTP ${status}: ${detail}`);
  }
}

/** An attempt got no complete response. */
export class ConnectionError extends WildgateError {
  constructor(
    cause: Error,
    /** Whether the request may have reached the server. */
    readonly wasConnected: boolean,
  ) {
    // An `AggregateError`, from a name with several addresses, has no message.
    super(cause.message || (cause as NodeJS.ErrnoException).code, { cause });
  }
}

/**
 * A majority has stored the start or the end of faults, but `unreachableMachines` may not have applied it.
 * They apply it once they answer.
 */
export class UnconfirmedFaultError extends WildgateError {
  constructor(
    /** Undefined after `healFaults`. */
    readonly faultId: number | undefined,
    readonly unreachableMachines: string[],
  ) {
    const hosts = unreachableMachines.join(", ");
    super(`the change of faults is stored, but these machines have not confirmed it: ${hosts}`);
  }
}

export class TimeoutError extends WildgateError {}

/**
 * A write got no receipt, and may still be saved.
 * Repeating the call with `idempotencyKey`, and for `submitDraw` with `round`, saves it at most once; on a
 * network with `retain`, only within `retry_window_s` of the first attempt.
 */
export class UnknownOutcomeError extends TimeoutError {
  /** After `submitInBatches`, the receipts of the requests before the unresolved one. */
  receipts: Receipt[] = [];

  constructor(
    readonly idempotencyKey: string,
    cause: Error,
    /** Undefined unless an attempt of `submitDraw` may have been admitted. */
    readonly round?: number,
  ) {
    const options = JSON.stringify({ idempotencyKey, round });
    const advice =
      cause instanceof ApiError && cause.code === "retry_window_expired"
        ? `a repeat with ${options} could save it twice`
        : `the write may still be saved, so repeat the call with ${options}`;
    super(`${cause.message}; ${advice}`, { cause });
  }
}

/** `submitInBatches` saved its first `savedCount` records, with `receipts`, and then failed with `cause`. */
export class PartialWriteError extends WildgateError {
  constructor(
    readonly receipts: Receipt[],
    readonly savedCount: number,
    cause: unknown,
  ) {
    super(`only the first ${savedCount} records are saved: ${String(cause)}`, { cause });
  }
}
