# A log that was restored from a copy was not followed when it was renamed

**Found by** a tester of the operator's tools, a model.

**How it showed.** A folder was restored with `cp -r`. A log without times was later moved to another name, and was then shown twice, or left a false gap, and paged again.

**Cause.** The same bytes under a new ETag changed only the entry's ETag, so it was still sought by the old inode.

**Fix.** That commit also records the new inode and leaves its clue (`Amend::RetagLocal`). Indexing the file again instead would move every time that was guessed from its date.

**Test.** `a_log_without_times_is_followed_to_any_name_after_it_was_restored_from_a_copy` in `indexer/tests/indexing/streams.rs`.

**Cost.** One row for each restored file.
