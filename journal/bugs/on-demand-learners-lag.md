# With rounds on demand, learners lacked a confirmed record for 7 s

- **Found by:** a model tester.
- **Symptom:** 20 of 100 validators answered with an empty page.
- **Cause:** Bundles were sized for the block interval, at 8 blocks, but an idle leader proposes once per second. Only a periodic network announces a pause, which sends all bundles.
- **Fix:** Bundles are sized for the time until the leader's next proposal. That also covers the slower blocks for a recovering validator, and needs no timer.
- **Cost:** On demand, each learner gets one message per idle block.
- **Tests:** `learners_get_each_block_of_an_idle_network_with_rounds_on_demand`.
