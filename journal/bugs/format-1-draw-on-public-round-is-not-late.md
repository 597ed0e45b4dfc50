# Open: a network of 0.1.0 does not flag a draw on a public round

**Found by:** the measurements in [time from the writers](../time-from-the-writers.md). The test shows it on the fixture of 0.1.0.

**Symptom:** A draw on a public round that the chain lacks is not `late`.

**Cause:** Headers of [format 1](../../docs/formats.md#version-1) have no clock and no cutoff.

**Why it is open:** No fix was tried. The genesis fixes a chain's format, so it would need a change of format within a chain. A
new network has the current rules.

**Tests:** `test_format_1_draw_on_public_round_is_not_late`, which is expected to fail.
