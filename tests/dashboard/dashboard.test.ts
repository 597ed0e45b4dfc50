/** The dashboard's nodes and fault controls, on a real network. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { after, test } from "node:test";

import { type Fault, Network } from "wildgate";

import {
  assertLayoutFits,
  clickButton,
  findFigure,
  findLaneTitles,
  launchBrowser,
  openPage,
} from "./browser.js";
import { printLogsOnFailure } from "../../sdks/typescript/test/failure-logs.js";

const network = await Network.start({ validators: 10, hostile: 1, scenario: "beacon-outage" });
printLogsOnFailure(() => network.dataDir);
const { client } = network;
const descriptor = network.readDescriptor();
const browser = await launchBrowser();
after(() => browser.close().finally(network.close));

const { page, errors: pageErrors, requestedOrigins } = await openPage(browser, descriptor.dashboard_url);
const hostileIndex = descriptor.validators.findIndex(({ behaviors }) => behaviors.length > 0);
const honestIndex = descriptor.validators.findIndex(({ behaviors }) => behaviors.length === 0);
const faultRows = page.locator("#fault-list tr");

async function waitUntilIdle(): Promise<void> {
  await page.locator("#fault-controls:not([aria-busy=true])").waitFor();
}

async function fillForm(type: string, fields: Record<string, string>): Promise<void> {
  await waitUntilIdle();
  await page.locator("#fault-type").selectOption(type);
  for (const [name, value] of Object.entries(fields)) await page.locator(`[name=${name}]`).fill(value);
}

async function injectFault(type: string, fields: Record<string, string>): Promise<void> {
  await fillForm(type, fields);
  await clickButton(page, "Inject fault");
  await waitUntilIdle();
}

async function healFault(hasText: string): Promise<void> {
  await faultRows.filter({ hasText }).getByRole("button").click();
  await waitUntilIdle();
}

function findValidator(index: number, selector = "") {
  return page.locator(`.validator[value="${index}"]${selector}`);
}

test("the page shows every validator, the leader, the operators and the plots", async () => {
  await page.locator(".validator.leader").waitFor();
  assert.equal(await page.locator(".validator").count(), 10);
  assert.deepEqual(await page.locator(".validator.hostile").allTextContents(), [`${hostileIndex}`]);
  assert.equal(await page.locator(".service", { hasText: "Operator" }).count(), 3);
  await client.submitRecords([{ kind: "bet", data: {} }]);
  await page.locator(".chart path[data-series=p99][d^=M]").waitFor({ state: "attached" });
  await page.getByRole("status").getByText("live").waitFor();
});

test("the list shows every fault with its time left, and the chart ends at the present", async () => {
  const faultIds = [];
  for (let index = 0; index < 16; index++)
    faultIds.push(
      await network.startFault({
        type: "beacon_drift",
        operators: [0],
        offset: `${index + 1}ms`,
        duration: "10m",
      }),
    );
  const rows = faultRows.filter({ hasText: /beacon_drift.*[56]\d\d s left/ });
  await rows.nth(15).waitFor();
  assert(
    await page
      .locator("#fault-list")
      .evaluate((list) => list.closest("fieldset")!.scrollHeight <= list.closest("fieldset")!.offsetHeight),
  );
  await faultRows.filter({ hasText: /beacon_stall.*in \d+ s\s*scheduled/ }).waitFor();
  const title = await findLaneTitles(page, "beacon_drift").last().textContent();
  const upTimeS = Number(/up (\d+) s/.exec(await page.locator("#network").innerText())?.[1]);
  assert(Number(/ to ([\d.]+) s/.exec(title ?? "")?.[1]) <= upTimeS + 1, `${title} at ${upTimeS} s`);
  await assertLayoutFits(page);
  for (const faultId of faultIds) await network.endFault(faultId);
});

test("the grid is one tab stop, and the arrow keys select a validator whose behavior is explained", async () => {
  await findValidator(0).focus();
  for (let index = 0; index < hostileIndex; index++) await page.keyboard.press("ArrowRight");
  assert.match(
    await page.locator("#validator-detail").innerText(),
    new RegExp(`Validator ${hostileIndex}: hostile[^]*\\(actions: \\d+\\): \\w+`),
  );
  assert.equal(await page.locator(".validator:not([tabindex='-1'])").count(), 1);
  await page.keyboard.press("Tab");
  assert.equal(await page.locator(":focus").textContent(), "Heal all");
});

test("each kind of fault has its own color and mark, and leaves a hostile validator marked", async () => {
  const appearances = [];
  for (const [type, state] of [
    ["pause", "paused"],
    ["partition", "partitioned"],
    ["delay", "delayed"],
    ["crash", "down"],
  ] as const) {
    await injectFault(type, { validators: `${hostileIndex}` });
    const appearance = await findValidator(hostileIndex, `[data-state=${state}]`).evaluate((cell) => ({
      color: getComputedStyle(cell).color,
      mark: getComputedStyle(cell, "::after").content,
      corner: getComputedStyle(cell).backgroundImage,
    }));
    assert.match(appearance.corner, /gradient/);
    appearances.push(appearance.color, appearance.mark);
    await healFault(`${type} `);
  }
  assert.equal(new Set(appearances).size, 8, appearances.join());
  assert.equal(
    await findValidator(honestIndex).evaluate((cell) => getComputedStyle(cell).backgroundImage),
    "none",
  );
});

test("a validator that cannot recover its voting state is not shown as ready", async () => {
  await network.runWithFault({ type: "partition", validators: [honestIndex] }, async () => {
    await network.runWithFault({ type: "crash", validators: [honestIndex], disk: "wipe" }, () =>
      findValidator(honestIndex, "[data-state=down]").waitFor(),
    );
    await findValidator(honestIndex, "[aria-label*=recovering]").waitFor();
    await findLaneTitles(page, "restarts").last().waitFor({ state: "attached" });
  });
  await findValidator(honestIndex, "[data-state=ready]").waitFor();
});

test("a double click injects one fault and heals one fault", async () => {
  for (const delay of ["11ms", "12ms"]) {
    await fillForm("beacon_delay", { delay });
    // A pointer would miss the button if a refresh of the panels above moved it between the press and the release.
    await page.getByRole("button", { name: "Inject fault" }).evaluate(async (button: HTMLElement) => {
      button.click();
      await new Promise((resolve) => setTimeout(resolve, 100));
      button.click();
    });
  }
  await waitUntilIdle();
  const rows = faultRows.filter({ hasText: "beacon_delay" });
  assert.equal(await rows.count(), 2);
  await rows.first().getByRole("button").dblclick({ delay: 100 });
  await waitUntilIdle();
  assert.match((await rows.allInnerTexts()).join(), /^beacon_delay \(11ms\)[^]*until healed\s*Heal$/);
  await healFault("beacon_delay");
});

test("a fault that ends or starts under the pointer moves no other row", async () => {
  const startDelay = (delay: string) => network.startFault({ type: "beacon_delay", operators: [0], delay });
  const [olderId, newerId] = [await startDelay("21ms"), await startDelay("22ms")];
  const row = faultRows.filter({ hasText: "(22ms)" });
  await page.mouse.move(0, 0);
  await faultRows.first().filter({ hasText: "(22ms)" }).waitFor();
  await row.getByRole("button").hover();
  await network.endFault(newerId);
  const newestId = await startDelay("23ms");
  await faultRows.filter({ hasText: "(23ms)" }).waitFor();
  assert.match(await page.locator("#fault-list tr:hover").innerText(), /\(22ms\)[^]*ended/);
  await page.mouse.down();
  await page.mouse.up();
  await page.mouse.move(0, 0);
  await row.waitFor({ state: "detached" });
  const delays = (await network.listFaults()).filter(({ fault }) => fault.type === "beacon_delay");
  assert.deepEqual(
    delays.map(({ id }) => id),
    [olderId, newestId],
  );
  for (const { id } of delays) await network.endFault(id);
});

test("a fault's row shows every field that changes its effect", async () => {
  const validators = [hostileIndex];
  for (const [fault, text] of [
    [{ type: "delay", validators, delay: "0s", jitter: "5ms" }, "delay (jitter 5ms)"],
    [{ type: "beacon_delay", operators: [0], delay: "2ms", jitter: "5ms" }, "beacon_delay (2ms, jitter 5ms)"],
    [{ type: "partition", validators, one_way: true }, "partition (one_way)"],
    [{ type: "hostile", validators, behaviors: ["censor"], censored_key: "t/1" }, 'censored_key "t/1"'],
    [{ type: "beacon_drift", operators: [0], drift_ms_per_s: 2 }, "beacon_drift (drift 2 ms/s)"],
    [{ type: "beacon_stall", operators: [0], release_backlog: false }, "beacon_stall (no backlog)"],
    [{ type: "beacon_equivocation", operators: [0], colluding: true }, "beacon_equivocation (colluding)"],
  ] satisfies [Fault, string][])
    await network.runWithFault(fault, () => faultRows.filter({ hasText: text }).waitFor());
});

test("the form's errors name no Rust type", async () => {
  for (const [type, name, value, expected] of [
    ["refuse_write", "status", "-1", "an integer from 0 to 65535"],
    ["refuse_write", "probability", "half", "a number"],
    ["refuse_write", "count", "1.5", "an integer of at least 0"],
    ["pause", "validators", "70000", "an integer from 0 to 65535"],
  ] as const) {
    await injectFault(type, { [name]: value });
    assert.match(await page.getByRole("alert").innerText(), new RegExp(`^${name}.*expected ${expected}$`));
  }
});

test("the status stays in view at the end of the page", async () => {
  await page.setViewportSize({ width: 1280, height: 720 });
  await page.evaluate(() => scrollTo(0, document.body.scrollHeight));
  const isOnTop = await page.locator("#health").evaluate((status) => {
    const { x, y, height } = status.getBoundingClientRect();
    return scrollY > 0 && document.elementFromPoint(x + height, y + height / 2) === status;
  });
  assert(isOnTop);
});

test("the form takes every spelling of a selector, and a refusal is a sentence", async () => {
  const cases = {
    "0-2": "0, 1, 2",
    "7, 3-4": "3, 4, 7",
    "1 2": "1, 2",
    "5": "5",
    "count 1": "\\d",
    all: "0, .*, 9",
  };
  for (const [validators, targets] of Object.entries(cases)) {
    await injectFault("delay", { validators, delay: "1ms" });
    assert.match(
      await faultRows.filter({ hasText: "delay (1ms)" }).locator("td").first().innerText(),
      new RegExp(`validators? ${targets}$`),
    );
    await healFault("delay (1ms)");
  }
  await injectFault("beacon_delay", { operators: "all", duration: "1s" });
  assert(await page.getByRole("alert").isHidden());
  await injectFault("pause", { validators: "99" });
  assert.match(await page.getByRole("alert").innerText(), /index 99/);
  await injectFault("pause", { validators: "some" });
  assert.match(await page.getByRole("alert").innerText(), /^validators: invalid selector "some".*`$/);
});

test("a stalled beacon shows as missing, and Heal all asks before it ends hostility and the schedule", async () => {
  await injectFault("beacon_stall", {});
  await page.locator(".service", { hasText: "Operator 2stall" }).waitFor();
  await findFigure(page, "Beacon").getByText("missing").waitFor();
  const messages: string[] = [];
  for (const answer of ["dismiss", "accept"] as const) {
    assert.equal(await page.locator(".validator.hostile").count(), 1);
    page.once("dialog", (dialog) => void (messages.push(dialog.message()) && dialog[answer]()));
    await clickButton(page, "Heal all");
    await waitUntilIdle();
  }
  assert.match(messages[0] ?? "", /makes 1 hostile validator honest and cancels 1 scheduled fault/);
  await page.locator(".validator.hostile").waitFor({ state: "detached" });
  await page.locator(".service", { hasText: "Operator 2ready" }).waitFor();
});

test("the form's defaults are valid for every type of fault", async () => {
  const types = await page.locator("#fault-type option").allTextContents();
  assert(types.includes("lose_response"), types.join());
  for (const type of types) {
    await fillForm(type, type === "hostile" ? { validators: `${hostileIndex}` } : {});
    if (type === "hostile") await page.getByRole("checkbox", { name: "censor" }).check();
    if (type === "lose_response") await page.locator("[name=mode]").selectOption("504");
    if (type === "refuse_write") await page.locator("[name=status]").fill("503");
    const [response] = await Promise.all([
      page.waitForResponse("**/v1/faults"),
      clickButton(page, "Inject fault"),
    ]);
    assert(response.ok(), `${type}: ${await response.text()}`);
    await network.healFaults();
    await client.submitRecords([{ kind: "bet", data: type }]);
  }
});

test("a fault lists the requests that it selected, also after its end", async () => {
  await injectFault("refuse_write", { key: "<b>*", count: "1" });
  await client.submitRecords([{ kind: "bet", key: "<b>7</b>", data: 1 }], { idempotencyKey: "bet-7" });
  await page.mouse.move(0, 0);
  const row = faultRows.filter({ hasText: "refuse_write" }).filter({ hasText: "ended" });
  await row.getByText("1 request").click();
  await network.reportTest("pays out", ["<b>7</b>"], 60_000);
  await row.getByText('kind "bet", key "<b>7</b>", idempotency_key "bet-7", test "pays out"').waitFor();
});

test("the form keeps the spaces of a key, and ignores those around a duration", async () => {
  for (const key of ["a  b ", " "]) {
    const [request] = await Promise.all([
      page.waitForRequest("**/v1/faults"),
      injectFault("refuse_write", { key, duration: " 1m " }),
    ]);
    await network.healFaults();
    assert.deepEqual(request.postDataJSON(), { type: "refuse_write", key, duration: "1m" });
  }
});

test("a fault says that it lists only its first requests", async () => {
  await injectFault("refuse_read", { key: "many", count: "130" });
  for (let index = 0; index < 130; index++)
    await (await fetch(`${descriptor.gateway_url}/v1/records?key=many`)).text();
  const row = faultRows.filter({ hasText: "130 requests", has: page.locator("li:nth-child(100)") });
  assert.match((await row.textContent()) ?? "", /Only the first 100 are listed/);
});

test("the page has no errors and loads nothing from another origin", () => {
  assert.deepEqual(pageErrors, []);
  assert.deepEqual([...requestedOrigins], [descriptor.control_url]);
});

test("without the token, the page says where to get it and the data routes refuse", async () => {
  const otherPage = await browser.newPage();
  await otherPage.goto(descriptor.control_url);
  await otherPage.getByRole("status").getByText("wildgate status").waitFor();
  assert.equal((await fetch(`${descriptor.control_url}/dashboard/state`)).status, 401);
});

test("a page of another origin can neither write a record nor inject a fault", async (context) => {
  const server = createServer((_, response) => response.end("another site")).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const otherPage = await browser.newPage();
  await otherPage.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  const { record_count: recordCount } = await client.getStatus();
  const requests = [
    [`${descriptor.gateway_url}/v1/records`, '{"records": [{"kind": "bet", "data": {}}]}'],
    [`${descriptor.control_url}/v1/faults`, '{"type": "crash", "validators": "all"}'],
  ] as const;
  for (const [url, body] of requests) {
    await otherPage.evaluate(([url, body]) => fetch(url, { method: "POST", mode: "no-cors", body }), [
      url,
      body,
    ] as const);
  }
  assert.equal((await client.submitRecords([{ kind: "bet", data: {} }])).first_position, recordCount);
});
