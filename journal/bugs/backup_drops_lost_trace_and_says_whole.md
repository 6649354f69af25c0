# If the index loses the traces of some alerts, later backups delete the last copy and exit with 0

**Found by** a tester (a model).

**How it showed.** The index loses an object under `traces/`, which holds the IDs of a storm's alerts. The next backups still exit with 0, and the second deletes the only copy that was left (backup.md: exit 3 if some of the index was missing; P122). The control is a lost batch of alerts, whose copy stays.

**Cause**, as far as it was traced by reading the code of 0.5.0: backup/src/save.rs:419 (copy_loose_objects takes whatever a listing of the index has, and only the authority is missed), and prune then deletes the last copy.

**It stands.** No fix has been tried.

**Test.** `known_issue_backup_drops_lost_trace_and_says_whole`, which is expected to fail.
