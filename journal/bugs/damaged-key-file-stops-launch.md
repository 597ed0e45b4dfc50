# A damaged key file stopped the launch

**Found by:** a model tester.

**Symptom:** With an absent or malformed file in `keys/`, `up` failed. With changed digits in the keys of a gateway, a validator and an operator, it failed after 120 s
with "waiting for the validators to commit its fence", and named no file. `snapshot` copied such keys and passed.

**Cause:** A key file has no checksum, and nothing compared it with genesis or with the seed.

**Fix:** If the seed gives the transport key that genesis lists for a node, it gives all keys of that node. A launch then replaces a file
that differs, and `snapshot` takes the derived keys.

Other keys, as after `init` without a seed or in a copy with another `--seed`, are compared with genesis at the first launch and kept in `file-copies/keys.json`.
If a file and its copy differ, genesis decides between them. The first plan was to start the machine without that node, which needs a new state in the readiness and the limits.

**Cost:** One X25519 multiplication per key file at each launch, and one public key per file without a seed at the first one.
A key that is damaged before its machine's first launch has no copy yet. The launch names the file, which the output of `init` still has.

**Tests:** `test_damaged_key_files_are_written_again`, `test_damaged_keys_without_a_seed_are_written_again`, `test_key_that_is_damaged_before_the_first_launch_is_named`.
