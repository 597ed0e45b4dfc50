# A sync segment above the frame limit

- **Found by:** the model testers `history`, `core` and `beacon`.
- **How it showed:** After about 450 large forced outcomes, a restarted validator or a wiped gateway dropped every response ("a frame of 39677145 bytes exceeds the limit") and never caught up.
- **Cause:** A segment ended after 1,024 blocks whatever their size, and a validator's frame could have 34 MiB.
- **Fix:** A segment also ends at the first proof after 4 MiB, and a truncated response has no uncommitted blocks. A run without a proof cannot be split and verified, so the frame limit rises to twice a length that more than `f` validators have sent. Stored chains need no change.
- **Cost:** Such a run costs `f + 1` dropped connections, and has to fit in memory and in a frame of 4 GiB. The wire version is 4.
- **Tests:** `test_oversized_sync_segment`, `segment_of_large_blocks_ends_at_the_first_proof_after_its_size_limit`, `an_oversized_frame_passes_once_more_than_f_validators_have_sent_one`.
