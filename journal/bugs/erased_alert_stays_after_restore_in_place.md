# After a restore into the index's own area, an erased line stays in its alert's old object

**Found by** a tester (a model).

**How it showed.** After a restore into the index's own area, as when only the catalog was lost, a line that is erased later by the manual's steps stays for ever in its alert's old object under `alerts/`. The restore spares every object that is older than the newest one that it does not know, also those that the backup does know. Promise (internals/alerts.md, "Erased lines"; P18): the old objects leave the store within 12 hours, twice `--orphan-age`. Control: the same with a restore to a new place.

**Cause**, as far as it was traced by reading the code of 0.5.0: catalog/src/state/objects.rs:42 spares every object born up to the newest unknown one, whatever its kind and although the backup names it (ledger.rs:289, image.rs:175).

**Fix.** The old object of a batch that was rewritten is never spared. Objects of alerts that were recorded after the backup, which the restored catalog does not know, are still kept.

**Test.** `a_restore_where_only_the_head_was_lost_keeps_the_segments_and_spares_their_successors` in `backup/tests/backup.rs`.
