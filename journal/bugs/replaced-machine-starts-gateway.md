# A replaced machine started a gateway process without a `heal`

- **Found by:** the model tester `migrations`. 0.3.0 has the second case too.
- **How it showed:** A frozen machine was replaced, and then continued. If it had adopted the gateway, or was frozen during a `gateway_crash`, it started a process whose fence superseded the replacement's. Writes stayed at 503.
- **Cause:** [The successor check](returning-machine-wins-after-heal.md) guards only the restart for a heal. The permit, which every start needs, ignores it.
- **Failed attempt:** A supervisor to which a majority had reported no successor, and later one, granted no permit until the next heal. Both cases passed. But the record of a successor is permanent,
  and [the earlier directory may be the one to keep](replaced-machine-supersedes-replacement.md). After a mistaken copy was removed, the model tester `permits` saw `heal` fail, and a timed `gateway_crash` never end despite two heals.
  A reboot of either side still took the writes back. The change was undone.
- **Related, fixed:** `adopt-gateway` on the machine whose gateway a removed copy had superseded exited with 0, and writes stayed at 503, as that tester showed.
  Only a supersession that followed an adoption restarted the process. The command now restarts a superseded process, only on its own machine, since the plan names a replaced machine and its replacement alike.
  `test_adoption_restarts_only_superseded_gateway` shows it.
- **Tests:** `test_replaced_adopter_takes_writes_back` and `test_replaced_machine_starts_crashed_gateway` are expected to fail.

**Closed** by [the controller](../controller.md). A gateway starts only while the controller confirms its incarnation. Both tests pass.
