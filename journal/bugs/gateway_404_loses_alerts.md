# A gateway's 404 lost alerts

**Showed.** While a gateway answered `404 page not found`, the receiver got `Evidence lost` under made-up IDs, and the real
alerts were marked delivered.

**Cause.** The S3 client took any 404 for a missing object.

**Fix.** Only `NoSuchKey` is missing. A HEAD has no body, so its 404 is confirmed with a GET of one byte. Any other 404 is an
outage.

**Test.** `only_no_such_key_means_that_an_object_is_missing` in `store/tests/replies.rs`.

**Limits.** A HEAD of a missing object costs two requests.
