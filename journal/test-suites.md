# Faults for every test of a suite

## Problem

`app-hostile` was made for one long test. With a TypeScript service and 32 parallel tests, the correct service failed 10 at the runner's
default timeout of 5 s. With long timeouts, 13 of 27 seeded defects were exposed, because the first test used up each one-time fault. One
seed gave 5 sets of failed tests in 6 runs, and nothing said which request a fault had selected.

## The unit of selection

| Option | Result |
|---|---|
| A header that names the test | Rejected on paper: the app would have to pass it through. |
| A network for each test | Rejected on paper: 100 processes for a test of 0.5 s. |
| The record key, and a read's route and filter | Chosen. Tests that share a log already have their own keys. |

Choices hash the fault's seed, the key and the request's index for that key. The fault's seed comes from its description, because its id
depends on the order in which parallel tests inject theirs. The read of one draw has only a position, so the gateway looks up its record.

The counters are two generations of a hash table, 4 MiB a fault. Refusing new keys when full would have switched the faults off silently
in a long run. Forgetting had its own trap: a request with more keys than counters evicted its own, and every retry was refused again. Only
its first 10,000 records count now.

Reads without a filter share one subject. Breaking every such stream each 25 events would reach more tests, but a correct consumer that
reconnects after 1 s would fall seconds behind. That was rejected on paper.

## A second for each key

`Retry-After` is in whole seconds, so a 429, a 503 and a refused read would cost a correct client 3 s. Only a tight loop needs a real
wait to be seen. So the 429 has `Retry-After: 1` and refuses the same records for 900 ms, and the other refusals have 0.

| Defect | What hid it, on paper | What exposes it |
|---|---|---|
| Resuming at the head | The stream closed while no event was on its way. | `wait_for_event` closes it in place of an event. |
| A draw before the bets' receipts | A hold on every kind delays the draw as much, and `expire_round` delays it more. | `has_draw = false`; a held write waits for an expired draw on its key. |
| Reading only the first page | An empty poll used up the count. | A probe for one more entry decides whether the page counts. |

Pieces of an event were first 10 ms apart. A parser without a buffer then failed 5 of its 6 tests in one run, presumably because a busy event
loop read the pieces together. At 50 ms it failed all 6 in each of the next 26 runs.

## Expiring a round on demand

A 422 without closing the round would be a false answer, and a client that waits for a later round would hang. But a closure also refuses the
other tests' draws. Refusals per draw, of which one is intended, for 32 parallel clients on 7 validators, in six runs each on a busy machine:

| Closure | Mean | Most for one draw |
|---|---|---|
| At once | 1.2-4.6 | 11 |
| After 50 ms | 1.4-2.5, and 1.4-2.0 in a second series | 6, and 4 |
| After 50 ms, in which the status already offers the next round | 1.0-1.8 | 4 |

The third row's gain is within the noise of the second. It stays because a refusal then needs a client that is slower than 50 ms, not one that
reads the status at the wrong moment.

A few runs of the example took 4 s instead of 2 s. The first guess was a hostile leader, but one of them had none. Parallel draws close rounds
faster than one is committed, and a writer took any round four behind the newest for a backlog, with a preview of 1 to 3.5 s. It now submits up to 16
waiting rounds at once. With 12 draws 60 ms apart on 100 validators, the longest wait from receipt to outcome fell from 3,680 to 255 ms.

## Attribution

Selections travel with the gateway's activity, which the supervisor already reads each second and before a crash fault. The nodes' reports
were rejected on paper, because each is sent whole on every change. The first 100 requests of a fault do not reach a suite's later tests, so the supervisor also
keeps the last 20,000, and a test asks for its own when it ends. The supervisor renders the text, so each SDK only collects keys.

The first version did not wait for undecided observations, to spare the test's timeout. A failed test then never showed its `duplicate_write`,
which is decided 1.2 s after the write.

## Measurements

`examples/roulette`, 24 tests, 100 validators, the release build on 26 cores that other jobs shared (load average 20 to 45). Seeds 1 to 20, each
once on a healthy network with rounds on demand and then under `app-suite`. All 40 runs passed without a finding.

| Median (range) | Healthy | `app-suite` |
|---|---|---|
| `wildgate run`, from launch to exit | 2.7 s (2.0-5.1) | 4.4 s (3.7-6.7) |
| The slowest test | 0.51 s (0.36-0.96) | 2.09 s (1.95-2.29) |

The ratio of a seed's two runs had a median of 1.6 and was above 2 once, at 2.17. A runner that takes tests in turn pays the 1.6 s for each.
Before the change to previews, at a load average of 70 to 180, all 20 also passed, with a slowest test of up to 4.99 s.

| Check, on 100 validators unless stated | Result |
|---|---|
| 13 defects, 20 seeds each, four runs at a time, at a load average of up to 250 | All 260 exposed. In 254, exactly the defect's usual tests failed; in 6, up to 11 more did. |
| One seed, six runs at once, for each defect | The same tests failed for 12 defects. For `first_page`, two runs at a load average of about 160 failed 3 and 6 more; an earlier series had no such run, nor did two later ones on a quiet machine. |
| Four tests alone and in the suite, for each defect; alone on 7 validators | The same result in all 52 pairs, of which 24 fail. |
| Gateway cores without faults, 4 validators at 20,000 records/s, four alternating runs | 0.30-0.35 before the commit with the new faults, 0.29-0.35 after it |

The further failures were not examined one by one. Most came with `abandoned_write`, which fits tests that the runner aborted at 5 s.
A first version of the example failed 4 or 5 tests for `repeated_event`, because a test could read its display before the repeat arrived. It now
waits for a last, distinct bet.

## A delayed draw slowed every other test

A test whose first write is a draw sends it again 1 s after its 429, with the same round. The gateway took that for a distant client, and kept every
round open for 2 s. In a Python suite of 42 parallel tests on 7 validators, a test with three draws took 6.3 to 7.1 s in 8 runs, and 2.2 to 2.8 s in a
suite of six without such neighbors. The gateway now refuses a closed round of a refused or held draw before the grace period is computed. That test then took 2.7,
2.7, 2.8 and 5.1 s, at a load average of about 250.
