/** The TypeScript SDK's driver of the conformance cases. */

import { createInterface } from "node:readline";

import {
  ApiError,
  Client,
  type DrawParameters,
  type LogRecord,
  PartialWriteError,
  TimeoutError,
  UnknownOutcomeError,
} from "wildgate";

import { encodeJson, parseJson } from "../../sdks/typescript/src/json.js";

interface Options {
  url: string;
  gateway_urls: string[];
  timeout_ms: number;
  instance_id?: string;
}

interface Call {
  method: string;
  records: [LogRecord];
  idempotency_key?: string;
  allow_late?: boolean;
  draw_id: string;
  parameters: DrawParameters;
  position: number;
  from_position?: number;
  key_prefix?: string;
  record_count?: number;
}

async function collectItems(items: AsyncIterable<unknown>, maxCount = Infinity): Promise<unknown[]> {
  const collected = [];
  for await (const item of items) if (collected.push(item) === maxCount) break;
  return collected;
}

async function runCall(client: Client, call: Call): Promise<unknown> {
  const options = { ...call, idempotencyKey: call.idempotency_key, allowLate: call.allow_late };
  const filter = { ...call, keyPrefix: call.key_prefix };
  switch (call.method) {
    case "submit_records":
      return client.submitRecords(call.records, options);
    case "submit_in_batches":
      return client.submitInBatches(call.records, options);
    case "submit_draw": {
      const rounds: number[] = [];
      const drawOptions = { ...options, onRound: (round: number) => rounds.push(round) };
      const position = await client.submitDraw(call.records[0], call.draw_id, call.parameters, drawOptions);
      return { position, rounds };
    }
    case "get_draw":
      return client.getDraw(call.position);
    case "wait_for_draw":
      return client.waitForDraw(call.position);
    case "read_records":
      return collectItems(client.readRecords(call.from_position, filter));
    case "read_draws":
      return collectItems(client.readDraws(call.from_position, filter));
    case "follow_records":
      return collectItems(client.followRecords(call.from_position, filter), call.record_count);
    default:
      throw new Error(`the driver has no method ${call.method}`);
  }
}

function describeError(error: unknown): object {
  if (error instanceof UnknownOutcomeError)
    return { type: "unknown_outcome", idempotency_key: error.idempotencyKey, round: error.round };
  if (error instanceof PartialWriteError) return { type: "partial_write", saved_count: error.savedCount };
  if (error instanceof ApiError)
    return { type: "api", status: error.status, code: error.code, first_position: error.firstPosition };
  return { type: error instanceof TimeoutError ? "timeout" : "other" };
}

let client: Client | undefined;
for await (const line of createInterface({ input: process.stdin })) {
  if (client === undefined) {
    const options = parseJson(line) as Options;
    const { gateway_urls: gatewayUrls, timeout_ms: timeoutMs, instance_id: instanceId } = options;
    client = new Client(options.url, { ...options, gatewayUrls, timeoutMs, instanceId });
    continue;
  }
  const outcome = await runCall(client, parseJson(line) as Call).then(
    (result) => ({ result }),
    (error: unknown) => ({ error: { ...describeError(error), message: String(error) } }),
  );
  console.log(encodeJson(outcome));
}
