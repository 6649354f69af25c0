# Lines that `copytruncate` loses left the index, though it had a copy

**How it showed.** By reading the code. Lines that were indexed between the copy and the truncation are in no file. The log's entry became a failed file, so
answers were partial, but under `--copy always` the index could still have given those lines.

**Cause.** A file is hidden whole, and the rotated one has all but its end.

**Fix.** Once the rotated file is committed, the same job reads the end from the hidden copy, runs no rules on it, and commits it in the failed entry's place
(`pipeline/lost_end.rs`). Between the two commits answers are partial.

**Considered.** Keeping the old entry doubles every other line. Leaving the rotated file's lines out instead would lose them in silence when the old entry is dismissed.

**Test.** `lines_that_copytruncate_loses_stay_if_the_index_has_a_copy` in `crates/indexer/tests/indexing/streams.rs`.

**Cost.** One more commit and a small segment for each such rotation.

**Limit.** The log stays failed, and answers partial, if the second commit fails, or if the rotated file ends inside a record.
`known_issue_crash_between_the_commits_of_a_truncation` shows the first. No fix has been tried: it takes one commit for both files, or a stored task that keeps the hidden copy.
