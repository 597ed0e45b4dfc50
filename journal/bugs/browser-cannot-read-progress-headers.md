# A page from another origin could not read the progress headers

- **Found by:** a model tester.
- **Symptom:** `fetch` in Chromium gave null for `Wildgate-Height` and `Wildgate-Stalled`, so a stalled node looked current.
- **Cause:** CORS exposed only `Retry-After`.
- **Fix:** It exposes the progress headers too.
- **Cost:** Their names in each response to an allowed origin.
- **Tests:** `test_404_states_the_progress_also_to_another_origin`.
