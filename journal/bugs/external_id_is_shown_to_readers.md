# External IDs are shown to readers, kept in the audit log, and passed in workers' arguments

**Found by** a tester (a model), by reading.

**How it showed.** `/sources` gave a source's `external_id` to every reader, and `source add` recorded it for good. During a restore, `ps` showed the backup's to every user of the machine.

**Cause.** Only the backup's record left it out.

**Fix.** `/sources` gives it only to admins, every audit record hides it, and workers get the backup's access in their environment.

**Test.** `no_external_id_is_kept` in `node/src/audit/record.rs`, and the end of `a_role_in_another_account_and_region_is_assumed_once_for_all_workers_and_the_queue` in `cli/tests/operation/accounts.rs`. A worker now takes no arguments.
