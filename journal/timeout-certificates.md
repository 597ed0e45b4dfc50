# Forged and hidden timeout certificates

## Problem

With 33 `invalid_signatures` validators on 4 cores, one of ten runs had no receipt for 11.9 s, and three more for over 1.3 s. In that
run's logs, about eight hostile validators in a row were rejected. Debug logs of other runs showed two ways in which such a leader makes a
view change last about a second:

1. **A forged certificate.** An overdue validator followed the next leader without verifying its certificate
   ([view-change-cost](view-change-cost.md)). The validators spread over up to four views, none with a quorum of timeouts.
2. **A certificate that few have seen.** Validators that enter the next view stop timing out in the old one. With 33 invalid shares, one
   honest validator that has moved on leaves the others without a quorum, until their timeouts are broadcast a second later.

Three such changes in a row pass for a slow network, which sets the base timeout to twice their duration
([locks-and-backoff](locks-and-backoff.md)). That would explain the 11.9 s, but that run had no debug log to confirm it.

## Options

Longest gap between receipts, in runs of 35 to 40 s on 20 to 23 shared machines. The series did not alternate, and about half of the first two had debug logs.

| Build | Runs | Median (ms) | Over 1 s | Longest (ms) |
|---|---|---|---|---|
| Before | 63 | 441 | 15 | 5,689 |
| Every certificate is verified | 92 | 341 | 10 | 2,756 |
| **And a relay fetches and broadcasts a hidden one** | 46 | 303 | 0 | 927 |

Deferring the check had been worth a wave of pairings of 1.1 ms each. At 0.35 ms it is not: in 23 alternating pairs under `hostile`, the median p99 was
127 ms with and without it. In 64 simulated seeds of `invalid_signatures`, the median p99 rose from 177 to 197 ms, and the worst fell from 1,947 to 617 ms.
The return from a forged view went with it, as did its five scripted tests and one mutant. A stored vote in an unproven view still times out the
earlier views, since 0.1.0 wrote such states.

With both changes, 23 alternating pairs under `hostile` had a median p99 of 166 ms, against 161 ms before. Seeds 0 to 999,999 pass.

Not kept:

- **A shorter wait before a relay searches for invalid shares**, which was the first guess. With 0.5 and 0 base timeouts per relay instead of 2, the
  worst simulated p99 fell from 705 to 454 and 449 ms. It was not tried on real processes, where parallel searches compete for cores.
- **A higher bar for a slow network.** Below it, the backoff would grow by quarters, so a delay of half a second on all validators would take
  some twenty seconds to overcome. Not built. A coalition that finds another way to slow three view changes in a row can still raise the backoff.

## Other long gaps

- On one core, latency peaked from 42 to 54 s in all seven runs that had time windows, around the end of the preset's beacon outage. Gaps were up to 4 s. The cause was not traced.
- 4,000 single-record clients collapsed in four of nine runs, to a p99 of 10 to 43 s. Receipts kept arriving, the generator was behind its schedule, and it
  reached its limit of requests in flight.
