# A crashed validator's last reported delay outlasted commits

- **Found by:** the model tester `backoffs`, as a regression from the [fix for slow links](slow-link-to-needed-voter-stalls-quadratically.md).
- **How it showed:** A validator received a vote 60 s late and crashed. After 100 commits and a partition of 100 s, a paused leader cost 34 s, against 2 s before that fix.
- **Cause:** Each probe result took the longest delay in all validators' latest replies, however old.
- **Fix:** Only the replies of validators that [still answer probes](vote-after-pause-raises-backoff.md) count.
- **Cost:** None measured.
- **Tests:** `delay_that_a_crashed_validator_reported_does_not_lengthen_the_turns_of_a_later_outage`.
