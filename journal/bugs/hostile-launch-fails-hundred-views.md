# A launch of 1,000 validators could fail a hundred views

- **Found by** a model tester.
- **Symptom.** With 333 hostile ones on 3 cores, 4 of 10 launches took 2 minutes instead of 13 to 25 s. Two reruns on 4 cores did not show it.
- **Reproduction.** None of 8 launches on otherwise idle cores showed it, although each failed up to 8 views. Beside four busy threads on the 4 cores that contain those 3, it showed twice in four launches.
- **Cause.** The timing log of one has 40 views of 0.6 to 2 s. In each, a quorum answered the probe within about 0.5 s, and the leader proposed at once, but at most 300 validators voted: the others had no connection to it yet.
  The machine opened about 2,000 connections per second, for each new leader and for the slow path of the validators without a proposal. So each failed view caused the load that failed the next.
  To the producer that looks like a partition, for which it limits a view to twice the measured base timeout. The first guess, the backoff's step of 10 ms, is not needed to explain it.
- **Fix.** Above 200 validators, once the proposals of two leaders have reached no quorum since the last commit, each view starts later by one block interval, doubled with each further such leader up to 16.
  The block interval grows with the validators per core, as the handshakes' time does.
- **Result.** 16 launches beside the same four busy threads took 22 to 35 s and failed at most 10 views. Six more, with less load beside them, took 13 to 23 s and failed at most 8.
- **Not built.** A thinner slow path would remove part of the handshakes, but none of the leader's, and would slow the change of leader without a producer.
- **Cost.** Above 200 validators, the third leader in a row that proposes nothing costs one block interval more, and after a partition each faulty one costs 16: 3.2 s with 1,000 validators.
- **Tests.** `leaders_without_a_mesh_get_time_for_their_handshakes` loses each leader's proposals for 8 block intervals, and fails 127 views without the fix. The benchmark `test_hostile_launch_fails_hundred_views` is a real launch.
