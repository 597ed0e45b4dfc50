# `down --local --data-dir net` stopped nothing

**Found by:** the model tester `upgrades`.

**Symptom:** After `up --data-dir net --host HOST`, it reported success while the machine ran. `adopt-gateway` addressed the
first machine.

**Cause:** Only `up` resolved `net/HOST`.

**Fix:** Both commands use the one `net/HOST` that has been launched, and fail if there is none or several.

**Cost:** None.

**Tests:** `test_local_commands_ignore_machine_directory`.
