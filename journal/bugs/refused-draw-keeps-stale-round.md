# The correction of an invalid draw was saved on the old round, as `late`

- **Found by:** a model tester.
- **Symptom:** The first attempt was lost and its retry got 400. A later call with that key reused the round and the retry age.
- **Cause:** Only a receipt resolved a key.
- **Fix:** A refusal of the body resolves it too, if all unresolved attempts had that body. Without that condition, an invalid call would erase the round of an earlier valid one that a leader may have.
- **Cost:** One SHA-256 of the body per failed attempt.
- **Tests:** The conformance cases "the correction of an invalid draw is a new write" and "the refusal of other records does not resolve a draw".
