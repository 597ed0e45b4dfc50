# Idempotency keys that outlive their records

## The problem

With `retain`, release 0.5.0 took a key that its index lacked for a new one. Testers saved one key twice in nine ways: a rebuilt index, a wiped
gateway, two kinds of restore, a slow upload, a stalled one, a listen queue, a repeated bulk load, and the guide's own recipes with no fault at all.
Each earlier fix had added one more reason to refuse. This one changes what the gateway knows.

## The invariant

The holder of the write lease saves a key only if all three hold:

1. Its index, which covers every height from the floor on, lacks the key.
2. `HEIGHT.keys`, which has hashes of the newest removed keys, lacks it.
3. No key has been forgotten that an earlier attempt of this write can have saved.

The holder loads the hashes of a floor before it deletes the index files below that floor, and before it serves a tenure. If it cannot read them, a
running holder keeps its index files, and a starting one takes no write. Snapshots carry the file, and so have format version 2: release 0.5.0 opened
them as version 1, ignored the file, and saved a removed key again.

For the third rule, the file says whether any key was ever forgotten, and under which retry window it was written. At the time `L` at which the holder has read it,
each forgotten key is older than that window `W` and its margin `M`. An attempt has one time `T`, the kernel's reception of its first byte, and an age `A`, from
`Wildgate-Retry-Age` or else `W`. It is refused if `T - A < L - W - M`. That one comparison covers the listen queue, the upload, a pause, a `hold_write`, the wait for the
lease, and a copy whose window is longer than its original's.

## Options

| Option | Why not |
|---|---|
| Keep the check against the present time, and only start it at the first byte | It was the first step, and passed the cases of both uploads. But an upload of over a quarter of the window could then never succeed, even in a network that had removed nothing. |
| One 30 s timeout from the first byte, for the answer too | The API allows an upload 60 s. A write without a key would get 504 whenever it is slow, and could not be retried. So the answer has one timeout from the body's end, which the key lookup, the lease and the commit share. |
| A Bloom filter of all keys ever removed | It errs only by refusing, but it fills: in the end it refuses every new key, and the network takes no keyed write. |
| Keys that prove their age, such as a height in each key of the SDKs | It helps only generated keys, and the recipes that failed derive theirs from the game. |
| Hashes of 64 bits without positions | Half the size. But the audit shares the file, and a collision among 50 million retained keys, at about 1e-4 per turnover of the log, would stop all removal. 80 bits and a position of 48 make 16 bytes. |
| Store the records' hash and the receipt too | 52 bytes per key, so under a third of the keys. A refusal that names the position is as safe. |

Both copies of the file together take an eighth of the size: 81,920 keys at the smallest size, 20 MiB, and the limit of 4,194,304 from 1 GiB on.
The file is sorted by hash, so the holder searches it as it is.

## What no design can fix

A network that answers every key correctly must tell any set of `n` saved keys from any other. Keys are arbitrary strings of up to 255 bytes, so that takes at least
one bit for each of them, while `retain` bounds the bits and nothing bounds `n`. So for some `n` two histories have the same stored state, one with key `k` and one
without. The gateway gives `k` the same answer in both. If it saves `k`, it saves a duplicate in the first. If it refuses, it refuses a new key in the second, and as `n` grows
that applies to nearly every key. The only way out is information from the client, which is `Wildgate-Retry-Age`.

So one wrong answer remains: a retry without that header, after the window, and after more keys than the file holds have been removed behind its own. The guides say so.
The audit has the same bound. It compares a key with all retained ones and with the file, which is exactly what the gateways promise to refuse. It misses a duplicate only if more
keys than the file holds lie between the two requests.

## Limits of an upgrade

Release 0.5.0 stored few hashes, and none in a snapshot. The keys of the heights that it had audited are in the index until their records are removed, and are forgotten then
unless its file had them. Such a network counts as one that has forgotten keys, so the third rule applies from the start.

## A wrong guess

The trace's arrival time looked reusable as `T`. It includes the time for which TCP's flow control may have held a request in the client, so on a connection that is never idle it does
not advance, and healthy pipelined writes got 503. The connection now also notes how many bytes its socket held at a read. Later bytes reached the kernel after that read.

## Costs

- Up to an eighth of `retain`, which each removal writes again.
- Up to 64 MiB in the holder, twice that while it loads the next file. A takeover waits for that load.
- With `retain`, one `getsockopt` per write.
- Once keys are forgotten, an attempt without the header whose upload spans a quarter of the window and a removal gets 503.
