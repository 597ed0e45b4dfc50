/** The tournament service's own tests. Run them with `wildgate run -- node --import tsx suite.ts`. */
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Network } from "wildgate";

import { getData, listRecords, PLAYER_COUNT, TournamentService } from "./service.js";

const network = Network.attach();
const descriptor = network.readDescriptor();
const gatewayUrls = descriptor.gateway_urls ?? [descriptor.gateway_url];
after(network.close);

/** The instances use different gateways if the network has several. */
function createInstance(key: string, index: number): TournamentService {
  const gatewayUrl = gatewayUrls[index % gatewayUrls.length]!;
  return new TournamentService(`instance-${index}`, key, gatewayUrl, descriptor.validators[0]!.url);
}

test("two instances run one tournament", async () => {
  const key = "cup/spring";
  const [first, second] = [createInstance(key, 0), createInstance(key, 1)];
  const players = ["ann", "bob", "cy", "dee"];
  for (const [index, player] of players.entries()) {
    assert.ok(
      await (index % 2 ? second : first).registerPlayer(player),
      `the entry of ${player} is rejected`,
    );
  }

  async function registerAfterDraw(): Promise<boolean> {
    const draws = first.client.followRecords(0, { key, kind: "bracket" });
    await draws.next();
    await draws.return(undefined as never);
    await sleep(500);
    return first.registerPlayer("eve");
  }
  async function startStandby(): Promise<void> {
    await sleep(300);
    await second.runTournament();
  }
  const [isLatePlayerRegistered] = await Promise.all([
    registerAfterDraw(),
    first.runTournament(),
    startStandby(),
  ]);

  // A write through the first instance's gateway makes that gateway show every earlier record.
  await first.client.submitRecords([{ kind: "archive", key, data: {} }]);
  assert.equal(isLatePlayerRegistered, false);
  assert.equal(await first.getPhase(), "finished");
  const listPlayers = async (kind: string) =>
    (await listRecords(first.client, key, kind)).map((record) => getData(record).player);
  assert.deepEqual(await listPlayers("entry"), players);

  const draws = await listRecords(first.client, key, "bracket");
  assert.equal(draws.length, 1);
  const { outcome } = await first.client.waitForDraw(draws[0]!.position);
  assert.equal(outcome.length, PLAYER_COUNT);
  const bracket = outcome.map((index) => players[Number(index)]);
  assert.deepEqual(await first.listWinners(), [bracket[0], bracket[2], bracket[0]]);
  assert.deepEqual(await listPlayers("prize"), [bracket[0]]);
});
