# `--from` refused a network of 0.1.0 or 0.2.0 that `up` resumed

- **Found by:** a model tester.
- **How it showed:** With a rollback at launch beside `f` hostile validators in the stored scenario, `--from` failed with `cannot start crash (rollback)`.
- **Cause:** `derive_history` applied the present limits to the stored faults.
- **Fix:** It checks only faults that differ from the stored ones. As in a resume, the rollback does not start, and is reported as unfired.
- **Cost:** None.
- **Test:** `test_copy_refuses_stored_launch_rollback`.
