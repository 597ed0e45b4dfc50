# Clients select the gateway of a partitioned machine

**Found by:** the model tester `pipelines`.

**Symptom:** The first of 4 machines is cut off from its peers but not from the client, and another adopts its gateway.
`attach`, `submit` and `tail` still use the old one. Writes time out, and `tail --no-follow` exits with 0 without a
confirmed record.

**Cause:** Clients take the URL from the first supervisor that answers, even in a minority.

**Open:** No fix has been attempted. The commands and the three SDKs would have to prefer a supervisor of the majority.

**Test:** `test_attach_selects_cut_off_gateway`, which is expected to fail.
