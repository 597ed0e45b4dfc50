# Fixed: spaced hostile votes kept an honest leader waiting beyond its deadline

- **Found by** a review of [the checks after a hostile turn](../checks-after-hostile-turns.md), before any release. Both cases are shown in unit tests. No behavior spaces its votes, so neither was seen with real processes.
- **Cause.** Two waits of a leader went on while votes arrived, with limits that were multiples of the base timeout `T`. A view's first certificate is due after `1.2 T`, so no backoff would have let a leader outlast them.

| Wait | Attack | Before | Now |
|---|---|---|---|
| Before a search of the reserve | One invalid vote moves the honest validators outside the latest certificate to the reserve. The other hostile ones send a vote each, less than `T / 4` apart. | Up to `f T / 4` | `T / 4` and at most 50 ms |
| Before a refused proposal is replaced | One honest validator is locked on a hidden block. One hostile validator repeats a vote for another block. | `1.5 T` | `T / 2`, once a quorum has voted or refused |

- The producer's search of invalid timeouts has the same limit of 50 ms. That is about the time of a search, so a longer wait would save nothing.
- **Tests.** `spaced_invalid_shares_postpone_a_search_by_a_time_that_does_not_grow_with_the_delay`, `no_vote_keeps_a_refused_proposal_once_a_quorum_has_answered`
