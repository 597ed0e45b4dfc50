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
