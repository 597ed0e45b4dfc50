# The producer's backoff grew for as long as a partition lasted

- **Found by:** a model, reading the timers.
- **How it showed:** After a simulated partition, a leader that proposed and formed no certificate cost a time that grew with the root of the partition's length.
- **Cause:** Each failed turn added 10 ms, for delays that no reply shows.
- **Fix:** Replies now show [every late first proposal and vote](slow-link-to-needed-voter-stalls-quadratically.md). While the proposals of more than `f` leaders are missing at more than `f` validators, an honest leader is cut off, and the step is zero. With three of 10 validators hostile and first to lead, the first receipt took at most 1.8 s after partitions of 40 and 600 s, for every behavior.
- **Cost:** None measured.
- **Tests:** `recovery_time_with_faulty_leaders_does_not_depend_on_the_length_of_a_partition`, `lost_proposals_do_not_raise_the_backoff_of_a_producer`.

`backoff_grows_as_fast_with_a_producer_as_without` was removed. It required turns of 100 s after proposals had been lost for 10,000 s. A silent leader
after that outage looks like its continuation, so it would cost those 100 s. Steps of a second would also have left the stall quadratic in a delay.
The tests of delays between validators require a linear one.

[Lost votes](lost-votes-raise-backoff.md) had the same effect. No rule can bound what a feigned delay costs: a needed voter
with a delay `d` requires a turn of `d` within a few `d`, and a hostile validator can behave exactly like it until that turn starts.
