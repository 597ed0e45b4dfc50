# A restarted gateway forgot other writers' pending draws

**Found by:** the model testers `history` and `beacon`.

**Symptom:** A stopped gateway's draw from a beacon stall stayed pending on validators and in exports once the other gateway
had restarted.

**Cause:** Another writer's rounds were requested only when its payload was fetched, and a start restored only the gateway's
own.

**Fix:** At each start a gateway scans its stored batches with draws, newest first, and requests their uncommitted rounds.

**Cost:** One more background pass over the log per start.

**Tests:** `test_foreign_draw_pending_after_restart`.
