# `submit` reported "saved no records" for records that were then saved

- **Found by:** the model tester `clients`.
- **Symptom:** After 120 s without a quorum, the error also named a key for which the command had no option.
- **Cause:** The summary counted receipts but said "saved", and each request had a random key and boundaries that depended on timing.
- **Fix:** The error says "confirmed", names the unresolved lines, and gives `--idempotency-key` and `--resume`, which resend exactly that request.
- **Cost:** The wording of the error changed.
- **Tests:** `test_submit_reports_no_records_for_saved_file`, `test_submit_resumes_a_long_input_at_its_unresolved_request`, `test_connection_cut_at_every_byte`.
