# `heal` left a stopped process stopped

- **Found by** the model tester `history`.
- **Symptom.** `heal` failed after 20 s if a fault had changed on a node that another program had stopped.
- **Cause.** SIGCONT was sent only with the next update, which waited for the acknowledgement of the previous one.
- **Fix.** Each `heal` sends SIGCONT at once.
- **Cost.** None.
- **Tests.** `test_heal_leaves_stopped_process`.
