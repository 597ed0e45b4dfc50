# Nothing committed while two copies of every vote were lost

- **Found by:** a model, which tested [the bound on the backoff](lost-votes-raise-backoff.md) that caused it.
- **How it showed:** In the simulator, 7 validators issued no receipt in 300 s, although each vote's third copy would have arrived. No fault of Wildgate loses messages in this pattern.
- **Cause:** Lost votes leave turns at 0.65 s, and the leader sent its first block only twice in that time.
- **Fix:** The count of early copies of that empty block grows in place of the turn: one after 4 failed views, two after 16, three after 64. They leave 0.3 to 0.5 s after the block. A vote that one of them brings is late, so turns then grow as before.
- **Rejected:** A fixed third copy only moves the stall to three losses. Unbounded turns bring back the cost of a faulty leader after an outage.
- **Cost:** After an hour without votes, each view has six early copies of an empty block in place of one. Recovery is slow, since a view's later votes still need the 10 ms steps: 256 s with two lost copies, about 975 s with three and 2,220 s with four.
- **Tests:** `commits_resume_if_two_copies_of_every_vote_are_lost`, `commits_resume_if_three_copies_of_every_vote_are_lost`.

## A test that passed by rounding

`turns_grow_as_fast_if_each_late_refusal_reaches_only_its_leader` failed with this change, by one turn in its window. Its forged refusals began at the instant of the outage, and apparently
postponed the last earlier commit until their senders' penalties had ended. The stated delays fell to zero after 113 views, so turns did not grow for 40 views, with or without this change.
The refusals now begin 2 s later. The limits and the seed are unchanged, and the model tester `chronicles` added a third measurement, which fails with a cap of 10 s on the backoff.
