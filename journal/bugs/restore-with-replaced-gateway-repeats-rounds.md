# A restore with a replaced gateway's machine repeated on-demand rounds

- **Found by:** a model tester.
- **How it showed:** Three machines were restored from their backups, and the gateway's machine was replaced by a fresh copy. The next draw had the round and outcome of one that the original had published, and was not `late`.
- **Cause:** Each machine decided on [the jump](../rounds-after-a-restore.md) from its own directory, and a fresh copy from `init` looks like a first launch.
- **Fix:** A machine that is admitted as a replacement jumps too, unless the network is ready. It always takes the launch's random number: the seed of `init --from` would select the round that the backups have passed. A flag in the plan would spare a plain resume the jump, but the plan can be committed before a restored machine has answered.
- **Cost:** A stopped network whose gateway's machine is replaced continues at a random round, also without a restore.
- **Test:** `test_restore_with_a_replaced_gateway_machine_repeats_no_round`, `test_replacement_in_a_running_network_skips_no_round`.
