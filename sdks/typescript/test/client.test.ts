import assert from "node:assert/strict";
import { after, test } from "node:test";

import { Client, Network, TimeoutError, UnknownOutcomeError } from "wildgate";
import { printLogsOnFailure } from "./failure-logs.js";

const BET = { kind: "bet", key: "table/1", data: { amount: 5 } };
const network = await Network.start({ validators: 4 });
printLogsOnFailure(() => network.dataDir);
const { client } = network;
after(() => network.auditLog().finally(network.close));

async function collectItems<T>(items: AsyncIterable<T>, limit = Infinity): Promise<T[]> {
  const collected = [];
  for await (const item of items) if (collected.push(item) === limit) break;
  return collected;
}

test("64-bit integers and text survive", async () => {
  const data = {
    integers: [2n ** 64n - 1n, -(2n ** 63n), 2n ** 53n + 1n, 7],
    text: 'é🂡\n\ndata: "x"',
    float: 1e30,
    long: -(7n ** 20_000n),
    object: { isLosslessNumber: true, ["__proto__"]: "\ud800" },
  };
  const position = (await client.submitRecords([{ kind: "bet", data }])).first_position;
  for (const records of [client.readRecords(position), client.followRecords(position)]) {
    assert.deepEqual((await collectItems(records, 1))[0]?.data, data);
  }
});

test("a repeated key gives the same receipt and refuses other records", async () => {
  const options = { idempotencyKey: "café 🂡 à" };
  assert.deepEqual(await client.submitRecords([BET], options), await client.submitRecords([BET], options));
  await assert.rejects(client.submitRecords([BET, BET], options), {
    name: "ApiError",
    status: 422,
    message: /café 🂡 à/,
  });
});

test("invalid input is refused without retries", async () => {
  await assert.rejects(client.submitRecords([{ kind: "", data: {} }]), /HTTP 400.*kind/);
  await assert.rejects(client.submitRecords([BET], { idempotencyKey: "a\nb" }), TypeError);
});

test("input above the request limit is saved in order", async () => {
  const records = Array.from({ length: 20_000 }, (_, index) => ({
    kind: "bet",
    data: [index, "x".repeat(1000)],
  }));
  const receipts = await client.submitInBatches(records);
  const saved = await collectItems(client.readRecords(receipts[0]?.first_position));
  assert.deepEqual(
    saved.map(({ kind, data }) => ({ kind, data })),
    records,
  );
});

test("writing and following continue across gateway crashes", async () => {
  const firstPosition = (await client.getStatus()).record_count;
  const expected = Array.from({ length: 60 }, (_, index) => index);
  const writeRecords = async () => {
    for (const index of expected) {
      const receipt = client.submitRecords([{ kind: "bet", data: index }]);
      if (index % 25 === 5)
        await network.startFault({ type: "gateway_crash", gateways: [0], duration: "300ms" });
      assert.equal((await receipt).first_position, firstPosition + index);
    }
  };
  const [followed] = await Promise.all([
    collectItems(client.followRecords(firstPosition), expected.length),
    writeRecords(),
  ]);
  assert.deepEqual(
    followed.map((record) => record.data),
    expected,
  );
});

test("a signal ends a follower that waits for records", async () => {
  const records = client.followRecords((await client.getStatus()).record_count, {
    signal: AbortSignal.timeout(500),
  });
  await assert.rejects(records.next(), DOMException);
});

test("a write without a quorum has an unknown outcome and is saved once", async () => {
  const firstPosition = (await client.getStatus()).record_count;
  const shortTimeoutClient = new Client(network.readDescriptor().gateway_url, { timeoutMs: 1000 });
  const error = await network
    .runWithFault({ type: "pause", validators: [0, 1] }, () => shortTimeoutClient.submitRecords([BET]))
    .catch((error: unknown) => error);
  assert(error instanceof UnknownOutcomeError);
  await client.submitRecords([BET], { idempotencyKey: error.idempotencyKey });
  assert.equal((await collectItems(client.readRecords(firstPosition))).length, 1);
});

test("a draw is pending during a beacon stall and ready after it", async () => {
  const position = await network.runWithFault({ type: "beacon_stall", operators: [0, 1, 2] }, async () => {
    const position = await client.submitDraw(BET, "roll-1", {
      type: "integers",
      min: 2n ** 62n,
      max: 2n ** 62n + 5n,
      count: 8,
    });
    await assert.rejects(client.waitForDraw(position, { timeoutMs: 6000 }), TimeoutError);
    return position;
  });
  const draw = await client.waitForDraw(position);
  assert.equal(draw.outcome.filter((value) => value >= 2n ** 62n && value <= 2n ** 62n + 5n).length, 8);
  assert.deepEqual(await collectItems(client.readDraws(position)), [draw]);
});

test("heights cover every record", async () => {
  const receipt = await client.submitRecords([BET]);
  const heights = await collectItems(client.readHeights());
  assert.equal(
    heights.reduce((total, height) => total + height.record_count, 0),
    receipt.first_position + 1,
  );
});

test("filters select records and draws", async () => {
  const key = "table/é &kind=+%";
  const { first_position: firstPosition } = await client.submitRecords([BET, { ...BET, key }]);
  for (const drawKey of ["other", key])
    await client.submitDraw({ kind: "deal", key: drawKey, data: 1 }, drawKey, {
      type: "shuffle",
      size: 2,
      count: 1,
    });
  const listOffsets = async (items: AsyncIterable<{ position: number }>, limit?: number) =>
    (await collectItems(items, limit)).map(({ position }) => position - firstPosition);
  assert.deepEqual(await listOffsets(client.readRecords(0, { key })), [1, 3]);
  assert.deepEqual(await listOffsets(client.readDraws(0, { key })), [3]);
  assert.deepEqual(await listOffsets(client.followRecords(0, { key, kind: "deal" }), 1), [3]);
});
