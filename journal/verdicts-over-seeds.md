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
