# Two more games, written from the docs alone

## Problem

The findings and `app-hostile` were built against one example game, so they might fit only that game.

## Method

Two games were written from the README, `docs/` and `--help`, without reading any source. Neither is committed.

- Roulette: an HTTP service on the TypeScript SDK, tested with `node:test`. Its defects use timeouts of 3 s (writes) and 10 s (draws).
- A raffle: plain HTTP from Python, tested with pytest. Its redraw follows a timeout of 15 s.

Each has one test, which places two bets, starts the draw, tries a third bet 1 s later, and checks the result against the accepted bets and the draw.
It ran under `wildgate run --scenario app-hostile --fail-on-findings`, on 4 or 7 validators, on a heavily loaded machine.

## Defects

"Before" is 10 seeds of each game, and "after" is the other 10 of each, after the first two fixes below. The third fix affects only on-demand
rounds. On 100 validators each game ran with one seed.

| Version | Exposed by | Before | After | 100 validators |
|---|---|---|---|---|
| Correct | Passes | 20/20 | 20/20 | 2/2 |
| Retry under a new key | `duplicate_write`, and the test | 20/20 | 20/20 | 2/2 |
| Abandoned write | The test | 20/20 | 20/20 | 2/2 |
| Redraw | `redraw` | 20/20 | 20/20 | 2/2 |
| Bet after the draw | `bet_after_draw` | 20/20 | 20/20 | 1/2 |
| Public value | The test | 20/20 | 20/20 | 2/2 |
| `missing` ignored | The test | 20/20 | 20/20 | 2/2 |
| One validator | `unverified_read` | 20/20 | 20/20 | 2/2 |

The miss repeats with its seed, 22. A seeded fault refused the draw's first attempt, so the third bet preceded the draw in the log
and was not late. A test that sends the bet once the draw is in the log exposes the defect with that seed, and `docs/guides/findings.md` now says so.

The abandoned write gave no finding, because both games read the bets from the log to settle them. Only an assertion exposes it.

With on-demand rounds and one seed, roulette gave the same results, except that its public-value version waited without end for a value: it makes no draw,
so no round is released.

## Correct but unusual apps

| App | Before | After |
|---|---|---|
| 16 parallel tables; 6 hands on one key; equal concurrent bets; batches of 50 bets and 50 draws; read-back instead of retries; three gateway crashes; outcomes from the list of draws | No finding | No finding, in both beacon modes |
| Two dice: two equal draws in sequence, awaited together | False `redraw` | No finding in 4 seeds |
| The next hand starts when `/drand/public/{round}` answers | False `redraw` | No finding in 4 seeds |
| Six threads that each draw on one key, with on-demand rounds | False `redraw` in 2 of 4 runs | No finding in 12 seeds |

1. The first die's receipt was lost for 6 s, so the second named a later round while the first was withheld. The log equals that of a
   redraw. The difference is that a redraw follows a wait, so the gateway now records the first request for each draw's state. If that request
   follows the second draw, and the app had the first one's receipt, there is no finding. `wildgate audit` has no such evidence, and still lists it.
2. The gateway serves a skipped round from the operators, a few heights before the draw is ready. It now records that, and the draw no longer counts as pending.
3. On demand, concurrent draws get different rounds, and one overtakes a withheld one within milliseconds. In a run, only the age of 2 s counts now.
   The price is that a redraw within 2 s of the first draw is not reported. Both games' redraws still are, in 2 of 2 seeds each.

| Option for the first fix | Why not |
|---|---|
| Require a wait that ended with `pending` | It misses a timeout that leaves the request running, such as `Promise.race`. |
| Require any earlier request for the first draw | It misses an app that waits on the drand routes, and one that draws again after a lost receipt. |
| Acquit an app that reads both outcomes | A test's auditor reads every draw. |

## Other obstacles

The tutorial worked as written. So did on-demand rounds (equal outcomes on two networks with one seed), forced and weighted draws, filtered reads,
`wildgate verify`, `--from` and a fresh network per test.

| Obstacle | Change |
|---|---|
| `wildgate tail` had no filters. | `--key` and `--kind` |
| The reference of `run` lacked `--fail-on-findings`. | Added |
| No page said which timeouts `app-hostile` exceeds. By its delays, it does not exceed 10 s for a write or 30 s for a draw. | Stated as a limit. Longer delays would take a hand past a minute. |
| A forced outcome that the draw's parameters do not permit is dropped without an error. | None: it is documented, and the draw shows `"forced": false`. |
