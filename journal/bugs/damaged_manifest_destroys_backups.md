# A damaged upload of the list of backups destroyed them all

**Found by** the tester of the operator's tools (a model).

**How it showed.** Behind a gateway that ignores checksums, one cut upload of `spoor-backup.json` made every restore and later backup fail.

**Cause.** What was read back differed, which was taken for another writer.

**Fix.** If the stored version is the one that this write was given, it is replaced again. The list has no checksum, so it is also read twice when it is loaded.

**Test.** `a_bit_that_flips_on_its_way_into_a_backup_does_not_stay`.

**Cost.** One more read for each backup.
