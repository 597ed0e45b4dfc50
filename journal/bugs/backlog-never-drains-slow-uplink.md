# A backlog did not drain on a slow uplink

- **Found by:** the model tester `gateway`.
- **How it showed:** After an outage of 20 s, a gateway on 20 Mbit/s saved about 3,500 of 5,000 records a second, with a saturated link.
- **Cause:** Honest leaders were deposed during uploads, and over half of the link carried copies.
- **Fix:** That of [the large write](large-write-stalls-slow-uplink.md). A link with long uploads also has no standby. The gateway now saves 5,848 records a second over the next 100 s.
- **Cost:** None beyond that fix.
- **Tests:** `test_backlog_never_drains_slow_uplink`.
