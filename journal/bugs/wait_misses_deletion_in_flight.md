# A wait misses the deletion of a file in flight (open)

**Found by** the promise checker (a model).

**How it showed.** An object was deleted between its reading and its commit. After `status --wait` its lines lacked their mark, until the next listing.

**Cause.** By the order of events, the wait's listing finds no entry to mark, and the wait ends with the commit.

**Fix.** None was tried. A second listing would double the cost of most waits. Asking only for the files that were pending and not listed would not.

**Test.** `known_issue_a_wait_misses_the_deletion_of_a_file_in_flight` in `indexer/tests/indexing/passing_failures.rs`.

**Cost.** None so far.
