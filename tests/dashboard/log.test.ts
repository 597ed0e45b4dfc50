/** The dashboard's log browser, on a real network. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";

import { Network } from "wildgate";

import { assertLayoutFits, clickButton, launchBrowser, openPage } from "./browser.js";
import { printLogsOnFailure } from "../../sdks/typescript/test/failure-logs.js";

const network = await Network.start({
  scenario: fileURLToPath(new URL("forced-draws.toml", import.meta.url)),
});
printLogsOnFailure(() => network.dataDir);
const { client } = network;
const descriptor = network.readDescriptor();
const browser = await launchBrowser();
after(() => browser.close().finally(network.close));

const { page, errors } = await openPage(browser, descriptor.dashboard_url);
const rows = page.locator("#log-rows tr");

async function postRecords(recordsText: string): Promise<{ first_position: number; height: number }> {
  const request = {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: `{"records": [${recordsText}]}`,
  };
  const response = await fetch(`${descriptor.gateway_url}/v1/records`, request);
  assert(response.ok, await response.clone().text());
  return (await response.json()) as { first_position: number; height: number };
}

async function waitForRow(position: "first" | "last", hasText: string): Promise<void> {
  await rows[position]().filter({ hasText }).waitFor();
}

function readDetail(name: string): Promise<string | null> {
  return page.locator(`#details dt:text-is("${name}") + dd`).textContent();
}

async function submitSearch(fields: Record<string, string>): Promise<void> {
  for (const name of ["from", "key", "kind"]) await page.locator(`#log-${name}`).fill(fields[name] ?? "");
  await clickButton(page, "Find");
}

test("record text stays text, exactly as it was saved", async () => {
  const markup = "<img src=x onerror=document.title='injected'>";
  const data = `{"stake":25.50,"7":1e3,"wallet":9223372036854775807,"name":"\\u00e9 ${markup}"}`;
  await postRecords(`{"kind": "<b>bet</b>", "key": "${markup}", "data": ${data}}`);
  await clickButton(page, "Records");
  await waitForRow("last", "wallet");
  assert.deepEqual((await rows.last().locator("td").allTextContents()).slice(2, 5), [
    "<b>bet</b>",
    markup,
    data,
  ]);
  assert.equal(await page.locator("#log-rows :is(img, b)").count(), 0);
  assert.equal(await page.title(), "Wildgate");
});

test("a long record is marked as cut, and the keyboard opens all of it and its height", async () => {
  const data = `"${"x".repeat(5_000)}-end"`;
  const receipt = await postRecords(
    `{"kind": "hand_history", "key": "${"table/7/".repeat(9)}", "data": ${data}}`,
  );
  await waitForRow("last", "4,846 more characters");
  await assertLayoutFits(page);
  await page.locator("#log-previous").focus();
  while (
    (await page.locator(":focus").getAttribute("aria-label")) !== `Show record ${receipt.first_position}`
  )
    await page.keyboard.press("Tab");
  await page.keyboard.press("Enter");
  assert.equal(await readDetail("Data"), data);
  await assertLayoutFits(page);
  await page.keyboard.press("Tab");
  await page.keyboard.press("Enter");
  const response = await fetch(`${descriptor.gateway_url}/v1/heights?from=${receipt.height}&limit=1`);
  const { heights } = (await response.json()) as { heights: { hash: string }[] };
  assert.equal(await readDetail("Hash"), heights[0]?.hash);
  await page.keyboard.press("Escape");
  await clickButton(page, "Heights");
  await waitForRow("last", "…");
  await assertLayoutFits(page);
});

test("records are paged by position, and found by key and kind", async () => {
  const createBet = (_: unknown, index: number) => ({
    kind: index === 2_400 ? "payout" : "bet",
    key: index % 200 === 0 ? "table/ü&1" : "table/2",
    data: `bet-${index}`,
  });
  const receipt = await client.submitRecords(Array.from({ length: 2_500 }, createBet));
  await clickButton(page, "Records");
  await submitSearch({ from: `${receipt.first_position}` });
  await waitForRow("first", '"bet-0"');
  await clickButton(page, "Next");
  await waitForRow("first", '"bet-10"');
  await clickButton(page, "Previous");
  await waitForRow("first", '"bet-0"');

  await submitSearch({ from: "0", key: "table/ü&1" });
  await waitForRow("last", '"bet-1800"');
  await clickButton(page, "Next");
  await waitForRow("last", '"bet-2400"');
  assert.equal(await rows.count(), 3);
  await submitSearch({ key: "table/ü&1", kind: "payout" });
  await waitForRow("first", '"bet-2400"');
  await submitSearch({ key: "table/3" });
  await page.getByText("No matching records").waitFor();
});

test("a search after paging covers the whole log, and starts at the newest match", async () => {
  const createBet = (_: unknown, index: number) => ({
    kind: "bet",
    key: `seat/${index % 4}`,
    data: `n${index}`,
  });
  await client.submitRecords(Array.from({ length: 400 }, createBet));
  await client.submitRecords(Array.from({ length: 300 }, () => ({ kind: "bet", data: "later" })));
  for (const [tab, text] of [
    ["Records", "later"],
    ["Heights", "…"],
  ] as const) {
    await clickButton(page, tab);
    await waitForRow("last", text);
    await clickButton(page, "Previous");
    await clickButton(page, "Next");
    await page.locator("#log-key").fill("seat/1");
    await clickButton(page, "Find");
    await waitForRow("last", '"n397"');
    await waitForRow("first", '"n361"');
  }
  await clickButton(page, "Previous");
  await waitForRow("first", '"n321"');
  await clickButton(page, "Next");
  await waitForRow("first", '"n361"');
  await clickButton(page, "Find");
  await client.submitRecords([{ kind: "bet", key: "seat/1", data: "newest" }]);
  await waitForRow("last", '"newest"');
  await waitForRow("first", '"n365"');
});

test("an open dialog follows its draw, and a gateway's error is a sentence", async () => {
  const position = await network.runWithFault({ type: "beacon_stall", operators: [0, 1, 2] }, async () => {
    const position = await client.submitDraw({ kind: "roll", data: {} }, "stalled", {
      type: "shuffle",
      size: 6,
      count: 1,
    });
    await clickButton(page, "Draws");
    await clickButton(page, `Show draw ${position}`);
    await page.locator("#details").getByRole("button", { name: "Show round" }).click();
    assert.match((await readDetail("Not available")) ?? "", /^[^{}"]*round[^{}"]*$/);
    await clickButton(page, "Close");
    await clickButton(page, `Show draw ${position}`);
    assert.equal(await readDetail("Status"), "pending");
    return position;
  });
  const { outcome } = await client.waitForDraw(position);
  await page.locator("#details").getByText(JSON.stringify(outcome)).waitFor();
  assert.equal(await readDetail("Status"), "ready");
  await clickButton(page, "Close");
});

test("the Draws tab follows new draws, and a draw leads to its parameters and its own round", async () => {
  const submitDraw = (id: string) =>
    client.submitDraw({ kind: "deal", data: {} }, id, { type: "shuffle", size: 52, count: 5 });
  const positions = await Promise.all(Array.from({ length: 45 }, (_, index) => submitDraw(`${index}`)));
  await client.submitRecords(Array.from({ length: 500 }, () => ({ kind: "bet", data: {} })));
  await clickButton(page, "Draws");
  const waitForLink = (position: number) =>
    page.getByRole("button", { name: `Show draw ${position}`, exact: true }).waitFor();
  await waitForLink(Math.max(...positions));
  const draw = await client.waitForDraw(await submitDraw("last"));
  await waitForRow("last", JSON.stringify(draw.outcome));
  assert.equal(await rows.count(), 10);

  await clickButton(page, `Show draw ${draw.position}`);
  assert.match((await readDetail("Parameters")) ?? "", /"size":\s*52/);
  await page
    .locator("#details")
    .getByRole("button", { name: `Show round ${draw.round}` })
    .click();
  const response = await fetch(`${descriptor.gateway_url}/drand/public/${draw.round}`);
  assert.equal(await readDetail("Value"), ((await response.json()) as { randomness: string }).randomness);
  await clickButton(page, "Close");
  await clickButton(page, "Previous");
  await waitForLink(positions.sort((a, b) => a - b).at(-10) ?? -1);
  assert.equal(await rows.count(), 10);
});

test("a draw's row becomes ready while the keyboard's focus pauses the table", async () => {
  const position = await network.runWithFault({ type: "beacon_stall", operators: [0, 1, 2] }, async () => {
    const position = await client.submitDraw({ kind: "deal", data: {} }, "escape", {
      type: "shuffle",
      size: 52,
      count: 5,
    });
    await clickButton(page, "Draws");
    await page.getByRole("button", { name: `Show draw ${position}`, exact: true }).press("Enter");
    await page.keyboard.press("Escape");
    await page.getByText("Paused while you select a row.").waitFor();
    await waitForRow("last", "pending");
    return position;
  });
  await waitForRow("last", JSON.stringify((await client.waitForDraw(position)).outcome));
  assert.equal(await page.locator(":focus").getAttribute("aria-label"), `Show draw ${position}`);
});

test("a forced draw is marked", async () => {
  const response = await fetch(`${descriptor.control_url}/v1/forced-draws`, {
    method: "POST",
    headers: { authorization: `Bearer ${descriptor.control_token}`, "content-type": "application/json" },
    body: JSON.stringify({ key: "table/9", outcome: [6] }),
  });
  assert(response.ok, await response.text());
  const position = await client.submitDraw({ kind: "roll", key: "table/9", data: {} }, "1", {
    type: "shuffle",
    size: 8,
    count: 1,
  });
  await clickButton(page, "Draws");
  // The draw is late if its commit takes until its round is due.
  const { late } = await client.waitForDraw(position);
  await waitForRow("last", late ? "ready, late, forced[6]" : "ready, forced[6]");
});

test("an unreadable log says why in a sentence", async () => {
  await network.runWithFault({ type: "gateway_crash", gateways: [0] }, () =>
    page.getByText("The log cannot be read: no gateway is running.", { exact: true }).waitFor(),
  );
  assert.deepEqual(errors, []);
});

test("the table keeps repeated spaces", async () => {
  await client.submitRecords([{ kind: "bet", key: "a  b", data: "c   d" }]);
  await page.reload();
  await submitSearch({ key: "a  b" });
  await waitForRow("last", "c d");
  assert.deepEqual(await rows.last().locator(".text").allInnerTexts(), ["bet", "a  b", '"c   d"']);
});
