# When a restarted validator may answer

## Problem

After a crash of all 7 validators, some answered 200 without the last confirmed record. A validator answered once it had the
certificates that a quorum showed. That is too little in three ways:

- The certificate that commits the last confirmed block may exist only at the leader, which does not sync it, and at the gateway.
  The voters hold a plain certificate for that block, which commits only its parent.
- A running peer shows only what it has verified. It verifies deferred certificates for a status request once in 2 s, so its reply
  can be an epoch old.
- A validator that had never run skipped the query, also if it first started in a network that had confirmed records.

A gateway has no such gap: it answers only after its own fence has committed, which is newer than its start.

## Options

All but the last were rejected by reasoning, and not built.

| Option | Outcome |
|---|---|
| Wait for a commit of the highest certificate that a quorum shows | Misses the deferred ones. |
| Make peers verify before they reply | Either one pairing check per request, which a hostile peer can repeat, or up to 2 s of delay. |
| Wait for a commit in a later epoch | Correct, but an epoch of an idle network lasts a minute. |
| Wait for a certificate with one's own new vote | The leader takes the first quorum of votes, so a slow validator might never be in one. |
| **Each reply names its sender's last vote; wait for a commit proof at or above those of a quorum** | Built. It needs no signature, since a rank that is too high only excludes its sender. |

Only reads wait. If votes did too, a restart of all validators would never produce the commit.

## Result

The simulator now checks the rule in every run, as `fresh`. The reproducer passes its 30 attempts.

With 7 validators on a shared machine, five restarts each; the new build is unoptimized:

| Seconds | 0.2.0 | With the proof |
|---|---|---|
| From `heal` until all are ready, after a crash of all on an idle network | 0.02-0.05 | 0.02-0.06 |
| The same, after a crash of one | 0.02-0.05 | 0.04-0.05 |
| From `up` to the first receipt, after SIGKILL of every process | 0.08-0.12 | 0.08-0.11 |

A wrong guess was that an idle network would make the proof wait for two idle blocks, so that it would need a request to the leader.
It did not in these runs.

With 100 validators on ten loopback hosts, 23 of them hostile, all were killed and then started within 0.3 s. The first receipt came after 0.6 to 0.8 s
with 0.2.0, and 0.8 to 1.2 s with this proof and a new pacemaker, in five restarts each on a heavily loaded machine.
