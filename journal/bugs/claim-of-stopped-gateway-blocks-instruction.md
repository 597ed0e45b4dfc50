# A stopped gateway's claim blocks its instruction

**Found by:** a model developer, by reading. The test shows it on real processes.

**Symptom:** A gateway stops between its claim and its draw. Draws on that key through other gateways are ordinary until it
restarts or `force_draw` is repeated.

**Cause:** Only the first claim may use an instruction, so that it [forces no two
draws](instruction-forces-two-consecutive-draws.md).

**Why it is open:** No fix exists in chain format 2. Compare a claimant that crashes before it signs its draw with one that is cut
off just after. All other nodes receive the same messages in both runs, for any length of time, so a gateway that forces the next draw
in the first run does so in the second. There the claimant returns. Its header is the next of its stream, so voters accept it, and a
draw's own header decides whether it is forced. The instruction has then forced two draws. Only the claimant's fence voids that
header, and its restart does release the claim.

**Failed attempt:** A claim expired once it was overdue, even without a repeated instruction. The open test then passed, but a
claimant that was only paused used the instruction as well, in 4 of 4 runs. A wrong second outcome is worse than an ordinary draw.
A repetition by the supervisor after a crash has the same defect, since a signed draw can outlive its process in a leader's pool.

**Not attempted:** In a new chain format, a use could state the last height at which it counts, after which another writer may
claim. A proof has that height and that header, so it would stay complete. Every verifier would have to change, and the draw of a
slow claimant would be ordinary.

**Tests:** `test_claim_of_stopped_gateway_blocks_instruction`, which is expected to fail, and
`test_paused_claimant_forces_second_draw`, which refutes the attempt.

**Closed:** A [lease fence](../write-lease.md) voids the stopped gateway's header without its restart, so claims are deleted. The tests are now
`test_stopped_holder_does_not_block_instruction` and `test_paused_writer_forces_second_draw`.
