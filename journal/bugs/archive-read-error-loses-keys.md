# A read error of the archive made a gateway forget keys

**Found by** a model tester, before the archive was released.

**Symptom.** A wiped gateway rebuilt its keys while a file of `retention-archive/` could not be opened. Afterwards it served the record, and saved its retry a second time.
A gateway that started without one of the two copies' directories used neither, and answered 503.

**Cause.** The indexer got `None` for both an error and a loss, and went on. The start only warned if a directory could not be opened.

**Fix.** A read error fails the index's update, which is repeated. An absent directory is an empty copy, and any other error fails the gateway's start.
A record whose copies are all absent or damaged still loses its receipt in a rebuild: the alternative refuses every keyed write, and without writes the size never removes that record.
Its key [is in `HEIGHT.keys`](archived-key-is-forgotten.md), unless the damage preceded the upgrade or that file is full, so its retry gets 422. A gateway reads that file only once the floor has moved.

**Cost.** A gateway that rebuilds its keys refuses writes for as long as the error lasts.

**Tests.** `test_read_error_of_the_archive_loses_no_key`; `test_gateway_serves_the_second_copy_without_the_first`.

`audit` passed the log with that duplicate. Release 0.5.0 forgot the key of a record without shards, and could save it again, so `PrefixKeys::expiries` exempts the archive's keys.
