# SDK design: bulk writes, 64-bit integers and process lifetime

The Python and TypeScript SDKs must write and follow 20,000 records/s and read 5,000 draw results/s, keep
64-bit integers, and never leave a network behind.

## Bulk writes

A request waits for one commit whatever its size, so one record per request gives only a few records a
second per caller.

| Option | Assessment |
|---|---|
| Concurrent requests, or a background batcher | Not built. Both need threads or timers in a thin client, and concurrent requests lose the caller's order. |
| Sequential requests of up to 4 MiB | Chosen: it keeps the order, and the measurement shows that it is fast enough. |

Three alternating runs of each benchmark script: release build, 100 honest validators, script and network on
the same 4 cores of a 32-core machine that other jobs saturated (load average 140 to 200). Following is
measured on a backlog, so it is the SDK's limit and not the write rate.

| Per second | Python | TypeScript |
|---|---|---|
| Records written | 56,863; 59,001; 67,801 | 69,303; 72,836; 67,201 |
| Records followed | 191,777; 207,108; 216,054 | 113,499; 112,304; 162,449 |
| Draw results read | 86,822; 115,267; 137,434 | 121,387; 134,428; 154,095 |

## 64-bit integers in Node.js 20

`JSON.parse` rounds them, and Node.js 20 gives a reviver no source text. Two libraries were compared on a
bet record of about 230 bytes, in one run on the shared machine:

| Library | Parses/s | Encodes/s |
|---|---|---|
| `lossless-json` (chosen) | 262,000 | 499,000 |
| `json-with-bigint` | 128,000 | 278,000 |

Both were correct on strings that look like integers, on `__proto__` and on repeated keys; the last needs
`onDuplicateKey` in `lossless-json`. The guess that the library built on the native parser would be faster
was wrong.

## Process lifetime

Exit handlers do not run after SIGKILL. The SDKs therefore hold the write end of a pipe to
`wildgate up --exit-on-stdin-close`, which the kernel closes however the test process ends. At first the SDKs made the temporary
directory themselves, and it stayed after a SIGKILL. Now `up --temporary` owns it.

The first version polled `network.json` until its `supervisor_pid` was the child's. That never happened,
because the supervisor is a child of `up`. The SDKs now wait for the output of `up --json`, which needs no
polling and cannot be confused by the file of an earlier run.

## Repeating a draw

`submit_draw` chose the round and the key itself, so a second call saved a second draw, and the same key with a new round got 422.

| Option | Assessment |
|---|---|
| Derive the key from the record and the draw's id | Not built. Tests that share a network and reuse an id would silently get an old draw. |
| The error carries the key and the round | Chosen. It is the only form that keeps the outcome when the first attempt was lost. |
| The client remembers the round of each unresolved key | Also chosen, so that passing only the key is safe in one process. It also makes a repeated `submit_records` send `allow_late`. |
| The 422 for a reused key carries the first receipt | Also chosen, for a caller that crashed and kept only its key. The SDK reads that record's round and resends; the gateway, not the SDK, compares the text. |

## Retries and libraries

The SDKs had three policies: Rust retried 502 and ignored `Retry-After`, the others did the opposite, and Python crashed on a date in
that header. None gave up on an attempt before 90 s, so a lost response used most of the timeout. They now share one policy.

- Retry libraries (`backon`, `tenacity`, `p-retry`) were considered, not built. The policy has a deadline, a growing timeout per attempt and `Retry-After`; each loop
  is about 20 lines, and the same rules through three libraries' hooks would not be shorter.
- Event streams: `sse-core` in Rust, which has no IO and so keeps `take_buffered_record`; `eventsource-parser` in TypeScript;
  `io.TextIOWrapper` in Python, which handles the byte order mark and all three line endings. The first parsers knew only LF.
- TypeScript uses `node:http`. `fetch` refuses ports such as 6000, turns a redirected POST into a GET, whose page would pass for a receipt, and does not say
  whether a failed request was sent, which `allow_late` needs.
- `lossless-json` encodes any object with an `isLosslessNumber` member as a number, and `NaN` as null. Encoding now uses `JSON.stringify`.

## A draw's proof

The proof could carry the block that committed the round. It carries only the round's signature: that is unique, verifies under the
genesis alone, and with the record and its batch header fixes the outcome. `late` would need every block in between, so a proof does not claim it.
`draw` is an added member, so the proof's `format_version` stays 1. Python and TypeScript call `wildgate verify`.
