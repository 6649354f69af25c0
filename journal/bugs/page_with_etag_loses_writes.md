# A maintenance page was taken as the receipt for a write

**Showed.** For 30 s a gateway answered writes with 200 and a static page, with the ETag that web servers give such files. Alerts
recorded meanwhile arrived as "Evidence lost". If the catalog's writes got the page too, the node answered nothing until restarted.

**Cause.** A write counted as done on any 2xx with an ETag.

**Fix.** S3 answers a write with no body, so any other reply but a known XML result is an outage (`store/src/s3/service.rs`).
The content type is no guide, since a store may label an empty reply as HTML.

**Test.** `a_page_with_an_etag_is_no_receipt_for_a_write` in `store/tests/replies.rs`.

An empty 200 with an ETag cannot be told from the store's, so [writes are read back](empty_reply_loses_writes.md).
