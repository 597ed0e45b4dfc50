# A retry on another gateway was saved twice

- **How it showed:** One key and body got position 0 on gateway 0 and position 1 on gateway 1, and the audit passed.
- **Cause:** Each gateway had its own stream and its own index of keys.
- **Fix:** One gateway holds [the write lease](../write-lease.md), and saves every keyed write.
- **Tests:** `test_retry_on_other_gateway_is_saved_once`, `test_sigkill_under_load_saves_no_duplicate`, `a_key_on_two_gateways_passes_only_before_the_first_lease`.
