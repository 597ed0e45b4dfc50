# Partly open: a network of 0.1.0 did not flag a draw on a public round

**Found by:** the measurements in [time from the writers](../time-from-the-writers.md). The tests use the fixture of 0.1.0.

**Symptom:** A draw on a public round that the chain lacked was not `late`.

**Cause:** Headers of [format 1](../../docs/formats.md#version-1) have no clock and no cutoff, so only an earlier entry flags a draw.

**Fix:** A gateway admits a draw on a due round only after it has got that round committed. So nobody can submit a record that was
chosen for a known value without the flag. The embedded client's `enqueue_write` with `allow_late` has no such wait.

**Cost:** Such a write waits for the entry, and gets 503 after 10 s of a beacon outage. Other writes, and retries of queued or saved
ones, do not wait.

**Failed attempts:** Format 1 flags a draw if its round's entry is in the same block. So a prototype's leader added any entry that a gateway had previewed, without waiting for one.
In a second prototype the gateway also previewed its draws' rounds at each connection. Each ran 12 times on real processes, with all validators down across the due time:
crashed, paused, crashed with two rounds in the batch, and crashed with a stall of the operators. Each flagged the draws in 1 run. The leader would have to wait for the entry, which
makes ordering wait on the beacon, and a block has room for only one leader's entry.

**Why the rest is open:** A draw that is admitted in time can be committed after its round's due time. Its header is signed by then,
and any block with that header is valid. Take the same blocks once before the due time and once after it, from a leader that states
the same `proposer_time_ms`. The chains are equal, so no function of the chain flags only the second. A voting rule would have to
read a clock, and a further field in the headers is format 2. A gateway cannot withdraw the header either, since it may already be in a paused leader's socket.
It could state a cutoff in a later record, but that takes a position, and verifiers that follow format 1 would compute another flag from the same export.

**Tests:** `test_format_1_draw_on_public_round_is_not_late`, `test_format_1_draw_on_public_round_is_refused_during_outage`, and
`test_format_1_delayed_draw_is_not_late`, which is expected to fail.

**Still open:** The flag stays, but the API marks each draw of format 1 that is not late with `late_unproven`, and the audit counts them. `test_format_1_delayed_draw_is_not_late` requires one of the two fields, and is expected to fail for `late` alone.

A height's beacon state in format 1 also follows the leader's `proposer_time_ms`, the only time in its chain. Another rule would change the states and leaders of stored logs, and a voter that checked that time would make
ordering depend on clocks. `a_leader_cannot_make_a_healthy_beacon_show_as_missing` is expected to fail. A new network has neither problem.

That does not show that no fix exists. The rules of format 2 could apply from a height that an upgrade commits, which would leave stored heights unchanged. That is not built: verifiers of earlier releases
take the rules from genesis alone, and would refuse the later heights.
