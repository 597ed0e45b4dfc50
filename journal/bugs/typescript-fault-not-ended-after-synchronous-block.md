# `runWithFault` left its fault in force

- **Found by:** the model tester `clients`.
- **Symptom:** "socket hang up" after a synchronous block of 123 s.
- **Cause:** The DELETE was sent once, on an idle connection that the server had closed.
- **Fix:** Python and TypeScript use a new connection for each control request.
- **Cost:** One TCP handshake per control request.
- **Tests:** `test_typescript_fault_not_ended_after_synchronous_block`.
