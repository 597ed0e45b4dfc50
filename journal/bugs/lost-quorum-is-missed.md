# The pages missed a lost quorum beside `hide_block`

Found by the model tester `pages`. Nothing committed, yet the dashboard counted a quorum of voters and the timeline had no
outage.

**Cause.** Only `silent` and `invalid_signatures` counted as giving no vote. `split_views` was missed too.

**Fix.** The pages and the check of launch faults share `Behavior::withholds_votes`.

**Cost.** A `split_views` leader can commit during its own turn while the page says `no quorum`.

**Tests.** `test_lost_quorum_is_missed`.
