# Status pointed to an empty list of kept files

**Found by** a tester of the fixes, a model.

**Showed.** Status counted a file that could not be indexed again, and `spoor files --state kept` listed none.

**Cause.** The count has the deleted ones, and the list was read from a table that does not.

**Fix.** The list reads the gone files too.

**Test.** The list is checked after the reindexing in `cli/tests/end_to_end/ledger.rs`.
