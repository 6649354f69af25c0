# If the index loses the traces of some alerts, later backups delete the last copy and exit with 0

**Found by** a tester (a model).

**How it showed.** The index loses an object under `traces/`, which holds the IDs of a storm's alerts. The next backups still exit with 0, and the second deletes the only copy that was left (backup.md: exit 3 if some of the index was missing; P122). The control is a lost batch of alerts, whose copy stays.

**Cause**, as far as it was traced by reading the code of 0.5.0: backup/src/save.rs:419 (copy_loose_objects takes whatever a listing of the index has, and only the authority is missed), and prune then deletes the last copy.

**Fix.** An index never deletes what is under `traces/` or `rule-texts/`. If it lacks such an object, each backup keeps the earlier copy, names the object and exits with 3.

**Test.** `a_lost_trace_is_named_and_costs_only_itself` in `backup/tests/backup.rs`.
