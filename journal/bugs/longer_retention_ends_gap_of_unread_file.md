# A longer retention ended its gap with a file unread

**Found by** the tester of backups (a model).

**Showed.** A file across the old bound was archived. A search of its older days was empty and complete.

**Cause.** A file that cannot be indexed again is no longer due, though merges had dropped its expired blocks.

**Fix.** It counts as cut short over its own times until it is read, deleted or dismissed. That needs no new shape, but the gap's reason speaks of its end.

**Test.** `a_file_across_the_old_bound_is_a_gap_until_it_can_be_read_again` in `indexer/tests/indexing/passing_failures.rs`.
