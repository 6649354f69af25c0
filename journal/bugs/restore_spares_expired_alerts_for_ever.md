# After a restore in place, old alerts that expire are never deleted

**Found by** a tester (a model), by reading.

**How it showed.** A restore or an import that finds objects which it does not know spares every orphan that is as old. That took in the batches of alerts that expired later, and the mark passed through backups into restores at other places.

**Cause.** `Ledger::orphans` made an exception only for rewritten batches, and `Revival::plan` only ever raised the mark.

**Fix.** A batch that has left traces is known, and is not spared. A restore works the mark out anew from what its area holds. A damaged batch that expires without traces is still spared.

**Test.** `a_restore_where_only_the_head_was_lost_keeps_the_segments_and_spares_their_successors` in `backup/tests/backup.rs`.
