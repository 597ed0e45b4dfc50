# TypeScript's `submitInBatches` dropped the end of an array that changed during the call

- **Found by:** the model tester `players`. 0.3.0 has the same loop.
- **Symptom:** The caller emptied its array while the call was pending. The call succeeded with 42 of 60 records.
- **Cause:** Only the first request was encoded before the first `await`.
- **Fix:** An array or a `Set` is encoded at the call. Other iterables stay lazy, since they may exceed the memory. Python's call blocks, and Rust's borrows or owns its input.
- **Rejected:** A shallow copy, which would still save later edits of the records.
- **Cost:** The encoded array is in memory until the call ends. The model tester `porters` measured a blocked event loop for 2.2 s per million bets, which timed out a concurrent call,
  and 1.5 million bets exhausted a heap of 256 MiB. The fix stays, because the loss was silent. `array.values()` avoids both.
- **Tests:** "submitInBatches saves an array or a set as it was at the call" and "an encoding error in an array follows the earlier requests" in `http.test.ts`.

The encoded batches are now `Buffer`s, which are outside the heap ("submitInBatches keeps the encoding of an array outside the heap"). The blocked event loop stays:
a call can save the array as it was only by reading every record before it returns, and JavaScript has no copy-on-write. Freezing the records would visit them all too, and break the caller.
`test_typescript_encodes_an_array_without_blocking_the_event_loop` is its expected failure.
