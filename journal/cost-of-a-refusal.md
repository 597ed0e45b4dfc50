# The cost of a refusal

## The problem

At two and five times the capacity of one core, the network [saved only a half and a fifth of that capacity](queue-limit.md#results). The requests have 200 records, or 56 kB.

I first counted the refusals by their cause. All 23,771 and 82,168 of two runs came from the HTTP thread's detector, and none from the queue limit. At five times, that thread had 60% of the core and
sent 6,000 refusals a second, so each took about 90 µs. A request over 32 KiB went to hyper, which copied its body in several chunks through a channel, only for the handler to drop them.

## The change

A write of up to 1 MiB now bypasses hyper. The connection reads its body only when the handler asks, and a refused one is dropped in the kernel with `MSG_TRUNC`. After such a write, a connection's
first read takes only 2 KiB. Before that last step, a refusal took about 30 µs.

## Results

The network has 100 validators, 33 of them hostile, on one core of a host with a load average of 200 to 300. A closed loop of 8 s measures the capacity, which was 174,000 to 238,000 records/s.
The overload lasts 15 s, and no client retries. The runs alternated, except those with an asterisk.

| | Before | After |
|---|---|---|
| Twice the capacity: goodput (%) | 57, 61 | 77, 77, 79* |
| The same: median time to a 429 (s); recovery (s) | 0.58, 0.52; 0.5, 0.2 | 0.09; 0.0 in each |
| Five times: goodput (%) | 30, 15 | 55, 63, 60* |
| The same: reset requests; the gateway's peak (MiB) | 7, 340; 523, 677 | None; 102 to 117 |
| The same: median and p99 of the time to a 429 (s); recovery (s) | 1.2, 1.6 and 3.0, 5.7; 0.2, 0.5 | 0.11 and 3.6 to 4.5; 0.0 in each |

The goal of 90% is missed. Part of the gap is the measure: the closed loop ends before the first segments are sealed, which then takes 10% of the core. Against the last 15 s of a closed loop
of 27 s, one run at twice the capacity reached 87%.

## What did not help

| Attempt | Result |
|---|---|
| One rule: only the queue limit, without the HTTP thread's detector | The same goodput, but writes waited up to 37 s, hundreds were reset, and the network had not recovered after 8 s. The backlog forms in the accept queue, which the queue limit cannot see. So both signals stay. |
| A target wait of 400 ms instead of 100, so that the blocks would grow | 70% and 59%, with 1,223 resets at five times. The block rate stayed at 12 a second. |
| 512 instead of 64 accepted connections that wait for the thread | 76 and 108% at twice the capacity, and 75 and 41% at five times; the outliers had a disturbed capacity or run. The p99 of 4 s remained. The limit [ends retry storms](gateway-overload.md), so it stays. |

## What remains

- At five times, the core is spent on votes (25%), sealing segments (10%), refusals (about 15%) and the saved records. Only fewer blocks could pay for the refusals: a gateway whose HTTP thread is overloaded could seal
  a few times a second. That was not built, because the held writes would look like a saturated network to the queue limit.
- Presumably the slowest 429s are those of the connections that clients open in the first second, as [before](load-shedding.md#what-remains).
- A refusal of a request under 32 KiB costs what it did.

## A larger share for the HTTP thread

The refusals come out of the HTTP thread's share of the core, which its weight limits to about a fifth. So I expected a higher priority to pay for them. It did not.
These are single runs of 11 s with 100 honest validators on one core of a busy EPYC, requests of 200 records, and no retries.

| | Offered requests/s | Saved | Mean time to a receipt (s) |
|---|---|---|---|
| Unchanged | 500; 1,000; 2,500 | 412; 339; 209 | 1.4; 0.9; 1.3 |
| The gateway and the leaders five nice levels higher | 700; 1,400; 3,500 | 439; 279; 257 | 3.5; 5.3; 5.5 |

The backlog only moves behind the window. At 2,500 requests a second the unchanged validators still take half of the core, for half as many records. A refusal takes about 55 µs there, half of it in the `send`.
Full batches are sealed over eight times a second at this capacity, so fewer blocks would need the leader to wait, or the gateway to hold full batches.
