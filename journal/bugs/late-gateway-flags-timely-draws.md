# A copy's second gateway flagged timely draws

- **Found by:** a model tester.
- **How it showed:** After `init --from`, the machine of gateway 1 started while 16 clients drew through gateway 0. In each of four runs, 10 to 15 draws were `late`.
- **Cause:** Each machine chose its own number for [the jump](../rounds-after-a-restore.md). Gateway 1 jumped again, and closed the round on which gateway 0 admitted draws.
- **Fix:** The controller chooses one number per launch, and the plan has it. A number from `init` would repeat if its directories were installed twice.
- **Cost:** One field in the plan. A late gateway on a replaced machine can still jump again, if the copy has a fixed seed or its original had jumped before.
- **Test:** `test_gateway_that_starts_late_in_a_copy_closes_no_round`.
