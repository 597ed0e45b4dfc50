# A forwarded control request ignored a reset

- **Found by** a model tester.
- **Symptom.** After one reset between two gateways, `force-draw` waited 60 s.
- **Cause.** The pattern `Ok(result)` of a `select!` disabled its branch after an error, and the other branch waits for a change of the lease.
- **Fix.** An error gives 504 at once, since the result is unknown.
- **Cost.** None.
- **Test.** `test_force_draw_ignores_connection_reset`.
