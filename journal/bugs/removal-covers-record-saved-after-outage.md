# `retain` removed the first record after an outage within its retry window

**Found by** a model tester, in 1 to 2% of the networks with a hostile leader and an outage.

**Symptom.** A record answered 410 after 1.8 s of a window of 6 s.

**Cause.** The supervisor selected a height that was old enough, but a prefix ends at the next commit proof in the chain. A forged certificate moved that end past the outage.

**Fix.** The supervisor compares the prefix's real end with the window. It keeps a prefix that is too young, and lists it once it is old enough.

**Cost.** That removal waits for up to a window.

**Tests.** `a_prefix_that_ends_within_the_retry_window_waits`.
