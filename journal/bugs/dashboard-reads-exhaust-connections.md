# Abandoned reads of the log made the dashboard report a stopped network

**Found by:** a model tester, as a lead.

**Symptom:** While the gateway was paused, a few clicks in the log made the page's polls time out. It then said that the
network had stopped, and disabled the fault controls.

**Cause:** A new selection discarded the results of the previous one, but left its request open for up to 20 s. A browser
has six connections to a host.

**Fix:** A new selection of the table or the dialog aborts the requests of the previous one.

**Cost:** The page needs `AbortSignal.any`, which browsers have had since early 2024.

**Test:** "abandoned reads of a paused gateway leave connections for the state" in `tests/dashboard/outages.test.ts`.
