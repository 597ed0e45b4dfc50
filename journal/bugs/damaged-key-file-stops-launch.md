# A damaged key file stopped the launch

**Found by:** a model tester.

**Symptom:** With an absent or malformed file in `keys/`, `up` failed. With changed digits in the keys of a gateway, a validator and an operator, it failed after 120 s
with "waiting for the validators to commit its fence", and named no file. `snapshot` copied such keys and passed.

**Cause:** A key file has no checksum, and nothing compared it with genesis or with the seed.

**Fix:** If the seed gives the transport key that genesis lists for a node, it gives all keys of that node. A launch then replaces a file
that differs, and `snapshot` takes the derived keys.

**Cost:** One X25519 multiplication per key file at each launch.

**Still open:** Keys that do not derive from the directory's seed, as after `init` without one or in a copy with another `--seed`. The machine has no second copy of the
secret, so only the user can repair it. The launch could still start the machine's other nodes, and count that one toward `f`. That needs a state of a
node that can never start, in the readiness and in the limits, and was not built.

**Tests:** `test_damaged_key_files_are_written_again`, and the expected failure `test_damaged_key_without_a_seed_stops_only_its_node`.
