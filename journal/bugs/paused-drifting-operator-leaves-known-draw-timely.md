# A paused operator alone listed the last rounds of a drift

**Found by:** the model tester `tables`. It was a regression of [the fix for consecutive drifts](consecutive-single-drifts-publish-early-round.md).

**Symptom:** Operator 0's drift ended while operator 1 was paused. Operator 1 then served early rounds from the queued partials. With it paused
again, 20 of 20 draws on one of them were not `late`.

**Cause:** A healed operator ignores partials, so it did not learn that its own had been used.

**Wrong guess:** That this window is one message's latency. A pause extends it.

**Fix:** An operator that computes an early round sends the others its attestation. One that has signed a partial for the round verifies and lists it.
The third does not, since it cannot know which draws preceded the round.

**Cost:** Two messages per early round and signer.

**Test:** `a_signer_that_is_healed_before_the_answer_lists_an_early_round_only_on_a_valid_signature`.
