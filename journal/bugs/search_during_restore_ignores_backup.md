# Searches during a restore did not read the backup

**Found by** the tester of backups (a model).

**How it showed.** They were partial until the segments had been copied.

**Cause.** Searches open the index by its URL, without the node's fallback.

**Fix.** A node that starts during a restore gives its searches and workers the backup's URL too.

**Test.** `searches_read_from_the_backup_what_a_restore_has_yet_to_copy` in `crates/cli/tests/operation/backup.rs`.
