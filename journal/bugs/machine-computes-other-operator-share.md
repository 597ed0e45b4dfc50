# With two hosts, one machine computed the other's beacon share

**Found by:** the model tester `access`.

**Symptom:** After `init --hosts A,B`, the two shares on B gave A's by interpolation, and so every beacon value.

**Cause:** Three shares on two machines put two on one, and two are the threshold.

**Fix:** Without a seed, `init` gives the two operators of that machine the same share. They keep their own signing keys, so genesis
and entries are unchanged. Every value now needs the lone operator's partial, so that operator gives it for due rounds under any
fault. A stall or drift of one operator thus still stops nothing.

**Rejected:** A warning, which was the first change, left the secret on one machine. A refusal would break networks of two machines.

**Cost:** The beacon stops while the lone operator's process is down. That cannot be avoided: if the other machine could continue
alone, it could compute every value. Networks that exist keep their shares.

**Why no fix of that stall is possible:** Machine B cannot distinguish a process of operator 1 that is down from one whose messages it discards.
Any procedure by which B's operators produce a round without that process therefore also runs on B alone, with its clock set ahead, for every future round. That is this bug.
Partials that operator 1 sends in advance reveal exactly the rounds that they would bridge. A second process on machine A could sign in its place,
but a crash or pause of operator 1 would then leave it signing, and the loss of A would still stop the beacon. Three machines, or a seed, avoid the stall.

**Tests:** `test_one_of_two_machines_has_two_beacon_shares` and
`with_a_duplicate_share_one_fault_stops_no_round_and_one_machine_gets_none_early`. `test_beacon_of_two_machines_needs_operator_1`
shows the cost, and is expected to fail.
