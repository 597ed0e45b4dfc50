/** What the dashboard says while the network cannot save writes, and across a stop and a resume. */

import assert from "node:assert/strict";
import { cp, mkdtemp, rename, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";

import { Network } from "wildgate";

import { printLogsOnFailure } from "../../sdks/typescript/test/failure-logs.js";
import {
  assertLayoutFits,
  clickButton,
  findFigure,
  findLaneTitles,
  launchBrowser,
  openPage,
} from "./browser.js";

const dataDir = await mkdtemp(join(tmpdir(), "wildgate-dashboard-"));
let network = await Network.start({ validators: 7, dataDir });
printLogsOnFailure(() => network.dataDir);
const browser = await launchBrowser();
after(async () => {
  await Promise.all([browser.close(), network.close()]);
  await rm(dataDir, { recursive: true });
});

const { page, errors } = await openPage(browser, network.readDescriptor().dashboard_url);

async function waitForHealth(text: string | RegExp, verdict: "passed" | "failed"): Promise<void> {
  await page.locator(`#health.${verdict}`, { hasText: text }).waitFor();
}

test("a partition without a quorum is named, with the time since the last commit and the failed writes", async () => {
  await waitForHealth("live", "passed");
  await network.runWithFault({ type: "partition", validators: [0, 1, 2] }, async () => {
    await waitForHealth(/^no quorum: 4 of 5, no commit for \d+ s$/, "failed");
    const request = {
      method: "POST",
      body: '{"records": [{"kind": "bet", "data": 1}]}',
      signal: AbortSignal.timeout(2_000),
    };
    await assert.rejects(fetch(`${network.readDescriptor().gateway_url}/v1/records`, request));
    await findFigure(page, "Failed writes").getByText("1", { exact: true }).waitFor();
    assert.equal(await findLaneTitles(page, "no quorum").count(), 1);
    await assertLayoutFits(page);
  });
  await waitForHealth("live", "passed");
});

test("an idle network that commits nothing is not live", async () => {
  await network.runWithFault({ type: "delay", validators: "all", delay: "30s" }, () =>
    waitForHealth(/^no commit for \d+ s$/, "failed"),
  );
  await waitForHealth("live", "passed");
});

test("abandoned reads of a paused gateway leave connections for the state", async (context) => {
  const { dashboard_url: url, gateways } = network.readDescriptor();
  const { page } = await openPage(browser, url);
  // The browser has six connections, which equal URLs would share. Each read takes 20 s to fail.
  const READ_COUNT = 8;
  const links = page.locator('#log-rows [data-type="height"]');
  await links.nth(READ_COUNT).waitFor();
  const pid = gateways[0]?.pid;
  assert.ok(pid);
  process.kill(pid, "SIGSTOP");
  context.after(() => {
    process.kill(pid, "SIGCONT");
    return page.close();
  });
  for (let index = 0; index < READ_COUNT; index++) await links.nth(index).dispatchEvent("click");
  await clickButton(page, "Close");
  for (let index = 0; index < READ_COUNT; index++) {
    await page.locator("#log-from").fill(`${index + 1}`);
    await page.keyboard.press("Enter");
  }
  const request = await page.waitForRequest("**/dashboard/state");
  assert.equal((await request.response())?.status(), 200);
});

test("an on-demand beacon is missing only under a fault", async (context) => {
  const onDemand = await Network.start({ validators: 4, beaconMode: "on_demand" });
  context.after(onDemand.close);
  const { page } = await openPage(browser, onDemand.readDescriptor().dashboard_url);
  // A periodic beacon may be starting for 10 s.
  await page.locator("#network", { hasText: /up (1[3-9]|[2-9]\d) s/ }).waitFor();
  assert.equal(await page.locator(".figures .bad").count(), 0);
  assert.equal(await findLaneTitles(page, "beacon missing").count(), 0);
  await onDemand.runWithFault({ type: "beacon_stall", operators: [0, 1, 2] }, async () => {
    for (let index = 0; index < 4; index++)
      await onDemand.client.submitDraw({ kind: "roll", data: {} }, `${index}`, {
        type: "shuffle",
        size: 6,
        count: 1,
      });
    await findFigure(page, "Beacon").and(page.locator(".bad")).getByText("missing").waitFor();
  });
  await page.close();
});

test("crashed validators and a crashed gateway are not live", async () => {
  await network.runWithFault({ type: "crash", validators: "all" }, () =>
    waitForHealth("no quorum: 0 of 5", "failed"),
  );
  await waitForHealth("live", "passed");
  await network.runWithFault({ type: "gateway_crash", gateways: [0] }, () =>
    waitForHealth("gateway 0 not accepting writes", "failed"),
  );
  await waitForHealth("live", "passed");
});

test("an open page says that the network stopped, and comes back when it resumes", async () => {
  await network.close();
  await waitForHealth("the network has stopped", "failed");
  assert.match(
    await page.locator("#figures").evaluate((figures) => getComputedStyle(figures).filter),
    /grayscale/,
  );
  assert(await page.getByRole("button", { name: "Inject fault" }).isDisabled());

  network = await Network.start({ dataDir });
  await waitForHealth("live", "passed");
  await network.client.submitRecords([{ kind: "bet", data: "after the resume" }]);
  await page.getByRole("button", { name: "Records" }).click();
  await page.getByText("after the resume").waitFor();
  assert(await page.getByRole("button", { name: "Inject fault" }).isEnabled());
  assert.deepEqual(errors, []);
});

test("a search drops its records when another log takes the address", async () => {
  await network.close();
  await cp(dataDir, `${dataDir}-backup`, { recursive: true });
  network = await Network.start({ dataDir });
  await network.client.submitRecords([{ kind: "bet", key: "table", data: "after the backup" }]);
  await page.reload();
  await waitForHealth("live", "passed");
  await page.locator("#log-key").fill("table");
  await page.getByRole("button", { name: "Find", exact: true }).click();
  await page.getByText("after the backup").waitFor();

  await network.close();
  await rm(dataDir, { recursive: true });
  await rename(`${dataDir}-backup`, dataDir);
  network = await Network.start({ dataDir });
  await page.getByText("No matching records.").waitFor();
  assert.equal(await page.getByText("after the backup").count(), 0);
});
