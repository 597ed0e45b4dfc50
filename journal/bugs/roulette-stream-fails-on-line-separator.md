# The roulette example's stream failed on U+2028

- **Found by:** the model tester `clients`.
- **Symptom:** `SyntaxError` at a player name with that character.
- **Cause:** `.` and the `m` flag of a regular expression take U+2028 as the end of a line.
- **Fix:** Only LF ends a line.
- **Cost:** None.
- **Tests:** `test_roulette_stream_fails_on_line_separator`.
