import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { cp, mkdtemp, readFile, rm, stat, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Network, runWithFreshNetwork } from "wildgate";

function listPids(network: Network): number[] {
  const { supervisor_pid, validators, operators, gateways } = network.readDescriptor();
  return [supervisor_pid, ...[...validators, ...operators, ...gateways].flatMap((node) => node.pid ?? [])];
}

async function countRunningProcesses(pids: number[]): Promise<number> {
  const statuses = await Promise.all(
    pids.map((pid) => readFile(`/proc/${pid}/status`, "utf8").catch(() => "")),
  );
  return statuses.filter((status) => /^State:\s+[^Z\s]/m.test(status)).length;
}

test("close stops a started network and removes its data, but leaves an attached one", async () => {
  const network = await Network.start({ validators: 4, seed: 2n ** 60n + 1n });
  const pids = listPids(network);
  assert.equal(network.readDescriptor().seed, 2n ** 60n + 1n);
  await Network.attach(network.dataDir).close();
  assert.equal(await countRunningProcesses(pids), pids.length);
  await assert.rejects(network.startFault({ type: "crash", validators: [99] }), /HTTP 4.*99/);
  await network.runWithFault({ type: "beacon_stall", operators: [0] }, () => network.healFaults());
  await network.close();
  assert.equal(await countRunningProcesses(pids), 0);
  assert(!existsSync(network.dataDir));
});

for (const ending of ["is killed", "exits without close"]) {
  test(`the network and its data end when its owner ${ending}`, async () => {
    const script = `import { Network } from "wildgate";
      console.log((await Network.start({ validators: 4 })).dataDir);
      process.stdin.resume();`;
    const owner = spawn(process.execPath, ["--input-type=module", "--eval", script]);
    const dataDir = String(await once(owner.stdout, "data")).trim();
    const pids = listPids(Network.attach(dataDir));
    if (ending === "is killed") owner.kill("SIGKILL");
    else owner.stdin.end();
    const deadline = performance.now() + 30_000;
    while ((await countRunningProcesses(pids)) > 0 || existsSync(dataDir)) {
      assert(performance.now() < deadline);
      await sleep(50);
    }
  });
}

test("a start failure has its cause", async () => {
  await assert.rejects(Network.start({ scenario: "no-such-preset" }), /no-such-preset/);
});

test("a missing binary names the variable", async (context) => {
  const environment = process.env;
  context.after(() => (process.env = environment));
  process.env = { ...environment, WILDGATE_BINARY: join(import.meta.dirname, "missing") };
  await assert.rejects(Network.start(), /WILDGATE_BINARY/);
});

test("a copy of a running network starts with a warning", async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "sdk-test-"));
  context.after(() => rm(directory, { recursive: true }));
  const [dataDir, fromDir] = [join(directory, "original"), join(directory, "copy")];
  await runWithFreshNetwork({ validators: 4, dataDir }, async ({ client }) => {
    await client.submitRecords([{ kind: "bet", data: 1 }]);
    await cp(dataDir, fromDir, { recursive: true, filter: (path) => !path.endsWith("partial") });
  });
  assert.throws(() => Network.attach(fromDir), /wildgate up --from/);
  const emitWarning = context.mock.method(process, "emitWarning", () => undefined);
  await runWithFreshNetwork({ fromDir }, ({ client }) => client.submitRecords([{ kind: "bet", data: 2 }]));
  assert.match(
    String(emitWarning.mock.calls[0]?.arguments[0]),
    /the first 1 record of .* not proven complete/,
  );
});

test("a stopped network can be copied but not attached, and another network at its URL refuses", async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "sdk-test-"));
  context.after(() => rm(directory, { recursive: true }));
  const dataDir = join(directory, "original");
  await runWithFreshNetwork({ validators: 4, dataDir }, async (network) => {
    for (const name of ["network.json", "settings.json"])
      await cp(join(dataDir, name), join(directory, "copy", name));
    assert.throws(() => Network.attach(join(directory, "copy")), /is a copy/);
    const { ino } = await stat(join(directory, "copy"), { bigint: true });
    const snapshot = { ...network.readDescriptor(), directory_inode: String(ino), directory_device: "0" };
    await writeFile(join(directory, "copy/network.json"), JSON.stringify(snapshot));
    assert.throws(() => Network.attach(join(directory, "copy")), /is a copy/);
    await writeFile(
      join(directory, "network.json"),
      JSON.stringify({ ...network.readDescriptor(), instance_id: "other" }),
    );
    await assert.rejects(
      Network.attach(directory).client.submitRecords([{ kind: "bet", data: 1 }]),
      /HTTP 421/,
    );
    await assert.rejects(Network.attach(directory).healFaults(), /HTTP 421/);
    await network.client.submitRecords([{ kind: "bet", data: 1 }]);
    await network.saveSnapshot(join(directory, "seeded.snapshot"));
  });
  for (const source of [{ fromDir: dataDir }, { fromSnapshot: join(directory, "seeded.snapshot") }]) {
    await runWithFreshNetwork(source, async ({ client }) => {
      assert.equal((await client.submitRecords([{ kind: "bet", data: 2 }])).first_position, 1);
    });
  }
  assert.throws(() => Network.attach(dataDir), /is stopped/);
});

test("a connected network writes and injects faults", () =>
  runWithFreshNetwork({ validators: 4 }, async (started) => {
    const { control_url, control_token } = started.readDescriptor();
    await assert.rejects(Network.connect(control_url, "wrong"), /HTTP 401/);
    await assert.rejects(
      Network.connect(control_url, control_token, { gatewayUrl: control_url }),
      /not at .*port/,
    );
    const gatewayUrl = started.readDescriptor().gateway_url.replace("127.0.0.1", "localhost");
    const network = await started.runWithFault({ type: "gateway_crash", gateways: [0] }, () =>
      Network.connect(control_url, control_token, { gatewayUrl }),
    );
    assert.equal(network.readDescriptor().gateway_url, gatewayUrl);
    await network.startFault({ type: "beacon_stall", operators: [2] });
    assert.equal((await network.client.submitRecords([{ kind: "bet", data: 1 }])).first_position, 0);
    await assert.rejects(network.auditLog(), /no data directory/);
    await network.close();
    assert.deepEqual(
      (await started.listFaults()).map(({ targets }) => targets),
      [[2]],
    );
  }));

test("a failure with a fresh network shows the faults on a key that no client has used", async () => {
  const result = runWithFreshNetwork({ validators: 4 }, async (network) => {
    await network.client.submitRecords([{ kind: "bet", key: "own", data: 1 }]);
    await network.startFault({ type: "lose_response", mode: "504" });
    const body = JSON.stringify({ records: [{ kind: "bet", key: "other", data: 1 }] });
    const url = `${network.readDescriptor().gateway_url}/v1/records`;
    assert.equal((await fetch(url, { method: "POST", body })).status, 200);
  });
  await assert.rejects(result, { name: "AssertionError", message: /lose_response.*key "other"/ });
});

test("a failure with a fresh network shows its seed and faults", async () => {
  const result = runWithFreshNetwork({ validators: 4, seed: 12 }, async (network) => {
    await network.startFault({ type: "beacon_stall", operators: [1] });
    await network.runWithFault({ type: "pause", validators: [3] }, () => assert.fail("wrong payout"));
  });
  const message =
    /wrong payout\n.*seed 12, 4 validators\nfault in force: .*beacon_stall.*\nfault ended .*pause/;
  await assert.rejects(result, { name: "AssertionError", message, stack: message });
});

test("findings are listed by key", async () => {
  await runWithFreshNetwork({ validators: 4 }, async (network) => {
    await fetch(`${network.readDescriptor().validators[0]?.url}/v1/records?key=table%2F1%262`);
    const findings = await network.listFindings({ key: "table/1&*" });
    assert.deepEqual(
      findings.map(({ name, key }) => [name, key]),
      [["unverified_read", "table/1&2"]],
    );
    assert.deepEqual(await network.listFindings(), findings);
    assert.deepEqual(await network.listFindings({ key: "table/1" }), []);
  });
});
