# An audit took the height of a copy's gateway

- **Found by:** the model tester `lifecycle`.
- **Symptom:** The audit of a killed network exited with 2 while its copy ran on the same ports.
- **Cause:** Its request for the gateways' heights had no `Wildgate-Instance`, and copies share the network id.
- **Fix:** It sends the header.
- **Cost:** None.
- **Tests:** `test_audit_reads_height_of_copy`.
