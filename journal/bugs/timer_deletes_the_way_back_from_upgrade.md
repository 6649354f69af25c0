# Backups that run from a timer soon delete the last one that the old release can open

**Found by** a tester (a model).

**How it showed.** The upgrade's guide has the operator back up first, and the backup's guide runs that command from a timer. Two runs after format 6 has begun, the last backup that 0.4.0 can open has been deleted with no word, so there is no way back. Promise (upgrading.md, P77): afterwards, going back takes a restore with the old program. Control: one run.

**Cause**, as far as it was traced by reading the code of 0.5.0: backup/src/manifest.rs:183 (Manifest::add) drops the last backup of the earlier format like any other; the guide does not say to use another place.

**Fix.** The last backup of each earlier format, and its last whole one, stay until a backup is given `--drop-old-formats`. Each backup names them. Such a backup keeps only its own alerts from being pruned. See [the decision](../what-a-backups-place-keeps.md).

**Test.** `the_way_back_from_an_upgrade_stays_until_it_is_dropped_and_keeps_only_its_own_alerts` in `backup/tests/backup.rs`.

**Cost.** Lines that are erased after an upgrade stay in that backup until the operator drops it.
