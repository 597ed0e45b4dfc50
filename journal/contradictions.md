# Where the documents contradicted each other

A list of the promises of 0.5.0, made by a reader who had not written the code, ended with 16 contradictions. Each was checked again after the fixes that followed that release.
None of the remaining ones had a small fix in the product, so the documents changed. Those that are bugs were already in the README's known issues, to which the guarantees now link.

| | Contradiction | Outcome |
|---|---|---|
| 1 | Programs keep working, but 0.5.0 has upgrade steps. | No document promises the first without exception. Each deliberate break has its step in the changelog. |
| 2 | "Everything opens", but `up` refuses a copy of a running network. | Such a copy may lack confirmed records, so the refusal stays. The changelog's sentence now names `--from`. A pending draw that becomes `late` is the conservative answer. |
| 3 | A format's rules are permanent, but verifiers had to change. | Resolved before: the formats promise only that a valid log stays valid. |
| 4 | `late` has no exception in the guide, but has some in the guarantees. | A copy no longer repeats its original's rounds on demand. The rest is [an open bug](trust-in-signed-rounds.md#what-no-design-removes), and the guide now points to the conditions. |
| 5 | One operator cannot stop the beacon, but operator 1 can on two machines. | [An open bug](bugs/machine-computes-other-operator-share.md). The guarantees now name it. |
| 6 | Two operators resolve a draw, but sometimes all three are needed. | Two now suffice after a snapshot and most upgrades. After a lost or replaced file, only both others know what was signed, and the guide says so. |
| 7 | `live` assumes no honest writer, but a hostile one stops commits. | Fixed for a writer that ends every view. [An endless transfer](bugs/hostile-writer-announces-endless-transfer.md) is an open bug, which `live` now names. |
| 8 | At most `f` are hostile or wiped, but wipes beside `f` hostile ones are recommended. | A wipe that would leave no quorum is now refused. The assumption says why the others are accepted. |
| 9 | "Never lost" and "saved once" have no exception for `retain`. | The first had one already. The guide now says that [old keys are forgotten](removed-keys.md#what-no-design-can-fix), and the guarantees that `idempotency` then depends on delays. |
| 10 | Only 504 leaves a write unknown, but the SDKs treat 500 so too. | The write route has no 500 of its own. The HTTP reference now names a proxy's 500 and 502. |
| 11 | `count` is exact but can fall short; a lag of at most 1 s can be 1.5 s. | The rendezvous' page now has the exact rules of `count`, and no such shortfall. The 1 s bounds one rule and the 1.5 s follows a lost push, as the gateway's page now says. |
| 12 | A stopped network passes its audit, but not after a power loss. | Fixed: the audit builds the proof from the votes. [Torn votes](stored-votes.md#what-failed) are an open bug. |
| 13 | Every field is verified, but two are claims. | Only the design notes outside the manual lack the exception. The audit's page and `reads` have it, and a leader's clock cannot be verified. |
| 14 | A correct app gets no proven finding, but some do. | Resolved before: [no rule can tell those apps apart](trace-assumptions.md), so the finding states its assumption, and the limits list them. |
| 15 | A killed run leaves nothing, but its directory and descendants can stay. | No process is left to remove the directory if all are killed, and an interactive command's descendants stay on purpose. The guide to CI now has the first, and links to the second. |
| 16 | The printed seed repeats the beacon, but not on several machines. | Repeating it would let each machine compute the others' keys. The concepts and the reports now have the exception. |
