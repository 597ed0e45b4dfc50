# A leak beside one drifting operator flagged the selected draw

- **Found by:** a model, while fixing [a find](stale-height-flags-timely-draw.md) of the model tester `drifts`. No release has it.
- **How it showed:** About 1 in 100 draws that `leak_round` selected was `late`. With the packets between the gateway and the drifting operator dropped for 0.5 s,
  2 of 2 were. For a draw at height 29, the operators had stored the heights 29, 29 and 1.
- **Cause:** A drifting operator needs no selection to sign the round. It computed it from a peer's partial signature, which had overtaken the gateway's
  reading and selection, and listed it with an earlier height. One proven report decides.
- **Fix:** The partial of a leaked round has the height of the draw that selected it. That commit preceded the partial, and so the computation.
  As with a selection, the height applies only to a round that is not listed yet, so a later draw on it is still `late`.
- **Rejected:** Sending the height to all operators before the selection. That request can time out.
- **Cost:** The message `LeakedPartialSignature`, in the unreleased wire version 6.
- **Test:** `a_partial_that_overtakes_its_selection_exempts_the_selected_draw`.
