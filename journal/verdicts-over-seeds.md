# The examples' verdicts over new seeds

## Question

After the [fixes of the false findings](trace-assumptions.md#four-further-directions) and the [draw history](draw-history.md), does a correct example get a proven finding, and is every defect still exposed?

## Method

Each run is `wildgate run --validators 7 --fail-on-findings --fail-on-inconclusive`, judged by the expectations of `tests/examples`. The seeds are 101 to 120; the tests use seed 1. Every row ran with one and with two gateways, and in two settings:

- **Calm:** three runs at a time on two cores. Builds and other tests shared those cores for much of the time, so it was not idle.
- **Saturated:** four runs at a time and a busy loop on one core. The median correct run took 20 s instead of 11 s.

## Results

| Apps | Preset | Seeds | Runs | Result |
|---|---|---|---|---|
| Correct card game, hole cards and roulette | `app-suite` | 20 | 240 | All passed, with no proven and no suspected finding. |
| Correct card game and hole cards | `app-hostile` | 2 | 16 | The same |
| The card game's 9 defects and the roulette's 13 | That of their tests | 2 for each defect, spread over the 20 | 88 | Each failed with its expected finding or test. |

The dice example passed 40 runs under `app-suite`, with the 20 seeds and both counts of gateways, on three cores.
`explore` with seed 101 passed the correct card game in 42 of its 207 schedules, which fitted its 4 minutes, and reproduced `no_key`.

Not run: each defect on all 20 seeds, `explore` on further seeds and examples, and the C# example. The runs also precede two small changes: the rule for two draws of one operation, and a buffer's shrinking.

## Cost

The supervisor during 20 s of `bench --workload game --rate 20000` on 4 validators and 3 cores, alternately:

| | CPU time in s | Peak memory in MiB |
|---|---|---|
| Before (`5e9d513f`) | 0.70, 0.65, 0.63 | 59, 58, 58 |
| After | 0.68, 0.63, 0.72 | 59, 60, 60 |

## A second sweep, with `explore`

It has the seeds 201 to 220, the C# example, and one and two gateways in turn. Three cores were meant to be calm, but compilers and other test suites overloaded them for most of the hour, so **no row is calm**.
The fourth core had a busy loop and three jobs. The binary was `f32903ab`, except that 29 runs and the later searches on the three cores had the first fixes below. 0.5.0 was not run beside it.

| Command | Apps | Count | Result |
|---|---|---|---|
| `run` | Correct card game, hole cards, dice and high card; each seed in both settings, less one run | 159 | All passed, with no proven finding. |
| `run` | Correct roulette; each seed in both settings | 40 | 29 passed. In 11, tests reached Vitest's timeout of 5 s, and 8 of those had a proven `abandoned_write`. Neither of the 2 after its fix had one. |
| `run` | Each of the 22 defects, once in each setting | 44 | Each failed with its expected finding or test. |
| `explore` | Each of the 5 correct apps, once for each setting and count of gateways | 20 | 18 passed, after 2 to 128 of their 121 to 370 schedules. One of the roulette was `undecided`, and one of the high card `reproduced`. |

The searches for defects were interrupted at their first failed run, so none was replayed.

| Result | Defects |
|---|---|
| Its own finding or assertion | The card game's `no_key` and `one_validator`; the roulette's `repeated_event`, `unbuffered_event`, `no_write_retry`, `new_key`, `early_draw`, `ignored_late` and `tight_loop` |
| A test fails without faults | The card game's `late_bet`, `public_value`, `ignored_missing` and `inverted_ranks`; the roulette's `no_later_round` |
| **Passed** at the default time limit, after 17 to 34 of about 120 schedules. With less load and a higher limit, its finding came within 174 to 260 s. | The card game's `new_key`, `abandoned_bet` and `redraw` |
| Its own failure only in a second search, with less load; the first had a timeout that the load may explain. An earlier search of `no_reconnection` **passed** after 3 of 366 schedules. | The roulette's `no_reconnection`, `resume_at_head`, `first_page`, `no_read_retry` and `refusal_as_saved` |

It found three bugs: [a test's timeout proved an abandoned write](bugs/test-timeout-proves-abandoned-write.md), [later load made a timeout a hang](bugs/later-load-makes-timeout-a-hang.md), and
[the C# example read through another client](bugs/high-card-reads-through-another-client.md). A search that its time limit cuts is still [the weakest pass](explore-timeouts.md#the-examples-afterwards).
