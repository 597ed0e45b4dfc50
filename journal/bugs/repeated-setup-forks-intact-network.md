# Repeating the set-up started an empty network with the same identity

**Found by:** the model tester `upgrades`.

**Symptom:** After a second `scp -r net/HOST HOST:wildgate-data`, `up --host` served an empty log and confirmed position 0
again.

**Cause:** The copy went to `wildgate-data/HOST`, which `up --host` preferred to the machine's own data.

**Fix:** A directory with its own `settings.json` is resumed. If the nested one has been launched or is of another network,
`up` refuses.

**Cost:** None.

**Tests:** `test_repeated_setup_forks_intact_network`.
