# One call cleared the unresolved state of another with its key

**Found by:** a model developer, by reading. A mock gateway showed it in each SDK.

**Symptom:** A call lost a response, a concurrent one with its key got the receipt, and the first then reported a refusal as
definite.

**Cause:** The calls shared one entry, which a receipt removed. In Rust a refusal removed it too.

**Fix:** Each call also remembers its own unknown attempts. Rust records an attempt when it ends or is cancelled, and no refusal
removes an entry.

**Cost:** None.

**Tests:** `test_concurrent_receipt_keeps_the_other_call_unresolved`, its TypeScript and Rust equivalents, and
`a_concurrent_refusal_keeps_the_other_call_unresolved`.
