# A client kept the generated key of each failed bulk load

- **Found by:** a model tester, by reading.
- **How it showed:** Each `PartialWriteError` left one entry in the client, in all four SDKs.
- **Cause:** A client remembers how far a load got, for a repeat with the same key. Only a success removed that, but this error does not reveal a generated key.
- **Fix:** That error removes the entry of a generated key. A caller's key keeps its entry until its repeat succeeds, since the repeat needs it.
- **Cost:** None.
- **Test:** `test_failed_loads_with_generated_keys_leave_no_memory`, for Python only.
