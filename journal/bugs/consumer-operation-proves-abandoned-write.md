# A stream with its own operation proves an abandoned write

Found by a model tester. Without the headers, the same app is only suspected.

**Cause.** `LostWrite::add_read` ignores a read with another operation, but one stream serves many writes.

**Open.** No fix has been tried. Any stream should count as a read.

**Test.** `test_writer_that_learns_its_outcome_from_its_stream`, an expected failure.
