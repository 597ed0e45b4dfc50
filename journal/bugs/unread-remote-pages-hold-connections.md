# Remote clients that read no page kept every connection

**Found by** the model tester `sockets`, in the fix for [slow remote readers](slow-stream-reader-reset.md).

**Symptom.** 926 clients in another network namespace requested a page of 160 kB and never read it. A gateway with 1,024 descriptors still answered
every new connection with 503 after 425 s.

**Cause.** Such a client was timed out only while pages shrank. A page that fits the socket leaves the response budget, so they never did.

**Fix.** The timeout also applies while half of the connections are in use, or 512 remote ones have unsent bytes, which is at most 64 MiB of the kernel's memory.

**Not built.** Charging unsent bytes to the budget does not help under a low limit on descriptors, and would refuse other clients' reads.

**Cost.** In those states, a remote client that reads under 1 KiB/s is closed too. Below them, a stalled one keeps its connection.

**Test.** `test_unread_remote_pages_hold_connections`.
