# A trusting gateway's unread pages exceeded the response limit

- **Found by:** CI, where `test_trusting_gateway_ignores_response_limit` measured a growth of 313 MiB. The budget is 192 MiB, and the test allows 300.
- **How it showed:** With 2,000 unread pages, the gateway grew by 200 to 292 MiB in six runs. The validator had shrunk most of the 400 admitted pages to about 500 KiB.
- **Cause:** A forwarded page counted with its length, up to 1.5 MiB. Its chunks are slices of hyper's read buffers, which double after each full read, so a shorter page holds more than its length.
  Also, each request read the gateway's own page of 2 MiB for the findings' cursor before the budget refused it. Without those reads the growth was 138 and 184 MiB.
- **Fix:** A page counts as a stream's chunk does, with three buffers of up to 512 KiB. A full budget refuses the request before the gateway's own read.
  The growth is 65 to 100 MiB in seven runs, on 2 and 32 cores and with up to 70% of the CPU time stolen.
- **Failed attempt:** Copying each chunk, so that it holds no read buffer, left 261 MiB: the budget then fills with data, and the connections' buffers come on top.
- **Cost:** Reads get 503 after 128 unread pages of 512 KiB instead of 384. 500 concurrent clients that read such pages got none.
- **Tests:** `forwarded_pages_count_with_all_of_their_buffers`, and the unchanged `test_trusting_gateway_ignores_response_limit`.
