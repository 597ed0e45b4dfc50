# Open: a launch of 1,000 validators can fail a hundred views

- **Found by** a model tester.
- **Symptom.** With 333 hostile ones on 3 cores, 4 of 10 launches took 2 minutes instead of 13 to 25 s. Two reruns on 4 cores did not show it.
- **Cause.** Not isolated. Each new leader dials every validator, and those handshakes probably outlast its view, whose timeout grows by only 10 ms per failure.
- **Direction.** Measure the handshakes per view first. No fix has been attempted.
- **Test.** `test_hostile_launch_fails_hundred_views` is intermittent, and has not shown it yet.
