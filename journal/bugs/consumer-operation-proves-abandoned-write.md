# A stream with its own operation proves an abandoned write

Found by a model tester. Without the headers, the same app is only suspected.

**Cause.** `LostWrite::add_read` ignores a read with another operation, but one stream serves many writes.

**Fix.** A read with another operation counts as one without any, also for one recovery page that settles many writes. Only the write's own operation resolves it.

**Cost.** A test's read with its own operation leaves the finding suspected. `User-Agent: wildgate-internal` still separates it.

**Test.** `test_writer_that_learns_its_outcome_from_its_stream`; `only_a_read_with_its_operation_is_certainly_the_writers_lookup`, which expected the proven finding before.
