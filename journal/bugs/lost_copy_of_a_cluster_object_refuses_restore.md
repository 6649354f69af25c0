# A backup that has lost its copy of one object of `cluster/` cannot be restored

**Found by** a developer (a model), by reading.

**How it showed.** The restore ended with "the backup is damaged", even for `cluster/clock`, which nodes write anew.

**Cause.** Only traces and rule texts were allowed to be missing.

**Fix.** It is named, the rest is restored, and the exit code is 3. Without their sealed key, nodes make a new authority.

**Test.** `a_lost_copy_of_the_nodes_own_objects_costs_only_itself` in `backup/tests/backup.rs`.
