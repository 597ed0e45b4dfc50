/** Helpers for any test runner. */

import { createHash, randomUUID } from "node:crypto";
import { types } from "node:util";

import { Network, type NetworkOptions } from "./network.js";
import { activeKeySet, KeySet } from "./test-keys.js";

const MAX_KEY_NAME_LENGTH = 60;
const MAX_NAME_LENGTH = 500;

/** One test on a shared network. Create it when the test starts, and call `finishTest` when it has ended. */
export class TestTracker {
  /** A record key for this test alone, the same in every run. Any key that starts with it is also the test's. */
  readonly key: string;
  readonly #network: Network;
  readonly #name: string | undefined;
  readonly #keySet = new KeySet();
  readonly #startTime = performance.now();

  /** `name` must be unique among the tests on `network`. Without it, `key` is random. */
  constructor(network: Network, name?: string) {
    this.#network = network;
    this.#name = name;
    const hash = createHash("sha256")
      .update(name ?? randomUUID())
      .digest("hex");
    this.key = `${(name ?? "test").replace(/\W+/g, "_").slice(0, MAX_KEY_NAME_LENGTH)}-${hash.slice(0, 8)}`;
    if (name !== undefined) this.addKey(`${this.key}*`);
  }

  /** Declares a further record key of this test. A trailing `*` matches a prefix. */
  addKey(key: string): void {
    this.#keySet.addKey(key);
  }

  /** Runs `callback`, and adds each key that a `Client` uses in it. */
  trackKeys<T>(callback: () => T): T {
    return activeKeySet.run(this.#keySet, callback);
  }

  /** Names the test in the network's reports. For a failed test, returns the seed and its faults and findings. */
  async finishTest(isFailed: boolean): Promise<string | null> {
    if (!isFailed && this.#name === undefined) return null;
    const name = this.#name?.slice(0, MAX_NAME_LENGTH) ?? "an unnamed test";
    return this.#network
      .reportTest(name, [...this.#keySet.keys], performance.now() - this.#startTime, { isFailed })
      .catch((cause: unknown) => (isFailed ? `the faults are unknown: ${String(cause)}` : null));
  }
}

/**
 * Runs `callback` as the test `name`, with its `TestTracker.key`. If it throws, the error's message gains the
 * network's seed and the test's faults and findings.
 */
export async function runWithDiagnostics<T>(
  network: Network,
  callback: (network: Network, key: string) => T | Promise<T>,
  { name }: { name?: string } = {},
): Promise<T> {
  const tracker = new TestTracker(network, name);
  try {
    const result = await tracker.trackKeys(() => callback(network, tracker.key));
    await tracker.finishTest(false);
    return result;
  } catch (error) {
    const diagnostics = await tracker.finishTest(true);
    // Jest runs tests in a context of its own, to whose `Error` those of Node's modules do not belong.
    if (!(error instanceof Error || types.isNativeError(error))) throw error;
    const message = `${error.message}\nwildgate network: ${diagnostics}`;
    // Runners print either property, and `message` is read-only on some errors.
    error.stack = error.stack?.replace(error.message, () => message);
    throw Object.defineProperty(error, "message", { value: message, writable: true, configurable: true });
  }
}

/** Runs `callback` with a network for it alone, as `runWithDiagnostics` does, and then stops that network. */
export async function runWithFreshNetwork<T>(
  options: NetworkOptions,
  callback: (network: Network) => T | Promise<T>,
): Promise<T> {
  const network = await Network.start(options);
  // No other test uses the network, and a test that reports no keys gets all requests since its start.
  const runCallback = () => activeKeySet.run(new KeySet(), callback, network);
  return runWithDiagnostics(network, runCallback).finally(network.close);
}
