# Python and TypeScript could not control a network without its first machine

- **Found by:** the model tester `connectors`.
- **Symptom:** `inject_fault` and `runWithFault` failed with a connection error, and left their faults in force.
- **Cause:** They used only `control_url`.
- **Fix:** On several machines they probe for a supervisor that answers, and send the request there, once. In all SDKs, `attach` also takes the gateway's URL from that supervisor, since it may have been adopted.
- **Cost:** A probe per control call on several machines, and 2 s for each silent machine before the selected one.
- **Tests:** `test_sdk_control_calls_lack_machine_failover`.
