# A slow link to one needed voter stopped commits for the square of its delay

- **Found by:** the simulator.
- **How it showed:** With one of 4 validators down, and another 5 s from its peers but close to the producer, there was no receipt within the test's 125 s.
- **Cause:** A delay between validators counted only if more than `f` reported it, and nobody measured late votes. That left the steps of 10 ms.
- **Fix:** Leaders measure late votes too. One validator's report raises the limit of the vote backoff, and a validator that expects a late proposal does not report it as missing. The separate rule for proven delays is gone. The stall is 7 to 9 delays for a link that is slow in one direction, and 14 to 20 for both, from 1 to 30 s and 4 to 100 validators, also with false replies.
- **Failed attempts:** A validator first expected a delay only after `f + 1` late proposers. Each sample takes a view, so two halves of 100 validators that were 1 s apart stalled for 66 s. Four proposers give 13 s.
- **Cost:** A hostile validator can state a delay, where before it had to answer a probe late. A late proposal counts only when it recurs, which adds one delay.
- **Tests:** the `stall_is_linear_in_a_delay_` tests of `crates/simulator/tests/stalls/slow_networks.rs`.
