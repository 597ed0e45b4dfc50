# Open: a saturated core starves a validator's reads

- **Found by** measurement.
- **Symptom.** They wait up to 10 s and get 503. A gateway still answers.
- **Cause.** They run [at a low priority](../validator-reads.md), so that they delay no vote.
- **Failed attempt.** A validator's main thread ran at nice 9 instead of 17. In two alternating pairs, the median of 40 large reads fell from 3.7 and 4.2 s to 2.1 and 2.0 s, but the saved writes fell
  from 120,000 to about 102,000 records/s, below the offered load. That thread also does the handshakes and repairs, which would then outrank the votes. It was undone.
- **Direction.** A nice value is a share per thread, so the readers' total grows with the validators that they call. A bounded share needs one budget across those processes, such as a cgroup.
- **Test.** `test_saturated_core_starves_validator_reads` is an intermittent benchmark.
