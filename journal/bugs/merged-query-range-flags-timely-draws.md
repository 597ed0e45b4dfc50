# A leaked round flagged draws that did not name it

- **Found by:** a model tester.
- **How it showed:** A block had draws on 21 rounds. A leaked round between two of them made 20 draws `late`.
- **Cause:** A query has 16 ranges, so the highest rounds were joined, and the answer on the joined range became the cutoff.
- **Fix:** Adjacent rounds form one range. If the answer is a round between joined ranges, the producer asks again about the rounds below it.
- **Cost:** One further query per such round.
- **Test:** `an_early_round_between_the_rounds_of_a_large_batch_flags_only_the_draws_up_to_a_named_one`.
