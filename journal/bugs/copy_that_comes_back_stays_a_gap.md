# A copy that was unreadable while its file was overwritten stays a gap (open)

**Found by** the reviewer of known issues (a model).

**How it showed.** A segment could not be read for over a minute. The lines that the new version lacked stayed a gap once it was back.

**Cause.** New lines must alert within two minutes, so [the commit goes on](../passing-failures.md) and hides the old rows. Nothing can show hidden rows again, and their segment is dropped.

**Fix.** None was tried. The gap would have to keep its segments from merges and the collector, and be compared with its successors later, as a denied old version is.

**Test.** `known_issue_a_copy_that_comes_back_after_its_file_was_overwritten_stays_a_gap` in `indexer/tests/indexing/passing_failures.rs`.

**Cost.** None so far.
