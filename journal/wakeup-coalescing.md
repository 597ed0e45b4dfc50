# Wake-ups that frequent writes share

## Problem

With 1,500 game requests a second on one core, the gateway's HTTP thread took 0.14 cores, of which about 0.05 are the work of its records. It woke about 700 times a second, each time preempting a validator.
Three earlier entries had [rejected a sleep](gateway-one-core.md#the-write-path) before the poll, for its latency. They counted only the gateway's CPU time.

## Options

An independent client against `scenarios/game.toml` on one core for 15 s, with the variants side by side on a shared machine. The sleep was unconditional here. Figures are thousandths of a core.

| Sleep before each poll | HTTP thread | Validators | p50 (ms) |
|---|---|---|---|
| None | 136, 142 | 390, 369 | 163, 164 |
| 4 ms | 102, 103 | 325, 320 | 157, 155 |
| 8 ms | 94 | 332 | 157 |
| 16 ms | 86 | 329 | 167 |

The validators gain too, since nothing evicts their caches within a vote, and the rounds get shorter by about as much as a write waits. Their figure also follows the hostile turns of each run, and was no lower in two later pairs.

| Design | Decision |
|---|---|
| A second epoll set for the connections that last wrote | A client's pool mixes reads and writes, and Tokio's streams cannot be registered elsewhere. |
| No poll until shortly before the next seal | Reads would wait for most of a block, and the parsing would delay the seal. It could save about 0.015 cores more. |
| `SCHED_BATCH` for the HTTP thread | A voter blocks every 0.2 ms, so the thread would wake as often. Not built. |
| **At most one poll per period, while writes are frequent; a commit or a read's result ends the delay** | Chosen. |

The period is a tenth of the block interval, and at most 5 ms. It counts from the previous poll, so a saturated thread never sleeps, and the highest rate is unchanged.

## Result

| Case | Before | After |
|---|---|---|
| One core, the independent client: the HTTP thread; the same with streams, lookups and waits for draws | 0.124; 0.147 | 0.083; 0.115 |
| One core, `bench --workload game` on `healthy`: all cores; the gateway's; p50 | 0.46, 0.47; 0.168, 0.181; 162, 163 | 0.40, 0.44; 0.147, 0.158; 161, 170 |
| 4 cores, the same | 0.90, 0.97; 0.213, 0.238; 41, 43 | 0.89, 0.81; 0.208, 0.192; 42, 42 |
| One core of a quiet machine, with the data in memory and `healthy`: the HTTP thread; the validators; p50; p99 | 0.095, 0.093; 0.174, 0.169; 137, 136; 178, 178 | 0.068, 0.067; 0.174, 0.169; 140, 138; 183, 181 |

The last row includes [other changes](reads-and-checks-cost.md) worth 0.003 cores. With warm caches and a core that is two thirds idle, the validators gain nothing, and a write pays 3 to 5 ms.
A sleep of 8 ms cost 12 ms there and saved no more, hence the limit of 5. The change is for a busy core, where every round waits for the gateway's share.

The price is also in the median of a read from a gateway that takes over 400 writes a second on one core: 3 ms for a status and 4 ms for a lookup, where it was under 1 ms. Their p99 is 30 to 50 ms either way.
