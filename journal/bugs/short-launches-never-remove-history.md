# `retain` removed nothing if each launch was shorter than the retry window

**Found by** a model tester.

**Symptom.** The directory grew without a bound, and `status` blamed the window.

**Cause.** The ages of the heights were stored only with a removal.

**Fix.** `ages.json` is written every 2 s and at a stop. It is a file of its own, so that no such write can change the floor.

**Cost.** Two small durable writes every 2 s.

**Tests.** `test_time_of_short_launches_adds_up`.
