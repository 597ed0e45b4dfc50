# `attach` accepted a killed network

- **Found by:** the model tester `clients`.
- **Symptom:** `attach` succeeded where `wildgate status` said "not running".
- **Cause:** It trusted `supervisor_pid`, which a killed supervisor does not clear.
- **Fix:** All three SDKs require an answer from a supervisor.
- **Failed attempts:** Probing for a lone `network.json` of one machine broke the Python and TypeScript tests that expect 421 from its first call. Those two SDKs do not probe there.
- **Cost:** One request. TypeScript's `attach` is synchronous, and starts a child process for it.
- **Tests:** `test_attach_accepts_killed_network`, `attach_refuses_a_killed_network`.
