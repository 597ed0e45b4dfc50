# The limit on a request's headers depends on its packets

**Found by** a chance failure of `test_protocol_errors_have_no_problem_body[large_cookie]` on a saturated machine.

**Symptom.** A request with 40,000 bytes of headers got 200, where the reference promises 431 above 32 KiB.

**Cause.** The server set only hyper's `max_buf_size`. hyper reads into all spare capacity of its buffer, which can exceed that size, and compares the size only while the head is incomplete.
So a head of up to about twice the limit passed if its last part arrived in one read.

**Fix.** The server also sets `max_header_size`, which applies to the complete head.

**Test.** `test_header_limit_is_independent_of_packet_boundaries` splits a head of 34,000 bytes at seven offsets. Five of them got 200 before.
