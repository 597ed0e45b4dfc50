# `force-draw` succeeded and then forced the wrong draw

- **How it showed:** The command returned while a gateway was paused. That gateway then saved the next draw on the key as an ordinary one, and the instruction forced the draw after it.
- **Cause:** Each gateway applied the instructions of its own view of the chain, and the command waited only 5 s for a gateway that lagged.
- **Fix:** The holder of [the write lease](../write-lease.md) saves all instructions and all gateways' draws in one stream.
- **Test:** `test_paused_gateway_does_not_miss_forced_outcome`.
