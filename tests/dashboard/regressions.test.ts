/** Bugs of the dashboard and of the HTML report, which journal/bugs describes. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { pathToFileURL } from "node:url";

import type { Page } from "playwright-core";
import { Network } from "wildgate";

import { clickButton, findFigure, findLaneTitles, launchBrowser, openPage } from "./browser.js";

const BINARY = process.env.WILDGATE_BINARY ?? "wildgate";
const BET = { kind: "bet", key: "table", data: "true value" };
/** Defines `post URL BODY` for a JSON request, and `write` for one attempt to save `BET`. `$0` is the binary. */
const PRELUDE = `post() { curl --silent --noproxy '*' --json "$2" "$1" --oauth2-bearer "$(field control_token)"; }
  field() { node -p "require('$WILDGATE_DATA_DIR/network.json').$1"; }
  write() { curl --silent --noproxy '*' --json '${JSON.stringify({ records: [BET] })}' "$WILDGATE_URL/v1/records"; }`;

const rootDirectory = await mkdtemp(join(tmpdir(), "wildgate-page-regressions-"));
const browser = await launchBrowser();
after(() => browser.close().finally(() => rm(rootDirectory, { recursive: true })));

async function writeScenario(text: string): Promise<string> {
  const path = join(await mkdtemp(join(rootDirectory, "test-")), "scenario.toml");
  await writeFile(path, `validators = 4\n${text}`);
  return path;
}

async function openDashboard(context: TestContext, scenario = "") {
  const network = await Network.start({ scenario: await writeScenario(scenario) });
  const { page } = await openPage(browser, network.readDescriptor().dashboard_url);
  context.after(() => page.close().finally(network.close));
  return { network, page };
}

async function openReport(script: string, scenario = ""): Promise<Page> {
  const path = await writeScenario(scenario);
  const directory = join(path, "../report");
  const options = ["--scenario", path, "--report-dir", directory];
  await once(
    execFile(BINARY, ["run", ...options, "--", "sh", "-c", `${PRELUDE}\n${script}`, BINARY]),
    "close",
  );
  return (await openPage(browser, pathToFileURL(join(directory, "report.html")).href)).page;
}

async function readSection(page: Page, name: string): Promise<string> {
  return (await page.getByRole("region", { name, exact: true }).textContent()) ?? "";
}

/** The shell command with which a test reports itself. */
function buildTestReport(keys: string[], durationMs: number, isFailed = true): string {
  const result = {
    name: isFailed ? "failed_test" : "passed_test",
    keys,
    duration_ms: durationMs,
    is_failed: isFailed,
  };
  return `post "$control_url/v1/tests" '${JSON.stringify(result)}'`;
}

/** The text of the log, once it has rows or an error. */
async function readLog(page: Page): Promise<string> {
  const content = page.locator("#log-rows tr, #log-message:has-text('cannot be read')");
  await content.first().waitFor();
  return (await content.allTextContents()).join("\n");
}

test("the log shows no record from a gateway that trusts a lying validator", async (context) => {
  const { network, page } = await openDashboard(context, "gateways = 2\ntrusted_validator = 3");
  await network.startFault({ type: "hostile", validators: [3], behaviors: ["lie_to_clients"] });
  for (let index = 0; index < 6; index++) await network.client.submitRecords([BET]);
  await network.startFault({ type: "gateway_crash", gateways: [0] });
  await page.locator("#health", { hasText: "gateway 0" }).waitFor();
  await clickButton(page, "Records");
  assert.match(await readLog(page), /^The log cannot be read: no gateway that verifies the log is running/);
});

test("a search finds a record after `retain` has removed others", async (context) => {
  const { network, page } = await openDashboard(context, 'retain = "48MiB"\nretry_window = "1s"');
  const firstRecordUrl = `${network.readDescriptor().gateway_url}/v1/records?from=0&limit=1`;
  while ((await fetch(firstRecordUrl)).status !== 410) {
    await network.client.submitRecords([{ kind: "padding", data: randomBytes(24 << 10).toString("hex") }]);
  }
  await network.client.submitRecords([BET]);
  await page.locator("#log-key").fill(BET.key);
  await clickButton(page, "Find");
  assert.ok((await readLog(page)).includes(BET.data), "the search has failed");
  await clickButton(page, "Draws");
  await page.getByText("No draws.").waitFor();
});

test("a failed test does not list the request of the test before it", async () => {
  const page = await openReport(
    `control_url=$(field control_url) token=$(field control_token); field() { echo $token; }
      write; ${buildTestReport([], 600_000, false)}; ${buildTestReport([], 0)}; exit 1`,
  );
  const text = await readSection(page, "Requests of failed tests");
  assert.ok(!text.includes("POST"), "the test has another's request");
});

test("the only failed test lists its request on a fixed key", async () => {
  const page = await openReport(
    `control_url=$(field control_url); write; ${buildTestReport(["test-1*"], 600_000)}; exit 1`,
  );
  const text = await readSection(page, "Requests of failed tests");
  assert.ok(text.includes("POST"), "the test lacks its request");
});

test("a reset counts as `disconnected`", async () => {
  const page = await openReport("write", "[[faults]]\ntype = 'lose_response'\nmode = 'reset'");
  const text = await readSection(page, "Attempts without a receipt");
  assert.ok(text.includes("disconnected"), "the reset has another outcome");
});

test("the status names the fault of the gateway that is still up", async (context) => {
  const { network, page } = await openDashboard(context, "gateways = 2");
  await network.startFault({ type: "refuse_write", gateways: [1] });
  await network.startFault({ type: "gateway_crash", gateways: [0] });
  await page.locator("#fault-list", { hasText: "gateway_crash" }).waitFor();
  const health = page.locator("#health", { hasText: "gateway 0" });
  assert.ok((await health.innerText()).includes("refuse_write"), "the status lacks refuse_write");
});

test("a slow write is not blamed on a crash after its end", async () => {
  const page = await openReport(
    `write; sleep 2; "$0" fault pause --validators 0,1 --duration 3s
      write; sleep 1.3; "$0" fault crash --validators leader; write; sleep 2`,
  );
  const row = page
    .getByRole("region", { name: "Slowest writes" })
    .locator("tbody tr", { hasText: "no quorum" });
  assert.ok(!/crash/.test(await row.first().innerText()), "the write names the later crash");
});

test("a wiped validator is not drawn as restarting while it is down", async (context) => {
  const { page } = await openDashboard(context);
  await page.locator("#fault-type").selectOption("crash");
  await page.locator('#fault-fields [name="disk"]').selectOption("wipe");
  await clickButton(page, "Inject fault");
  await findLaneTitles(page, "crash").waitFor({ state: "attached" });
  await sleep(2_000);
  assert.ok((await findLaneTitles(page, "restarts").count()) === 0, "the chart has a restart");
});

test("a request has one time in a report", async () => {
  const page = await openReport(
    `control_url=$(field control_url); write; write; ${buildTestReport([BET.key], 600_000)}; exit 1`,
    "[[faults]]\ntype = 'lose_response'\nmode = '504'\ncount = 1",
  );
  const findingTime = /(\d+\.\d{3}) s\s+gateway/.exec(await readSection(page, "Findings about the app"))![1]!;
  const testRows = page.getByRole("region", { name: "Requests of failed tests" }).locator("tbody tr");
  const testTime = await testRows.filter({ hasText: "POST" }).locator("td").first().textContent();
  assert.ok(testTime === `${findingTime} s`, "the request has several times");
});

test("the value `unknown` fits on one line", async (context) => {
  const { page } = await openDashboard(context);
  const lineCount = await findFigure(page, "Failed writes").evaluate((figure) => {
    figure.textContent = "unknown";
    const range = new Range();
    range.selectNodeContents(figure);
    return range.getClientRects().length;
  });
  assert.ok(lineCount === 1, "the word is broken");
});

test("a dialog has a text while it waits", async (context) => {
  const { page } = await openDashboard(context);
  await page.route("**/dashboard/gateway/rounds/*", () => {});
  await page.locator('#log-rows [data-type="round"]').first().dispatchEvent("click");
  await page.locator("#details-title", { hasText: "Round" }).waitFor();
  assert.ok(await page.locator("#details-fields").textContent(), "the dialog is blank");
});

test("Previous shows the last page from beyond the end", async (context) => {
  const { network, page } = await openDashboard(context);
  await network.client.submitRecords(
    Array.from({ length: 30 }, (_, index) => ({ ...BET, data: `#${index}` })),
  );
  await clickButton(page, "Records");
  await page.locator("#log-from").fill("1000");
  await clickButton(page, "Find");
  await page.getByText("No records from position 1000").waitFor();
  await clickButton(page, "Previous");
  assert.ok((await readLog(page)).includes("#29"), "the page lacks the last record");
});
