# The dashboard said `live` while every write was refused

Found by the model tester `pages`. Under an unlimited `refuse_write`, the status stayed `live`.

**Cause.** The status ignored request faults.

**Fix.** It names `refuse_write`, `hold_write` and `lose_response`, and says whether they select all writes or some.

**Cost.** None.

**Tests.** `test_dashboard_is_live_while_writes_fail`.
