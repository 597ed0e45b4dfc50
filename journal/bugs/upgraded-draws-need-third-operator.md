# After an upgrade from 0.3.0 or earlier, one stopped operator left all draws pending

- **Found by:** a model tester.
- **How it showed:** An operator was paused right after `up` had reported ready. New draws stayed pending in 11 of 12 runs. A network of 0.1.0 had needed no operator's answer before [it got clocks](format-1-draw-on-public-round-is-not-late.md).
- **Cause:** Those releases wrote no file of rounds, so each operator waited for copies from both others. A copy now follows a paced write of the fencing token, and so usually comes after the launch.
- **Fix:** If no operator of a single machine has such a file, the copies would add nothing. The supervisor then gives each operator a complete log with the [imported rounds](upgrade-forgets-leaked-round.md).
- **Rejected:** If `up` waited for the copies, one operator's full disk would stop the launch, and so ordering.
- **Cost:** Three small files at that launch. Several machines still need all three operators once.
- **Test:** `test_upgraded_network_resolves_a_draw_without_the_third_operator`.
