# `explore` passed a hang that it had no time to replay

Found by a model tester. One `break_stream` hung a consumer, the replays did not fit, and the exit code was 0.

**Cause.** Every timeout started with the status that passes.

**Fix.** `undecided` is the default status. A timeout passes only once a delay explains it or its replays have ended.

**Cost.** A correct app gets exit code 3 if the time limit cuts the replays of a timeout.

**Test.** `test_timeout_without_a_replay_is_undecided`.
