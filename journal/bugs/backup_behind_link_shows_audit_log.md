# A backup behind a link was read as logs

**Found by** the tester of backups (a model).

**How it showed.** A reader found the audit log.

**Cause.** A backup was excluded only if its real path lay under the source's.

**Fix.** As for [a restored index](trial_restore_shows_audit_log_to_readers.md), by each linked file's real path.

**Test.** `no_link_leads_into_a_backup` in `crates/indexer/tests/indexing/own_objects.rs`.
