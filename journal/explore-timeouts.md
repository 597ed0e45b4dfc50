# `explore` gives a verdict on a possible timeout only if both readings agree

Without a JUnit file, `explore` chose one line of the output as the failure. Two fixes reordered that choice, and each moved the error:
preferring the timeout passed an app that logs "timed out" and then charges twice, and preferring the exception blamed a wrapper that only
reports a timeout. Both apps can print the same lines, so no order is right.

**Invariant.** A failure is `timeout` only if it certainly is one. It is `reproduced` only if the app is at fault under every reading,
and a run alone has had it. Anything else is inconclusive.

| The new lines of the output | If the faults explain a timeout | If they do not |
|---|---|---|
| No timeout | `reproduced` | `reproduced` |
| A timeout at the end, and no other error | `timeout` | `reproduced` |
| Any other text with a timeout, or a quoted one | `undecided` | `reproduced` |

| Option | Why not |
|---|---|
| Keep a failed assertion above the timeout | A wrapper can assert its child's exit code. |
| Recognize the runners' summaries | It is one more list of patterns, and `FAIL: charged twice` looks like one. |
| Learn a timeout's lines from a run whose network never answers | Not built. It costs a run's whole timeout, and the lines name other tests. |
| Require a JUnit file for `timeout` | A script that only prints "timed out" could never pass. |
| Pass a timeout on many keys if no single request causes it | The order of concurrent requests varies, so a `skip` can miss the one consumer that hangs. |

**A wrong first version.** It tried the single requests only if the search's run had stayed within the bound on a correct app's duration.
A tester's control then passed a real hang: its run exceeded the bound under load, and the run alone did not, so neither rule applied. Now the
run alone decides whether the single requests are tried. A timeout is also no longer shrunk to an empty schedule, and one whose control without
faults times out too is `undecided`.

**Cost.** A correct suite without a JUnit file, whose runner prints "1 failed", now exits with 3 if a long delay exceeds a test's timeout.
The failure's `note` names both remedies.

**Limit.** A command that prints "timed out" last, prints no error and exits with 1 counts as a timeout. Nothing distinguishes it from one.

The test enumerates all 2,401 outputs of four lines from seven kinds of line.

## The examples afterwards

Each search had a new random seed, and one or two gateways in turn. Two to five searches shared 4 cores of a busy machine, often with
other tests, so none was calm. `--time-limit` was 75 to 150 s for the defects, and 140 or 180 s for the correct apps. The roulette had
`{junit}` and `--select-test`, the card games pytest, and the shop and the tournament no JUnit file.

| Correct app | Three searches on 4 cores | One core, beside a busy loop |
|---|---|---|
| Roulette | Passed twice; 44 and 90 of 366 schedules | Passed; 35 of 359 |
| Card game | Passed; 16 of 115 | Passed; 20 of 120 |
| Hole cards | Passed; 23 of 132 | Not run |
| Loot shop | Passed; 196 of 261 | Passed; 108 of 266 |
| Tournament | Passed; 173 of 249 | Passed; 71 of 249 |

| Defects | Reproduced | Only in a second search |
|---|---|---|
| Roulette | 13 of 13 | `no_later_round` |
| Card game | 6 of 8; `late_bet` and `public_value` fail without faults | `redraw`, `abandoned_bet` |
| Loot shop | 17 of 17 | |
| Tournament | 8 of the 8 that [a fault can expose](explore-on-new-apps.md) | `race_rejects_entry`, `closed_after_receipt` |

The first search of `no_later_round` was `undecided` after 6 of 359 schedules. The other four **passed** after 14 to 21% of their schedules,
on overloaded cores. That is the documented result of a search that its time limit cuts, and the weakest pass that remains. Making it
inconclusive would give exit code 3 to most default searches of a real suite, so it was not changed. The second searches had 290 s, or less load.

This is one or two seeds for each app and condition, not 20, and 0.5.0 was not run beside it. The roulette's and the card game's defects,
and the shop's `resume_at_head`, ran before the correction of the wrong first version.
