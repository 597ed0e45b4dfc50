/** The SDK is a correct app under every fault that selects requests, and shows a test its own. */

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { type Client, Network, runWithDiagnostics, TestTracker } from "wildgate";
import { printLogsOnFailure } from "./failure-logs.js";

const network = await Network.start({ scenario: "app-suite", validators: 4 });
printLogsOnFailure(() => network.dataDir);
after(network.close);

async function collectItems<T>(items: AsyncIterable<T>, maxCount = Infinity): Promise<T[]> {
  const collected = [];
  for await (const item of items) if (collected.push(item) === maxCount) break;
  return collected;
}

test("app-suite loses and repeats nothing", async () => {
  const { client } = network;
  const bet = { kind: "bet", key: "a", data: "Zoë" };
  await client.submitRecords([bet, bet]);
  const position = await client.submitDraw({ ...bet, kind: "deal" }, "1", {
    type: "shuffle",
    size: 2,
    count: 1,
  });
  assert.ok((await client.waitForDraw(position)).late);
  await client.submitRecords([bet]);
  const records = await collectItems(client.readRecords(0, { key: "a" }));
  assert.deepEqual(
    records.map(({ kind, data }) => [kind, data]),
    [
      ["bet", "Zoë"],
      ["bet", "Zoë"],
      ["deal", "Zoë"],
      ["bet", "Zoë"],
    ],
  );
  assert.deepEqual(await collectItems(client.followRecords(0, { key: "a" }), 4), records);
  // The last three select later requests, which the seed chooses.
  assert.ok((await network.listFaults()).slice(0, -3).every((record) => record.request_count !== 0));
});

test("parallel tests each see their own requests, and are named", async () => {
  const submitBet = (client: Client, key: string) => client.submitRecords([{ kind: "bet", key, data: 1 }]);
  const failTest = (name: string) =>
    runWithDiagnostics(
      network,
      async ({ client }, key) => {
        await Promise.all([submitBet(client, `${key}/1`), submitBet(client, `wallet/${name}`)]);
        throw new Error("wrong payout");
      },
      { name },
    ).catch((error: Error) => error.message);
  const [first, second] = await Promise.all([failTest("first"), failTest("second")]);
  const { key } = new TestTracker(network, "first");
  assert.match(first, new RegExp(`refuse_write \\(429.*key "${key}/1"`));
  assert.match(first, /lose_response \(504.*key "wallet\/first".*saved at position/);
  assert.doesNotMatch(first, /second/);
  assert.doesNotMatch(second, /first/);
  const requests = (await network.listFaults()).flatMap((record) => record.selected_requests);
  const names = requests.filter((request) => request.key === "wallet/second").map((request) => request.test);
  assert.deepEqual(new Set(names), new Set(["second"]));
});
