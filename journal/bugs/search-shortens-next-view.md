# The producer's search for invalid timeouts shortened the next view

- **Found by** a model that read the producer. A model fixer then found it in both simulated traces of an honest leader that `invalid_signatures` had deposed.
- **How it showed.** The timeout certificate left 45 ms after the probe's replies. A probe followed at once, and the honest successor lost its view after 40 ms.
- **Cause.** One call searched the timeouts for the 33 invalid ones and started the next view, with the time from before the search. The successor's first deadline had passed before it learned of its view.
- **Fix.** After a search, the producer keeps the certificate and asks for another call at once. The view starts at that call's time.
- **Test.** `search_for_invalid_timeouts_takes_no_time_from_the_next_leader`.
- **Result.** In 24 simulated runs of 10 s with 33 such validators, 1 honest leader was deposed instead of 5, and the mean p99 was 120 ms instead of 131. Real processes were not measured.
- **Open.** A hostile next leader answers each probe with a proposal on a forged timeout certificate, which every validator checks. Both traces also had those checks, and they can still delay an honest leader past its deadline.

## Other leads on the timers

| Lead | In the simulator, with 100 validators | Decision |
|---|---|---|
| A late commit that ends an epoch leaves the producer with the failed leader's successor | A leader's messages were held from 7 heights around its epoch's end until it was deposed, in 3 ways. The longest stall after that was 37 to 57 ms in 20 cases and 74 ms in one. | No change. That successor may lack the commit and lead on, and a report of either leader ends the wait. |
| `limit_idle_samples` underestimates the round trip if the used connections are the near ones | A round trip of 80 ms that the nodes took for zero cost two failed views in 20 s, in each of 3 seeds. The p99 was the same, since probes measure that time too. | No change. It applies only above 200 validators. |
| Without a producer, a failed leader costs up to 2.5 s more than in release 0.5.0 | The next view began 7 s after the producer and the leader had stopped, whether that was 5, 40 or 85 blocks into the turn. | No change. It is the recorded cost of [fewer commit checks](../cpu-by-cause.md), and a producer that reaches a quorum does not wait for it. |
