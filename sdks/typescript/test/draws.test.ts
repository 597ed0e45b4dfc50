import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client, Network, UnknownOutcomeError } from "wildgate";

const DEAL = { kind: "card_draw", key: "table/1", data: {} };
const SHUFFLE = { type: "shuffle", size: 52, count: 5 } as const;
const network = await Network.start({ validators: 4 });
const { client } = network;
after(() => network.auditLog().finally(network.close));

function createClient(timeoutMs: number): Client {
  return new Client(network.readDescriptor().gateway_url, { timeoutMs });
}

test("a repeated key gives the first draw in a later round", async () => {
  const options = { idempotencyKey: "hand-1" };
  const position = await client.submitDraw(DEAL, "hand-1", SHUFFLE, options);
  await client.waitForDraw(position);
  assert.equal(await createClient(60_000).submitDraw(DEAL, "hand-1", SHUFFLE, options), position);
  await assert.rejects(
    client.submitDraw(DEAL, "hand-2", SHUFFLE, options),
    /already used with other records/,
  );
  assert.equal((await client.getStatus()).record_count, position + 1);
});

test("a lost draw keeps its round and is saved late", async () => {
  const error = await network.runWithFault({ type: "crash", validators: "all" }, async () => {
    const error = await createClient(2000)
      .submitDraw(DEAL, "hand-3", SHUFFLE)
      .catch((error: unknown) => error);
    assert(error instanceof UnknownOutcomeError && error.round);
    while ((await client.getStatus()).next_draw_round <= error.round + 2) await sleep(100);
    await network.runWithFault({ type: "gateway_crash", gateways: [0] }, () => null);
    return error;
  });
  const draw = await client.waitForDraw(await client.submitDraw(DEAL, "hand-3", SHUFFLE, error));
  assert.deepEqual([draw.round, draw.late], [error.round, true]);
});
