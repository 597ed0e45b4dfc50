# Open probes grew without a quorum

- **Found by:** a model, reading the code.
- **How it showed:** It was not observed. `Prober::open_times` gained one entry a second.
- **Cause:** Only a quorum's answer removed entries.
- **Fix:** At 1,024 entries every second one is forgotten. The oldest stays, so replies of any delay still give a result.
- **Cost:** Replies to forgotten probes are ignored.
- **Tests:** `open_probes_are_bounded_and_the_oldest_and_newest_give_results`.
