# After root had resumed a rendezvous, its owner could not

**Found by** a model tester.

**Symptom.** A user's `up --machines` failed with "cannot open supervisor.pid: Permission denied" after root had resumed that directory once.

**Cause.** Only a directory with `history.json` made root switch to its owner, and a rendezvous has none.

**Fix.** The owner of `rendezvous.json` counts in its place.

**Test.** `test_launch_as_root_locks_out_the_owner_of_a_rendezvous`.
