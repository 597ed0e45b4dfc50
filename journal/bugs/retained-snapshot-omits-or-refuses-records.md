# Snapshots and exports with `retain` depended on a gateway's copy

**Found by** a model tester.

**Symptom.** One read error of the gateway's log, or over 32 removals after a wipe, made them omit records and exit with 0. One damaged payload made them fail.

**Cause.** They chose their start from the gateway's slot tables, took an error for a loss, and could start only at one of 32 stored prefixes.

**Fix.** [One floor](../single-floor.md). They start at the floor and read shards. For the records that release 0.5.0 left without shards, they verify each payload, fail at a read error, and name what they leave out.

**Cost.** A copy reads the records without shards twice.

**Tests.** `test_no_fault_moves_the_floor_or_changes_a_retained_record`; `test_copies_have_the_records_without_shards`, `test_log_starts_after_the_records_that_the_gateways_had_lost`, `test_damaged_archive_gets_503_and_a_snapshot_names_what_it_leaves_out`.
