# `GET /activity` was open and outside the response limit

**Found by** the model tester `access`.

**Symptom.** 400 unread responses took 1 GB and delayed writes by seconds. They also named the keys of other clients'
unsaved writes.

**Cause.** The route, which only the supervisor uses, had neither a token nor a budget.

**Fix.** It requires the control token.

**Cost.** Other clients of this undocumented route get 401.

**Tests.** `test_activity_route_exceeds_response_limit` in `tests/regressions`.
