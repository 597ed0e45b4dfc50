/** Regenerates docs/dashboard.png from a loaded hostile network: `npx tsx tests/dashboard/screenshot.ts`. */

import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import { Network } from "wildgate";

import { launchBrowser } from "./browser.js";

const DURATION_MS = 64_000;
const REQUEST_INTERVAL_MS = 25;
const RECORDS_PER_REQUEST = 500;

const network = await Network.start({ scenario: "hostile", seed: 7 });
const browser = await launchBrowser();
const page = await browser.newPage({ viewport: { width: 1440, height: 1080 } });
await page.goto(network.readDescriptor().dashboard_url);
const writes = [];
const startTime = performance.now();
for (let sendTime = 0; sendTime < DURATION_MS; sendTime += REQUEST_INTERVAL_MS) {
  await sleep(Math.max(0, startTime + sendTime - performance.now()));
  const createBet = () => ({ kind: "bet", key: "table/7", data: { bet_id: randomUUID() } });
  writes.push(network.client.submitRecords(Array.from({ length: RECORDS_PER_REQUEST }, createBet)));
}
await page.screenshot({ path: process.argv[2] ?? "docs/dashboard.png" });
await Promise.all(writes);
await browser.close();
await network.close();
