# A validator with an older copy of its log did not count as lost

- **Found by:** a model tester.
- **Symptom:** It restarted from the copy and voted. A wipe of a second validator of four was accepted, and confirmed records were unreadable.
- **Cause:** An older log is a valid log, and only a peer could show the validator a later vote of its own.
- **Fix:** A log whose inode, size or modification time has changed since its process ended counts as rolled back. That may be harmless, so it does not make the validator abstain: a `touch` of `f + 1` logs would end the network.
  The validator abstains if its log is below `min_vote`. That is its last reported vote, or at a launch on one machine its vote in another log's certificate.
  The first version reported the vote that the log's reader had. That includes records which an exit loses, so a crash under load would have made intact validators abstain. Only a vote after its fsync is reported.
- **Cost:** One copy of the voting state per fsync, after the vote has left, and one `stat` per stopped validator in each pass of the supervisor. A validator that lost only the votes of its last second counts as rolled back, but votes until a peer shows it one.
- **Tests:** `test_older_validator_log_bypasses_fault_limit`, `test_resumed_validator_abstains_with_an_older_log`, `test_touched_logs_lose_no_voting_state`.
