# A failed launch did not name the refused call or the invalid character

- **Found by:** a model that made each of 32 system calls fail with `strace`.
- **Symptom:** For ten calls the error had neither the call nor a file, as in "error: Operation not permitted". A token with an invisible character was refused without saying which.
- **Cause:** The errors were returned without context.
- **Fix:** Nine of them now name the call; `getsockname` does not. A token's error has the character's index and code point, and no other part of the token.
- **Test:** `test_failed_launch_names_the_refused_call`, `test_failed_launch_names_the_character_of_a_token`.
