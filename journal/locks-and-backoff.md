# Locks, backoff and budgets in the rebuilt replica

## Problem

Release 0.1.0 could stop committing with 67 honest validators connected, in four ways. `adapted-adversary.md` has the attacks and
their figures.

1. A validator locked on any higher valid certificate, even for a block that no peer would serve.
2. Timeouts had a cap, so one delayed validator in a bare quorum stopped commits.
3. Timeouts followed the gaps between proposals, which the leaders control.
4. A peer could cause a pairing check per message, and validators without a quorum broadcast every second.

`Replica` was one struct of 38 fields in 12 files. The four fixes touch nearly all of them, so the split and the fixes were one
rewrite. The plan had been to split first with an unchanged trace digest; that would have meant writing the lock, the sync and the
timers twice. The 65 simulator tests were the guard instead: 63 passed on the first run, one asserted the cap, and one found the
stepwise decay below.

## Locks

| Option | Result |
|---|---|
| Keep locking on every certificate, and fetch its block by hash from `f + 1` signers | Not built. It ends the permanent stall, but a coalition can still void each proposal by revealing the next certificate. |
| A certificate without blocks proves its view, but raises no lock | Not built. The evidence for a view must be durable before a timeout in it, so this needs a new field in the log. |
| **A certificate without blocks has no effect; only a vote or a commit raises the lock** | Chosen. The stored state is unchanged: its `lock` field is now the highest certificate with blocks, and a start locks on it. |

A hidden certificate is not needed as view evidence, because the honest voters of its block entered that view on other evidence.

A refusal needed no new message. It is a `SyncResponse` with the blocks above the fork. The leader does not push those blocks to the
other voters: they fetch them as they would any missing parent, for one more round trip in a rare case.

## Timeouts

The block interval and the base timeout follow the validator's own median delay from a proposal to its vote. The round-time estimate,
the backoff by late views and the suspicion of silent leaders are deleted. `round-timing.md` has the tuning.

The backoff took four attempts. The test is 4 validators, all delayed by 5 s.

| Rule | Longest stall |
|---|---|
| A quarter per failed view from the fourth, additive above 2 s; and a third of the view change's duration if two in a row were slow | 221 s |
| Twice that duration, after three slow ones in a row | 297 s |
| The same, measured from the first missed deadline | 176 s at first, then 150 s |
| The same, with "slow" relative to the timeout without backoff, and the samples kept while the backoff is in force | 95 s, then 101 s |

The second row was a wrong guess that the jump was too small. It never fired: a late proposal or a resignation moved the deadline just
before each view ended, so every view change looked instant. In the third row the decay made views fail again, and they no longer counted as
slow against the raised timeout. A block takes 10 s at that delay, and a receipt 30 s.

The backoff first halved in steps of eight blocks. A batch in flight then lost half its deadline at once, which deposed a leader that had
been inside it. It now falls by 8.3% per block. Unverified blocks count only within their own view, or a hostile leader could keep the
backoff down with forged certificates.

## Budgets

A token bucket for valid certificates was planned, and is not needed: each one that is verified advances a rank, a view or a height. What
remained were invalid ones. Muting a sender for 1 s still allowed 33 x 67 checks a second, or 2.6 cores. The sender now loses its checks
for 30 s, but not its votes, so that a healed validator counts toward the quorum at once. That still let 33 colluders cost each new
leader 33 checks in its first round, since each validator has its own table. So all peers also share a budget of failed checks, which is lifted
when the view is late.

## No quorum

With 34 of 100 validators down the network took 1.4 cores. Replacing the broadcast of each second by three probes gave 0.54. The rest was not
consensus: every node redialed every crashed validator, about 700 handshakes a second.
