# A network with a long log could not resume

- **Found by:** a model that read the journal's figures on long runs.
- **Symptom:** With delayed reads of one log, every `up` failed with "the network was not ready after 120s".
- **Cause:** The timeout was fixed, although replay, sync and indexing grow with the log.
- **Fix:** It runs from the last progress. A node that is not ready reports each second in which it has replayed, fetched or indexed blocks. A rising height counts only up to that of the stored chain, because the chain also grows beside a stuck node.
- **Cost:** A read of the clock per replayed block. The SDKs' `start` keeps its own timeout.
- **Tests:** `test_slow_replay_exceeds_ready_timeout`, `only_the_sync_of_the_stored_chain_is_progress`.
