# A descending read skips records when it changes its node

- **Found by:** two model testers, one through the SDKs and one with plain HTTP and four gateways.
- **How it showed:** A read returned positions 199 to 190 and then 99 to 0, with status 200. With no fault, 60 of 108 second pages from gateway 2 had such a gap.
- **Cause:** A node lowered a `from` beyond its log to its last record. So the `next_position` of a node that was ahead lost the records in between. The history check allowed exactly that.
- **Fix:** A node waits 1 s for the position, and then answers 503. `lag_reads` does the same for its horizon. Remembering heights in the SDKs would not have helped plain HTTP behind a load balancer,
  and a separate cursor parameter would have left every existing client with the gap.
- **Cost:** A client that passes a large `from` to mean the last record now gets 503, and must omit `from`.
- **Test:** `test_descending_page_from_a_lagging_node_has_no_gap`, `page_from_beyond_the_log_waits_for_its_first_record_or_is_refused`, and the history check, which now requires every match up to `from`.
