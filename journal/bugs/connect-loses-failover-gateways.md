# The client of `Network.connect` never failed over

- **Found by:** a model tester.
- **Symptom:** With `localhost` in the control URL, writes timed out after a crash of gateway 0.
- **Cause:** `/v1/descriptor` translated `gateway_url` but not `gateway_urls`, and the SDKs took the mismatch for a mapped port. The list did not follow an adoption either.
- **Fix:** It is translated, refreshed from the plan, and copied from the majority's descriptor.
- **Cost:** None.
- **Tests:** `test_client_of_a_control_url_with_a_host_name_fails_over`. No test covers the list after an adoption.
