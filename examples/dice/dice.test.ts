import assert from "node:assert/strict";
import { after, test } from "node:test";

import { Network, TimeoutError } from "wildgate";

import { settleBet, submitBet } from "./dice.js";

const network = await Network.attachOrStart({ validators: 7, hostile: 2 });
const { client } = network;
after(network.close);

test("a bet that is placed during a beacon outage is paid once after it", async () => {
  const bet = { id: "roll-1", wallet: 2n ** 63n - 1n, face: 4, stakeCents: 100 };
  const position = await network.runWithFault({ type: "beacon_stall", operators: [0, 1, 2] }, async () => {
    const position = await submitBet(client, bet);
    await assert.rejects(client.waitForDraw(position, { timeoutMs: 6000 }), TimeoutError);
    return position;
  });

  const payoutCents = await settleBet(client, bet, position);
  assert.equal(await settleBet(client, bet, position), payoutCents);

  const payouts = [];
  for await (const record of client.readRecords(position))
    if (record.kind === "payout") payouts.push(record.data);
  const { outcome, late } = await client.waitForDraw(position);
  const [face] = outcome;
  assert.deepEqual(payouts, [{ wallet: bet.wallet, face, payoutCents: late || face === 4 ? 600 : 0 }]);
});

test("the house forfeits a late roll", async () => {
  // No die shows this face.
  const bet = { id: "roll-2", wallet: 1n, face: 0, stakeCents: 100 };
  const position = await network.runWithFault({ type: "expire_round", mode: "late", count: 1 }, () =>
    submitBet(client, bet),
  );
  assert.equal(await settleBet(client, bet, position), 600);
});
