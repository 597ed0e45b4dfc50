# One request has three times in a report

Found by a model tester. They were 0.000, 1.947 and 1.4 s.

**Cause.** A finding counts from its first request, a test from the trace's start, and a fault from readiness.

**Fix.** The report finds the moment of readiness in the trace, through its first `Clock` entry, and all its sections count from it.

**Cost.** `wildgate trace` still counts from the start of the trace.

**Test.** "a request has one time in a report" in `tests/dashboard/regressions.test.ts`.
