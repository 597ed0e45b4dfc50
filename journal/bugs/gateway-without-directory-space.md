# A gateway without space for its directory does not start

Partly open.

- **Found by** a model, while fixing [a find](restart-on-full-disk-refuses-reads.md) of the model tester `annals`.
- **Symptom.** After a wipe on a file system too full for `mkdir`, the gateway closed all connections, and stayed `failed` until `heal`.
- **Cause.** The supervisor never repeated a failed start.
- **Fix.** It tries to create a gateway's directory once per second, and then starts the process.
  With an inode for the directory but none for its files, the process exits. After such an `ENOSPC` of a gateway that was not yet ready,
  the supervisor restarts it once the file system has a free block and a free inode.
- **Open.** Until then no read is answered. A process reaches all of its files through its working directory, so it cannot run without
  one; changing that was not attempted.
- **Rejected by analysis.** A substitute directory on another file system would hold `receipt.bin` and `clocks.bin`, where no audit or later process
  finds them. Running without one needs optional `ReceiptFile`, `ClockFile` and `LabelPages` files, a refusal of writes until all exist, and
  a restart once there is space. That has not been built.
- **Cost.** None.
- **Tests.** `test_gateway_without_directory_space_stays_failed`; `test_gateway_without_directory_space_refuses_reads` is expected to fail.
