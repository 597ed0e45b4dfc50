/** Short tests that share one network. None injects a fault: the scenario of `wildgate run` does. */

import { afterAll, describe, test as baseTest, vi } from "vitest";
import { Network, TestTracker } from "wildgate";

import { createTable } from "./defects.js";
import { type Bet, computePayouts, type Table } from "./table.js";

const network = await Network.attachOrStart({ validators: 7, beaconMode: "on_demand" });
afterAll(network.close);
// Node.js compiles `fetch` at its first call, which must not count toward the first tests' timeouts.
await (await fetch(`${network.readDescriptor().gateway_url}/readyz`)).text();

const test = baseTest.extend<{ key: string; table: Table }>({
  // Each test has its own record key, and a failed one prints the faults and findings of its requests.
  key: async ({ task }, use) => {
    const tracker = new TestTracker(network, task.fullTestName);
    await use(tracker.key);
    const diagnostics = await tracker.finishTest(task.result?.state === "fail");
    if (diagnostics) console.error(`${task.fullTestName}: ${diagnostics}`);
  },
  table: async ({ key }, use) => {
    const controller = new AbortController();
    await use(createTable(network.readDescriptor().gateway_url, key, controller.signal, process.env.DEFECT));
    controller.abort();
  },
});

const EVEN_NUMBERS = Array.from({ length: 18 }, (_, index) => 2 * index + 2);
const ANA = { player: "Ana", numbers: [17], stakeCents: 100 };
const BEN = { player: "Ben", numbers: EVEN_NUMBERS, stakeCents: 500 };
const CLEO = { player: "Cleo", numbers: [35, 36], stakeCents: 50 };
const ZOE = { player: "Zoë", numbers: [0, 1, 2, 3], stakeCents: 250 };
const BET_LISTS: [string, Bet[]][] = [
  ["two players", [ANA, BEN]],
  ["three players", [ZOE, ANA, BEN]],
  ["one player's two bets", [BEN, { ...BEN, numbers: [0] }]],
  ["two equal bets", [ZOE, ZOE]],
];

async function placeBets(table: Table, bets: Bet[]): Promise<void> {
  for (const bet of bets) await table.placeBet(bet);
}

/** What the log has, by the SDK. */
async function readLog(key: string, kind?: string): Promise<unknown[]> {
  const values = [];
  for await (const record of network.client.readRecords(0, { key, kind })) values.push(record.data);
  return values;
}

/** Runs `play`, and returns the live display once it has `lastLine`. */
async function watchActivity(
  table: Table,
  lastLine: string,
  play: () => Promise<unknown>,
): Promise<string[]> {
  const lines: string[] = [];
  // The default of 1 s would end the wait before the test's own timeout.
  const waitForLines = () => vi.waitUntil(() => lines.includes(lastLine), { interval: 10, timeout: 5_000 });
  await Promise.race([table.showActivity(lines), play().then(waitForLines)]);
  return lines;
}

describe.for(BET_LISTS)("with %s", ([, bets]) => {
  test("each bet is saved once", async ({ table, key, expect }) => {
    await placeBets(table, bets);
    expect(await readLog(key)).toEqual(bets);
  });

  test("the table lists its bets", async ({ table, expect }) => {
    await placeBets(table, bets);
    expect(await table.listBets()).toEqual(bets);
  });

  test("the display shows each bet once", async ({ table, expect }) => {
    const lines = await watchActivity(table, "bet by Cleo", () => placeBets(table, [...bets, CLEO]));
    expect(lines).toEqual([...bets, CLEO].map(({ player }) => `bet by ${player}`));
  });

  test("the spin pays the bets", async ({ table, expect }) => {
    await Promise.all(bets.map((bet) => table.placeBet(bet)));
    const { number, betCount, payoutsCents } = await table.spinWheel();
    expect(betCount).toBe(bets.length);
    expect(payoutsCents).toEqual(computePayouts(bets, number));
  });
});

test("a bet that is still being saved takes part in the spin", async ({ table, expect }) => {
  // `app-suite` delays a key's first write for about 1 s, so the spin starts after the bet's first response.
  const gateway = table["gateway"] as unknown as { sendRequest(): Promise<unknown> };
  const responses = vi.spyOn(gateway, "sendRequest").mock;
  const receipt = table.placeBet(ANA);
  await responses.results[0]!.value;
  const [, settlement] = await Promise.all([receipt, table.spinWheel()]);
  expect(settlement.betCount).toBe(1);
});

test("a bet after the spin has started is refused", async ({ table, key, expect }) => {
  await Promise.all([table.spinWheel(), expect(table.placeBet(ANA)).rejects.toThrow("no further bets")]);
  expect(await readLog(key, "bet")).toEqual([]);
});

test("a bet without a stake is refused", async ({ table, key, expect }) => {
  await expect(table.placeBet({ ...ANA, stakeCents: 0 })).rejects.toThrow("stakeCents is 0");
  await table.placeBet(BEN);
  expect(await readLog(key)).toEqual([BEN]);
});

test("a new table has no bets", async ({ table, expect }) => {
  expect(await table.listBets()).toEqual([]);
});

test("the settlement is saved once", async ({ table, key, expect }) => {
  const settlement = await table.spinWheel();
  expect(await readLog(key, "settlement")).toEqual([settlement]);
});

test("the settlement follows the table's only draw", async ({ table, key, expect }) => {
  const { number, needsReview } = await table.spinWheel();
  const draws = [];
  for await (const { outcome, late } of network.client.readDraws(0, { key })) draws.push({ outcome, late });
  expect(draws).toEqual([{ outcome: [number], late: needsReview }]);
});

test("the display shows the spin and its settlement", async ({ table, expect }) => {
  expect(await watchActivity(table, "settlement", () => table.spinWheel())).toEqual(["spin", "settlement"]);
});

test("a display that starts late shows the earlier bets", async ({ table, expect }) => {
  await placeBets(table, [ANA, ZOE]);
  expect(await watchActivity(table, "bet by Zoë", async () => {})).toEqual(["bet by Ana", "bet by Zoë"]);
});
