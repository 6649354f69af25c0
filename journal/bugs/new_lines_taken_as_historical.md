# New lines of a truncated log were historical

**How it showed.** A log that waited in a backfill was truncated and refilled. Its new matches paged nobody.

**Cause.** A longer file of the same inode was read as the old version, under the old task.

**Fix.** A historical task whose file has changed is stale, and the new version leaves the backfill's queue.

**Test.** `of_a_log_that_changes_before_it_is_first_read_exactly_the_old_lines_are_historical` in
`crates/indexer/tests/indexing/streams.rs`.

**What failed, or is left.** That alone would have paged for all old lines of any busy log. So `source add` notes the length and
last bytes of the 1,000 newest files.
