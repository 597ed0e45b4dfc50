# The versions of an upgraded network's proofs and exports did not follow their headers

- **Found by:** a model tester.
- **How it showed:** In a network that 0.1.0 created, `verify` of 0.5.0 called the proof of a new record invalid, with exit code 1. `audit` passed an export whose `format_version` was changed from 102 to 1, or back. The history check's verifier refused every export of version 102.
- **Cause:** [Clocks in format 1](format-1-draw-on-public-round-is-not-late.md) changed the version only where an export is written.
- **Fix:** Such a proof has version 2, and both checks require the version that the headers give. The history check's verifier follows the rules for the first header with a clock, and agrees with the product on chains that 0.1.0 to 0.5.0 have extended.
- **Cost:** One more version of proofs.
- **Test:** `test_export_and_proof_state_whether_their_headers_have_clocks`.
