# A filtered stream got 410 although it had missed nothing

**Found by** a model tester.

**Symptom.** After a restart of the gateway, `follow_records` failed if its last match was removed.

**Cause.** The client knew only the positions of matches.

**Fix.** With `retain`, a filtered stream states the position that it has passed, eight times per retry window. The block has an `id` for `EventSource`, and a comment for parsers that report no block without data.
An event with data was rejected, because the SDKs of release 0.5.0 would parse it as a record. The parser of .NET reports neither, and takes the id of an incomplete event, so that SDK checks how the stream ended.

**Cost.** A few bytes per stream and interval.

**Tests.** `test_filtered_stream_states_the_position_that_it_has_passed`; a conformance case in `retention.toml`.
