/** The retry policy, which is the same in every SDK. */

import { setTimeout as sleep } from "node:timers/promises";

import { ApiError, ConnectionError, TimeoutError } from "./errors.js";

export const DEFAULT_TIMEOUT_MS = 120_000;
export const FIRST_RETRY_DELAY_MS = 50;
const MAX_RETRY_DELAY_MS = 1000;
/** Doubles each time that it expires, so that a slow server still succeeds and a lost response is noticed early. */
const FIRST_ATTEMPT_TIMEOUT_MS = 10_000;
export const RETRYABLE_STATUSES = new Set([408, 429, 502, 503, 504]);

export class Deadline {
  readonly #startTime = performance.now();

  constructor(readonly timeoutMs: number) {}

  getElapsedMs(): number {
    return performance.now() - this.#startTime;
  }

  getRemainingMs(): number {
    return Math.max(0, Math.ceil(this.timeoutMs - this.getElapsedMs()));
  }
}

/** Whether a write may have been admitted although its attempt ended with `error`. */
export function isOutcomeUnknown(error: unknown): boolean {
  if (error instanceof ApiError) return error.status >= 500 && error.status !== 503;
  return !(error instanceof ConnectionError) || error.wasConnected;
}

export function isAttemptTimeout(error: Error): boolean {
  return error.cause instanceof TimeoutError;
}

/** Repeats `sendAttempt` until it succeeds, is refused, or `deadline` has passed. */
export async function retryRequest<T>(
  sendAttempt: (attemptTimeoutMs: number) => Promise<T>,
  deadline: Deadline,
  description: string,
  signal?: AbortSignal,
  hasTimedOut = isAttemptTimeout,
): Promise<T> {
  let backoffMs = FIRST_RETRY_DELAY_MS;
  let attemptTimeoutMs = FIRST_ATTEMPT_TIMEOUT_MS;
  let cause: Error | undefined;
  for (let remainingMs; (remainingMs = deadline.getRemainingMs()) > 0;) {
    let delayMs = backoffMs * (0.5 + Math.random() / 2);
    try {
      return await sendAttempt(Math.min(attemptTimeoutMs, remainingMs));
    } catch (error) {
      signal?.throwIfAborted();
      if (error instanceof ApiError && RETRYABLE_STATUSES.has(error.status))
        delayMs = Math.max(delayMs, error.retryAfterMs);
      else if (!(error instanceof ConnectionError)) throw error;
      if (hasTimedOut(error)) attemptTimeoutMs *= 2;
      cause = error;
    }
    await sleep(Math.min(delayMs, deadline.getRemainingMs()), null, { signal }).catch(() =>
      signal?.throwIfAborted(),
    );
    backoffMs = Math.min(2 * backoffMs, MAX_RETRY_DELAY_MS);
  }
  const message = `${description} did not succeed within ${deadline.timeoutMs} ms: ${cause?.message}`;
  throw new TimeoutError(message, { cause });
}
