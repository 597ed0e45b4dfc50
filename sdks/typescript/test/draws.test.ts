import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client, Network, runWithFreshNetwork, UnknownOutcomeError, verifyProof } from "wildgate";
import { printLogsOnFailure } from "./failure-logs.js";

const DEAL = { kind: "card_draw", key: "table/1", data: {} };
const SHUFFLE = { type: "shuffle", size: 52, count: 5 } as const;
const network = await Network.start({ validators: 4 });
printLogsOnFailure(() => network.dataDir);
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

test("a proof covers a weighted draw and refuses another outcome", async () => {
  const position = await client.submitDraw(DEAL, "slot-1", {
    type: "weighted",
    weights: [0, 2n ** 63n, 0],
    count: 2,
  });
  const { round } = await client.waitForDraw(position);
  const [proof, genesis] = [await client.getProof(position), await client.getGenesis()];
  const { record, draw } = await verifyProof(proof, genesis);
  assert.equal(record.draw?.id, "slot-1");
  const { signature } = await client.getBeaconRound(round);
  assert.deepEqual(draw, { round, signature, outcome: [1, 1], forced: false });
  await assert.rejects(
    verifyProof({ ...proof, draw: { ...draw, outcome: [1, 0] } }, genesis),
    /invalid: .*draw\.outcome/,
  );
});

test("no fault that selects requests loses or repeats a draw", async () => {
  const faults = [
    { type: "lose_response", mode: "reset", retry_window: "500ms" },
    { type: "lose_response", mode: "504" },
    { type: "refuse_write", status: 503 },
    { type: "hold_write", delay: "5500ms" },
    { type: "withhold_round", delay: "1s" },
    { type: "leak_round" },
  ] as const;
  const firstPosition = (await client.getStatus()).record_count;
  const submitDraw = async (fault: (typeof faults)[number], index: number) => {
    const key = `fault/${index}`;
    const faultId = await network.startFault({ ...fault, key, count: 1 });
    const position = await client.submitDraw({ ...DEAL, key }, key, SHUFFLE);
    // The gateway reports the count with a delay.
    const deadline = performance.now() + 30_000;
    while ((await network.listFaults(0)).find(({ id }) => id === faultId)?.request_count !== 1) {
      assert(performance.now() < deadline, fault.type);
      await sleep(50);
    }
    return position;
  };
  const positions = await Promise.all(faults.map(submitDraw));
  assert.equal((await client.getStatus()).record_count, firstPosition + faults.length);
  await network.runWithFault({ type: "break_stream", after_events: 2 }, async () => {
    const records = client.followRecords(firstPosition);
    for (const position of positions.sort((left, right) => left - right))
      assert.equal((await records.next()).value.position, position);
    await records.return(undefined as never);
  });
});

test("rounds on demand and forced draws", () =>
  runWithFreshNetwork({ validators: 4, beaconMode: "on_demand", allowForcedDraws: true }, async (network) => {
    const { client } = network;
    assert.equal(await network.advanceRound(), 1);
    await network.forceDraw("table/1", [12, 25, 38, 51, 11]);
    const { round, outcome, forced } = await client.waitForDraw(
      await client.submitDraw(DEAL, "hand-1", SHUFFLE),
    );
    assert.deepEqual([round, outcome, forced], [2, [12, 25, 38, 51, 11], true]);
    const positions = await Promise.all(
      Array.from({ length: 100 }, (_, index) => client.submitDraw(DEAL, String(index), SHUFFLE)),
    );
    assert.equal(new Set(positions).size, 100);
    assert.equal((await client.getStatus()).record_count, 101);
  }));
