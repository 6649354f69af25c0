# A repeated end line erases the last log (open)

**Found by** a developer from reading, and shown by a tester of the latest fixes. Both are models.

**Showed.** A name is overwritten with the next log, which repeats the old first line, or the last two or five. Then 295 to 299 of 300 lines are gone from complete answers,
also under `--copy always`, in a bucket and in a directory. 698e884 loses them too.

**Cause.** `shares_an_end` in `pipeline/lineage.rs` takes one shared end line for proof of a rewrite, if the times overlap.

**Stands.** No fix has been tried. The same evidence keeps a sliding export from doubling. Hiding only the old lines that the new text really holds would mend both.

**Test.** `known_issue_next_log_with_an_old_end_line_erases_the_last` in `indexer/tests/indexing/overwrites.rs`.
