# One 500 from SQS ended a message's renewals

**Found by** the tester of outside services (a model).

**Showed.** The message came back while its file waited, which counts towards the dead-letter queue.

**Cause.** Any error passed for a missing permission.

**Fix.** Only AccessDenied does. Others are tried again after 2 s.

**Test.** `a_renewal_that_fails_is_tried_again` in `indexer/tests/indexing/shared_queue.rs`.
