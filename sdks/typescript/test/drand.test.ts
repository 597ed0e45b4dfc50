/** The unmodified `drand-client` is an independent check of the beacon's format and timing. */

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { fetchBeacon, HttpCachingChain, HttpChainClient, roundAt, roundTime } from "drand-client";
import { Network } from "wildgate";
import { printLogsOnFailure } from "./failure-logs.js";

const network = await Network.start({ validators: 4 });
printLogsOnFailure(() => network.dataDir);
after(network.close);
const { gateway_url: gatewayUrl, operators } = network.readDescriptor();
const genesis = (await (await fetch(`${gatewayUrl}/v1/genesis`)).json()) as { beacon_public_key: string };
const chain = await new HttpCachingChain(`${gatewayUrl}/drand`).info();

function createDrandClient(url: string | undefined): HttpChainClient {
  assert(url);
  const chainVerificationParams = { chainHash: chain.hash, publicKey: genesis.beacon_public_key };
  const options = { disableBeaconVerification: false, noCache: false, chainVerificationParams };
  return new HttpChainClient(new HttpCachingChain(url, options), options);
}

test("a round verifies, with one value, from each operator and from the committed log", async () => {
  const position = await network.client.submitDraw({ kind: "roll", data: {} }, "1", {
    type: "shuffle",
    size: 2,
    count: 1,
  });
  const { round } = await network.client.waitForDraw(position);
  const committed = await fetchBeacon(createDrandClient(`${gatewayUrl}/drand`), round);
  assert.equal(committed.round, round);
  for (const { url } of operators)
    assert.deepEqual(await fetchBeacon(createDrandClient(url), round), committed);
  assert((await fetchBeacon(createDrandClient(`${gatewayUrl}/drand`))).round >= round);
});

test("a request for the next round is answered no earlier than drand-client's time for it", async () => {
  const client = createDrandClient(operators[0]?.url);
  const round = roundAt(Date.now(), chain) + 1;
  assert.equal((await fetchBeacon(client, round)).round, round);
  assert(Date.now() >= roundTime(chain, round));
});

test("next_draw_round agrees with drand-client on both sides of a round boundary", async () => {
  const computeRound = () => roundAt(Date.now() + 1999, chain) + 1;
  const rounds = new Set<number>();
  while (rounds.size < 3) {
    const lowerBound = computeRound();
    const round = (await network.client.getStatus()).next_draw_round;
    assert(lowerBound <= round && round <= computeRound(), `round ${round}, expected ${lowerBound}`);
    rounds.add(round);
  }
});

test("the value of an equivocating operator does not verify", async () => {
  await network.runWithFault({ type: "beacon_equivocation", operators: [1] }, async () => {
    await assert.rejects(
      fetchBeacon(createDrandClient(operators[1]?.url), roundAt(Date.now(), chain) + 1),
      /not valid/,
    );
  });
});
