# No test reaches the callers of the AVX2 code on a CPU with AVX-512

**Found by:** a review of [the AVX2 code](../curve-in-doubles.md).

**Symptom:** On a CPU with AVX-512, the crate's tests passed with either of two defects that we inserted: a certificate's check that accepts every signature with AVX2, and a vote that takes the wrong digits of its key.
The code itself had neither.

**Cause:** The tests of `avx2` call its functions directly. `verify_statements`, `sign_with_hint` and `aggregate_shares` select AVX-512 first, and no job set `WILDGATE_DISABLE_AVX512`.

**Fix:** One test runs the tests of those functions again, in a child process with that variable.

**Tests:** `public_functions_pass_their_tests_without_avx512`, which fails with each of the two defects.
