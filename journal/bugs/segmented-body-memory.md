# Bodies that arrived in small segments took 70 times their size

**Found by** the model tester `gateway`.

**Symptom.** 200 uploads of 34 MiB in total, one record per segment, took 2.3 GiB.

**Cause.** The gateway kept each of hyper's chunks, which pins a read buffer of 8 KiB, and counted only the chunk's
length.

**Fix.** Each chunk is copied into one buffer and dropped.

**Cost.** A body that arrives as one chunk is now copied once.

**Tests.** `test_segmented_body_memory` in `tests/regressions`; `upload_does_not_pin_the_buffers_of_its_chunks`.
