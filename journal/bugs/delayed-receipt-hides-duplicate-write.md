# A receipt that waited for a paused machine hid a duplicate

- **Found by:** the model tester `retries`.
- **Symptom:** A retry timed out after 0.8 s, and the app saved its bet again. There was no finding, and nothing was unchecked.
- **Cause:** The receipt counted as delivered before its [wait for the other machines](false-abandoned-write-after-lost-machine.md).
- **Fix:** That wait now precedes the delivery. The other machines get a prepared answer, which a disconnect cancels. A lookup or a key conflict cannot be cancelled, so a disconnect during its wait counts as unchecked.
- **Cost:** One more message per answered retry.
- **The same mistake:** A read that waited only for other requests' messages counted as served after a disconnect, and hid an `abandoned_write`. That wait now precedes the read's observation (`test_read_that_waits_for_other_messages_counts_as_served`).
- **Tests:** `test_delayed_receipt_hides_duplicate_write` in `tests/regressions`; `prepared_answer_resolves_a_write_unless_it_is_cancelled`.
