# Roulette's `early_draw` defect passed in 1 of 62 runs

**Found by:** a run of both example games on 20 seeds.

**Symptom:** With seed 312, the defective service passed its suite without a finding.

**Cause:** The test started a bet and a spin together. The spin's request reached the gateway first, in the same millisecond,
and so got the key's one refusal of 900 ms. The bet was then saved before the draw, as by a correct service.

**Fix:** The test starts the spin after the bet's first response. A delay of 100 ms missed the defect if the bet was later than that.
A preset that refuses each kind of write would also do, but would no
longer match the scenario stored in directories of 0.3.0.

**Cost:** None.

**Test:** `test_app_suite_fails_only_the_defective_services`.
