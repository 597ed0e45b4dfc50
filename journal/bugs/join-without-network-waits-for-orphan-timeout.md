# A machine that had no network yet waited for its whole orphan timeout

- **Found by:** a model tester.
- **Symptom:** If the rendezvous was killed while it waited for further machines, those that had joined waited for `--orphan-timeout`. For the tasks of `up --launcher nomad`, that is ten years, and `down` has no network to stop.
- **Cause:** The timeout applied from the first offer.
- **Fix:** Until its first launch, a machine waits at most for `--join-timeout`.
- **Cost:** None.
- **Tests:** `test_machine_without_a_network_does_not_wait_for_its_orphan_timeout`.
