# `explore` passed a script that logged a timeout and then printed "1 checks failed"

Found by a model tester.

**Cause.** The passing run had printed "0 checks failed". Lines are compared without their values, so the summary was not new, and the
logged timeout seemed to end the output.

**Fix.** Beside a timeout, an error line is known only if the passing run has printed it with the same values.

**Cost.** A timeout beside a harmless error line with a time or an id is `undecided`.

**Test.** `test_logged_timeout_hides_no_summary_that_differs_only_in_its_values`.
