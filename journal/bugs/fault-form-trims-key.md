# The fault form trimmed a key

Found by the model tester `pages`. A key of one space became no filter, so all writes were refused.

**Cause.** Every field was trimmed.

**Fix.** `key`, `kind` and `censored_key` are sent as typed.

**Cost.** None.

**Tests.** "the form keeps the spaces of a key, and ignores those around a duration".
