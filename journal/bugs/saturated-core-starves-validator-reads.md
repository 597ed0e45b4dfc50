# Open: a saturated core starves a validator's reads

- **Found by** measurement.
- **Symptom.** They wait up to 10 s and get 503. A gateway still answers.
- **Cause.** They run [at a low priority](../validator-reads.md), so that they delay no vote.
- **Direction.** Give them a bounded share of the core. No fix has been attempted.
- **Test.** `test_saturated_core_starves_validator_reads` is an intermittent benchmark.
