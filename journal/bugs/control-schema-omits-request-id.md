# The control API's schema omitted `request_id` and `repeated`

- **Found by:** a model, in a review of [repeated heals](repeated-heal-counts-twice.md). No release has it.
- **How it showed:** `/openapi.json` had neither query parameter, so a generated client could not repeat a heal as the SDKs do.
- **Cause:** The operations' parameters are listed separately from the handlers' types.
- **Fix:** `heal_network` and `end_fault` list both. The first fix omitted `request_id` from `end_fault`, which validates it and to which the SDKs send it.
- **Cost:** None.
- **Tests:** `test_each_operation_answers_as_documented`. `the_repeats_of_one_heal_share_a_new_request_id` covers the Rust client, which was correct.
