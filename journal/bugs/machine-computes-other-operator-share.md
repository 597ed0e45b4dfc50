# With two hosts, one machine computes the other's beacon share

**Found by:** the model tester `access`.

**Symptom:** After `init --hosts A,B`, the two shares on B gave A's by interpolation, and `init` did not say so.

**Cause:** Three shares on two machines put two on one, and two are the threshold.

**Fix:** None is possible for that placement. `init` now warns of it, and the manual states the limit. A refusal would break
networks of two machines, which are useful in tests.

**Cost:** None.

**Tests:** `test_machine_computes_other_operator_share`, and `test_one_of_two_machines_has_two_beacon_shares`, which is expected to fail.
