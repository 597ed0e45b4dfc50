# On-demand rounds after a restore

## Problem

On demand, only the chain shows which rounds are public. Each `run --from` of one snapshot therefore drew on the rounds that its original, and every earlier
copy, had published, with `late: false`. [The first analysis](bugs/restore-reopens-on-demand-round.md) called that impossible to fix, since a copy cannot know what its original did.
It need not know: these rounds follow no clock, so a copy can move to rounds that nobody has used.

## Invariant

**No gateway of a copy admits a draw before the chain has closed all rounds up to one that its original does not reach.** The skipped rounds are closed, so a draw on one
gets 422 or is `late` by the existing rule. The chain's rules are unchanged, and every release verifies such a log.

## Options

| Option | Assessment |
|---|---|
| Flag every draw of a copy | Snapshots would be useless as fixtures. |
| A new beacon key | It is part of genesis, so the old log would not verify. |
| A fixed jump, such as a million rounds | All copies of one snapshot would repeat each other. |
| A jump to the time of day | It needs no state, but two copies that start 5 ms apart meet after some thousand rounds. |
| An absolute first round in the settings | The supervisor does not know the chain's round. After the restore of a single machine the machines' values differ, and a later restore of all would land below the chain in half of the cases. |
| A new seed for each copy, which selects the round | The printed seed would repeat the run, but it also selects the hostile validators, and those of the original stay hostile. |
| **The gateway jumps into the next interval of 2^38 rounds, at an offset from a number that the launch passes** | Chosen |

The number is random, or the seed if the command with `--from` sets one. So one seed and one snapshot always give the same outcomes, as one seed does for new networks.
A backup that is resumed in place always gets a random one: a service that repeats `up --seed 7` would otherwise repeat its rounds at the second restore.
`history.json` keeps the number until the network is ready, so a single machine that is restored into a running network closes nothing.

We first meant to put the jump into the fence. A fence can be signed before the gateway has caught up, and a draw in the jump's own block has the earlier cutoff. So the jump follows the fence.
The target comes from the stored log, not the current chain, or the second gateway would jump from the first one's target, and the result would depend on timing.

A review found three gaps. [A replacement among restored machines](bugs/restore-with-replaced-gateway-repeats-rounds.md) did not jump,
[each machine had its own number](bugs/late-gateway-flags-timely-draws.md), and
[no command repeated the random number](bugs/repeat-command-changes-draws-of-copy.md).

## Cost

- One more commit before a copy is ready.
- A copy's rounds have 12 digits, and do not fit 32 bits. They stay exact in JavaScript for 32,768 successive restores.
- Two copies that each use 10,000 rounds share one with a probability of 1.5e-7.
- A directory of a release up to 0.4.0 has no marker and may be a backup, so it jumps at its upgrade.

## Limits

- A copy has its original's keys, so its operators serve the skipped rounds on request, as a second network with the same seed would. Whoever has a snapshot can compute every value anyway.
- A rollback of the whole file system in place keeps the directory's marker. Its bytes and inodes are those of a plain resume.
