# `withhold_round` withheld the round of a forwarded draw that was refused

- **Found by:** a model tester.
- **Symptom:** The holder of the write lease refused a draw from another gateway. The fault had counted no request, but other draws on that round stayed pending until it ended. `delay_receipt` took the same path.
- **Cause:** On demand, the commit of a draw releases its round, and only the holder can keep that open. So the forwarding gateway told the operators first, before the holder had decided.
- **Fix:** The forwarded write names the selected rounds. The holder keeps them open, and tells the operators once it has queued the write. Its result follows their answers, because `delay_receipt` then replaces the selection.
  The forwarding gateway does the same as for a local write, which covers the case that it takes the lease meanwhile.
- **Cost:** The operators get each selection from both gateways.
- **Test:** `test_draw_that_the_holder_refuses_withholds_no_round`.
