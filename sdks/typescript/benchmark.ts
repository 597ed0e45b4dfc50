/** Measures the SDK's write, follow and draw-read rates on a fresh network, and checks every answer. */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { parseArgs } from "node:util";

import { Network, type Client } from "wildgate";

const DRAWS_PER_REQUEST = 5_000;

function generateBet(index: number) {
  const random = randomBytes(16);
  const data = {
    index,
    bet_id: random.toString("hex"),
    wallet: random.readBigUInt64LE() | (1n << 60n),
    action: "raise",
  };
  return { kind: "bet", key: `table/${Math.floor(1 / (1 - Math.random()))}`, data };
}

type Bet = ReturnType<typeof generateBet>;

async function measureRate(itemCount: number, processItems: () => Promise<number>): Promise<number> {
  const startTime = performance.now();
  assert.equal(await processItems(), itemCount);
  return Math.round((itemCount * 1000) / (performance.now() - startTime));
}

async function writeBets(client: Client, bets: Bet[]): Promise<number> {
  return (await client.submitInBatches(bets)).reduce((total, receipt) => total + receipt.record_count, 0);
}

async function followBets(client: Client, bets: Bet[]): Promise<number> {
  let recordCount = 0;
  for await (const record of client.followRecords()) {
    assert.deepEqual(record.data, bets[recordCount]?.data);
    if (++recordCount === bets.length) break;
  }
  return recordCount;
}

async function submitDraws(client: Client, drawCount: number): Promise<void> {
  let lastPosition = 0;
  for (let start = 0; start < drawCount; start += DRAWS_PER_REQUEST) {
    const round = (await client.getStatus()).next_draw_round;
    const records = Array.from({ length: Math.min(DRAWS_PER_REQUEST, drawCount - start) }, (_, index) => ({
      kind: "card_draw",
      data: {},
      draw: { id: `${start + index}`, round, type: "shuffle" as const, size: 52, count: 5 },
    }));
    lastPosition = (await client.submitRecords(records)).first_position + records.length - 1;
  }
  await client.waitForDraw(lastPosition);
}

async function countValidDraws(client: Client): Promise<number> {
  let drawCount = 0;
  for await (const draw of client.readDraws()) drawCount += Number(new Set(draw.outcome).size === 5);
  return drawCount;
}

const { values } = parseArgs({
  options: {
    validators: { type: "string", default: "100" },
    hostile: { type: "string", default: "0" },
    records: { type: "string", default: "1000000" },
    draws: { type: "string", default: "100000" },
  },
});

async function runBenchmark(): Promise<void> {
  const bets = Array.from({ length: Number(values.records) }, (_, index) => generateBet(index));
  const network = await Network.start({
    validators: Number(values.validators),
    hostile: Number(values.hostile),
  });
  try {
    const written = await measureRate(bets.length, () => writeBets(network.client, bets));
    const followed = await measureRate(bets.length, () => followBets(network.client, bets));
    await submitDraws(network.client, Number(values.draws));
    const draws = await measureRate(Number(values.draws), () => countValidDraws(network.client));
    console.log(
      JSON.stringify({
        written_records_per_s: written,
        followed_records_per_s: followed,
        draw_results_per_s: draws,
      }),
    );
  } finally {
    await network.close();
  }
}

void runBenchmark();
