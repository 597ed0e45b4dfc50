# Wiped hostile validators counted as voters

Found by the model tester `pages`. The dashboard showed 30 of 31 voters while ten were recovering and nothing committed.

**Cause.** No hostile validator ever counted as restarting.

**Fix.** Only those that withhold their votes are exempt, and they are no voters anyway.

**Cost.** None.

**Tests.** `test_wiped_hostile_validators_count_as_voters`.
