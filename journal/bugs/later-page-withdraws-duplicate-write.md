# A later page withdrew `duplicate_write`

- **Found by:** the model tester `verdicts`.
- **Symptom:** The finding disappeared when a consumer that was behind read its next page.
- **Cause:** A lookup had the height of the start of its pass, which can precede the write.
- **Fix:** It has the height of the page that first had the record.
- **Cost:** None further.
- **Tests:** `test_later_page_withdraws_duplicate_write` in `tests/regressions`; `page_that_follows_the_duplicate_is_no_lookup_although_its_pass_began_earlier`.
