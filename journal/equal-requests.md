# Correct and defective apps that send the same requests

## Problem

A correct app must get no finding, and no other traffic may hide one. A rule sees only requests, so it gives two apps with the same requests
the same verdict. This entry has each such pair behind the [limits](../docs/guides/findings.md#what-findings-cannot-show).

## The correct app passes

| Requests | The defective app | The correct app |
|---|---|---|
| Draw A, an open wait for A, draw B, a wait for B | Timed out by `Promise.race`, and uses B | Needs both, as for two dice |
| Draw A, one read of A, and draw B before A is overdue | Has a timeout under 2 s | Starts the next hand, and takes A's outcome from a list or an export later |
| Equal refused requests without a key, each on a new connection | Loops | Has that many clients |
| Refused requests with one key on new connections, within 0.1 s | Loops | Sent them before the first refusal had arrived |
| SDK calls within a `Retry-After` | Loops around a call with a short timeout | Makes separate calls |
| A lost receipt, then a page or a stream with that record | Gave up, and its test or its display reads | Confirms its writes by reading |
| Draw A, a wait for A that never pauses, draw B | Gave up on A, and its test waits | Needs both |
| A refused draw, a bet, the draw's retry | Takes bets after it has sent the draw | Had the bet in flight. It precedes the draw in the log in both cases. |

A test separates itself from its app by the internal `User-Agent`. Other traffic can take the one-time faults of `app-hostile`. That hides no
finding, since the app then never does the wrong thing, and only a `key` or `kind` filter can say which client the app is.

## The app must say which it is

In these pairs the shared requests are the definition of the finding, so passing the correct app by default would remove the finding for every app.
The difference is in what the records mean, or in what the client computes, and one [setting](../docs/reference/scenarios.md#findingsettings) states it.

| Requests | The defective app | The correct app | Setting |
|---|---|---|---|
| A lost receipt, then an equal record under a new key | Saves a bet twice | Sends the next heartbeat | `ignore_kinds` |
| A pending draw, then a bet on its key | Takes a late bet | Has a second hand on that key | `scope` |
| A round from one operator | Believes it | Verifies its signature | `ignore` |
| 51 refused reads on one connection, and no further one | Loops, and gives up | Has 51 tasks that give up | `ignore`, or the SDKs' `User-Agent` |

## Pairs that only seemed equal

- A slow retry loop and tasks that share a key differ under [a longer `Retry-After`](bugs/slow-retry-loop-is-no-retry-storm.md).
- A loop and pooled readers that retry differ in [the number of their answers](bugs/false-retry-storm-of-waiting-tasks.md).
