/** Helpers for any test runner. */

import { types } from "node:util";

import { encodeJson } from "./json.js";
import { Network, type NetworkOptions } from "./network.js";

async function describeNetwork(network: Network, sinceUnixMs: number): Promise<string> {
  const { seed, validators } = network.readDescriptor();
  const faultLines = (await network.listFaults(sinceUnixMs)).map(({ fault, targets, end_unix_ms }) => {
    const state = end_unix_ms === null ? "in force" : "ended during the test";
    return `\nfault ${state}: ${encodeJson({ ...fault, targets })}`;
  });
  return `seed ${seed}, ${validators.length} validators${faultLines.join("")}`;
}

/** Runs `callback`. If it throws, the error's message gains the network's seed and its faults during the call. */
export async function runWithDiagnostics<T>(
  network: Network,
  callback: (network: Network) => T | Promise<T>,
): Promise<T> {
  const startUnixMs = Date.now();
  try {
    return await callback(network);
  } catch (error) {
    // Under Jest, the errors of Node.js's own modules are not instances of the test's `Error`.
    if (!(error instanceof Error || types.isNativeError(error))) throw error;
    const description = await describeNetwork(network, startUnixMs).catch(
      (cause: unknown) => `the faults are unknown: ${String(cause)}`,
    );
    const message = `${error.message}\nwildgate network: ${description}`;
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
  return runWithDiagnostics(network, callback).finally(network.close);
}
