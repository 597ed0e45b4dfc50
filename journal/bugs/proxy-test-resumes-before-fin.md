# The test of a large write behind a proxy failed by chance

**Found by** CI. `test_large_write_timeout_behind_proxy_hides_duplicate_write` then failed in 6 of 270 runs, 12 at a time on 3 cores.

**Cause.** The test closed its connection to the proxy and resumed the gateway at once. In all four failures with timestamps, the proxy's thread ran only when the receipt had arrived, or later.
The gateway had therefore answered a connection without a FIN, and no gateway can know that such a receipt is lost. The first guess was the gateway's bound of 500 ms on flow control, but the failed run had no time for such a stall.

**Fix.** The test resumes the gateway once the kernel has the proxy's FIN. The proxy's send buffer holds the whole body, so it cannot block before that. 0 of 200 runs failed afterwards.
