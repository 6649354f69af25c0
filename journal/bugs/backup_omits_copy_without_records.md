# A backup left out some copies

**Found by** the tester of backups (a model) and the review of known issues (a model).

**How it showed.** After a restore, a deleted file's header lines were lost. So were the copied part of a file, and copies by 0.1.0 and 0.2.0.

**Cause.** Segments were chosen by entries that have records and are copied whole.

**Fix.** Any block counts, and for other new files the segment's block table is read: a row for each MiB of logs. A mark in the ledger would spare that, but nodes of format 4 could not read the commit.

**Test.** `the_copied_part_of_a_file_outlives_the_file_and_the_index` in `crates/cli/tests/operation/backup.rs`. `the_copies_of_early_releases_are_backed_up_while_their_files_exist` in `crates/backup/tests/backup.rs`.
