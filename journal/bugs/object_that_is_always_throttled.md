# An object that always answers 503 keeps a hunt open

**Found by** a tester (a model).

**How it showed.** A hunt was still open after 200 s.

**Cause.** Throttling used up no tries while the bucket answered anything at all, and each refusal also lowered the rate for all other reads.

**Fix.** A read is given up once it has been refused for 20 s, and so often that chance would explain it less than once in a million, going by the share of other requests' first tries that were refused meanwhile. Under real throttling that share is high, so reads persist as before. Its refusals no longer lower the rate once others are answered and none is refused.

**Test.** `reads_of_an_object_that_is_always_refused_end_and_do_not_slow_the_others`.
