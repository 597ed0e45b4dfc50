# One deadline per attempt

## The problem

With `retain`, a gateway must refuse an attempt whose key it may have forgotten, and one whose retry it has refused. Three fixes had left four conditions, with two ways to count an attempt's age:
[a longer window](bugs/longer-window-trusts-forgotten-keys.md), [a write after its 422](bugs/write-is-saved-after-retry-window-expired.md) and [a held write](bugs/short-window-drops-held-write.md).

Their tests let a first attempt arrive at once. If it spends 100 ms in a proxy, its retry can get 422 at the window's end while the first attempt still seems 100 ms younger, and is saved.

## The invariant

**No attempt is admitted after its key was forgotten, or after its write has got 422 for its age.**

An attempt's deadline is the end of its window, and the attempt is refused if a *horizon* is later. The horizons are the last time at which keys were forgotten, and the last time at which
a 422 may have been given: by this holder, by an earlier one, or to this attempt on its arrival. Each has the window that was in force.
A 422 or a takeover since the attempt's arrival [counts as one at the time of the decision](bugs/delayed-attempt-is-saved-after-its-refusal.md).

The four conditions became one through the age of an attempt without the header. It was a whole window for forgotten keys, and 0 for refusals. It is now the window minus the margin for both.
A key outlives the window by the margin, so that is enough for forgotten keys. For refusals it leaves three quarters of the default window for a proxy, but nothing of a window of 1 s.

## Options

None of the others was built.

| Option | Why not |
|---|---|
| Compare the deadline with the clock | It is the second fix, which dropped the writes that a fault holds. |
| Take an attempt without the header for a whole window old | Each takeover and each 422 would refuse all waiting first attempts. |
| Remember the refused keys | It is exact for one holder. Its successor lacks them, so it needs the deadline too. |

## Costs, and what remains

- An attempt without the header that waits across a takeover or another key's 422 is refused after the margin (30 s by default), not after the window.
- A retry whose window ends during such a wait gets 503, and its next attempt the 422. A 422 at once [broke a promise](bugs/timely-retry-gets-422-after-a-wait.md).
- The gateway takes a stated age for true. An attempt that a proxy delays is refused by [the tombstone of the later one's 422](bugs/delayed-attempt-is-saved-after-its-refusal.md#the-tombstone).

`write_is_never_admitted_after_its_refusal_or_its_forgotten_key` decides the attempts of 50 writes in random order, on 400 seeds. It fails on the former rules.
