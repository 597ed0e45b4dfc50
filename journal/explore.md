# Searching for an app's bugs

## The problem

A C# backend with six planted bugs met one of them in 2 of 114 runs of the presets. `app-suite` selects only the first request of each
kind, with fixed short delays, so another seed tries nothing new. A prototype in Python ran `app-suite`, three long schedules and
random ones, and shrank failures by delta debugging. It needed `--long-delay` and a JUnit path, and blamed a correct suite in 7 of 12 runs on a busy disk.

## Decisions

**One fault per directed schedule.** The prototype's shrinks took 4 to 13 runs and 10 to 247 s, mostly to remove faults. A schedule with one
fault needs only its kind narrowed. With `per_key` and `once_per_kind`, that one fault still reaches every test of a suite, and `skip`
moves it to the `N`th write of every kind at once. The price is more schedules: 116 for the roulette example, 62 for an app with three writes.
The broad ones (about 20) run first, and the families of the others alternate, so the time limit cuts each alike.

**A timeout counts only under one short fault.** Long delays must be on by default, or the tool is not useful without options, and then every
suite with a timeout fails. These options were weighed:

| Option | Why not, or why |
|---|---|
| No long delay by default | It misses the three card game defects that need the app's own timeout. |
| A control run with an equally long but harmless fault | No fault is harmless for every app: a correct one with bounded retries gives up under any of them. |
| Whether the test failed before the fault's effect ended | An app that gives up on a draw also fails before the release. |
| **The failure's message, then replays alone beside a run without faults** | Chosen. It misjudges a deadline whose message has none of the usual words, which the manual states. |

**The output stands in for JUnit.** Without a JUnit file, a failure is the first error line that the passing run lacks. pytest gets its JUnit path
through `PYTEST_ADDOPTS`. The first version read one log with the messages of `wildgate run` in it, which could match the patterns, so the two are now separate.
It also took a traceback's `assert ...` source line for the message.

**Concurrency follows the CPU time of the first run.** One network per core, as the prototype had, is wrong in both directions: a run of
Vitest takes a whole core for 3 s, and then waits for its faults. The first version gave each short schedule a full share, and ran 32 of the roulette's 116
schedules in 174 s on 3 shared cores. A share that falls with the schedule's expected wait ran 62 in the same time. A share from the observed durations was
not tried, because an overloaded machine would lengthen them and so start even more runs.

**A child process per run.** `explore` could start networks itself, but then its scenario file would repeat something that was never run.
An empty run takes 0.2 s.

## New faults

`drop_request`, `save_late`, `delay_receipt`, `truncate_response` and `stall_stream` reuse the two layers of the other request faults.
`save_late` is a hold with an early answer and two further triggers. `delay_receipt` selects a draw's round twice: before the commit, so that an
on-demand round cannot escape, and after it, to start the timer. With one selection, a commit slower than the delay would release the round before the receipt.
A truncated body keeps its `Content-Length`, since a proxy that loses its upstream sends the same.

## Results on the examples

One search for each defect, with seed 1 and no other option, on 3 or 4 cores of a loaded machine and a development build. The author of
`explore` had read these apps, so this shows that it works, and not how it does on new ones.

| | Roulette, 13 defects | Card game, 7 defects |
|---|---|---|
| Reproduced | 12 | 4 |
| The test fails without faults, so the search ends with exit code 1 | 1 | 3 |
| The correct app | Passed; 32 of 116 schedules | Passed; 60 of 90 schedules |
| Time | 187 to 291 s | 185 to 290 s |

Each of the 16 has a scenario with at most one fault. 14 of those failed in 5 of 5 replays, and one in the 3 replays that fitted into the time limit.
Two things were wrong, and were changed afterwards without repeating the series:

- `ignored_late` failed in 1 of 5 replays. The first schedule that had failed, `drop_request`, makes a draw late only by chance. A group now tries up to
  three other schedules if its first does not fail every time.
- Three searches also reported `abandoned_write`, with two or three faults, and spent their time limit on it. A test that fails abandons its open
  requests, so that finding now counts only if the command passes.

## What a review changed

A second reader compared the schedules with the faults that exist, and with the defects that each could hide.

| Gap | Why it mattered | Change |
|---|---|---|
| `once_per_kind` delayed every kind alike, and `per_key` every key | If a bet and its draw are both held for 300 ms, neither overtakes the other. | Holds of one kind, and of one write among all keys |
| No stream ended before its first event | A consumer then has no `Last-Event-ID`, and may resume at the head. | `after_events = 0` |
| The events of a stream were estimated from the writes on one key | A stream without a key filter has those of all keys. | The profile counts records, and knows the streams' filters. |
| Three crashes, 12 indexes, and long delays on three writes of a kind | The other requests were never tried. | Up to 32 indexes, in an order whose every prefix is spread evenly |
| The liar was a seeded one of 4 validators, and the operator was always 0 | It was usually not the one that the app reads. | The nodes that the trace shows, each in turn, also crashed or cut off |
| No outage, no repeated refusal of a read | Retry limits on reads and on refused connections were not reached. | Outages and refusals as long as the long delays |
| A timeout under a long delay never counted | A service that gives up after its own timeout usually shows only as a test that waits in vain. | It counts if the run outlasts twice the delay, a backoff and 1.5 times the run without faults, also alone. |
| A run without a report ended the search with an error | All results were lost. | That run is skipped, with a message. |
| Tests that need a periodic beacon failed at the first run | They pass under `wildgate run`. | The first run is repeated with that beacon. |
| The stall of the beacon was among the long faults | A search for the card game's `ignored_missing` ran 36 of 118 schedules on loaded cores, and missed it. | A short stall and the faults on single nodes run first. |
| A search without a failure left 40% of its time unused | On two saturated cores it had run 33 of the card game's 114 schedules, and 59 of the C# example's 236. Both passed. | It continues to 80%. |

The default of `--long-delay` stays 12 s. A longer one reaches more leases, but also the retry limits of correct apps, whose failure no message tells from a defect.

`app-suite` now adds three faults that its seed chooses. The first version could also truncate a response. That was removed, because a suite that passed under
the preset would then fail for some seeds only, on a kind of response that it had never met. `explore` has those faults.
