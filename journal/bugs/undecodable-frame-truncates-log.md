# An intact frame in an unknown encoding truncated the log

- **Found by:** the model tester `operator`.
- **Symptom:** 0.2.0 cut each log of 0.3.0 at the first block with a notice. 0.3.0 has the same code, and would do that to a later release's logs.
- **Cause:** The replay took a frame that did not decode for corruption, although its checksums were valid.
- **Fix:** Such a frame, or one of an unknown kind, is an error that changes no byte.
- **Cost:** None.
- **Tests:** `an_intact_frame_in_an_unknown_encoding_is_refused_and_kept`.
