# A `lost+found` in a node's directory failed a wipe and `--from`

- **Found by:** reading, as a suspected bug.
- **How it showed:** With root's `lost+found` in `gateways/0` of another user's network, as on an ext4 volume, a wipe failed the gateway, and `--from` failed.
- **Cause:** Both tried to read that directory.
- **Fix:** `list_directory` omits it, so it is neither copied nor counted as a node's data. A wipe that cannot remove it removes all other entries.
- **Cost:** None.
- **Test:** `test_lost_and_found_fails_wipe_and_copy`.
