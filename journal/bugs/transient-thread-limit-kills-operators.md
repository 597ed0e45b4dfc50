# Four seconds at the thread limit killed all operators

**Found by:** the model tester `outside`.

**Symptom:** All three operators exited with "cannot start a thread", as once did a gateway, and draws stayed pending.

**Cause:** Tokio ends idle blocking threads after 10 s, and `spawn_blocking` panics if it has none and cannot start one.
Validators had the same weakness, and also started a thread whenever they became followers.

**Fix:** Each runtime of a node starts a blocking thread at once and keeps its blocking threads, so work is queued at the
limit. A validator that gets no follower thread follows on its leading thread.

**Cost:** One more idle thread per runtime. Blocking threads stay at their peak count.

**Tests:** `test_transient_thread_limit_kills_operators` and
`a_ready_network_changes_leaders_and_resolves_draws_without_a_further_thread`.
