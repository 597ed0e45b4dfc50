# The default seed was short enough to search

**Found by:** the model tester `access`, by reading. The search was not run.

**Symptom:** `GET /v1/genesis` needs no token, and its public keys let anyone test each of the 2^32 default seeds. The seed
gives all keys and beacon values.

**Cause:** The seed was kept short to be easy to retype.

**Fix:** The default seed has 53 bits, the most that JavaScript represents exactly. A separate secret would have broken the
promise that the printed seed repeats the beacon values.

**Cost:** A seed has up to 16 digits. Existing networks keep theirs. The search takes two million times as long, which is
still below cryptographic strength.

**Tests:** `default_seeds_have_53_bits`.
