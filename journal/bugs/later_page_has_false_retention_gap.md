# Later pages named a false gap

**Found by** the tester of hunts (a model).

**How it showed.** Once paging passed the retention of any source, each page was partial.

**Cause.** The cursor's time was taken for the end of the range that was asked for.

**Fix.** That end is kept.

**Test.** `pages_that_pass_the_retention_of_one_source_name_no_gap`.

**Cost.** None.
