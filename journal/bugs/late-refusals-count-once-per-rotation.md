# Late refusals lengthened turns once per rotation of the leaders

- **Found by:** a model, which checked whether `record_unused_certificate` may trust an unverified certificate.
- **How it showed:** In the simulator, no vote arrived and each leader was refused after its view. After 600 s, turns took 1.5 s with 7 or 10 validators. If one validator received all refusals, they took 3.6 s.
- **Cause:** Each validator added 5 ms per view in which it received a late refusal, and the producer takes the longest stated delay. But only the proposer is refused, so that delay grew by 5 ms per `n` views. The earlier test sent every refusal to one validator.
- **Fix:** A late response counts for each view since the previous one, up to `n`. The first since a commit counts once, so a single pause adds 5 ms. That case has turns of 3.4 s.
- **Cost:** None measured. The delay still grows by at most 5 ms per view.
- **Test:** `turns_grow_as_fast_if_each_late_refusal_reaches_only_its_leader`.

## Two suspicions that were no bugs

- **The certificate is not verified.** A forged one does raise the stated delay, as these tests show. It affects nothing else, and the producer takes a single reply's delay anyway. So its sender
  gains less than by [stating a delay itself](backoff-grows-throughout-partition.md). A check would cost a pairing per message, and a valid hidden certificate would pass it.
- **`response_delay` is never reset.** Each commit replaces all of `ProposalDelays`. `commits_end_the_effect_of_forged_refusals` shows it.
