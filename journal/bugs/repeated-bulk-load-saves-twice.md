# The repeat of a bulk load saved its confirmed requests again

- **Found by:** a model tester.
- **Symptom:** With `retain`, 82 of 492 confirmed records were saved again by the repeat that the error asked for.
- **Cause:** A client forgot a request's time at its receipt, so the repeat sent it without an age.
- **Fix:** All four SDKs send the load's age with each confirmed request. The gateway looks the key up before it checks the age, so the repeat succeeds while the records are retained.
- **Cost:** A client keeps one entry for each incomplete load. Once its first records are removed, the load cannot be repeated.
- **Tests:** The conformance case "the repeat of a bulk load states the age of each request that was sent before".
