# The cost of a refusal

## The problem

At two and five times the capacity of one core, the network [saved only a half and a fifth of that capacity](queue-limit.md#results). The requests have 200 records, or 56 kB.

I first counted the refusals by their cause. All 23,771 and 82,168 of two runs came from the HTTP thread's detector, and none from the queue limit. At five times, that thread had 60% of the core and
sent 6,000 refusals a second, so each took about 90 µs. A request over 32 KiB went to hyper, which copied its body in several chunks through a channel, only for the handler to drop them.

## The change

A write of up to 1 MiB now bypasses hyper. The connection reads its body only when the handler asks, and a refused one is dropped in the kernel with `MSG_TRUNC`. After such a write, a connection's
first read takes only 2 KiB. Before that last step, a refusal took about 30 µs.
