# A gateway that started on a full disk refused reads and saved retries

- **Found by** the model tester `annals`.
- **Symptom.** After `gateway_crash`, every read and every retry got 503 until there was space. After a wipe, the process
  exited, and stayed `failed` until `heal`.
- **Cause.** Only a stored key index ended the catch-up, and the indexer first wrote the log. `LocalLog` required its file.
- **Fix.** When the disk fails the opening or completion of the index, the indexer waits for the fence, reads the missing keys
  into memory and allows reads. Those keys only answer retries: a new write still needs the complete stored index.
  `LocalLog` starts without a file if there is no space for an empty one, and its writer task creates that later.
- **Cost.** Up to about 1,048,576 keys in memory (120 MB) until there is space; retries of later keys get 503.
- **Tests.** `test_restart_on_full_disk_refuses_reads`.
