# Fixed: a voter never fetched the commit that ends its epoch

- **Found by** a review of [the checks after a hostile turn](../checks-after-hostile-turns.md), before any release.
- **Symptom.** In a test of one replica, a voter stayed in epoch 0 through ten responses with the proof that ends it. With `f` silent validators, the next epoch then has no quorum. No behavior causes this, so it was not seen with real processes.
- **Trigger.** A leader withholds the certificate that commits the epoch's last height. Its successor gets a sibling of the proof's child certified, and then the first certificate appears. The voter has the last height, but not that child.
- **Cause.** A voter skipped a response's commit proof if it had the committed block, and left the commit to its scheduled check. But the child is only in the proof if the responder's highest certificate is on another branch, and validators in the next epoch produce no later commit without this voter.
- **Fix.** A proof that ends the epoch is always verified. The response's sync info causes that check anyway.
- **Test.** `voter_fetches_the_commit_that_ends_the_epoch_if_its_child_is_on_another_branch`
