# One request has three times in a report

Found by a model tester. They were 0.000, 1.947 and 1.4 s.

**Cause.** A finding counts from its first request, a test from the trace's start, and a fault from readiness.

**Open.** No fix has been tried. All should count from readiness.

**Test.** "a request has one time in a report" in `tests/dashboard/known-issues.test.ts`, an expected failure.
