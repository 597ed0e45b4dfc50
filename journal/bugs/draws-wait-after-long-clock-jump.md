# Open: after a long clock jump, draws wait for the size of the jump

**Found by:** a model developer, by reading. The test shows it on real processes.

**Symptom:** The clock is an hour ahead for over 60 s, or while the nodes start, and then returns. `next_draw_round` stays an hour
away.

**Cause:** Such an error cannot be told from a correction, so the operators publish its rounds.

**Why it is open:** While its clock is ahead, an honest operator gives any other its partial for each round up to that clock, 250 a
second. So one hostile operator can learn the hour's 1,200 values in 5 s, and a draw on any of them may be on a known value.

**Attempt:** A writer reopened the rounds whenever its clock returned, and ignored the highest round that heights had shown.
`next_draw_round` then came back within the test's 5 s. But during the jump one HTTP client had read all 1,200 values from one honest
operator, in 24 s.

| Variant | The next three draws | Heights |
|---|---|---|
| The operators' highest published round raises the cutoffs | On known values, and late | `missing` |
| It does not | On known values, and **not** late | `missing` |

After such reads no round within the jump can decide a fair draw, so no design both offers one and keeps `late` true. The heights follow
a rule of the chain, that the shown round never decreases, and changing it would change stored heights and their leaders.

| Option | Why not |
|---|---|
| Admit draws on those rounds | All would be late, and an app with a stake forfeits each. |
| Run the beacon on from the future round | It breaks drand's mapping from time to rounds. |
| Reopen the rounds that nobody has signed, as [after a drift](round-of-ended-drift-is-not-late.md) | Operators now store each round before they sign it, but the first request for an old round stores all due ones. They would need one write per requested round, and all three would have to answer, since any one may be the only honest signer. Heights would still show `missing`. Not tried. |

**Tests:** `test_draws_wait_after_long_clock_jump`, which is expected to fail.
