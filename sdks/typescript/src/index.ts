/** A thin, typed client for Wildgate, a local BFT test network with a randomness beacon. */

export { Client, type ClientOptions, type ReadOptions, type RecordFilter } from "./client.js";
export type { NetworkDescriptor } from "./descriptor.js";
export {
  ApiError,
  PartialWriteError,
  TimeoutError,
  UnconfirmedFaultError,
  UnknownOutcomeError,
  WildgateError,
} from "./errors.js";
export type * from "./faults.js";
export type * from "./findings.js";
export type * from "./model.js";
export { Network, type NetworkOptions } from "./network.js";
export { verifyProof } from "./proof.js";
export { runWithDiagnostics, runWithFreshNetwork, TestTracker } from "./testing.js";
export type { DrawOptions, WriteOptions } from "./writer.js";
