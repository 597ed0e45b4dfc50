# Withheld shards blocked a resume

- **Found by** a model developer, by reading.
- **Symptom.** With the gateway's directory deleted, and `withhold_data` and a crash from launch, `up` timed out.
- **Cause.** The gateway could not rebuild its copy. Launch faults were suspended only for lost validators.
- **Fix.** The [same suspension](stall-leader-blocks-launch.md) as for a first launch. With at most `f` faulty validators, enough others have the shards.
- **Cost.** Such a resume takes over 15 s.
- **Tests.** `test_withheld_shards_block_resume`.
