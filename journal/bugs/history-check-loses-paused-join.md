# The history check lost a paused `join`

- **Found by:** one failed run of the history check with `--machines`. A model tester then reproduced it twice by pausing machines in a loop.
- **How it showed:** The `join` exited with 0 and no message, and its machine never returned.
- **Wrong guesses:** The pause of 19 s outlasts both the directory's lease and the rendezvous's silence timeout. Neither ends a `join`.
- **Cause:** The check ran in the background of a shell that exited during the pause. The kernel sends SIGHUP and SIGCONT to a process group that becomes orphaned while a member is stopped.
  On that machine only the stopped members got SIGHUP, so the check itself continued. `join` stops on that signal, as it should. The lost run's logs were not kept, so its cause is inferred from the equal symptom.
- **Fix:** None in the product. Run the check under `setsid`, with which the same loop lost no `join` in 52 pauses of two machines.
