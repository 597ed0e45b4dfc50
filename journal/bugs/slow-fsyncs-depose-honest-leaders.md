# Slow fsyncs depose honest leaders

- **Found by:** a model, from [a report test that failed once](report-test-counts-third-failed-write.md).
- **How it shows:** Every fsync of 4 validators takes 0.5 s. After two have crashed and restarted, the first receipt takes 5 to 21 s. Without a crash,
  a write takes 4 to 5 s, and 2 of 24 took about 20 s. No record is lost.
- **Cause:** Traced on real processes. The restart takes 1 s, and the rest is failed turns of 2.8 s each.
  1. A probe makes each voting thread block in an fsync, about once a second. A certificate therefore takes up to five fsyncs instead of two, and the
     producer deposes the leader just before it reads its votes.
  2. That leader still forms the certificate, and refuses its successor's first proposal.
  3. The successor gives votes `T / 2`, which is 1.5 fsyncs. Its own fsyncs have used that time when it reads the refusal, so it replaces a proposal that
     the others vote for. Its second proposal is certified just after its deadline, which is step 2 again.
  4. The backoff ends the cycle after five or six turns.
- **Failed attempt:** Counting that `T / 2` from when the leader learns of the higher certificate. It helps if a quorum can vote without the refuser, and
  otherwise only delays the second proposal. The leader cannot tell these cases apart. The change also broke two of the simulator's bounds:
  a stall of 15 s under delays of 300 ms (limit 12 s), and a p99 of 1.09 s under `raise_deadlines` (limit 1 s).

  | Seconds from the end of the crash to the receipt | Runs of each | Unchanged | With the attempt |
  |---|---|---|---|
  | All 4 validators run | 24 | Median 17, 15 runs over 15 s | Median 7.7, 1 run over 15 s |
  | One validator stays down | 16 | Median 7.6, none over 15 s | Median 8.5, 5 runs over 15 s |

- **Not tried:** Answering probes without blocking the voting thread, which would remove step 1. A probe's fsync is what measures `T`, so it cannot just be left out.
- **Test:** `test_probes_on_slow_disks_depose_honest_leaders`, which is expected to fail, and depends on the phase of the probes.
- **Closed** by [replies that wait on a timer](../leader-change-cost.md#slow-disks), which removes step 1.
