# `submit_in_batches` hid its saved records

- **Found by:** the model tester `clients`.
- **Symptom:** A plain `ApiError` after 16,821 saved records, with an index that was relative to the failed request.
- **Cause:** The error of one request was raised as that of the call, and each request had an unrelated random key.
- **Fix:** `PartialWriteError` has the receipts, the saved count and the index in the whole input. All keys derive from one, with which the call can be repeated.
- **Cost:** A caller that catches `ApiError` must also catch the new error.
- **Tests:** `test_submit_in_batches_error_hides_saved_records`, `test_partial_write_has_the_saved_count_and_the_index_in_the_whole_input`, `test_batches_are_repeated_with_the_key_of_their_unknown_outcome`, and their TypeScript and Rust equivalents.
