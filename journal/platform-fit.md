# Fitting the tools that teams already use

## Problem

The packages installed with pip, uv, npm, pnpm and Yarn. Tests modelled on other projects' public bug reports still failed on
`1806a26`, and so did a first visit to the dashboard. None concerned speed, so this entry has few figures.

## The npm package

Jest's default configuration and `"module": "commonjs"` cannot load an ES module.

| Option | Result |
|---|---|
| Two builds behind conditional exports | Not built. A process that loads both has two `ApiError` classes, and `instanceof` fails between them. |
| One CommonJS build | Chosen. Node.js finds its named exports for `import`. A bundler that emits an ES module must leave the package external, which it must do anyway to keep the binary beside it. |

Jest runs tests in another realm, where an error of `node:assert` is not an `instanceof Error`. `runWithDiagnostics` would have
dropped the seed there, so it also accepts native errors.

## Mapped ports

The control API cannot know under which port an engine has published the gateway. Proxying the gateway through the control port would
have put every write on the supervisor's one thread. So the client is told the address, and `connect` probes it once with
`GET /v1/genesis`, which no fault selects. A crashed gateway must not fail the probe: the supervisor keeps its port and closes each
connection, so only a refused connection or another server's answer counts as a wrong address.

## Forks

A network ends when its standard input closes, and a forked child of Python holds a copy of that pipe. Watching the parent's pid
would have ended networks behind a wrapper script that exits, so the child closes its copy in a fork handler instead. The same fork
had two more effects: the child's `close` stopped the parent's network, and both processes read responses from one pooled connection.

## The process limit

Tokio, Rayon and `std::thread::scope` panic when they cannot start a thread, at many call sites. One panic hook turns that panic into
an error with the remedy. A test of every limit from 1 up then found a second panic at the limit 12: a failed `Runtime::build` drops its
runtime, which Tokio forbids on a thread of another runtime. The gateway now builds its read runtime on a plain thread.

## Licenses

`cargo-about` reads each crate's own license files, and fails on a license that is not listed, as it did at once for `xxhash-rust`.
It knows nothing of the standard library or glibc, whose texts come from the toolchain and the distribution at packaging time.

## The dashboard

- A fault that expired under the pointer moved the next Heal button there. Keying rows by id does not help, since the rows still move.
  An ended fault now keeps its row, with a disabled button, until the pointer leaves.
- The gateway pages only forwards. A search for the newest matches bisects the positions, and never reads a range again once it has
  all its matches, so it scans the log about twice at most.
- On demand, heights show `missing` until the first draw. That is drawn as an outage only under a fault of the beacon.
