# A join token of one character was accepted

- **Found by:** a model, by reading the documents.
- **Symptom:** The token gives a missing machine's keys and the control token, and the rendezvous answers 50 guesses a second.
- **Cause:** Only the characters were checked.
- **Fix:** Both sides refuse a token of fewer than 16 characters. No rule can tell a random token from a long phrase. The rest stays a limit of a private network: the job's readers have the token under Nomad, and wrong tokens delay honest machines.
- **Cost:** Users with a shorter token replace it.
- **Tests:** `test_short_join_token_is_refused`.
