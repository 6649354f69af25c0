# Lines that `copytruncate` loses left the index, though it had a copy

**How it showed.** By reading the code. Lines that were indexed between the copy and the truncation are in no file. The log's entry became a failed file, so
answers were partial, but under `--copy always` the index could still have given those lines.

**Cause.** A file is hidden whole, and the rotated one has all but its end.

**Fix.** The job that reads the rotated file also reads the end from the copy, runs no rules on it, and puts it in the failed entry's place (`pipeline/lost_end.rs`).
At first that was a second commit, and a crash between the two left the gap for good. Now one commit has both.

**Considered.** Keeping the old entry doubles every other line. Leaving the rotated file's lines out instead would lose them in silence when the old entry is dismissed.

**Tests.** `lines_that_copytruncate_loses_stay_if_the_index_has_a_copy` and `a_crash_right_after_the_commit_of_a_truncated_copy_loses_no_saved_line` in `crates/indexer/tests/indexing/streams.rs`.

**Cost.** The rotated file's batch is read twice, since only reading it shows where the end starts.

**Limit.** If the rotated file ends inside a record, that half is counted beside the saved whole (`known_issue_copy_that_ends_inside_a_record_counts_its_half`).
