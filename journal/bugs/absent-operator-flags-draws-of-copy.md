# Open: an absent operator delays and flags the draws of a copy

- **Found by:** a model tester.
- **How it showed:** After `init --from`, the machine of operator 2 stayed down. A timely draw was pending although two operators ran, and was `late` once the third had started. Release 0.5.0 resolved it as timely.
- **Cause:** After a restore or an upgrade no operator [trusts its file](../trust-in-signed-rounds.md), and each dates all rounds that it signs meanwhile before any new commit.
- **Fix:** None is built. The wait is needed wherever only the absent operator may know of an early round, as after the restore of two machines beside a third that was not restored. The flag is not: a copy could have only the rounds that were signed early,
  since the gateway's clock covers the others. For that, operators must remember which due rounds had been early, and the files of 0.5.0 do not say so.
- **Cost:** None.
- **Test:** `test_timely_draw_in_a_copy_that_lacks_one_operator` is expected to fail.
