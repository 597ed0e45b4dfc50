/** Notes the record keys that clients use during a test. */

import { AsyncLocalStorage } from "node:async_hooks";

/** The control API takes a body of 64 KiB, and JSON spends up to 6 bytes on one of a key. */
const MAX_TOTAL_KEY_BYTES = 8000;

export class KeySet {
  readonly keys = new Set<string>();
  #byteCount = 0;

  addKey(key: unknown): void {
    if (typeof key !== "string" || this.keys.has(key) || this.#byteCount >= MAX_TOTAL_KEY_BYTES) return;
    this.#byteCount += Buffer.byteLength(key) + 1;
    this.keys.add(key);
  }
}

export const activeKeySet = new AsyncLocalStorage<KeySet>();

export function noteKey(key: unknown): void {
  activeKeySet.getStore()?.addKey(key);
}
