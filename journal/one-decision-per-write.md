# One decision per write, at the lease holder

## The problem

A gateway without the write lease answered from what it knew itself. Its faults counted a write that the holder then refused, its capacity check looked in an empty table,
and each retry kept its own copy. Three places confirmed the lease before a refusal, and each missed a case. A sole gateway called a key reused on the strength of an uncommitted write.

## The design

`admit_local_write` on the holder decides every keyed write, and nothing else does.

- A refusal that says something about a key is an admission of its own kind, which waits for the commit that makes it true: that of the key's first write, or of a batch that confirms the lease.
- A gateway that has its own reason to refuse, such as a closed round or invalid records, sends the holder that refusal with the key and no records. The holder gives it only if the key is new.
- While a fault waits for it, the holder reports that it has queued a write before it reports the result. The fault counts the write then, as it does locally.
- The holder's 503 is final if it serves the lease. Only a gateway that does not is asked again.
- Attempts with one key, one body and one `allow_late` share one routed write, which holds its share of the budget for as long as it exists.
- Lookups have their own 256 connections, and wait for no commit.

## Options

| Option | Why not |
|---|---|
| Run the faults on the holder | A fault acts on the app's connection, and the trace and `client` belong to the gateway that the app called. |
| Confirm a fault at the receipt | A retry can arrive before it, and must already meet the fault's window. `withhold_round` must reach the operators before the commit. |
| Look every key up before forwarding | A second round trip for each write. It is now made only under a fault on writes, or once half of the connections or the whole budget are in use. |
| Look it up if the holder has not answered within 100 ms | The lookup can find the write's own commit, and would then report a first attempt as a retry. |
| Let the SDKs retry a 422 without a receipt | Plain HTTP clients would keep the wrong answer. |

The first draft treated each 503 of the holder as temporary. With the age check on the holder, such a write would have been sent every 50 ms for ever, and its retries would have joined it.

## Numbers

| Without a quorum | 0.5.0 | Now |
|---|---|---|
| Resident memory after 200 attempts of one 8 MB write | 1,722 MiB | 94 MiB |
| Peak of a forwarding gateway under 1,400 writes of 10,000 small records | 2,090 MiB | 490 MiB |
| The retry of a saved key behind 300 waiting writes | 504 after 30 s | 200 |

## Costs

- CPU time of both gateways per small keyed write, in three alternating runs on a crowded machine: through the holder 40, 46 and 47 µs before, and 41, 47 and 50 µs now. Forwarded: 45, 57 and 56 µs before, and 58, 62 and 61 µs now.
- A conflicting or invalid keyed write needs a ready gateway, and with several gateways the holder. Without them it gets 503 or 504 instead of a prompt 422 or 400.
- A forwarding gateway holds fewer small records: the budget counts 80 bytes more for each.
- A forwarding gateway's 429 for a keyed write waits for a lookup, for at most 1 s.
- With several gateways, an invalid keyed write also waits for a commit that [confirms the lease](bugs/replaced-holder-takes-saved-key-for-new.md).
- The operators get the rounds of a forwarded draw [twice](bugs/refused-forwarded-draw-withholds-round.md).
