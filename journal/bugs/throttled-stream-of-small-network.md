# A validator's stream waited for the gateway's rate limit

- **Found by** [a comparison with release 0.5.0](../where-the-time-goes.md): 200,000 records/s instead of 430,000, on 4 validators and one mostly idle core.
- **Symptom.** The stream stopped for 52 ms at a time. It did not with batches of 400 records on a busy machine, or under `perf record`.
- **Cause.** A validator requests one payload per batch, and a gateway takes 10,000/`n` messages a second from it. Above that it was read again after 50 ms, but with a burst of 16 messages.
  So with 4 validators, a reader just above 2,500 batches/s fell to 340. The faster reads crossed that line sooner, and anything that slowed them hid the bug. Release 0.5.0 has it too, with smaller batches.
- **Wrong guesses.** The small chunks of a stream, and delayed acknowledgments. The length of the gaps showed the cause.
- **Fix.** At a producer, the burst is at least the messages of those 50 ms. That changes nothing with 32 or more validators.
- **Result.** After 12 s of 5,000 records/s, five streams each, in records/s: 72,000 to 76,000 with release 0.5.0, 74,000 to 85,000 before the fix, and 234,000 to 285,000 after it. The machine was busy.
- **Cost.** In a small network, `f` hostile validators can now send a gateway the documented 3,300 messages a second, as they can in one of 100.
- **Test.** `throttled_validator_reaches_its_message_rate_at_a_producer`
