# On demand, a leader could fill its blocks with old rounds

**Found by:** reading the code.

**Symptom:** Each such entry costs every voter a pairing check, and one draw can close a million rounds. It was not run on
real processes.

**Cause:** The voting rule against distant entries applied only to a periodic beacon.

**Fix:** On demand, a voter refuses a leader's entry that is more than two rounds below the highest closed one. Gateways
submit the older rounds that draws need.

**Cost:** A changed voting rule; stored blocks are not affected.

**Tests:** `a_leader_adds_only_rounds_near_the_clock_and_later_ones_while_no_writer_is_at_work`, which had asserted the gap.
