# `pause` returned before its targets had stopped

- **Found by:** the model tester `chronicles`.
- **How it showed:** On a busy machine, 38% of 4,973 pauses of `f + 1` validators returned with running threads. After five of them, a new write got a receipt.
- **Cause:** The supervisor took the return of `kill` for the stop. All threads run until the one that gets SIGSTOP is scheduled.
- **Fix:** A pause is in force once `waitid` reports the stop.
- **Cost:** `pause` takes a few milliseconds longer, and waits for an fsync that is in progress. It fails if the process has not stopped after 20 s.
- **Test:** `test_pause_returns_before_stop`.
