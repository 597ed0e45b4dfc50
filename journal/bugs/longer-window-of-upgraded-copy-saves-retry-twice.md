# A copy of a 0.5.0 network with a longer retry window saved a retry twice

**Found by** a model tester.

**Symptom.** The original had forgotten a key after 1 s. Its copy had a window of 10 minutes, and saved a retry whose true `Wildgate-Retry-Age` was within that.

**Cause.** The removed keys of release 0.5.0 state no window, so the gateway assumed its own.

**Fix.** A restore stores the window of the source's scenario with such keys.

**Test.** `test_copy_with_a_longer_window_refuses_the_retry_of_a_forgotten_key`.
