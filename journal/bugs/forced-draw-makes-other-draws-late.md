# Concurrent forced draws made other draws late

**Found by:** the model tester `draws`. No release had it.

**Symptom:** Under a delay of 100 ms, four clients with forced draws raised the median write from 0.78 s to 5.23 s, and 52 of 60
draws were late.

**Cause:** A writer claimed for one sealed batch at a time, and only with nothing in flight. Each of up to six batches took two
serial commits.

**Fix:** A writer claims for all its sealed batches at once, whatever is in flight.

The one commit of a claim remained: in the same run the median was 1.34 s, and 2 of 60 draws were late. A network with one gateway
needs claims too, because an embedded client can use a spare writer key. So with `allow_forced_draws`, `next_draw_round` allows
the 1.5 s of a commit twice.

**Cost:** In such a network, periodic draws wait 1.5 s longer on average.

**Tests:** `test_forced_draw_makes_other_draws_late` and `test_next_draw_round_leaves_time_for_claim`.

[The write lease](../write-lease.md) has since replaced claims, and the tests of claims alone are deleted.
