# Other users could lock and write data directories

**Found by:** the model tester `access`.

**Symptom:** Another user's `flock` kept a gateway from restarting. Under umask 000, a prepared
`network.json.wildgate-partial` received the tokens.

**Cause:** Directories had the default mode, and an existing partial file was reused.

**Fix:** Temporary, key and node directories have mode 0700 and the lock files 0600. Nothing that others can reach is
writable by them. A partial file is always a new inode.

**Cost:** Other users can read only `logs/`. Existing directories keep their modes.

**Tests:** `test_temporary_directory_is_open_to_other_users`, `other_users_can_change_or_lock_nothing_under_any_umask`.
