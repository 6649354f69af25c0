# A restore skipped alerts after one false 404

**Found by** the tester of backups (a model).

**How it showed.** It exited with 0, and the alerts came back as lost evidence.

**Cause.** Mirroring a folder ignored what it could not read. A backup did so too, with audit records and the sealed key.

**Fix.** A listed object is tried until a listing drops it. After 45 s the restore fails, and can be run again. At its end it checks alerts and audit records against the ledger, and exits with 3 for what the backup lacks.

**Test.** `a_restore_leaves_nothing_out_while_the_store_denies_having_what_it_lists` in `crates/backup/tests/backup.rs`.
