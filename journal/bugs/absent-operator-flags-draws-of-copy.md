# An absent operator delayed and flagged the draws of a copy

- **Found by:** a model tester.
- **How it showed:** After `init --from`, the machine of operator 2 stayed down. A timely draw was pending although two operators ran, and was `late` once the third had started. Release 0.5.0 resolved it as timely.
- **Cause:** After a restore or an upgrade no operator [trusted its file](../trust-in-signed-rounds.md), and each dated all rounds that it signed meanwhile before any new commit.
- **Fix:** [Files of a common origin](../trust-in-signed-rounds.md#files-of-a-common-origin) need no copy. Where one is needed, it has the age of each round, so the wait flags no draw.
- **Cost:** One field in `history.json`, and 8 bytes per range of a copy. Machines that are restored from their own backups still wait for the third operator, which may be the only one that knows of an early round.
- **Test:** `test_timely_draw_in_a_copy_that_lacks_one_operator`, `test_draw_that_waits_for_the_copy_of_the_third_operator_stays_timely`, `test_upgraded_network_resolves_a_timely_draw_with_two_operators`, and `stale_logs.rs`.
