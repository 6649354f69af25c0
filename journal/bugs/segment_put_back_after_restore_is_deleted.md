# A segment that was put back after a restore was deleted

**Found by** the tester of backups (a model).

**How it showed.** A restore named a segment of copies as missing. The operator put it into the index. Nodes never used it, and deleted it.

**Cause.** The restore gave up every segment that it lacked, which forgets its objects. The collector took them for orphans.

**Fix.** A segment that the restore names is only marked as damaged, as after an import. The rest are given up as before.

**Test.** `a_segment_that_a_restore_names_as_missing_can_be_put_back`.

**Cost.** Such a segment is examined before it is rebuilt, and backups name it until then.
