# A sweep of long URLs is refused although it is within the limits

**Found by** a tester of access, a model. **Open.**

**Showed.** 100,000 URLs of 560 bytes got 429 on an idle node of one core, each time.

**Cause.** A URL keeps its path five times, for its spellings, and the question is charged twice. That is more than the
448 MiB that a query can have with one core.

**Done.** A query that can never fit gets 422, with both sizes. Making it fit was not tried: that needs URLs that share
their path, and a sweep that runs in parts.

**Test.** `a_sweep_that_can_never_fit_is_not_told_to_try_again`, `known_issue_sweep_of_long_urls_is_refused`.
