# Proving the checkpoint of an export

An export of a network with `retain` starts with a checkpoint. Blocks have no state root, so no commit proof covers it. In 0.5.0 the
audit took it as verified state. Anyone could add one to any export, with a forced outcome or a round whose signature was zeros, and
`audit` passed. Of 753 single-byte changes to a real checkpoint, 407 passed and 8 ended the audit with a panic.

**The invariant:** an export passes only if every byte of its checkpoint is signed by a key of genesis, and even that key cannot choose an outcome.

| Option | Result |
|---|---|
| Only check the contents: each round's group signature, and no entry about later heights or positions | Outcomes are then proven. The chain's clock is not, and on demand it is the cutoff of the next draw, so a late draw can be made timely. Omitting a round hides an outcome, and adding one makes a timely draw late. The first heights' beacon states stay a claim. |
| Pass only if no answer depends on the checkpoint | The state of the first `beacon_lag` heights always does, and so does the first draw on demand. No correct export would pass. |
| A state root in each block | The proof that one would like, but a new block format, and a hash of the growing state for each validator and block. It does nothing for existing networks. |
| Signatures of `f + 1` validators | A stopped directory has no validator to ask, and on one machine the exporter holds all their keys anyway. |
| **The exporter signs, and the audit also checks the contents** | Chosen. |

The exporter signs with the key of the last writer, which every directory has for audits. That adds no trusted party: writers already
state the clock, the cutoffs and the forced outcomes in their headers. The checks of the contents keep what no writer can decide out of
its reach: the value of a round, and the outcome of a later draw. The checks of bounds are in `Checkpoint::decode_state`, so a stored
prefix or a node's checkpoint that contradicts itself is an error too, and no panic.

The first plan let the unsigned exports of 0.5.0 pass after the checks of their contents. Then a forger removes the signature and
changes the version, and the signature is worth nothing. So such a file is read whole, a wrong record or outcome in it still fails, and
otherwise `beacon`, `leaders` and `draws` are inconclusive.

**Cost:** format version 101, which 0.5.0 refuses. Exit code 2 instead of 0 for an export of 0.5.0 that has a checkpoint. One pairing check
per 256 rounds of the checkpoint.

**What remains a claim:** `proposer_time_ms`, and the signers of a certificate that a hostile leader has forged. The block's hash covers both,
so nobody can alter them in an export, and no answer of format version 2 depends on them.
