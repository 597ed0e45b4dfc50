# Damage to the end of an operator's file cleared the `late` flag

- **Found by:** a model tester.
- **How it showed:** After zeroed sectors, a truncation or a changed digit, a draw on a round that two operators had signed early was not `late`.
- **Cause:** The lines had no checksum, a missing end counted as a torn append, and `complete` precedes the appended lines.
- **Fix:** The header has the [length and checksum](../trust-in-signed-rounds.md) of the lines. A damaged file also loses its commit times.
- **Cost:** One more write per append, without an fsync.
- **Test:** `test_truncated_signed_rounds_are_not_trusted`, `no_truncation_or_changed_byte_gives_a_trusted_log_with_other_entries`.
