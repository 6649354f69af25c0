# A repeated end line erases the last log

**Found by** a developer from reading, and shown by a tester of the latest fixes. Both are models.

**Showed.** A name is overwritten with the next log, which repeats the old first line, or the last two or five. Then 295 to 299 of 300 lines are gone from complete answers,
also under `--copy always`, in a bucket and in a directory. 698e884 loses them too.

**Cause.** `shares_an_end` in `pipeline/lineage.rs` takes one shared end line for proof of a rewrite, if the times overlap.

**Fix.** The decision rests on [the old lines that a version has](../overwrites.md), and only those are hidden.

**Test.** `a_next_log_with_old_end_lines_takes_only_those_from_the_last` in `indexer/tests/indexing/overwrites.rs`. As a known issue it expected the repeated lines twice; now once.
