# `truncate_response` could send less than its fraction

- **Found by** reading.
- **Symptom.** A client with small buffers that read late got fewer bytes than the fault had chosen.
- **Cause.** The body failed 20 ms after its last byte, and hyper discards what it has not flushed by then.
- **Fix.** The body fails once hyper has flushed. Two first tests, with usual buffers and bodies of up to 384 KiB, passed without the fix: only a rest below hyper's buffer of 32 KiB was at risk.
- **Cost.** None.
- **Test.** `late_reader_gets_the_whole_fraction`.
