# One lost object under a backup's `other/` makes every restore from that place fail

**Found by** a tester (a model).

**How it showed.** The backup's place has lost one object under `other/`, here the IDs of a past storm. Every kept backup shares it, and the restore of each is refused with exit 2 and no way round, so the rules, alerts and tokens cannot be had. Promise (internals/restore.md): it exits with 3 if objects are missing in the backup. Control: a lost batch of alerts.

**Cause**, as far as it was traced by reading the code of 0.5.0: backup/src/restore.rs:195 refuses for any missing loose object.

**Fix.** The restore names a missing trace or text of rules, goes on, and exits with 3.

**Test.** `a_lost_trace_is_named_and_costs_only_itself` in `backup/tests/backup.rs`.
