# A gateway that rebuilt its log over a slow link was restarted again and again

**Found by:** the model tester `lifecycle`.

**Symptom:** Behind a downlink of 3 Mbit/s, a replacement's gateway was started 10 to 33 times in 4 minutes. Release 0.3.0
had no permits, and started it once.

**Cause:** Its permit was renewed until it was ready, and its own downloads delayed the renewals beyond 3 s.

**Fix:** Only the fence needs a permit, so the renewals end with the first confirmation after it.

**Cost:** None.

**Test:** `test_permit_revocation_kills_rebuilding_gateway`.
