# `submit --idempotency-key` sent smaller requests than the manual said

**Found by:** the model tester `retries`.

**Symptom:** The manual named requests of 8 MiB, but they had 1 MiB. Under a `delay` of 100 ms, 40 MB took 27 s instead of
3.3 s.

**Cause:** A key needs the same boundaries in each run, so the size that suits a slow link cannot grow.

**Fix:** `docs/reference/commands.md` states 1 MiB. The size stays, since larger requests are never saved on a slow link. Release 0.3.0 has
no such option.

**Cost:** The lower speed with a key remains.

**Test:** None, since only the manual changed.
