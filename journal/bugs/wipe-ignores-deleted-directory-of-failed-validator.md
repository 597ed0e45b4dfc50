# A wipe ignored the deleted files of a failed or paused validator

- **Found by** the model tester `wipes`.
- **Symptom.** The wipe was accepted, and neither `heal` nor `up` recovered the network.
- **Cause.** The supervisor looked at a validator's directory only during a crash fault.
- **Fix.** It looks at that of every validator, except one that is creating its first log.
- **Cost.** One directory listing per local validator for each update of the directives.
- **Tests.** `test_wipe_ignores_deleted_directory_of_failed_validator`.
