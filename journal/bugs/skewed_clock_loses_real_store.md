# A wrong clock cut a node off from a real store

**Showed.** With its clock 20 minutes off, every request of a node was refused by MinIO.

**Cause.** Requests were signed by the node's clock alone.

**Fix.** A 400 or 403 whose `Date` is over four minutes from the signature sets the signing clock, and the request is sent
again. The code is not used, since the reply to a HEAD has none. STS is treated alike, and a session's life is counted from
the date of its reply.

**Test.** `requests_are_signed_by_the_stores_clock_once_it_has_refused_ours` in `store/tests/replies.rs`, and
`a_role_is_taken_and_its_life_counted_by_the_clock_of_sts` in `store/src/s3/sts.rs`.

**Limits.** SQS learns the time only from S3 requests made with the same credentials.
