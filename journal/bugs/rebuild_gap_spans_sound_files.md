# A rebuild's gap ran over sound files

**Found by** the tester of backups (a model).

**Showed.** With two files of a lost segment deleted, all times between them stayed partial.

**Cause.** One range for each segment and source stood for all its unreadable files.

**Fix.** It keeps up to 32, and joins the nearest beyond that. They trail the register's value, where earlier nodes pass over them.

**Test.** `the_gaps_of_two_deleted_files_spare_the_times_between_them` in `indexer/tests/indexing/rebuilding.rs`.
