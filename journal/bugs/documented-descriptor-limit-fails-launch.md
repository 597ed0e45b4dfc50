# A launch failed at the documented limit on open files

- **Found by** a model tester.
- **Symptom.** 100 validators needed a limit of about 760, where `up` accepted 480.
- **Cause.** `start_process` kept the child's socket, its log and its trace file open while it sent the configuration. All nodes wait there at once.
- **Fix.** They are closed after the spawn. Raising the count to seven per node would also have taken descriptors from the clients.
- **Cost.** None.
- **Test.** `test_documented_descriptor_limit_fails_launch`.
