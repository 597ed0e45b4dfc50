# TypeScript's `submitDraw` saved a later mutation of its arguments

- **Found by:** the model tester `clients`, by reading.
- **Symptom:** A record or weights that changed while the call was pending were sent as changed.
- **Cause:** The arguments were encoded after the status read, and again for each round.
- **Fix:** They are encoded once, at the call.
- **Cost:** None.
- **Tests:** "a draw saves its arguments as they were at the call" in `http.test.ts`.
