# The timeout of an attempt did not double beside a gateway that answered 503

- **Found by:** a model tester, as a lead.
- **Symptom:** A gateway that needed over 10 s never succeeded while another answered 503 with `Retry-After`. Rust was right.
- **Cause:** One failure of each pass over the gateways decided both the delay and the next timeout, and `Retry-After` ranked above a timeout.
- **Fix:** The timeout doubles if any attempt of the pass has timed out.
- **Cost:** None.
- **Tests:** `tests/conformance/cases/timeouts.toml`.
