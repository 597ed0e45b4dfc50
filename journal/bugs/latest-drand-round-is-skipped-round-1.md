# `/drand/public/latest` returned the skipped round 1

- **Found by:** the history check on starved cores: "round 1 in the drand response of gateways/0 is uncommitted".
- **How it showed:** A request that arrived before any round was published got round 1, with its true value, although the first committed round was 8.
- **Cause:** Such a request became one for round 1, which a gateway fetches from the operators once it is skipped.
- **Fix:** After the wait, the route reads the latest round again.
- **Cost:** None.
- **Test:** `request_that_waits_for_the_first_round_gets_the_latest_or_its_own`.
