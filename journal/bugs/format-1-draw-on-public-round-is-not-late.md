# A network of 0.1.0 did not flag a draw on a public round

**Found by:** the measurements in [time from the writers](../time-from-the-writers.md). The tests use the fixture of 0.1.0.

**Symptom:** A draw on a public round that the chain lacked was not `late`.

**Cause:** Headers of [format 1](../../docs/formats.md#version-1) have no clock and no cutoff, so only an earlier entry flags a draw.

**First fix, now removed:** A gateway admitted a draw on a due round only after it has got that round committed. So nobody can submit a record that was
chosen for a known value without the flag. The embedded client's `enqueue_write` with `allow_late` has no such wait.

**Failed attempts:** Format 1 flags a draw if its round's entry is in the same block. So a prototype's leader added any entry that a gateway had previewed, without waiting for one.
In a second prototype the gateway also previewed its draws' rounds at each connection. Each ran 12 times on real processes, with all validators down across the due time:
crashed, paused, crashed with two rounds in the batch, and crashed with a stall of the operators. Each flagged the draws in 1 run. The leader would have to wait for the entry, which
makes ordering wait on the beacon, and a block has room for only one leader's entry.

**Why format 1 alone cannot fix it:** A draw that is admitted in time can be committed after its round's due time. Its header is signed by then,
and any block with that header is valid. Take the same blocks once before the due time and once after it, from a leader that states
the same `proposer_time_ms`. The chains are equal, so no function of the chain flags only the second. A voting rule would have to
read a clock, and a further field in the headers is format 2. A gateway cannot withdraw the header either, since it may already be in a paused leader's socket.
It could state a cutoff in a later record, but that takes a position, and verifiers that follow format 1 would compute another flag from the same export.

The same holds for a height's beacon state, which follows the leader's `proposer_time_ms`, the only time in such a chain.

**Fix:** Writers now state clocks in these networks too, and the first committed header with one activates the rules of version 2. A header's encoding already shows whether it has a clock, so the
activation is a function of the chain, and needs no height in any file and no vote. Only a writer can trigger it, and a gateway's fence does so before its first draw. Stored heights, leaders and flags are unchanged.
The candidate round is dropped at the activation: a leader's time could have selected a future one, which the rule that it never decreases would have kept for good.

We had expected a large change, with a height that an upgrade commits. The fix removed more code than it added, since the gateway's wait for entries is gone.

**Cost:** Earlier releases cannot verify the new headers. `history.json` already refuses them, and an export with such a header has version 102. An idle network now commits a header per round, and its draws
wait for two operators' answers, as in any other network. The draws that earlier releases saved stay `late_unproven`, since nothing recorded their time.

**Tests:** `test_format_1_delayed_draw_is_not_late` and `a_leader_cannot_make_a_healthy_beacon_show_as_missing_once_a_header_has_a_clock`, which were expected to fail, and the other `test_format_1_` tests.
