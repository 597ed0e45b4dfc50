# A copy of a running network with a partitioned validator never started

- **Found by:** the model tester `quorum`.
- **Symptom:** In about one copy of five with `epoch_length = 8`, all validators stayed at `fetching blocks`.
- **Cause:** The partitioned validator's log was read last, and had the gateway's timeout certificate of an epoch whose blocks no other log had.
- **Fix:** In a copy of a running network, `up` removes such certificates from the voting states. Elsewhere a valid one proves a rollback, and `up` refuses at once.
- **Cost:** None.
- **Tests:** `test_running_copy_keeps_future_timeout_certificate`. It waits for a stored certificate of a later epoch, and fails without
  the fix in 20 of 20 runs. Waiting for any new frame gave 10 of 20.
