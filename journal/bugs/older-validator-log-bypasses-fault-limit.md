# A validator with an older copy of its log did not count as lost

- **Found by:** a model tester.
- **Symptom:** It restarted from the copy and voted. A wipe of a second validator of four was accepted, and confirmed records were unreadable.
- **Cause:** An older log is a valid log, and only a peer could show the validator a later vote of its own.
- **Fix:** A log whose inode, size or modification time has changed since its process ended counts as rolled back. That may be harmless, so it does not make the validator abstain: a `touch` of `f + 1` logs would end the network.
  The validator abstains if its log is below `min_vote`. That is the last vote of its previous process, or at a launch on one machine its vote in another log's certificate.
  The first version reported the vote that the log's reader had. That includes records which an exit loses, so a crash under load would have made intact validators abstain. The second reported only fsynced votes, but once a second, and so missed a corrupt last write. Now the validator stores the rank in the memory that it shares with the supervisor, between the fsync and the sending.
- **Cost:** One copy of the voting state and one store per fsync, and one `stat` per stopped validator in each pass of the supervisor. A stop of one of several machines stores those ranks in `history.json`.
- **After a kill:** Each of several machines also overwrites a small file with those ranks once a second, without an fsync. Any earlier content is a true lower bound. Its checksum covers the launch's marker,
  because a backup that is restored over the directory leaves the later file, which would make all its validators abstain.
- **Open:** A log from within the last second before a kill, or from after the kernel's last writeback before a power loss. That directory equals one that lost power just after the log's last vote.
  Only a second fsync per vote could tell them apart, and abstaining after each power loss would end a network whose machines all lose it. A certificate from a peer still shows such a log.
- **Tests:** `test_older_validator_log_bypasses_fault_limit`, `test_resumed_validator_abstains_with_an_older_log`, `test_lost_last_vote_makes_the_validator_abstain`, `test_older_log_on_a_machine_that_was_down` (an expected failure after a power loss), `test_recent_votes_make_no_intact_validator_abstain`, `test_touched_logs_lose_no_voting_state`.
