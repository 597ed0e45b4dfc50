/** The retry rules against a mock gateway, beyond the cases in tests/conformance. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type IncomingHttpHeaders } from "node:http";
import type { AddressInfo } from "node:net";
import { text as readText } from "node:stream/consumers";
import { test, type TestContext } from "node:test";

import { ApiError, Client, type LogRecord, UnknownOutcomeError } from "wildgate";

const BET = { kind: "bet", data: 1 };
const STATUS = '200 OK\r\n\r\n{"next_draw_round": 3}';
const RECEIPT = '200 OK\r\n\r\n{"first_position": 5, "record_count": 1, "height": 2}';
const ROUND_DUE = '422 Unprocessable Entity\r\n\r\n{"detail": "due", "code": "round_due"}';
const [CLOSE, HANG, SLOW_ROUND_DUE] = ["close", "hang", "slow round_due"];

/** Each response is the text after `HTTP/1.0 `. */
async function serveResponses(context: TestContext, responses: string[], timeoutMs = Infinity) {
  const requests: { path?: string; headers: IncomingHttpHeaders; body: string }[] = [];
  const server = createServer((request) => {
    void readText(request).then((body) => {
      const response = responses[requests.push({ path: request.url, headers: request.headers, body }) - 1];
      if (response === SLOW_ROUND_DUE) setTimeout(() => request.socket.end(`HTTP/1.0 ${ROUND_DUE}`), 1_500);
      else if (response !== HANG) request.socket.end(response === CLOSE ? "" : `HTTP/1.0 ${response}`);
    });
  }).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return { client: new Client(url, { token: "write", instanceId: "7", timeoutMs }), requests, url };
}

function parseCallField(request: { headers: IncomingHttpHeaders } | undefined, name: string): number {
  return Number(new RegExp(`${name}=(\\d+)`).exec(String(request?.headers["wildgate-call"]))?.[1]);
}

test("headers name the client, the operation and the height before the call", async (context) => {
  const { url, requests } = await serveResponses(context, [
    RECEIPT,
    RECEIPT,
    RECEIPT,
    '200 OK\r\n\r\n{"records": []}',
  ]);
  const client = new Client(url, { name: "dealer" });
  await client.submitRecords([BET]);
  await client.submitRecords([BET], { operation: "bet-1" });
  await client.submitRecords([BET], { allowLate: true });
  assert((await client.readRecords(0, { operation: "bet-1" }).next()).done);
  await assert.rejects(client.submitRecords([BET], { operation: "bet\n" }), /operation "bet/);
  assert.deepEqual(
    requests.map((request) => parseCallField(request, "seen_height")),
    [0, 2, NaN, NaN],
  );
  assert.deepEqual(
    requests.map(({ headers }) => headers["wildgate-operation"]),
    [undefined, "bet-1", undefined, "bet-1"],
  );
  assert(requests.every(({ headers }) => headers["wildgate-client"] === "dealer"));
});

test("the retry after a timeout uses no pooled connection", async (context) => {
  const deadSockets = new Set<unknown>();
  const sockets: unknown[] = [];
  const server = createServer((request, response) => {
    sockets.push(request.socket);
    if (!deadSockets.has(request.socket)) response.end(RECEIPT.split("\r\n\r\n")[1]);
  }).listen(0, "127.0.0.1");
  server.keepAliveTimeout = 0;
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const client = new Client(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  await Promise.all(Array.from({ length: 8 }, () => client.submitRecords([BET])));
  for (const socket of sockets.splice(0)) deadSockets.add(socket);
  await client.submitRecords([BET]);
  assert.deepEqual(
    sockets.map((socket) => deadSockets.has(socket)),
    [true, false],
  );
});

test("Retry-After may be a date", async (context) => {
  const retryDate = new Date(Date.now() + 2000).toUTCString();
  const { client } = await serveResponses(context, [
    `503 Busy\r\nRetry-After: ${retryDate}\r\n\r\n`,
    RECEIPT,
  ]);
  await client.submitRecords([BET]);
  assert(Date.now() >= Date.parse(retryDate) - 10);
});

test("the response of another server is an error", async (context) => {
  const responses = ["301 Moved Permanently\r\nLocation: /moved\r\n\r\n", "200 OK\r\n\r\n<html>"];
  const { client } = await serveResponses(context, responses);
  await assert.rejects(client.submitRecords([BET]), /HTTP 301.*\/moved/);
  await assert.rejects(client.submitRecords([BET]), /<html>.*expected JSON/);
});

test("a draw with only refused attempts is not an unknown result", async (context) => {
  const { client } = await serveResponses(context, [STATUS, SLOW_ROUND_DUE, STATUS, SLOW_ROUND_DUE], 5_900);
  const draw = client.submitDraw(BET, "hand-1", { type: "shuffle", size: 2, count: 1 });
  await assert.rejects(draw, { name: "TimeoutError", message: /was not saved/ });
});

test("a draw goes on after one refused attempt that took a third of its timeout", async (context) => {
  const { client } = await serveResponses(context, [STATUS, SLOW_ROUND_DUE, STATUS, RECEIPT], 4_400);
  assert.equal(await client.submitDraw(BET, "hand-1", { type: "shuffle", size: 2, count: 1 }), 5);
});

test("a stream with CRLF resumes after a partial event", async (context) => {
  const { client, requests } = await serveResponses(context, [
    '200 OK\r\n\r\n\ufeffdata: {"position": 0}\r\n\r\ndata: {"position": 1}\r\n',
    '200 OK\r\n\r\ndata:{"position": 1}\n\n',
  ]);
  const records = client.followRecords();
  assert.deepEqual(
    [(await records.next()).value, (await records.next()).value],
    [{ position: 0 }, { position: 1 }],
  );
  assert.equal(requests[1]?.path, "/v1/records/stream?from=1");
});

test("invalid arguments are refused at once", async (context) => {
  assert.throws(() => new Client("localhost:80"), /url "localhost:80"/);
  const { client, requests } = await serveResponses(context, []);
  for (const idempotencyKey of ["a\nb", " a", "a ", "a\0", "\ud800"])
    await assert.rejects(client.submitRecords([BET], { idempotencyKey }), /TypeError: idempotencyKey/);
  await assert.rejects(client.submitRecords([{ kind: "bet", data: { cents: NaN } }]), /"cents" is NaN/);
  assert.deepEqual(requests, []);
});

const INTERNAL_ERROR = '500 Error\r\n\r\n{"title": "Error", "status": 500, "detail": "failed"}';
const UNAUTHORIZED = "401 Unauthorized\r\n\r\n";
const COIN = { type: "shuffle", size: 2, count: 1 } as const;
/** Each fills a request of `submitInBatches`. */
const LARGE_BETS = Array<LogRecord>(2).fill({ kind: "bet", data: "x".repeat(3 << 20) });

test("the failure of a draw with a used key is an unknown outcome", async (context) => {
  const createReuse = (receipt?: object) =>
    `422 Reused\r\n\r\n${JSON.stringify({ detail: "", code: "idempotency_key_reused", receipt })}`;
  for (const responses of [
    [createReuse({ first_position: 5 }), UNAUTHORIZED],
    [createReuse({ first_position: 5 }), '200 OK\r\n\r\n{"records": []}'],
    ['422 Reused\r\n\r\n{"deta', UNAUTHORIZED],
    ['422 Reused\r\nContent-Length: 6\r\n\r\n{"deta'],
    [createReuse(), STATUS, UNAUTHORIZED],
  ]) {
    const { client } = await serveResponses(context, [STATUS, ...responses]);
    await assert.rejects(client.submitDraw(BET, "1", COIN, { idempotencyKey: "1" }), UnknownOutcomeError);
  }
});

test("a draw saves its arguments as they were at the call", async (context) => {
  const { client, requests } = await serveResponses(context, [STATUS, RECEIPT]);
  const [data, weights] = [{ hand: 1 }, [1, 2]];
  const draw = client.submitDraw({ kind: "deal", data }, "1", { type: "weighted", weights, count: 1 });
  data.hand = weights[0] = 7;
  await draw;
  const expected = {
    kind: "deal",
    data: { hand: 1 },
    draw: { id: "1", round: 3, type: "weighted", weights: [1, 2], count: 1 },
  };
  assert.equal(requests[1]?.body, JSON.stringify({ records: [expected] }));
});

test("submitInBatches saves an array or a set as it was at the call", async (context) => {
  // The second record is encoded before the first request in any case.
  const bets = [...LARGE_BETS, ...LARGE_BETS];
  for (const isSet of [false, true]) {
    const { client, requests } = await serveResponses(
      context,
      bets.map(() => RECEIPT),
    );
    const array = bets.map((bet) => ({ ...bet }));
    const set = new Set(array);
    const call = client.submitInBatches(isSet ? set : array);
    for (const bet of array) bet.kind = "changed";
    array.length = 0;
    set.clear();
    await call;
    const isUnchanged = requests.map(
      ({ body }, index) => body === JSON.stringify({ records: [bets[index]] }),
    );
    assert.deepEqual(isUnchanged, [true, true, true, true]);
  }
});

test("an encoding error in an array follows the earlier requests", async (context) => {
  const { client } = await serveResponses(context, [RECEIPT]);
  const records = [...LARGE_BETS, { kind: "bet", data: NaN }];
  await assert.rejects(client.submitInBatches(records), { name: "PartialWriteError", savedCount: 1 });
});

test("onRound gets each round before it is sent without allow_late", async (context) => {
  const { client, requests } = await serveResponses(context, [STATUS, ROUND_DUE, STATUS, RECEIPT]);
  const calls: string[] = [];
  await client.submitDraw(BET, "1", COIN, {
    onRound: (round) => calls.push(`${round} after ${requests.length}`),
  });
  assert.deepEqual(calls, ["3 after 1", "3 after 3"]);
  assert(!requests.some(({ path }) => path?.includes("allow_late")));
});

test("a partial write has the saved count and the index in the whole input", async (context) => {
  const { client } = await serveResponses(context, [
    RECEIPT,
    '400 Bad\r\n\r\n{"detail": "records[0]: invalid"}',
  ]);
  await assert.rejects(client.submitInBatches(LARGE_BETS), {
    name: "PartialWriteError",
    savedCount: 1,
    message: /records\[1\]: invalid/,
  });
});

test("batches are repeated with the key of their unknown outcome", async (context) => {
  const { client, requests } = await serveResponses(context, [
    RECEIPT,
    INTERNAL_ERROR,
    UNAUTHORIZED,
    RECEIPT,
    RECEIPT,
  ]);
  const error = await client.submitInBatches(LARGE_BETS).catch((error: unknown) => error);
  assert(error instanceof UnknownOutcomeError && error.receipts.length === 1);
  await assert.rejects(client.submitInBatches(LARGE_BETS, error), UnknownOutcomeError);
  await client.submitInBatches(LARGE_BETS, error);
  const keys = requests.map(({ headers }) => headers["idempotency-key"]);
  assert.notEqual(keys[0], keys[1]);
  assert.deepEqual(keys.slice(0, 2), keys.slice(3));
});

for (const recordCount of [0, 2]) {
  test(`a source that fails after ${recordCount} records keeps an unknown outcome`, async (context) => {
    function* generateRecords() {
      yield* LARGE_BETS.slice(0, recordCount);
      throw new Error("the source failed");
    }
    const { client } = await serveResponses(context, [RECEIPT, INTERNAL_ERROR, RECEIPT]);
    for (const records of [LARGE_BETS, generateRecords()])
      await assert.rejects(
        client.submitInBatches(records, { idempotencyKey: "import" }),
        UnknownOutcomeError,
      );
  });
}

test("a concurrent receipt keeps the other call unresolved", async (context) => {
  const { client } = await serveResponses(context, [
    "504 Timeout\r\nRetry-After: 1\r\n\r\n",
    RECEIPT,
    UNAUTHORIZED,
  ]);
  const submitBet = () => client.submitRecords([BET], { idempotencyKey: "bet" });
  await assert.rejects(Promise.all([submitBet(), submitBet()]), UnknownOutcomeError);
});

test("submitInBatches keeps the encoding of an array outside the heap", async (context) => {
  const { client } = await serveResponses(context, [UNAUTHORIZED]);
  const bets = Array<LogRecord>(1000).fill({ kind: "bet", data: "x".repeat(100_000) });
  const call = client.submitInBatches(bets);
  assert.ok(process.memoryUsage().arrayBuffers >= 100_000_000);
  await assert.rejects(call, ApiError);
});
