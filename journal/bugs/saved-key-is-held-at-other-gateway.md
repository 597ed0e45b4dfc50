# The retry of a saved key was held at another gateway

- **Found by** a model tester, in [the shared fault windows](failover-escapes-retry-window.md), before their release.
- **Symptom.** `hold_write` held a write at gateway 1, which crashed. The retry there was saved. A further retry at gateway 0 got 504, until the fault ended.
- **Cause.** The holder of the lease still had the window of the hold, and a gateway applied it before it checked the key. A retry through a gateway that the fault does not target had the same effect.
- **Fix.** The hold of another gateway applies only to a new key.
- **Cost.** None.
- **Test.** `test_saved_key_is_not_held_at_another_gateway`.
