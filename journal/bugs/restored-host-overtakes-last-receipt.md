# An audit passed once a restored host's chain had grown past a lost receipt

- **Found by:** the model tester `majorities`.
- **How it showed:** All machines were killed, and the only validator host was restored from an older backup. After 15 s of new blocks, `export` passed with 3 of 13 confirmed records.
- **Cause:** The gateway's machine [reported only a height](export-after-gateway-machine-reboot-lacks-records.md), which any chain reaches.
- **Fix:** `receipt.bin` has the block's hash and record count too, and a machine reports it like any other confirmation.
- **Cost:** One more hash of a block for each commit with records.
- **Test:** `test_restored_host_overtakes_last_receipt`.
