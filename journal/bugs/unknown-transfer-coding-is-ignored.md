# An unknown transfer coding was ignored

- **Found by** a model tester's lead, and a reading of RFC 9112, sections 6.1 and 6.3.
- **Symptom.** A body with `Transfer-Encoding: gzip, chunked` was read as if it were only chunked. So a compressed body got a misleading 400 about its JSON, and an uncompressed one was saved.
- **Cause.** hyper accepts any list of codings that ends in `chunked`.
- **Fix.** More than one coding gets 501, on every route of every node.
- **What held.** A list that does not end in `chunked`, and any coding in HTTP/1.0, get 400 and end the connection. Beside a `Content-Length`, the chunks decide, and the connection ends too.
- **Test.** `transfer_codings_other_than_chunked_are_refused_and_ambiguous_framing_ends_the_connection`.
