# A failed `heal` took effect later

- **Found by** a model developer, by reading.
- **Symptom.** On a full disk `heal` exited with 1, and the faults ended all the same, some only once there was space.
- **Cause.** The plan changed before the history was stored. On several machines, the history changes with each new version of the plan.
- **Fix.** A `heal` that cannot store the history restores the plan. The version alone no longer blocks a change. Any later error says that the faults have ended.
- **Cost.** A machine with a full disk can answer an exchange without having stored the majority's latest version.
- **Tests.** `test_failed_heal_takes_effect_later`.
