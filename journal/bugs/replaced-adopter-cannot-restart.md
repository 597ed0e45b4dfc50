# A replaced adopter could not restart

- **Found by** the model tester `machines`.
- **Symptom.** Its gateway stayed at `starting` with no cause, and after a reboot `up --host` failed on the missing key.
- **Cause.** The adoption was replicated, and the key was only in the lost directory.
- **Fix.** The machine starts without that gateway, which is `failed` with the advice to run `adopt-gateway` again.
- **Cost.** None.
- **Tests.** `test_replaced_adopter_cannot_restart`.
