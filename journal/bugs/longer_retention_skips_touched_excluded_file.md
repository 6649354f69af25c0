# A longer retention did not bring back an excluded file that was touched

**Found by** the tester of the fixes to alert IDs and files (a model).

**How it showed.** After `touch` or `cp -a`, the file's expired lines stayed away, and answers were complete. One that lay across the old bound stayed a gap.

**Cause.** [The fix for excluded files](longer_retention_skips_excluded_files.md) asked for the version by its tag. Only a listing renews a tag, and none shows an excluded file.

**Fix.** Before an excluded file is read again, for any reason, as many of its bytes as were indexed are compared with its entry's digest. If they agree the entry gets the present tag, and the rest is as for an untouched file.
So a log that was copied and has grown since gives its old text and no more. Discovery's guess from the first 4 KiB is gone.

One whose bytes differ used to end as stale, so each listing offered it again, and it was pending until the other files were back. It now ends as done, and its discoverer remembers that for this one change of retention.
Its entry stays due, since the text may yet be put back and included.

**Test.** `a_longer_retention_brings_back_a_touched_excluded_file` and `of_excluded_files_that_were_copied_only_the_texts_that_were_indexed_come_back` in `cli/tests/end_to_end/lengthened.rs`.

**Cost.** One HEAD for each excluded object that is read again. One whose tag has changed is read twice.
