# Fixed: the blocks up to a follower's last vote were served without a budget

- **Found by** a review of [the checks after a hostile turn](../checks-after-hostile-turns.md), before any release.
- **Symptom.** In a test of one replica, one peer's requests got 2,500 blocks in a second. The budget is 100 repeated blocks a second.
- **Cause.** A response extends to the last vote, which is up to 80 blocks above the highest certificate, but only committed blocks were charged.
- **Fix.** The blocks above the certificate are charged too.
- **Test.** `blocks_up_to_the_last_vote_count_toward_the_budget_of_repeated_blocks`
