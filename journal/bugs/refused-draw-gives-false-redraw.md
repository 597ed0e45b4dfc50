# A refused draw got `redraw` although the app had kept waiting for the first

- **Found by:** the model tester `wagers`. The fix of [refusal-outlasts-draw](refusal-outlasts-draw.md) caused it.
- **Symptom:** Two tasks each waited for their own draw on one key. The second draw was refused for 4 s. Meanwhile the first became ready, and the app read it again 2.5 s later.
- **Cause:** The draw is judged as of its first attempt, but probed after its retry. A node kept only the latest sequence of requests for a draw, so the later read replaced the wait.
- **Fix:** A node also keeps and reports the earlier sequences. One that spans the second draw's arrival withdraws the finding, as an immediate probe would have.
- **Cost:** One time range per resumed wait, for up to 65,536 draws, and an optional field in the observer's state and answers.
- **Test:** `test_refused_draw_gives_false_redraw`.
