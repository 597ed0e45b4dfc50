# Clients select the gateway of a partitioned machine

**Found by:** the model tester `pipelines`.

**Symptom:** The first of 4 machines is cut off from its peers but not from the client, and another adopts its gateway.
`attach`, `submit` and `tail` still use the old one. Writes time out, and `tail --no-follow` exits with 0 without a
confirmed record.

**Cause:** Clients take the URL from the first supervisor that answers, even in a minority.

**Fix:** `GET /v1/descriptor?majority=true` exchanges the plan with a majority first, or answers 503. The commands and the
SDKs' `attach` and `connect` ask the first machine that answers and, if that fails, all others at once. A majority that
the supervisor merely remembers was rejected: an adoption can follow the partition within a second.

**Cost:** One exchange per call, and up to 10 s if the first machine has no majority. A client that reaches no machine of
a majority still uses the gateway that its side knows, since a network that has lost half of its machines must stay
readable. That gateway serves a prefix of the log, like any that is cut off.

**Test:** `test_attach_selects_cut_off_gateway`.
