/** The findings of a running network. */

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { Network } from "wildgate";

import { assertLayoutFits, findFigure, launchBrowser, openPage } from "./browser.js";
import { printLogsOnFailure } from "../../sdks/typescript/test/failure-logs.js";

const network = await Network.start({ validators: 4 });
printLogsOnFailure(() => network.dataDir);
const browser = await launchBrowser();
after(() => Promise.all([browser.close(), network.close()]));

const { page, errors } = await openPage(browser, network.readDescriptor().dashboard_url);

async function abandonWrite(key: string): Promise<void> {
  const body = JSON.stringify({ records: [{ kind: "bet", key, data: "<b>".repeat(400) }] });
  const response = await fetch(`${network.readDescriptor().gateway_url}/v1/records`, {
    method: "POST",
    body,
  });
  assert.equal(response.status, 504);
}

test("findings of one name form a group, which stays open and survives a look at the log", async () => {
  const section = page.getByRole("region", { name: "Findings about the app" });
  await page.getByRole("button", { name: "Records" }).click();
  assert.equal(await section.count(), 0);
  await network.startFault({ type: "lose_response", mode: "504" });
  await abandonWrite("<i>table/1</i>");
  await page.locator("#log-rows").getByText("<i>table/1</i>").waitFor();
  await section.getByText("1 finding").click();
  await abandonWrite("table/2");
  await section.getByText("2 findings").waitFor();
  assert.match(await section.innerText(), /abandoned_write[^]*<i>table\/1<\/i>[^]*lose_response[^]*table\/2/);
  await assertLayoutFits(page);
  assert.deepEqual(errors, []);
});

test("suspected findings form their own group, with their open fact", async () => {
  const section = page.getByRole("region", { name: "Findings about the app" });
  await fetch(`${network.readDescriptor().gateway_url}/v1/records?key=table/2`);
  await section.getByText("1 suspected finding").click();
  assert.match(await section.innerText(), /1 finding[^]*table\/2[^]*The trace does not show whether/);
  const suspected = await network.listSuspectedFindings({ key: "table/*" });
  assert.deepEqual(
    suspected.map(({ name, key, requests }) => [name, key, requests.length]),
    [["abandoned_write", "table/2", 4]],
  );
  assert.deepEqual(errors, []);
});

test("the failed writes are a lower bound once a gateway was down", async () => {
  await findFigure(page, "Failed writes").getByText("2", { exact: true }).waitFor();
  await network.startFault({ type: "gateway_crash", gateways: [0] });
  await findFigure(page, "Failed writes").getByText("at least 2").waitFor();
});
