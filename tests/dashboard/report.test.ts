/** The HTML report of real runs. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { pathToFileURL } from "node:url";

import type { Page } from "playwright-core";

import { assertLayoutFits, findFigure, findLaneTitles, launchBrowser, openPage } from "./browser.js";
import { printLogsIfFailed } from "../../sdks/typescript/test/failure-logs.js";

const BINARY = process.env.WILDGATE_BINARY ?? "wildgate";
/** Defines `write [COUNT]`, which saves one record at a time. `$0` is the binary. */
const PRELUDE = `write() { for _ in $(seq \${1:-1}); do echo '{"kind": "bet", "data": 1}' | "$0" submit; done; }`;

const rootDirectory = await mkdtemp(join(tmpdir(), "wildgate-report-"));
const browser = await launchBrowser();
after(() => browser.close().finally(() => rm(rootDirectory, { recursive: true })));

interface Run {
  page: Page;
  directory: string;
}

async function runShell(directory: string, script: string, reportDirectory = "report"): Promise<Run> {
  await once(
    execFile("sh", ["-c", `wildgate() { "$0" "$@"; }; ${script}`, BINARY], { cwd: directory }),
    "close",
  );
  const { page } = await openPage(
    browser,
    pathToFileURL(join(directory, reportDirectory, "report.html")).href,
  );
  return { page, directory };
}

async function runScript(
  scenario: string,
  script: string,
  setup = "true",
  options = "--scenario scenario.toml",
): Promise<Run> {
  const directory = await mkdtemp(join(rootDirectory, "run-"));
  await writeFile(join(directory, "scenario.toml"), `validators = 4\n${scenario}`);
  await writeFile(join(directory, "test.sh"), `${PRELUDE}\n${script}`);
  const command = `sh -c '. ./test.sh' "$0"`;
  return runShell(directory, `${setup} && wildgate run ${options} --report-dir report -- ${command}`);
}

function findSection(page: Page, name: string) {
  return page.getByRole("region", { name, exact: true });
}

test("the reason leads, checks are sorted by severity, and a short run is legible on a phone and on paper", async () => {
  const { page } = await runScript(
    "hostile = 1\n[[faults]]\nat = '1h'\ntype = 'beacon_equivocation'",
    "exit 3",
  );
  const reason = findSection(page, "Reason");
  assert.match(await reason.innerText(), /^Your command failed; the network kept[^]*code 3[^]*never fired/);
  assert(((await reason.boundingBox())?.y ?? Infinity) < 100);
  const verdicts = await findSection(page, "Checks").locator(".badge").allTextContents();
  assert.deepEqual(verdicts.slice(0, 3), ["failed", "inconclusive", "passed"]);
  assert.match(
    await findSection(page, "Hostile behaviors").locator("[data-label=Meaning]").innerText(),
    /\w+ .*\.$/,
  );

  const ticks = await page.locator(".time-labels").first().locator("text").allTextContents();
  assert(ticks.length >= 2 && new Set(ticks).size === ticks.length, ticks.join());
  await assertLayoutFits(page);
  await page.emulateMedia({ media: "print" });
  assert.equal(
    await page.locator("h1").evaluate((heading) => getComputedStyle(heading).color),
    "rgb(17, 17, 17)",
  );
});

test("a healthy run shows no missing beacon, and counts the records from before a gateway's crash", async () => {
  const { page } = await runScript("", `sleep 4; write 3; "$0" fault gateway_crash`);
  assert.equal(await findFigure(page, "Records saved").innerText(), "3");
  assert.match(await findFigure(page, "Longest wait").innerText(), /\d/);
  const laneNames = await page.locator(".lane-name").allTextContents();
  assert.deepEqual(
    laneNames.filter((name) => !/^leader|beacon value/.test(name)),
    ["gateway down", "gateway_crash"],
  );
});

test("a long figure stays inside its panel", async () => {
  const { page } = await runScript("", "write 1");
  // The dashboard has the same panels, and shows this value for a disk that is nearly full.
  await findFigure(page, "Longest wait").evaluate((figure) => (figure.textContent = "119 minutes"));
  await assertLayoutFits(page);
});

test("each turn of a hostile leader is drawn with its behavior", async () => {
  const hostile = "[[faults]]\ntype = 'hostile'\nvalidators = [1]\nbehaviors = ['stall_leader']";
  const { page } = await runScript(`epoch_length = 4\n${hostile}`, "write 120");
  const titles = await findLaneTitles(page, "leader: stall_leader").allTextContents();
  assert(titles.length >= 2, titles.join());
  assert.match(titles[0] ?? "", /validator 1 \(stall_leader\) was deposed in view/);
  await assertLayoutFits(page);
});

test("a lost quorum shows its failed writes, and its stall at the time when the write was sent", async (context) => {
  // On tmpfs, because a third attempt times out if slow fsyncs extend the outage to 10 s.
  const dataDir = await mkdtemp("/dev/shm/wildgate-report-");
  context.after(() => {
    printLogsIfFailed(context, dataDir);
    return rm(dataDir, { recursive: true });
  });
  const script = `abandon() { echo '{"kind": "bet", "data": 2}' | timeout 4 "$0" submit; }
    write 3; sleep 1; "$0" fault crash --validators 0,1
    write &
    (abandon & abandon; wait); "$0" heal; wait`;
  const { page } = await runScript("", script, "true", `--scenario scenario.toml --data-dir ${dataDir}`);
  assert.equal(await findFigure(page, "Failed writes").innerText(), "2");
  assert.match(
    await findSection(page, "Reason").innerText(),
    /no quorum for [\d.]+ s\.\s+2 attempts to write ended without a receipt/,
  );
  assert.match(await findSection(page, "Attempts without a receipt").innerText(), /disconnected\s+2/);
  assert.match(
    await findSection(page, "Outages and restarts").innerText(),
    /no quorum: 2 of the 3[^]*validators 0-1 restarting/,
  );
  assert.match(
    await findSection(page, "Slowest writes").locator("tbody tr").first().innerText(),
    /no quorum/,
  );

  const stallX = await page
    .locator('.lane[aria-label="no quorum"] rect')
    .first()
    .evaluate((outage: SVGRectElement) =>
      [outage.x, outage.width].map((length) => length.baseVal.valueInSpecifiedUnits),
    );
  const path = (await page.locator("path[data-series=p99]").getAttribute("d")) ?? "";
  const points = [...path.matchAll(/[ML]([\d.]+) ([\d.]+)/g)].map(([, x, y]) => ({
    x: Number(x),
    y: Number(y),
  }));
  const [peak] = points.sort((a, b) => a.y - b.y);
  assert(peak && peak.x < stallX[0]! + stallX[1]! / 2, `${path} for an outage at ${stallX.join(" + ")}`);
  await assertLayoutFits(page);
});

test("the repeat command of a resumed network keeps its scenario and the run's options", async () => {
  const setup = "wildgate run --scenario scenario.toml --data-dir data -- true";
  const first = await runScript("hostile = 1", "write 2", setup, "--data-dir data --fail-on-inconclusive");
  const command = await first.page.locator("pre").innerText();
  assert.match(command, /--fail-on-inconclusive.*--report-dir report/);
  for (const preparation of ["true", "rm -r data"]) {
    const script = `${preparation}; rm -rf report/repeated-run; ${command}`;
    const { page } = await runShell(first.directory, script, "report/repeated-run");
    assert.equal(await findFigure(page, "Hostile validators").innerText(), "1 of 4");
    assert.equal(await findFigure(page, "Records saved").innerText(), "2");
  }
});

test("a run that ends without a quorum claims neither a count of timeouts nor a beacon value", async () => {
  const script = `"$0" draw --shuffle 52 --count 1; write; "$0" fault crash --validators 0,1; sleep 4`;
  const { page } = await runScript("", script);
  assert.match(await findFigure(page, "Views timed out").innerText(), /^(unknown|at least \d+)$/);
  const readEndS = async (lane: string) => {
    const title = await page.locator(`svg[aria-label="${lane}"] rect title`).last().textContent();
    return Number(/ to ([\d.]+) s/.exec(title ?? "")?.[1]);
  };
  assert((await readEndS("beacon value")) < (await readEndS("no quorum")) - 1);
});

test("the log of a node that died is kept beside the report", async () => {
  const script = `echo 'last words' >> "$WILDGATE_DATA_DIR/logs/gateway-0.log"
    kill -KILL $(grep -m 1 '"pid"' "$WILDGATE_DATA_DIR/network.json" | tr -dc 0-9)
    for _ in $(seq 600); do "$0" status | grep -q '1 failed' && break; sleep 0.1; done`;
  const { page } = await runScript("", script);
  const url = await findSection(page, "Reason")
    .getByRole("link")
    .evaluate((link: HTMLAnchorElement) => link.href);
  assert.match(await readFile(new URL(url), "utf8"), /last words/);
  assert.match(await findSection(page, "Reason").innerText(), /\(SIGKILL\); see node-logs\/gateway-0.log/);
});

test("findings follow the reason, with the fault that provoked them", async () => {
  const fault = "[[faults]]\ntype = 'lose_response'\nmode = '504'\ncount = 1";
  const post = `node -e 'fetch(process.env.WILDGATE_URL + "/v1/records", {method: "POST", body: JSON.stringify({records: [{kind: "bet", data: 1}]})})'`;
  const { page } = await runScript(
    fault,
    `${post}; ${post}`,
    "true",
    "--scenario scenario.toml --fail-on-findings",
  );
  const [reason = "", findings = ""] = await page.getByRole("region").allInnerTexts();
  assert.match(reason, /^The run has 1 finding about your app[^]*--fail-on-findings/);
  assert.match(findings, /duplicate_write[^]*0, 1\s+lose_response/);
  assert.match(await findSection(page, "Checks").innerText(), /selected 1 request/);
  const selections = findSection(page, "Requests that faults selected");
  await selections.getByText(/lose_response.*: 1 request/).click();
  assert.match(await selections.locator("tbody").innerText(), /bet[^]*0$/);
  await assertLayoutFits(page);
});

test("forced draws are counted", async () => {
  const script = `"$0" force-draw --key table/9 --outcome 6; "$0" draw --key table/9 --min 1 --max 6`;
  const { page } = await runScript("allow_forced_draws = true\nbeacon_mode = 'on_demand'", script);
  assert.equal(await findFigure(page, "Forced draws").innerText(), "1");
});
