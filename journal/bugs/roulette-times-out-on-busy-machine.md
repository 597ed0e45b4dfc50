# The correct roulette app times out under `app-suite` on a busy machine

- **Found by:** CI, when the example ran beside other jobs. It starts 7 validators, not 100 as first presumed.
- **Symptom:** with six runs on two cores of a loaded machine, the median test took 4.0 to 6.8 s against a timeout of 5 s. Alone it took 1.9 s.
- **Cause:** mostly the test runner. All 24 tests run at once on one Node.js thread, so the timeout of each covers the CPU time of all.
  By `/proc/*/schedstat`, the busiest Node.js threads ran for 0.9 s and waited 3.4 s for a core. The threads of operators waited 0.65 s on average, and those of validators 0.4 s.
  With only the networks on the two cores, the medians were 2.2 to 3.4 s, and with only Node.js, 2.8 to 3.6 s.
- **Not fixed:** no defect of the network showed. The preset's 1 s is the shortest `Retry-After` that HTTP allows. Fewer concurrent tests or a longer timeout
  would only loosen the example's test, which still runs alone. `docs/reference/scenarios.md` states the time that the preset takes.
