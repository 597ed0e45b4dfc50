# Two spins were a proven `redraw` if the app computed their outcomes itself

Found by a model tester. The app saved two equal spins during a beacon stall, and then read both rounds from `/drand`.

**Cause.** Only a request for a draw or its proof counted as its use, so the first spin seemed to be given up.

**Fix.** A request for the first draw's round after the second draw leaves the finding suspected, whatever its status. So does a request for
heights, unless the app has requested the draw itself.
An app that waits for a round, gives up and draws again is still proven.

An app that requests neither outcome, and takes both from an export, still gets the finding. Suspecting it was tried, and took the proof from
the redraws of two existing tests, which send the same requests. So that finding [states its assumption](../trace-assumptions.md).

**Cost.** A redraw is only suspected if another hand requests the same round afterwards. The checker keeps one time for each requested round of a stored draw.

**Tests.** `test_spins_whose_outcomes_come_from_beacon_values` and `request_for_the_value_of_the_first_draw_leaves_a_redraw_suspected`.
