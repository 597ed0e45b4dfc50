# Partly open: an idle gateway that is cut from the leader lags over 1 s

- **Found by:** a model tester.
- **How it showed:** With the packets between gateway 1 and the leader dropped, it showed the records of gateway 0 after 0.8 to 1.4 s, until the leader changed.
- **Cause:** Only the leader pushes commits. A writer polled other validators 1.5 s after each commit, even if a poll had brought that one.
- **Fix:** After a commit from a validator that does not lead, it polls after 0.4 s, and then doubles the interval up to 1 s. In three runs, each record but the first showed within 0.75 s.
- **Cost:** Up to two polls per idle block instead of one, only for such a writer.
- **Open:** The first poll still follows the leader's last push by 1.5 s. An idle leader commits once per second, so an earlier poll would occur in every idle network.
  The alternative, a shorter idle interval, changes a consensus timer.
- **Tests:** `polls_sooner_while_the_leader_is_silent`. `test_idle_gateway_lags_without_leader` is expected to fail.
