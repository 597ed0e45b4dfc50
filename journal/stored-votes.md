# An audit after a power loss during a commit

After a reboot, `receipt.bin` no longer shows that no later block has a receipt. The audit then requires each commit for which a quorum may
have voted, because the only proof may have been lost by a short rollback. If the power failed between the votes and the leader's proof, no log
had one. `audit`, `export` and `snapshot` exited with 2 until the network had resumed: after 2 of 49 power losses under load, and 3 of 5 with a delay of 50 ms.

| Option | Result |
|---|---|
| Pass if all logs look intact | Passes without the last receipt after a [short rollback](bugs/audit-after-short-rollback-lacks-last-receipt.md). |
| Fsync `receipt.bin` | One more fsync in every write's latency. |
| Sign the stored votes again with the files in `keys/` | No change of format, and BLS gives the same bytes. But the audit would sign with voting keys, and infer from a rank which block was voted for. |
| **Store the signature in the voting state, and let the audit aggregate a quorum** | Chosen. The state is fsynced before the vote leaves anyway. |

**The invariant:** the audit extends the chain only by a proof that verifies, and whose votes are durable. A leader could have built the same one, so the
resumed network commits that block. The audit fsyncs each log whose vote it uses, since a killed validator may have left the vote in the page cache.

**Cost:** 48 bytes per vote in the active file, about 6% of a block with one batch. An idle validator of 16 wrote 1,538 bytes/s instead of 1,433. Sealing drops them. Earlier releases cannot decode the frame, so `history.json` has format version 4.

With it, the audit passed after each of 60 power losses with that delay.

## What failed

I also counted a validator as a possible voter only if its stored state had reached the block's rank, and not whenever it had the block. That would pass
when a quorum has the block and fewer have voted. `test_export_ignores_detected_rollback` then passed an audit without the last receipt, in 6 of 36 runs and in 0 of
36 before. A leader writes its block, the previous commit and then its vote, so a short rollback can keep the block and lose the vote. The count of blocks stays.

So exit code 2 remains correct in one case: a quorum has the block, and fewer have a stored signature. That takes a power loss that tears the write of a vote, a validator that
has the block without a vote, or logs that 0.5.0 wrote last. The logs then equal those of a network that confirmed the record and was rolled back.

That makes the exit code right for these files, and does not show that no fix exists. An fsynced `receipt.bin` tells the two cases apart, for one more fsync in every write's latency.
And with fewer than `quorum - f` stored votes, only more than `f` rollbacks could hide a receipt, which the guarantees exclude but the audit's tests do not. Neither was built: the
first slows every write to spare one `up` after a rare power loss, and the second risks a wrong pass. So it is an open bug, with the expected failure `test_audit_passes_after_torn_votes`.

Two further ways were analyzed, and not built. A bound that the gateway fsyncs beside the votes costs no latency, but is just as durable when the votes tear, so it decides nothing: the write must follow the quorum's votes.
The gateway could fsync `receipt.bin` while the leader fsyncs its proof, and issue receipts after both. That needs a further message from the leader, and adds an fsync to each block on a shared disk.
